package com.sonmar.logserver.storage;

/** Immutable rows of integers. Each column is stored as differences from its minimum, in as few bits as they need. */
final class PackedRows {
    private static final int OVERHEAD_BYTES = 120;

    private final int[] minimums;

    /** Where each column starts in a row, and last the size of a row. */
    private final int[] bitOffsets;

    private final long[] words;

    /** {@code values} holds one row after another. */
    PackedRows(int[] values, int columnCount) {
        minimums = new int[columnCount];
        bitOffsets = new int[columnCount + 1];
        for (int column = 0; column < columnCount; column++) {
            int minimum = Integer.MAX_VALUE;
            long maximum = Integer.MIN_VALUE;
            for (int index = column; index < values.length; index += columnCount) {
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
            }
            minimums[column] = minimum;
            bitOffsets[column + 1] = bitOffsets[column] + Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        }
        // Every access touches two words.
        words = new long[getBitIndex(values.length / columnCount, 0) / Long.SIZE + 2];
        for (int index = 0; index < values.length; index++) {
            int column = index % columnCount;
            int bitIndex = getBitIndex(index / columnCount, column);
            int shift = bitIndex % Long.SIZE;
            long difference = (long) values[index] - minimums[column];
            words[bitIndex / Long.SIZE] |= difference << shift;
            words[bitIndex / Long.SIZE + 1] |= (difference >>> 1) >>> (Long.SIZE - 1 - shift);
        }
    }

    int getValue(int row, int column) {
        int bitIndex = getBitIndex(row, column);
        int shift = bitIndex % Long.SIZE;
        long bits = (words[bitIndex / Long.SIZE] >>> shift)
                | ((words[bitIndex / Long.SIZE + 1] << 1) << (Long.SIZE - 1 - shift));
        long mask = (1L << (bitOffsets[column + 1] - bitOffsets[column])) - 1;
        return (int) (minimums[column] + (bits & mask));
    }

    long getHeapBytes() {
        return OVERHEAD_BYTES + (long) Long.BYTES * words.length;
    }

    private int getBitIndex(int row, int column) {
        return row * bitOffsets[minimums.length] + bitOffsets[column];
    }
}
