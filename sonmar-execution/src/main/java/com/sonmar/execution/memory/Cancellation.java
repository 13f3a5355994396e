package com.sonmar.execution.memory;

import com.sonmar.common.concurrent.Futures;
import java.util.concurrent.ThreadLocalRandom;

/** The cancellation check of loops that do not block. */
public final class Cancellation {
    /** Loops check about once a batch, so this gives time slices of a few milliseconds. */
    private static final int MEAN_CHECKS_PER_YIELD = 64;

    private static final ScopedValue<Runnable> CHECK_LISTENER = ScopedValue.newInstance();

    private Cancellation() {}

    /** Runs {@code step}, and calls {@code listener}, which may pause it, at each of this thread's checks. */
    public static void runWithListener(Runnable step, Runnable listener) {
        ScopedValue.where(CHECK_LISTENER, listener).run(step);
    }

    /**
     * Throws SQLSTATE 57014 if the current thread is interrupted. A virtual thread also yields now and then, since
     * nothing else stops long queries from occupying every carrier thread.
     */
    public static void checkInterrupted() {
        Futures.checkInterrupted();
        if (CHECK_LISTENER.isBound()) {
            CHECK_LISTENER.get().run();
        }
        if (Thread.currentThread().isVirtual() && ThreadLocalRandom.current().nextInt(MEAN_CHECKS_PER_YIELD) == 0) {
            Thread.yield();
        }
    }
}
