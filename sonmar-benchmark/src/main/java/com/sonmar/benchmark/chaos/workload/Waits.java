package com.sonmar.benchmark.chaos.workload;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Waits for a cluster to recover. */
public final class Waits {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private Waits() {}

    /** Returns once {@code problems} gives an empty list, and throws if it still does not after {@code timeout}. */
    public static void waitUntilEmpty(Duration timeout, String description, Supplier<List<?>> problems) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (List<?> remaining = problems.get(); !remaining.isEmpty(); remaining = problems.get()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw SqlState.CANNOT_CONNECT_NOW.toException(
                        "no recovery within %d s; %s: %s", timeout.toSeconds(), description, remaining);
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }
}
