package com.sonmar.common.batch;

/** The range of a column of longs. {@code min} exceeds {@code max} if every row is null. */
public record LongSummary(long min, long max, boolean hasNulls) {
    /** Stands for a column whose values are not known, or are not longs. */
    public static final LongSummary UNKNOWN = new LongSummary(Long.MIN_VALUE, Long.MAX_VALUE, true);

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
