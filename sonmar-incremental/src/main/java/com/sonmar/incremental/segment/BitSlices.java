package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.SimdSlices;
import com.sonmar.common.codec.PackedLongs;
import java.util.function.IntFunction;

/**
 * A bit-sliced index of one block of a column, in the layout of {@link SimdSlices}. A comparison with any constant, or a sum, takes one
 * operation for each bit of a vector of rows. Immutable.
 *
 * @param max at least the greatest value
 * @param shift the number of low bits of each value's distance from {@code min} that have no slice
 */
record BitSlices(long min, long max, int shift, int sliceCount, long[] words) {
    /**
     * @param columnMax at least the greatest of {@code values}
     * @param allocator returns an array that starts with the given number of zeros
     */
    static BitSlices create(
            PackedLongs values, long columnMax, int maxSliceCount, IntFunction<long[]> allocator, ArrayPool pool) {
        long min = values.getBase();
        int bitCount = Math.min(values.getBitWidth(), countBits(columnMax - min));
        long max = bitCount == countBits(columnMax - min) ? columnMax : min + (1L << bitCount) - 1;
        int sliceCount = Math.min(bitCount, maxSliceCount);
        int shift = bitCount - sliceCount;
        long[] words = allocator.apply(sliceCount * SimdSlices.WORD_COUNT);
        int rowCount = values.getSize();
        if (bitCount > Integer.SIZE) {
            long[] longs = values.readLongs(null, rowCount, pool);
            int[] bytes = pool.takeInts(rowCount);
            for (int slice = 0; slice < sliceCount; slice += Byte.SIZE) {
                for (int row = 0; row < rowCount; row++) {
                    bytes[row] = (int) ((longs[row] - min) >>> (shift + slice));
                }
                SimdSlices.transposeValues(bytes, rowCount, 0, 0, words, sliceCount, slice);
            }
        } else if (bitCount > 0) {
            // The low half of each value has the same distance from that of the minimum.
            int[] ints = values.readInts(null, rowCount, pool);
            for (int slice = 0; slice < sliceCount; slice += Byte.SIZE) {
                SimdSlices.transposeValues(ints, rowCount, (int) min, shift + slice, words, sliceCount, slice);
            }
        }
        return new BitSlices(min, max, shift, sliceCount, words);
    }

    /** Returns the width of the unsigned {@code distance}. */
    static int countBits(long distance) {
        return Long.SIZE - Long.numberOfLeadingZeros(distance);
    }

    /** Returns what the slices have for {@code value}, or for the nearest value of the block's range. */
    long toSlicedValue(long value) {
        return (Math.clamp(value, min, max) - min) >>> shift;
    }
}
