package com.sonmar.execution.window;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import java.util.Arrays;
import java.util.List;

/** The partitions and the peer groups of rows that are sorted by partition and then by the window's order. */
final class Partitions {
    private final int[] partitionIds;
    private final int[] partitionStarts;
    private final int[] groupIds;
    private final int[] groupStarts;

    Partitions(Batch rows, PlanNode.Window window) {
        List<SortKey> keys = window.getSortKeys();
        partitionIds = new int[rows.rowCount()];
        partitionStarts =
                findRuns(rows, keys.subList(0, window.partitionColumns().size()), partitionIds);
        groupIds = new int[rows.rowCount()];
        groupStarts = findRuns(rows, keys, groupIds);
    }

    int getStart(int row) {
        return partitionStarts[partitionIds[row]];
    }

    int getEnd(int row) {
        return partitionStarts[partitionIds[row] + 1];
    }

    /** Returns the number of peer groups before that of {@code row} in its partition. */
    int getGroupIndex(int row) {
        return groupIds[row] - groupIds[getStart(row)];
    }

    /** Returns the first row of the peer group {@code distance} groups after that of {@code row}, within the partition. */
    int getGroupStart(int row, long distance) {
        return Math.clamp(
                groupStarts[Math.clamp(groupIds[row] + distance, 0, groupStarts.length - 1)],
                getStart(row),
                getEnd(row));
    }

    /** Writes the index of each row's run of equal keys to {@code ids}. Returns the runs' first rows, and the row count. */
    private static int[] findRuns(Batch rows, List<SortKey> keys, int[] ids) {
        RowComparator comparator = RowComparator.create(rows, rows, keys);
        int[] starts = new int[ids.length + 1];
        int count = 0;
        for (int row = 0; row < ids.length; row++) {
            if (row == 0 || comparator.compareRows(row - 1, row) != 0) {
                starts[count++] = row;
            }
            ids[row] = count - 1;
        }
        starts[count] = ids.length;
        return Arrays.copyOf(starts, count + 1);
    }
}
