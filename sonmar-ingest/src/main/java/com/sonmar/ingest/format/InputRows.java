package com.sonmar.ingest.format;

import com.sonmar.common.batch.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows to write, before they are routed.
 *
 * @param rows every column of the table
 * @param deletes which rows delete their key; null if none does
 */
public record InputRows(Batch rows, boolean @Nullable [] deletes) {
    /** The largest row, in its external format and in memory. */
    public static final int MAX_ROW_BYTES = 8 << 20;

    public boolean isDelete(int row) {
        return deletes != null && deletes[row];
    }

    /** Returns the rows from {@code start} to {@code end}, exclusive. */
    public InputRows slice(int start, int end) {
        return new InputRows(rows.slice(start, end), deletes == null ? null : Arrays.copyOfRange(deletes, start, end));
    }
}
