package com.sonmar.ingest.format;

import com.sonmar.common.batch.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows to write, before they are routed.
 *
 * @param rows every column of the table
 * @param deletes which rows delete their key; null if none does
 * @param updatedColumns by row, the only columns that an update sets, or null for another row; null if no row is an update
 */
public record InputRows(
        Batch rows, boolean @Nullable [] deletes, @Nullable BitSet @Nullable [] updatedColumns) {
    /** The largest row, in its external format and in memory. */
    public static final int MAX_ROW_BYTES = 8 << 20;

    public InputRows(Batch rows, boolean @Nullable [] deletes) {
        this(rows, deletes, null);
    }

    /** Returns null unless the row is an update. */
    public @Nullable BitSet findUpdatedColumns(int row) {
        return updatedColumns == null ? null : updatedColumns[row];
    }

    public boolean hasUpdates() {
        return updatedColumns != null
                && Arrays.stream(updatedColumns, 0, rows.rowCount()).anyMatch(Objects::nonNull);
    }

    public boolean isDelete(int row) {
        return deletes != null && deletes[row];
    }

    public InputRows withFirstColumns(int columnCount) {
        return rows.columns().size() == columnCount
                ? this
                : new InputRows(
                        new Batch(rows.columns().subList(0, columnCount), rows.rowCount()), deletes, updatedColumns);
    }

    /** Returns the rows from {@code start} to {@code end}, exclusive. */
    public InputRows slice(int start, int end) {
        return new InputRows(
                rows.slice(start, end),
                deletes == null ? null : Arrays.copyOfRange(deletes, start, end),
                updatedColumns == null ? null : Arrays.copyOfRange(updatedColumns, start, end));
    }
}
