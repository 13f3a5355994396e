package com.sonmar.incremental.view;

import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Keeps the states of some views bit-packed between their steps, in a fraction of the memory: those that are idle and, if the others do
 * not fit, those that are refreshed least often. Unpacking a state reads its groups, and computing an evicted one all of its rows. Thread-safe.
 */
final class StatePacker {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** A view that has just been stepped early is about to be refreshed. */
    private static final Duration MIN_TIME_SINCE_STEP = Duration.ofSeconds(2);

    /** A view that is refreshed more often would spend most of its time unpacking. */
    private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(4);

    private static final long MIN_TABLE_BYTES = 64 << 10;

    /** The rest of the views' budget is for the tables of packed states during a step, and for growth until the next pass. */
    private static final double MAX_RESIDENT_FRACTION = 0.8;

    /** A packed state takes about this part of its table. */
    private static final double PACKED_FRACTION = 0.25;

    private final MemoryPool pool;
    private final Executor threads;
    private volatile Set<IncrementalView> excessViews = Set.of();

    private record Candidate(IncrementalView view, long intervalSeconds, long tableBytes, long packedBytes) {
        static Candidate of(IncrementalView view) {
            long tableBytes = view.getTableBytes();
            return new Candidate(
                    view,
                    view.getForecast().estimateIntervalSeconds(),
                    tableBytes,
                    view.hasTable()
                            ? (long) (PACKED_FRACTION * tableBytes)
                            : view.getSizeInBytes() - view.getPlanBytes());
        }
    }

    StatePacker(MemoryPool pool, Executor threads) {
        this.pool = pool;
        this.threads = threads;
    }

    /** Packs the idle ones of {@code views}, and chooses enough of the others for all to fit in {@code maxBytes}. One thread calls it. */
    void packStates(List<IncrementalView> views, long maxBytes) {
        packStates(views, maxBytes, System.nanoTime());
    }

    void packStates(List<IncrementalView> views, long maxBytes, long nowNanos) {
        List<Candidate> active = new ArrayList<>();
        long totalBytes = 0;
        for (IncrementalView view : views) {
            if (view.getTableBytes() < MIN_TABLE_BYTES) {
                totalBytes += view.getSizeInBytes();
                continue;
            }
            boolean isIdle = nowNanos - view.getLastUseNanos() >= IDLE_TIMEOUT.toNanos();
            if ((isIdle || excessViews.contains(view))
                    && view.hasTable()
                    && nowNanos - view.getLastStepNanos() >= MIN_TIME_SINCE_STEP.toNanos()
                    && !view.isLocked()) {
                packState(view);
            }
            if (isIdle || view.getUsage() == IncrementalView.Usage.STANDBY) {
                totalBytes += view.getSizeInBytes();
            } else {
                active.add(Candidate.of(view));
                totalBytes += view.getPlanBytes() + active.getLast().tableBytes;
            }
        }
        excessViews = findExcessViews(active, totalBytes - (long) (MAX_RESIDENT_FRACTION * maxBytes));
    }

    /** Call it after each refresh that {@code view} has answered. */
    void packIfInExcess(IncrementalView view) {
        if (excessViews.contains(view)) {
            threads.execute(() -> packState(view));
        }
    }

    private void packState(IncrementalView view) {
        try (MemoryBudget memory = pool.createBudget();
                MemoryBudget copies = memory.createCopyBudget()) {
            view.packState(copies);
        } catch (SonmarException _) {
            // Without memory for the copy, or at a shutdown, the table stays.
        }
    }

    /** Returns views whose packing frees {@code excessBytes}. The cost of each byte is proportional to the view's refresh rate. */
    private static Set<IncrementalView> findExcessViews(List<Candidate> candidates, long excessBytes) {
        candidates.sort(Comparator.comparingLong(Candidate::intervalSeconds).thenComparingLong(Candidate::tableBytes));
        Set<IncrementalView> excess = new HashSet<>();
        long freedBytes = 0;
        for (Candidate candidate : candidates.reversed()) {
            if (freedBytes < excessBytes && candidate.intervalSeconds >= MIN_REFRESH_INTERVAL.toSeconds()) {
                excess.add(candidate.view);
                freedBytes += candidate.tableBytes - candidate.packedBytes;
            }
        }
        return excess;
    }
}
