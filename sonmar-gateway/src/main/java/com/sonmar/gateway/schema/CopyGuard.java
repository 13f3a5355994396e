package com.sonmar.gateway.schema;

import com.google.common.primitives.Longs;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a transaction's loads from restoring rows that another session truncates or drops. A load that depends on rows from before a TRUNCATE
 * precedes it, so it must not stay in a table that the TRUNCATE empties:
 *
 * <ul>
 *   <li>If the TRUNCATE commits first, the load fails.
 *   <li>If the load commits first, it writes {@linkplain #createCopyKeys copy keys}, so a commit that would keep its rows by a {@link
 *       TruncateBoundary} fails.
 * </ul>
 */
final class CopyGuard {
    /** Moves a table's copy keys to an ID that no table has. */
    private static final long COPY_ID_FLAG = 1L << 62;

    /** The catalog at the first read of each table whose values a load may contain. */
    private final Map<Long, Catalog> catalogsBySourceId = new HashMap<>();

    private final Set<Long> loadedIds = new HashSet<>();
    private final Map<Long, TableDefinition> targetsById = new HashMap<>();

    /** Returns the keys that a transaction writes if it reads one of {@code sourceIds} and loads the table with {@code targetId}. */
    static TableKeys createCopyKeys(long targetId, Collection<Long> sourceIds) {
        return new TableKeys(targetId | COPY_ID_FLAG, Longs.toArray(sourceIds));
    }

    void recordSource(long tableId, Catalog catalog) {
        catalogsBySourceId.putIfAbsent(tableId, catalog);
    }

    /** A statement that changes the transaction's own rows counts as a load, since no stored row's conflict guards it. */
    void recordWrite(WriteCommand command) {
        TableDefinition table = command.table();
        if (command.loadsRows()) {
            loadedIds.add(table.id());
        }
        if (loadedIds.contains(table.id()) && !catalogsBySourceId.isEmpty()) {
            targetsById.put(table.id(), table);
        }
    }

    void attachToCommit(WriteTransaction writes) {
        if (targetsById.isEmpty()) {
            return;
        }
        writes.addCatalogCheck(this::checkCatalog);
        Set<Long> sourceIds = catalogsBySourceId.keySet();
        targetsById.values().forEach(table -> writes.addWrittenKeys(createCopyKeys(table.id(), sourceIds)));
    }

    void clear() {
        catalogsBySourceId.clear();
        loadedIds.clear();
        targetsById.clear();
    }

    private void checkCatalog(Catalog latest) {
        catalogsBySourceId.forEach((sourceId, earlier) -> {
            if (!isEmptied(earlier.findTable(sourceId), earlier, latest)) {
                return;
            }
            for (TableDefinition target : targetsById.values()) {
                if (isEmptied(earlier.findTable(target.name()), earlier, latest)) {
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "another session has truncated or replaced table \"%s\", and removed rows that this transaction read before it wrote to that table",
                            target.name());
                }
            }
        });
    }

    /** Returns whether {@code entry}, which is of {@code earlier}, is truncated in {@code later} or no longer has its name. */
    private static boolean isEmptied(Optional<TableEntry> entry, Catalog earlier, Catalog later) {
        if (entry.isEmpty() || later.getVersion() <= earlier.getVersion()) {
            return false;
        }
        TableDefinition table = entry.get().definition();
        return later.findTable(table.name())
                .map(TableEntry::definition)
                .filter(current -> current.id() == table.id() && current.truncateVersion() == table.truncateVersion())
                .isEmpty();
    }
}
