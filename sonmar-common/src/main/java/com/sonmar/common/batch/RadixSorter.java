package com.sonmar.common.batch;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.List;

/** Sorts rows by a 64-bit key, with a stable radix sort over only the bits in which the keys differ. */
public final class RadixSorter {
    private static final int MAX_DIGIT_BITS = 11;

    /** A longer range is first divided by its highest digit, so that the other passes stay in the core's cache. */
    private static final int MAX_CACHED_COUNT = 1 << 14;

    private static final int MAX_INSERTION_COUNT = 24;

    /** An element has a row in this many low bits, and above it bits of the row's key. */
    private final int rowBits;

    private final int[] order;

    private RadixSorter(int rowBits, int[] order) {
        this.rowBits = rowBits;
        this.order = order;
    }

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
        long[] elements = new long[count];
        long[] scratch = new long[count];
        // Each iteration sorts by as many bits of the keys as fit into an element.
        for (int keyShift = 0; keyShift < keyBits; keyShift += Long.SIZE - rowBits) {
            for (int i = 0; i < count; i++) {
                elements[i] = (column.values()[order[i]] - min) >>> keyShift << rowBits | order[i];
            }
            new RadixSorter(rowBits, order).sortRange(elements, scratch, 0, count);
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

    /** Writes the rows of {@code elements} from {@code start} to {@code end} to that range of {@link #order}. It overwrites the range of both arrays. */
    private void sortRange(long[] elements, long[] scratch, int start, int end) {
        if (end - start <= MAX_INSERTION_COUNT) {
            sortByInsertion(elements, start, end);
            writeRows(elements, start, end);
            return;
        }
        long minKey = Long.MAX_VALUE;
        long maxKey = 0;
        for (int i = start; i < end; i++) {
            minKey = Math.min(minKey, elements[i] >>> rowBits);
            maxKey = Math.max(maxKey, elements[i] >>> rowBits);
        }
        int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey);
        if (end - start > MAX_CACHED_COUNT && keyBits > MAX_DIGIT_BITS) {
            int[] ends = new int[1 << MAX_DIGIT_BITS];
            sortByDigit(elements, scratch, start, end, minKey, keyBits - MAX_DIGIT_BITS, ends);
            for (int digit = 0; digit < ends.length; digit++) {
                sortRange(scratch, elements, digit == 0 ? start : ends[digit - 1], ends[digit]);
            }
            return;
        }
        int passCount = Math.ceilDiv(keyBits, Math.min(MAX_DIGIT_BITS, IntMath.log2(end - start, RoundingMode.UP)));
        int digitBits = Math.ceilDiv(keyBits, Math.max(1, passCount));
        for (int pass = 0; pass < passCount; pass++) {
            boolean isEven = pass % 2 == 0;
            sortByDigit(
                    isEven ? elements : scratch,
                    isEven ? scratch : elements,
                    start,
                    end,
                    minKey,
                    pass * digitBits,
                    new int[1 << digitBits]);
        }
        writeRows(passCount % 2 == 0 ? elements : scratch, start, end);
    }

    /** {@code ends} has a zero for each value of a digit, and receives the end of that value's elements in {@code output}. */
    private void sortByDigit(long[] elements, long[] output, int start, int end, long minKey, int shift, int[] ends) {
        long base = minKey << rowBits;
        int digitShift = rowBits + shift;
        int mask = ends.length - 1;
        for (int i = start; i < end; i++) {
            ends[(int) ((elements[i] - base) >>> digitShift) & mask]++;
        }
        for (int digit = 0, next = start; digit < ends.length; digit++) {
            int count = ends[digit];
            ends[digit] = next;
            next += count;
        }
        for (int i = start; i < end; i++) {
            output[ends[(int) ((elements[i] - base) >>> digitShift) & mask]++] = elements[i];
        }
    }

    private void sortByInsertion(long[] elements, int start, int end) {
        for (int i = start + 1; i < end; i++) {
            long element = elements[i];
            int index = i;
            for (; index > start && elements[index - 1] >>> rowBits > element >>> rowBits; index--) {
                elements[index] = elements[index - 1];
            }
            elements[index] = element;
        }
    }

    private void writeRows(long[] elements, int start, int end) {
        int mask = (int) ~(-1L << rowBits);
        for (int i = start; i < end; i++) {
            order[i] = (int) elements[i] & mask;
        }
    }
}
