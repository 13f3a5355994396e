package com.sonmar.incremental.view;

import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Decides when a view's state is sent to its standbys: periodically, and at once to a worker that is new. Thread-safe. */
final class CheckpointSchedule {
    /** After a failover, a standby's first step covers up to 1.5 times this period. */
    private static final long MEAN_INTERVAL_NANOS = Duration.ofSeconds(12).toNanos();

    private List<Member> lastStandbys = List.of();
    private long dueNanos = System.nanoTime();

    /** Returns whether a checkpoint is due, and then expects the caller to send it. */
    synchronized boolean takeTurn(List<Member> standbys) {
        long nowNanos = System.nanoTime();
        if (nowNanos - dueNanos < 0 && lastStandbys.containsAll(standbys)) {
            return false;
        }
        lastStandbys = standbys;
        dueNanos =
                nowNanos + ThreadLocalRandom.current().nextLong(MEAN_INTERVAL_NANOS / 2, MEAN_INTERVAL_NANOS * 3 / 2);
        return true;
    }
}
