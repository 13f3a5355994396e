package com.sonmar.common.metrics;

import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** The timed stages of a query on a gateway, and of a refresh on a worker. docs/monitoring.md shows how they nest. Thread-safe. */
public enum RefreshStage {
    ADMISSION,
    CUT,
    PLANNING,
    EXECUTION,
    VIEW_CALL,
    SCAN_CALL,
    THREAD_WAIT,
    REFRESH,
    VIEW_WAIT,
    GROUP_DELTA,
    PEER_CALL,
    APPLY,
    OUTPUT,
    LOCAL_DELTA,
    CHANGES_WAIT,
    SEGMENT_SCAN;

    private static volatile ObjLongConsumer<RefreshStage> listener = (_, _) -> {};

    /** {@code newListener} receives each duration of this process in nanoseconds. */
    public static void setListener(ObjLongConsumer<RefreshStage> newListener) {
        listener = newListener;
    }

    /** Records the time since {@code startNanos}, and returns the current {@link System#nanoTime}. */
    public long recordSince(long startNanos) {
        long nowNanos = System.nanoTime();
        listener.accept(this, nowNanos - startNanos);
        return nowNanos;
    }

    /** Records the duration of {@code work}, also if it fails. */
    public <T> T recordCall(Supplier<T> work) {
        long startNanos = System.nanoTime();
        try {
            return work.get();
        } finally {
            recordSince(startNanos);
        }
    }
}
