package com.sonmar.metadata;

import com.sonmar.common.schema.CatalogObject;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one catalog version changes: it replaces the table or object with the key {@code id}, or removes it if both
 * {@code entry} and {@code object} are null.
 */
public record CatalogEdit(
        long id, @Nullable TableEntry entry, @Nullable CatalogObject object) {
    /** Changes nothing, since no table has the ID 0. */
    public static final CatalogEdit NONE = forRemoval(0);

    public static CatalogEdit forTable(TableEntry entry) {
        return new CatalogEdit(entry.definition().id(), entry, null);
    }

    /** Returns the edit of {@link CatalogStore#commitArchive}, or throws {@link CommitOutcome.RefusedException}. */
    public static CatalogEdit forArchive(
            Catalog catalog,
            long tableId,
            Predicate<Catalog> precondition,
            @Nullable ArchivePointer expectedPointer,
            ArchivePointer newPointer) {
        TableEntry entry = catalog.findTable(tableId)
                .orElseThrow(() -> new CommitOutcome.RefusedException(CommitOutcome.Reason.TABLE_DROPPED));
        if (!Objects.equals(entry.archive(), expectedPointer) || !precondition.test(catalog)) {
            throw new CommitOutcome.RefusedException(CommitOutcome.Reason.POINTER_CHANGED);
        }
        return forTable(entry.withArchive(newPointer));
    }

    public static CatalogEdit forObject(CatalogObject object) {
        return new CatalogEdit(object.id(), null, object);
    }

    public static CatalogEdit forRemoval(long id) {
        return new CatalogEdit(id, null, null);
    }
}
