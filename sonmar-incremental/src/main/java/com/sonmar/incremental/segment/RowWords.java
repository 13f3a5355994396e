package com.sonmar.incremental.segment;

import com.sonmar.common.batch.LongSummary;
import java.util.Arrays;

/**
 * One 64-bit word for each row, with several columns as bit fields. Reordering costs a cache miss for each few rows, which the
 * columns of a word share. Used by one thread.
 *
 * <p>A field's values are added before its range is known. The sum wraps around, so subtracting the shifted minimums afterwards gives
 * the bit fields, and a field that is never ended changes no bit of the earlier ones.
 */
final class RowWords {
    private final int[] targetRows;
    private final long[] words;
    private final long[] reorderedWords;
    private int usedBitCount;
    private long shiftedMinimumSum;

    record Field(int shift, long mask, long min) {}

    RowWords(int[] targetRows) {
        this.targetRows = targetRows;
        words = new long[targetRows.length];
        reorderedWords = new long[targetRows.length];
    }

    boolean hasSpace(LongSummary range) {
        return usedBitCount + Math.max(1, countBits(range)) <= Long.SIZE;
    }

    /** Adds {@code count} values of the open field, from {@code startRow} on. */
    void addValues(long[] values, int startRow, int count) {
        int shift = usedBitCount;
        for (int row = 0; row < count; row++) {
            words[startRow + row] += values[row] << shift;
        }
    }

    /** Like {@link #addValues}, for the elements of {@code entries} at {@code indexes}. */
    void addEntries(long[] entries, int[] indexes, int startRow, int count) {
        int shift = usedBitCount;
        for (int row = 0; row < count; row++) {
            words[startRow + row] += entries[indexes[row]] << shift;
        }
    }

    /** Ends the open field, whose values are within {@code range}, for which {@link #hasSpace} holds. */
    Field endField(LongSummary range) {
        int bitCount = countBits(range);
        Field field = new Field(usedBitCount, bitCount == 0 ? 0 : -1L >>> -bitCount, range.min());
        shiftedMinimumSum += range.min() << usedBitCount;
        usedBitCount += bitCount;
        return field;
    }

    /** Makes the ended fields readable in the target order, in place of those of the previous call, and starts an empty word. */
    void reorderFields() {
        long minimumSum = shiftedMinimumSum;
        for (int row = 0; row < words.length; row++) {
            reorderedWords[targetRows[row]] = words[row] - minimumSum;
        }
        Arrays.fill(words, 0);
        usedBitCount = 0;
        shiftedMinimumSum = 0;
    }

    /** Writes the reordered values of {@code count} rows from {@code startRow} on to {@code values}. */
    void readField(Field field, int startRow, int count, long[] values) {
        int shift = field.shift;
        long mask = field.mask;
        long min = field.min;
        System.arraycopy(reorderedWords, startRow, values, 0, count);
        for (int row = 0; row < count; row++) {
            values[row] = min + (values[row] >>> shift & mask);
        }
    }

    private static int countBits(LongSummary range) {
        return Long.SIZE - Long.numberOfLeadingZeros(range.max() - range.min());
    }
}
