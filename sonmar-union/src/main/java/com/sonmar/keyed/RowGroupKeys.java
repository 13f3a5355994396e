package com.sonmar.keyed;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.common.memory.SpillableMemory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The digests of one row group's keys in ascending order, compressed and off heap. Immutable. */
final class RowGroupKeys implements KeyIndex {
    static final int ABSENT = -1;

    private final SortedLongs firstDigests;
    private final @Nullable BlockedLongs secondDigests;

    /** The row of each key minus its rank; null if the row group is sorted by key. */
    private final @Nullable BlockedLongs displacements;

    /** {@code keys} are in row order and distinct, and fill their arrays. */
    RowGroupKeys(KeyDigests keys, SpillableMemory memory) {
        long[] first = keys.first();
        long[] second = keys.second();
        if (isAscending(first, second)) {
            displacements = null;
        } else {
            int[] order = RadixSorter.sortRows(
                    keys.toColumns().stream().map(LongVector.class::cast).toList());
            first = selectValues(first, order);
            second = second == null ? null : selectValues(second, order);
            checkState(isAscending(first, second), "two rows of an archive file have the same key");
            long[] differences = new long[order.length];
            Arrays.setAll(differences, rank -> order[rank] - rank);
            displacements = new BlockedLongs(differences, memory);
        }
        firstDigests = new SortedLongs(first, memory);
        secondDigests = second == null ? null : new BlockedLongs(second, memory);
    }

    /** Returns the row, within the row group, of the key at {@code index}, or {@link #ABSENT}. */
    int findRow(KeyDigests keys, int index) {
        int rank = firstDigests.findValue(keys.first()[index]);
        if (rank < 0) {
            return ABSENT;
        }
        long second = keys.getSecond(index);
        if (secondDigests instanceof BlockedLongs seconds && seconds.getValue(rank) != second) {
            int end = firstDigests.countValuesUpTo(keys.first()[index]);
            rank = BinarySearch.findPartitionPoint(rank, end, other -> seconds.getValue(other) < second);
            if (rank == end || seconds.getValue(rank) != second) {
                return ABSENT;
            }
        }
        return displacements == null ? rank : rank + (int) displacements.getValue(rank);
    }

    @Override
    public long getSizeInBytes() {
        return firstDigests.getSizeInBytes()
                + (secondDigests == null ? 0 : secondDigests.getSizeInBytes())
                + (displacements == null ? 0 : displacements.getSizeInBytes());
    }

    private static boolean isAscending(long[] first, long @Nullable [] second) {
        for (int row = 1; row < first.length; row++) {
            if (first[row - 1] >= first[row]
                    && (second == null || first[row - 1] > first[row] || second[row - 1] >= second[row])) {
                return false;
            }
        }
        return true;
    }

    private static long[] selectValues(long[] values, int[] rows) {
        long[] selected = new long[rows.length];
        Arrays.setAll(selected, index -> values[rows[index]]);
        return selected;
    }
}
