package com.sonmar.incremental.view;

import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;

/** Decides when a view's state is sent to its standbys: periodically, sooner if its steps are costly, and at once to a worker that is new. Thread-safe. */
final class CheckpointSchedule {
    /** After a failover, a standby's first step covers up to 1.5 times this period. */
    private static final long MEAN_INTERVAL_NANOS = Duration.ofSeconds(12).toNanos();

    /** A checkpoint costs about as much as reading this many rows, and one more for each {@link #STATE_BYTES_PER_ROW}. */
    private static final long FIXED_COST_ROW_COUNT = 50_000;

    private static final int STATE_BYTES_PER_ROW = 2;

    /** After a failover, all standbys read the rows since their checkpoints at once. Limiting those adds a twentieth to the steps' cost. */
    private static final int STEP_COST_PER_CHECKPOINT_COST = 20;

    private final LongSupplier nanoClock;
    private long readRowCount;
    private List<Member> lastStandbys = List.of();
    private long dueNanos;

    CheckpointSchedule(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        dueNanos = nanoClock.getAsLong();
    }

    synchronized void recordStep(long stepRowCount) {
        readRowCount += stepRowCount;
    }

    /** Returns whether a checkpoint is due, and then expects the caller to send it. */
    synchronized boolean takeTurn(List<Member> standbys, long stateBytes) {
        long nowNanos = nanoClock.getAsLong();
        long maxRowCount = STEP_COST_PER_CHECKPOINT_COST * (FIXED_COST_ROW_COUNT + stateBytes / STATE_BYTES_PER_ROW);
        if (nowNanos - dueNanos < 0 && readRowCount < maxRowCount && lastStandbys.containsAll(standbys)) {
            return false;
        }
        lastStandbys = standbys;
        readRowCount = 0;
        dueNanos =
                nowNanos + ThreadLocalRandom.current().nextLong(MEAN_INTERVAL_NANOS / 2, MEAN_INTERVAL_NANOS * 3 / 2);
        return true;
    }
}
