package com.sonmar.common.batch;

import java.nio.ByteBuffer;

/** The range of a column of longs. {@code min} exceeds {@code max} if every row is null. */
public record LongSummary(long min, long max, boolean hasNulls) {
    /** Stands for a column whose values are not known, or are not longs. */
    public static final LongSummary UNKNOWN = new LongSummary(Long.MIN_VALUE, Long.MAX_VALUE, true);

    /** The size of a summary in a buffer. */
    public static final int BYTES = 2 * Long.BYTES + 1;

    public static LongSummary readFrom(ByteBuffer buffer, int offset) {
        return new LongSummary(
                buffer.getLong(offset), buffer.getLong(offset + Long.BYTES), buffer.get(offset + 2 * Long.BYTES) != 0);
    }

    public void writeTo(ByteBuffer buffer, int offset) {
        buffer.putLong(offset, min).putLong(offset + Long.BYTES, max).put(offset + 2 * Long.BYTES, (byte)
                (hasNulls ? 1 : 0));
    }

    /** Returns true only if every row is a non-null value from {@code low} to {@code high}. */
    public boolean isWithin(long low, long high) {
        return !hasNulls && min >= low && max <= high;
    }

    public static LongSummary of(Vector column) {
        if (!(column instanceof LongVector(long[] values, boolean[] nulls, int size))) {
            return UNKNOWN;
        }
        if (nulls == null) {
            return SimdKernels.summarizeLongs(values, size);
        }
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        // A selection keeps the null flags of its source, even if none of its own rows is null.
        boolean hasNulls = false;
        for (int row = 0; row < size; row++) {
            hasNulls |= nulls[row];
            if (!nulls[row]) {
                min = Math.min(min, values[row]);
                max = Math.max(max, values[row]);
            }
        }
        return new LongSummary(min, max, hasNulls);
    }
}
