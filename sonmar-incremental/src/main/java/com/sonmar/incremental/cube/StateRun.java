package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.incremental.rows.IndexedColumns;
import com.sonmar.incremental.rows.Lookup;
import org.jspecify.annotations.Nullable;

/** An immutable batch of a cube's states, with one row for each group. On a keyed table its counts may be negative. */
final class StateRun {
    /** A filter over this few rows is cheaper than building an index. */
    private static final int MIN_INDEXED_ROW_COUNT = 8;

    private final Batch states;
    private final IndexedColumns columns;

    StateRun(Batch states) {
        this.states = states;
        columns = new IndexedColumns(states.columns().size(), states::getColumn);
    }

    Batch getStates() {
        return states;
    }

    /** Returns at least the groups that {@code lookup} admits. */
    Batch selectStates(@Nullable Lookup lookup) {
        if (lookup == null || states.rowCount() < MIN_INDEXED_ROW_COUNT) {
            return states;
        }
        int[] rows = columns.getIndex(lookup.column()).findRows(lookup.hashes(), 0, states.rowCount());
        return states.select(rows, rows.length);
    }
}
