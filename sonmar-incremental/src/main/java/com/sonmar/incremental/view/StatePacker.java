package com.sonmar.incremental.view;

import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Keeps the states of some views bit-packed between their steps, in about a sixth of the memory: those that are idle and, if the others
 * do not fit, the largest. Unpacking a state costs far less than computing an evicted one again. Thread-safe.
 */
final class StatePacker {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

    /** A view that has just been stepped early is about to be refreshed. */
    private static final Duration MIN_TIME_SINCE_STEP = Duration.ofSeconds(2);

    private static final long MIN_TABLE_BYTES = 64 << 10;

    /** The rest of the views' budget is for packed states, and for their tables during a step. */
    private static final double MAX_UNPACKED_FRACTION = 0.6;

    private final MemoryPool pool;
    private final Executor threads;
    private volatile long maxUnpackedTableBytes = Long.MAX_VALUE;

    StatePacker(MemoryPool pool, Executor threads) {
        this.pool = pool;
        this.threads = threads;
    }

    /** Packs those of {@code views} that are idle or too large, and decides which are too large for {@code maxBytes}. One thread calls it. */
    void packStates(List<IncrementalView> views, long maxBytes) {
        packStates(views, maxBytes, System.nanoTime());
    }

    void packStates(List<IncrementalView> views, long maxBytes, long nowNanos) {
        Predicate<IncrementalView> isIdle = view -> nowNanos - view.getLastUseNanos() >= IDLE_TIMEOUT.toNanos();
        maxUnpackedTableBytes = findMaxTableBytes(
                views.stream()
                        .filter(view -> view.getUsage() != IncrementalView.Usage.STANDBY && !isIdle.test(view))
                        .mapToLong(IncrementalView::getTableBytes)
                        .sorted()
                        .toArray(),
                (long) (MAX_UNPACKED_FRACTION * maxBytes));
        for (IncrementalView view : views) {
            if (view.hasTable()
                    && view.getTableBytes() >= MIN_TABLE_BYTES
                    && (isIdle.test(view) || isTooLarge(view))
                    && nowNanos - view.getLastStepNanos() >= MIN_TIME_SINCE_STEP.toNanos()
                    && !view.isLocked()) {
                packState(view);
            }
        }
    }

    /** Call it after each refresh that {@code view} has answered. */
    void packIfTooLarge(IncrementalView view) {
        if (isTooLarge(view)) {
            threads.execute(() -> packState(view));
        }
    }

    private boolean isTooLarge(IncrementalView view) {
        return view.getTableBytes() > maxUnpackedTableBytes;
    }

    private void packState(IncrementalView view) {
        try (MemoryBudget memory = pool.createBudget();
                MemoryBudget copies = memory.createCopyBudget()) {
            view.packState(copies);
        } catch (SonmarException _) {
            // Without memory for the copy, or at a shutdown, the table stays.
        }
    }

    /** Returns the size up to which all tables of the ascending {@code tableBytes} fit {@code maxBytes}. */
    private static long findMaxTableBytes(long[] tableBytes, long maxBytes) {
        long byteCount = 0;
        for (long size : tableBytes) {
            byteCount += size;
            if (byteCount > maxBytes) {
                // The next step may shrink the table a little.
                return Math.max(MIN_TABLE_BYTES, size * 7 / 8);
            }
        }
        return Long.MAX_VALUE;
    }
}
