package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.incremental.time.TimeRanges;
import java.util.Arrays;

/**
 * A bit-sliced index of one block of a column: one bitmap of the rows for each bit of the values. A comparison with any constant takes
 * one word operation for each bit of 64 rows. Immutable.
 *
 * @param slices from the least significant bit on, those of each value's distance from {@code min}
 */
record BitSlices(long min, long max, long[][] slices) {
    static BitSlices create(long[] values, int rowCount) {
        LongSummary range = LongSummary.of(new LongVector(values, null, rowCount));
        long[][] slices = new long[countSlices(range)][Math.ceilDiv(rowCount, Long.SIZE)];
        for (int start = 0; start < rowCount; start += Long.SIZE) {
            for (int shift = 0; shift < slices.length; shift += Byte.SIZE) {
                transposeBytes(values, start, Math.min(rowCount, start + Long.SIZE), range.min(), shift, slices);
            }
        }
        return new BitSlices(range.min(), range.max(), slices);
    }

    static int countSlices(LongSummary range) {
        return Long.SIZE - Long.numberOfLeadingZeros(range.max() - range.min());
    }

    /** Clears the bits of {@code words} whose rows have none of {@code values}. */
    void retainRows(TimeRanges values, long[] words, int wordCount, ArrayPool pool) {
        if (values.encloses(min, max)) {
            return;
        }
        // A value is in the set if an odd number of its boundaries are at or below it.
        long[] parities = pool.takeLongs(wordCount);
        long[] rowsAtOrAbove = pool.takeLongs(wordCount);
        Arrays.fill(parities, 0, wordCount, values.contains(min) ? -1 : 0);
        for (long boundary : values.boundaries()) {
            if (boundary > min && boundary <= max) {
                selectAtOrAbove(boundary - min, rowsAtOrAbove, wordCount);
                for (int word = 0; word < wordCount; word++) {
                    parities[word] ^= rowsAtOrAbove[word];
                }
            }
        }
        intersectWords(words, parities, wordCount);
    }

    private void selectAtOrAbove(long distance, long[] words, int wordCount) {
        int firstBit = Long.numberOfTrailingZeros(distance);
        System.arraycopy(slices[firstBit], 0, words, 0, wordCount);
        for (int bit = firstBit + 1; bit < slices.length; bit++) {
            if ((distance >>> bit & 1) != 0) {
                intersectWords(words, slices[bit], wordCount);
            } else {
                uniteWords(words, slices[bit], wordCount);
            }
        }
    }

    private static void intersectWords(long[] target, long[] source, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            target[word] &= source[word];
        }
    }

    private static void uniteWords(long[] target, long[] source, int wordCount) {
        for (int word = 0; word < wordCount; word++) {
            target[word] |= source[word];
        }
    }

    /** Fills one word of up to 8 slices from {@code shift} on. A multiplication collects one bit of each of 8 bytes. */
    private static void transposeBytes(long[] values, int startRow, int endRow, long min, int shift, long[][] slices) {
        int bitCount = Math.min(Byte.SIZE, slices.length - shift);
        for (int firstRow = startRow; firstRow < endRow; firstRow += Byte.SIZE) {
            long bytes = 0;
            for (int index = 0; index < Byte.SIZE; index++) {
                bytes |= ((values[Math.min(firstRow + index, endRow - 1)] - min) >>> shift & 0xFF)
                        << (Byte.SIZE * index);
            }
            for (int bit = 0; bit < bitCount; bit++) {
                long bits = (bytes >>> bit & 0x0101010101010101L) * 0x0102040810204080L >>> -Byte.SIZE;
                slices[shift + bit][startRow / Long.SIZE] |= bits << firstRow;
            }
        }
    }
}
