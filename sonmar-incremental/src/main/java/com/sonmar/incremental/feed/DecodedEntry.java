package com.sonmar.incremental.feed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.RowChanges;
import org.jspecify.annotations.Nullable;

/** The rows of an append-only table's entry, which take four times its memory while they are decoded. Thread-safe. */
final class DecodedEntry {
    private final TableDefinition table;
    private final DataEntry entry;
    private volatile @Nullable Batch rows;

    DecodedEntry(TableDefinition table, DataEntry entry) {
        this.table = table;
        this.entry = entry;
    }

    Batch getRows() {
        Batch decoded = rows;
        if (decoded == null) {
            decoded = RowChanges.decode(table, entry).rows();
            rows = decoded;
        }
        return decoded;
    }

    void releaseRows() {
        rows = null;
    }
}
