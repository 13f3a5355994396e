package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.incremental.rows.HashIndex;
import com.sonmar.incremental.rows.IndexedColumns;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.PackedColumn;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of a cube's states, with one row for each group. On a keyed table its counts may be negative. */
final class StateRun {
    private static final long OVERHEAD_BYTES = 512;

    private final int rowCount;
    private final IndexedColumns columns;
    private final long sizeInBytes;

    StateRun(Batch states) {
        rowCount = states.rowCount();
        List<PackedColumn> packed =
                states.columns().stream().map(PackedColumn::new).toList();
        columns = new IndexedColumns(packed.size(), packed::get);
        IntStream.range(0, packed.size()).forEach(columns::getColumn);
        sizeInBytes = OVERHEAD_BYTES + columns.getSizeInBytes() + HashIndex.estimateClusteredBytes(rowCount);
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeInBytes() {
        return sizeInBytes;
    }

    /** Adds at least the groups that {@code lookup} admits. */
    void selectStates(@Nullable Lookup lookup, List<RowSelection> selections) {
        columns.selectRows(TimeRows.Sign.ADDED, 0, rowCount, lookup, selections);
    }
}
