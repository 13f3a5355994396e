package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A new row of a key, or its deletion, for which the row has only the key. */
record KeyChange(Batch batch, int row, boolean isDelete) {
    static void forEachChange(TableDefinition table, InputRows changes, BiConsumer<RowKey, KeyChange> consumer) {
        for (int row = 0; row < changes.rows().rowCount(); row++) {
            consumer.accept(
                    RowKey.of(table, changes.rows(), row), new KeyChange(changes.rows(), row, changes.isDelete(row)));
        }
    }

    static InputRows gatherChanges(TableDefinition table, List<KeyChange> changes) {
        Batch rows = RowReference.gatherRows(
                table.getColumnTypes(),
                changes.stream().map(KeyChange::toReference).toList());
        boolean[] deletes = null;
        if (changes.stream().anyMatch(KeyChange::isDelete)) {
            deletes = new boolean[changes.size()];
            for (int row = 0; row < deletes.length; row++) {
                deletes[row] = changes.get(row).isDelete();
            }
        }
        return new InputRows(rows, deletes);
    }

    RowReference toReference() {
        return new RowReference(batch, row);
    }

    /** Returns the key's row after this change. */
    @Nullable
    RowReference findNewRow() {
        return isDelete ? null : toReference();
    }
}
