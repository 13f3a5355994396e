package com.sonmar.common.batch;

import com.google.common.primitives.Ints;
import com.sonmar.common.memory.HeapLimit;
import java.util.List;

/** Reports that a thread is reading or computing wide values, so that its scheduler can bound the number of such threads. */
public final class WideValues {
    /** A reader passes on wide rows in batches of about this size. An operator holds a few copies of one. */
    public static final long MAX_BATCH_BYTES = Math.clamp(HeapLimit.BATCH.getBytes(), 1 << 20, 4 << 20);

    /** Any number of threads may hold this much. */
    private static final long MAX_UNREPORTED_BYTES = HeapLimit.UNREPORTED_WIDE_VALUES.getBytes();

    private static final ScopedValue<Listener> LISTENER = ScopedValue.newInstance();

    private WideValues() {}

    /** Is called before wide values are allocated, and may block the thread. */
    public interface Listener {
        /** @param hasLargeInputs whether the thread holds much memory even while it is blocked */
        void onWideValues(boolean hasLargeInputs);
    }

    public static void runWithListener(Runnable step, Listener listener) {
        ScopedValue.where(LISTENER, listener).run(step);
    }

    /** Call it before a batch is decoded from {@code rowCount} stored rows that have {@code valueBytes} together. */
    public static void reportRead(long valueBytes, long rowCount) {
        reportGrowth(valueBytes, Ints.saturatedCast(rowCount), List.of());
    }

    /** Call it before {@code rowCount} values that are computed from {@code inputs} grow to {@code valueBytes}. */
    public static void reportGrowth(long valueBytes, int rowCount, List<Vector> inputs) {
        if (valueBytes > MAX_UNREPORTED_BYTES
                && valueBytes > GrowthLimit.MAX_ROW_GROWTH_BYTES * rowCount
                && LISTENER.isBound()) {
            long inputBytes = inputs.stream().mapToLong(Vector::getSizeInBytes).sum();
            LISTENER.get().onWideValues(inputBytes > 4 * MAX_UNREPORTED_BYTES);
        }
    }
}
