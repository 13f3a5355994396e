package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.DoubleVector;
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
    private static final long FIXED_BYTES = 160;

    private final @Nullable Double fraction;
    private final LongIndex bins = new LongIndex();
    private long[] counts = {};
    private long minBits = Long.MAX_VALUE;
    private long maxBits = Long.MIN_VALUE;

    QuantileSketch(@Nullable Double fraction) {
        this.fraction = fraction;
    }

    @Override
    public void addValue(Vector values, int row) {
        long bits = LongExtremumAccumulator.toSortableBits(((DoubleVector) values).values()[row] + 0.0);
        minBits = Math.min(minBits, bits);
        maxBits = Math.max(maxBits, bits);
        addToBin(bits >> DROPPED_BIT_COUNT, 1);
    }

    @Override
    public void mergeState(ByteBuffer input) {
        minBits = Math.min(minBits, input.getLong());
        maxBits = Math.max(maxBits, input.getLong());
        while (input.hasRemaining()) {
            addToBin(input.getInt(), input.getLong());
        }
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(minBits);
        output.writeLong(maxBits);
        long[] keys = bins.getKeys();
        for (int id = 0; id < keys.length; id++) {
            output.writeInt((int) keys[id]);
            output.writeLong(counts[id]);
        }
    }

    @Override
    public @Nullable Object getResult() {
        if (fraction == null) {
            return null;
        }
        long count = Arrays.stream(counts).sum();
        long rank = Math.max(1, (long) Math.ceil(fraction * count));
        if (rank == 1 || rank == count) {
            return LongExtremumAccumulator.fromSortableBits(rank == 1 ? minBits : maxBits);
        }
        long[] keys = bins.getKeys();
        Arrays.sort(keys);
        int index = -1;
        for (long seenCount = 0; seenCount < rank; ) {
            seenCount += counts[bins.add(keys[++index])];
        }
        // The edge of the bin that is nearer to zero is exact for 0 and for small integers.
        long bits = keys[index] << DROPPED_BIT_COUNT | (keys[index] < 0 ? (1L << DROPPED_BIT_COUNT) - 1 : 0);
        return LongExtremumAccumulator.fromSortableBits(Math.clamp(bits, minBits, maxBits));
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + bins.getSizeInBytes() + (long) Long.BYTES * counts.length;
    }

    private void addToBin(long bin, long count) {
        int id = bins.add(bin);
        if (id == counts.length) {
            counts = Arrays.copyOf(counts, Accumulator.growLength(counts.length, id + 1));
        }
        counts[id] += count;
    }
}
