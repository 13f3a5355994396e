package com.sonmar.gateway.schema;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates, truncates and drops each table of {@link DeletedKeys} together with its versioned table. */
final class DeletedKeyEditor {
    private DeletedKeyEditor() {}

    /** Adds the edits that follow from those of the statement that has turned {@code previous} into the catalog of {@code draft}. */
    static void followEdits(
            CatalogDraft draft, Catalog previous, List<CatalogEdit> edits, Supplier<List<Long>> endPositions) {
        for (long id : edits.stream().map(CatalogEdit::id).distinct().toList()) {
            if (DeletedKeys.isTableId(id)) {
                throw SqlState.WRONG_OBJECT_TYPE.toException(
                        "a table of deleted keys changes only with the table whose keys it has");
            }
            TableDefinition before = findVersionedTable(previous, id);
            TableDefinition after = findVersionedTable(draft.getCatalog(), id);
            if (before == null && after != null) {
                draft.applyEdit(CatalogEdit.forTable(
                        new TableEntry(DeletedKeys.defineTable(after), endPositions.get(), null, false)));
            } else if (before != null && after == null) {
                draft.dropRelation(DeletedKeys.toTableId(id));
            } else if (before != null && after != null && before.truncateVersion() != after.truncateVersion()) {
                draft.truncateTable(DeletedKeys.toTableId(id), endPositions);
            }
        }
    }

    private static @Nullable TableDefinition findVersionedTable(Catalog catalog, long id) {
        return catalog.findTable(id)
                .map(TableEntry::definition)
                .filter(TableDefinition::isVersioned)
                .orElse(null);
    }
}
