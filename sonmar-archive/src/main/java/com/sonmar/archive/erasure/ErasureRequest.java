package com.sonmar.archive.erasure;

import com.sonmar.metadata.TableEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction deletes from an append-only table.
 *
 * @param readEntry the table at the first cut at which it has selected rows
 * @param readPositions the log at the last such cut
 */
public record ErasureRequest(
        TableEntry readEntry,
        List<Long> readPositions,
        RowSelection rows,

        @Nullable String userName) {
    public long getTableId() {
        return readEntry.definition().id();
    }
}
