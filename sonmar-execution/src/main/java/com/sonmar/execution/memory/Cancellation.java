package com.sonmar.execution.memory;

import com.sonmar.common.concurrent.Futures;

/** The cancellation check of loops that do not block. */
public final class Cancellation {
    private Cancellation() {}

    /** Throws SQLSTATE 57014 if the current thread is interrupted. */
    public static void checkInterrupted() {
        if (Thread.currentThread().isInterrupted()) {
            throw Futures.toCancellation(new InterruptedException());
        }
    }
}
