package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.incremental.rows.HashIndex;
import com.sonmar.incremental.rows.IndexedColumns;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable set of a cube's states, divided by the hash of a dimension if they are many. On a keyed table its counts may be negative. */
final class StateRun {
    private static final long OVERHEAD_BYTES = 512;

    private final RowSelection[] partitions;
    private final int partitionColumn;
    private final int rowCount;
    private final long sizeInBytes;

    /** @param partitions as {@link RowSelection#partitionRows} divides rows by {@code partitionColumn} */
    StateRun(List<RowSelection> partitions, int partitionColumn) {
        this.partitions = partitions.toArray(RowSelection[]::new);
        this.partitionColumn = partitionColumn;
        rowCount = Math.toIntExact(RowSelection.countRows(partitions));
        // The index takes about a byte for each row.
        long size = rowCount;
        for (RowSelection partition : partitions) {
            size += OVERHEAD_BYTES + partition.columns().getSizeInBytes();
        }
        sizeInBytes = size;
    }

    static RowSelection packStates(Batch states) {
        return new RowSelection(IndexedColumns.packColumns(states), TimeRows.Sign.ADDED, null, 0, states.rowCount());
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeInBytes() {
        return sizeInBytes;
    }

    /** Adds at least the groups that {@code lookup} admits. */
    void selectStates(@Nullable Lookup lookup, List<RowSelection> selections) {
        if (lookup != null && lookup.column() == partitionColumn && lookup.hashes().length == 1) {
            selectStates(partitions[HashIndex.getPartition(lookup.hashes()[0], partitions.length)], lookup, selections);
        } else {
            for (RowSelection partition : partitions) {
                selectStates(partition, lookup, selections);
            }
        }
    }

    private static void selectStates(RowSelection partition, @Nullable Lookup lookup, List<RowSelection> selections) {
        partition.columns().selectRows(TimeRows.Sign.ADDED, 0, partition.end(), lookup, selections);
    }
}
