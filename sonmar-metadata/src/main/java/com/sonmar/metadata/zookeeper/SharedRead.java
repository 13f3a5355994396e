package com.sonmar.metadata.zookeeper;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs one read at a time. Callers share the next one to start, which is therefore linearizable for each of them. */
final class SharedRead<T> {
    private final Supplier<T> read;
    private CompletableFuture<T> lastRead = CompletableFuture.completedFuture(null);
    private boolean hasLastReadStarted = true;

    SharedRead(Supplier<T> read) {
        this.read = read;
    }

    synchronized CompletableFuture<T> joinNextRead() {
        if (hasLastReadStarted) {
            hasLastReadStarted = false;
            lastRead = lastRead.handleAsync(
                    (_, _) -> {
                        synchronized (this) {
                            hasLastReadStarted = true;
                        }
                        return read.get();
                    },
                    Thread::startVirtualThread);
        }
        return lastRead.copy();
    }
}
