package com.sonmar.common.batch;

/** Sorts rows by a 64-bit key, with a stable radix sort over only the bits in which the keys differ. */
public final class RadixSorter {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private RadixSorter() {}

    /** Returns the row indexes in ascending order of {@code column}, with nulls last. Only the nulls lose their input order. */
    public static int[] sortRows(LongVector column) {
        int[] order = new int[column.size()];
        long[] keys = new long[column.size()];
        int count = 0;
        int nullStart = order.length;
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        boolean isSorted = true;
        for (int row = 0; row < order.length; row++) {
            if (column.isNull(row)) {
                order[--nullStart] = row;
            } else {
                long key = column.values()[row];
                isSorted &= key >= max;
                min = Math.min(min, key);
                max = Math.max(max, key);
                keys[count] = key;
                order[count++] = row;
            }
        }
        return isSorted ? order : sortByKey(order, keys, count, min, Long.SIZE - Long.numberOfLeadingZeros(max - min));
    }

    private static int[] sortByKey(int[] initialOrder, long[] initialKeys, int count, long min, int keyBits) {
        int[] order = initialOrder;
        long[] keys = initialKeys;
        int[] nextOrder = order.clone();
        long[] nextKeys = new long[count];
        for (int shift = 0; shift < keyBits; shift += DIGIT_BITS) {
            int[] starts = new int[DIGIT_MASK + 2];
            for (int i = 0; i < count; i++) {
                starts[((int) ((keys[i] - min) >>> shift) & DIGIT_MASK) + 1]++;
            }
            for (int digit = 1; digit < starts.length; digit++) {
                starts[digit] += starts[digit - 1];
            }
            for (int i = 0; i < count; i++) {
                int target = starts[(int) ((keys[i] - min) >>> shift) & DIGIT_MASK]++;
                nextKeys[target] = keys[i];
                nextOrder[target] = order[i];
            }
            int[] previousOrder = order;
            order = nextOrder;
            nextOrder = previousOrder;
            long[] previousKeys = keys;
            keys = nextKeys;
            nextKeys = previousKeys;
        }
        return order;
    }
}
