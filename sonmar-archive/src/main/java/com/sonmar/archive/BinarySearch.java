package com.sonmar.archive;

import java.util.function.IntPredicate;

final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index from {@code start} that fails {@code isLeading}, or {@code end}. All later ones must fail too. */
    static int findPartitionPoint(int start, int end, IntPredicate isLeading) {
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
