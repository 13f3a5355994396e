package com.sonmar.worker;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.function.Supplier;

/** Reports the failures that concern only this worker with SQLSTATE 58000, after which a gateway moves the work to another. */
final class WorkerFailures {
    private WorkerFailures() {}

    static <T> T runMovableWork(Supplier<T> work) {
        try {
            return work.get();
        } catch (LocalDiskException e) {
            throw new SonmarException(SqlState.SYSTEM_ERROR, e.getMessage(), e);
        }
    }
}
