package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.key.LongIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code approx_percentile}: a histogram with logarithmic bins, as in DDSketch. A value's bin is its sign, its exponent
 * and the first 7 bits of its fraction, so the result is within 1/128 of the value that {@code percentile_disc} returns.
 */
final class QuantileSketch implements GroupState {
    private static final int DROPPED_BIT_COUNT = 45;
    /** A written bin shares an int with its count, which is 0 if a long follows. */
    private static final int COUNT_BIT_COUNT = DROPPED_BIT_COUNT - Integer.SIZE;

    private static final int MAX_INLINE_COUNT = (1 << COUNT_BIT_COUNT) - 1;
    private static final int MAX_PENDING_COUNT = 512;
    private static final long FIXED_BYTES = 160;

    private final @Nullable Double fraction;
    private final LongIndex bins = new LongIndex();
    private long[] counts = {};
    /** Entries as they are written, which a small sketch only collects. */
    private int[] pending = {};

    private int pendingCount;
    private long minBits = Long.MAX_VALUE;
    private long maxBits = Long.MIN_VALUE;

    QuantileSketch(@Nullable Double fraction) {
        this.fraction = fraction;
    }

    /** Returns the input of the states: sortable bits, with 0 in place of -0. */
    static Vector convertValues(Vector values) {
        return ((DoubleVector) values).toSortableLongs(true);
    }

    @Override
    public void addValue(Vector values, int row) {
        long bits = ((LongVector) values).values()[row];
        minBits = Math.min(minBits, bits);
        maxBits = Math.max(maxBits, bits);
        addToBin(bits >> DROPPED_BIT_COUNT, 1);
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        int row = start;
        while (row < end && counts.length == 0) {
            addValue(values, row++);
        }
        long[] bits = ((LongVector) values).values();
        long min = minBits;
        long max = maxBits;
        for (; row < end; row++) {
            min = Math.min(min, bits[row]);
            max = Math.max(max, bits[row]);
            countBin(bits[row] >> DROPPED_BIT_COUNT, 1);
        }
        setExtrema(min, max);
        return true;
    }

    @Override
    public void mergeState(ByteBuffer input) {
        minBits = Math.min(minBits, input.getLong());
        maxBits = Math.max(maxBits, input.getLong());
        while (input.hasRemaining()) {
            int entry = input.getInt();
            addToBin(entry >> COUNT_BIT_COUNT, readCount(entry, input));
        }
    }

    /** Undoes {@link #mergeState}, except for the extrema, which the caller passes to {@link #setExtrema}. */
    void subtractBins(ByteBuffer input) {
        input.position(input.position() + 2 * Long.BYTES);
        countPendingEntries();
        while (input.hasRemaining()) {
            int entry = input.getInt();
            countBin(entry >> COUNT_BIT_COUNT, -readCount(entry, input));
        }
    }

    void setExtrema(long newMinBits, long newMaxBits) {
        minBits = newMinBits;
        maxBits = newMaxBits;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(minBits);
        output.writeLong(maxBits);
        long[] keys = bins.getKeys();
        ByteBuffer entries =
                ByteBuffer.allocate(keys.length * (Integer.BYTES + Long.BYTES) + pendingCount * Integer.BYTES);
        for (int index = 0; index < pendingCount; index++) {
            entries.putInt(pending[index]);
        }
        for (int id = 0; id < keys.length; id++) {
            int entry = (int) keys[id] << COUNT_BIT_COUNT;
            if (counts[id] > MAX_INLINE_COUNT) {
                entries.putInt(entry).putLong(counts[id]);
            } else if (counts[id] > 0) {
                entries.putInt(entry | (int) counts[id]);
            }
        }
        output.write(entries.array(), 0, entries.position());
    }

    @Override
    public @Nullable Object getResult() {
        if (fraction == null) {
            return null;
        }
        countPendingEntries();
        long count = Arrays.stream(counts).sum();
        long rank = Math.max(1, (long) Math.ceil(fraction * count));
        if (rank == 1 || rank == count) {
            return DoubleVector.fromSortableBits(rank == 1 ? minBits : maxBits);
        }
        long[] keys = bins.getKeys();
        Arrays.sort(keys);
        int index = -1;
        for (long seenCount = 0; seenCount < rank; ) {
            seenCount += counts[bins.add(keys[++index])];
        }
        // The edge of the bin that is nearer to zero is exact for 0 and for small integers.
        long bits = keys[index] << DROPPED_BIT_COUNT | (keys[index] < 0 ? (1L << DROPPED_BIT_COUNT) - 1 : 0);
        return DoubleVector.fromSortableBits(Math.clamp(bits, minBits, maxBits));
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES
                + bins.getSizeInBytes()
                + (long) Long.BYTES * counts.length
                + (long) Integer.BYTES * pending.length;
    }

    private static long readCount(int entry, ByteBuffer input) {
        return (entry & MAX_INLINE_COUNT) == 0 ? input.getLong() : entry & MAX_INLINE_COUNT;
    }

    private void addToBin(long bin, long count) {
        if (counts.length == 0 && count <= MAX_INLINE_COUNT && pendingCount < MAX_PENDING_COUNT) {
            if (pendingCount == pending.length) {
                pending = Arrays.copyOf(pending, Math.max(8, 4 * pendingCount));
            }
            pending[pendingCount++] = (int) bin << COUNT_BIT_COUNT | (int) count;
            return;
        }
        countPendingEntries();
        countBin(bin, count);
    }

    private void countPendingEntries() {
        for (; pendingCount > 0; pendingCount--) {
            countBin(pending[pendingCount - 1] >> COUNT_BIT_COUNT, pending[pendingCount - 1] & MAX_INLINE_COUNT);
        }
    }

    private void countBin(long bin, long count) {
        int id = bins.add(bin);
        if (id == counts.length) {
            counts = Arrays.copyOf(counts, Accumulator.growLength(counts.length, id + 1));
        }
        counts[id] += count;
    }
}
