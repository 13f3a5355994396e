package com.sonmar.common.batch;

import java.util.function.IntPredicate;

/** Searches sorted data that is reached by index. */
public final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index from {@code start} that fails {@code isLeading}, or {@code end}. All later ones must fail too. */
    public static int findPartitionPoint(int start, int end, IntPredicate isLeading) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isLeading.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
