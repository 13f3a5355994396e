package com.sonmar.common.batch;

import java.util.List;

/** Sorts rows by a 64-bit key, with a stable radix sort over only the bits in which the keys differ. */
public final class RadixSorter {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private RadixSorter() {}

    /** Returns the row indexes in ascending order of {@code column}, with nulls last. Only the nulls lose their input order. */
    public static int[] sortRows(LongVector column) {
        int[] order = new int[column.size()];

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

                order[count++] = row;
            }
        }
        if (isSorted) {
            return order;
        }
        int keyBits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(order.length);
        long[] scratch = new long[count];
        // An element has a row in its low bits, and above it as many bits of the row's key as fit.
        for (int keyShift = 0; keyShift < keyBits; keyShift += Long.SIZE - rowBits) {
            for (int i = 0; i < count; i++) {
                scratch[i] = (column.values()[order[i]] - min) >>> keyShift << rowBits | order[i];
            }
            scratch = sortElements(scratch, rowBits, Math.min(Long.SIZE, rowBits + keyBits - keyShift));
            for (int i = 0; i < count; i++) {
                order[i] = (int) (scratch[i] & ~(-1L << rowBits));
            }
        }
        return order;
    }

    /** Returns the row indexes in lexicographic order of {@code columns}, which have no nulls. */
    public static int[] sortRows(List<LongVector> columns) {
        int[] order = sortRows(columns.getLast());
        for (LongVector column : columns.subList(0, columns.size() - 1).reversed()) {
            int[] previousOrder = order;
            order = sortRows(column.select(previousOrder, previousOrder.length));
            for (int i = 0; i < order.length; i++) {
                order[i] = previousOrder[order[i]];
            }
        }
        return order;
    }

    /** Sorts by the bits from {@code startBit} to {@code endBit}, above which all are zero. It overwrites {@code input}. */
    private static long[] sortElements(long[] input, int startBit, int endBit) {
        long[] elements = input;
        long[] nextElements = new long[input.length];
        for (int shift = startBit; shift < endBit; shift += DIGIT_BITS) {
            sortByDigit(elements, shift, nextElements);
            long[] previousElements = elements;
            elements = nextElements;
            nextElements = previousElements;
        }
        return elements;
    }

    private static void sortByDigit(long[] elements, int shift, long[] output) {
        int[] starts = new int[DIGIT_MASK + 2];
        for (long element : elements) {
            starts[((int) (element >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (long element : elements) {
            output[starts[(int) (element >>> shift) & DIGIT_MASK]++] = element;
        }
    }
}
