package com.sonmar.logserver.wal;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Blocking disk work, which must stay off the event loop. */
@FunctionalInterface
interface DiskTask<T> {
    T run() throws IOException;

    static <T> CompletableFuture<T> submit(Executor executor, DiskTask<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.run();
                    } catch (IOException e) {
                        throw new SonmarException(SqlState.IO_ERROR, "log disk error: " + e, e);
                    }
                },
                executor);
    }
}
