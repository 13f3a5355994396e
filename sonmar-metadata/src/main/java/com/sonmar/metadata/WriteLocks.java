package com.sonmar.metadata;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Changes the {@link WriteLock}s of the catalog. A change takes effect with its barrier. */
public record WriteLocks(CatalogStore store) {
    /** Returns the new catalog, whose last versions are the IDs of the locks of {@code tableIds}. */
    public Catalog addLocks(Collection<Long> tableIds) {
        return addLocks(tableIds, false);
    }

    /** See {@link WriteLock#hasNoWrites}. */
    public Catalog addLocks(Collection<Long> tableIds, boolean hasNoWrites) {
        return store.editCatalog(latest -> {
            List<CatalogEdit> edits = new ArrayList<>();
            for (long tableId : tableIds) {
                edits.add(CatalogEdit.forObject(
                        new WriteLock(latest.getVersion() + 1 + edits.size(), tableId, hasNoWrites)));
            }
            return edits;
        });
    }

    /**
     * Returns the columns of {@code table} that were dropped up to {@code catalog} under a lock, and thus by a transaction that had read
     * them. A later value of such a column would be missing from its copy. A drop whose version has expired counts too.
     *
     * @param isIgnored accepts the locks that do not count
     */
    public List<Column> listCopiedColumns(TableDefinition table, Catalog catalog, Predicate<WriteLock> isIgnored) {
        return listDroppedColumns(table, catalog).stream()
                .filter(column -> isDroppedUnderLock(table, column, catalog.getVersion(), isIgnored))
                .toList();
    }

    /**
     * Returns whether a name of {@code table} or of its columns, which is reused in {@code catalog}, was taken under a lock, and thus by a transaction that had read
     * the table. A change whose version has expired counts too.
     */
    public boolean isReplacedUnderLock(TableDefinition table, Catalog catalog) {
        try {
            Catalog earlier = catalog;
            for (long version = catalog.getVersion() - 1;
                    earlier.isNameReused(table)
                            || !earlier.listReplacedColumns(table).isEmpty();
                    version--) {
                earlier = store.getVersion(version);
            }
            return earlier.isWriteLocked(table.id());
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return true;
        }
    }

    private boolean isDroppedUnderLock(
            TableDefinition table, Column column, long latestVersion, Predicate<WriteLock> isIgnored) {
        // A binary search for the last version before the drop. A table's ID is the version that created it.
        long low = table.id();
        long high = latestVersion;
        boolean isLocked = true;
        while (low < high) {
            long version = (low + high) / 2;
            try {
                Catalog catalog = store.getVersion(version);
                if (listDroppedColumns(table, catalog).contains(column)) {
                    high = version;
                    continue;
                }
                isLocked = catalog.getWriteLocks().stream()
                        .anyMatch(lock -> lock.tableId() == table.id() && !isIgnored.test(lock));
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                isLocked = true;
            }
            low = version + 1;
        }
        return isLocked;
    }

    private static List<Column> listDroppedColumns(TableDefinition table, Catalog catalog) {
        TableDefinition current =
                catalog.findTable(table.id()).map(TableEntry::definition).orElse(table);
        if (current.columns().equals(table.columns())) {
            return List.of();
        }
        Set<Integer> columnIds = current.columns().stream().map(Column::id).collect(Collectors.toSet());
        return table.columns().stream()
                .filter(column -> column.id() <= current.lastColumnId() && !columnIds.contains(column.id()))
                .toList();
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
