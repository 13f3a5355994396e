package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;

/** The rows of a batch that no filter of a sequence has selected so far. */
final class UnmatchedRows {
    private final Batch batch;
    private final int rowCount;
    private final boolean[] isMatched;
    private final int[] rows;
    private int unmatchedCount;

    UnmatchedRows(Batch batch, int rowCount) {
        this.batch = batch;
        this.rowCount = rowCount;
        isMatched = SharedArrays.getPool().takeFlags(rowCount);
        rows = SharedArrays.getPool().takeInts(rowCount);
        unmatchedCount = rowCount;
    }

    /** Writes the unmatched rows that {@code filter} selects to {@code selected}, and returns their number. */
    int applyFilter(RowFilter filter, int[] selected) {
        if (unmatchedCount == 0) {
            return 0;
        }
        return unmatchedCount == rowCount
                ? filter.selectRows(batch, null, rowCount, selected)
                : filter.selectRows(batch, rows, listRows(false, rows), selected);
    }

    void markMatched(int[] selected, int count) {
        for (int i = 0; i < count; i++) {
            isMatched[selected[i]] = true;
        }
        unmatchedCount -= count;
    }

    /** Writes the matched or the unmatched rows to {@code selected}, and returns their number. */
    int listRows(boolean areMatched, int[] selected) {
        return SimdKernels.selectFlags(isMatched, rowCount, areMatched, selected);
    }
}
