package com.sonmar.metadata;

import com.sonmar.common.schema.CatalogObject.WriteLock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Changes the {@link WriteLock}s of the catalog. A change takes effect with its barrier. */
public record WriteLocks(CatalogStore store) {
    /** Returns the new catalog, whose last versions are the IDs of the locks of {@code tableIds}. */
    public Catalog addLocks(Collection<Long> tableIds) {
        return store.editCatalog(latest -> {
            List<CatalogEdit> edits = new ArrayList<>();
            for (long tableId : tableIds) {
                edits.add(CatalogEdit.forObject(new WriteLock(latest.getVersion() + 1 + edits.size(), tableId)));
            }
            return edits;
        });
    }

    /** Removes those of {@code locks}, which must not be empty, that still exist, and returns the new catalog. */
    public Catalog removeLocks(Collection<WriteLock> locks) {
        return store.editCatalog(latest -> {
            List<CatalogEdit> edits = locks.stream()
                    .filter(latest.getWriteLocks()::contains)
                    .map(lock -> CatalogEdit.forRemoval(lock.id()))
                    .toList();
            return edits.isEmpty() ? List.of(CatalogEdit.NONE) : edits;
        });
    }
}
