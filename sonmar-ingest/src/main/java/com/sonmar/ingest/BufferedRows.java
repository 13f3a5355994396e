package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions of each key that a transaction has written to one table. A write is indexed only once a later statement reads
 * the table, and is identified by its index among the transaction's writes.
 */
final class BufferedRows {
    private static final long KEY_BYTES = RowKey.ESTIMATED_BYTES + 48;

    private final TableDefinition table;
    private final WriteMemoryPool.Reservation memory;
    private final Map<RowKey, Version> versionsByKey = new LinkedHashMap<>();
    private final NavigableMap<Integer, BufferedWrite> writes = new TreeMap<>();
    private final NavigableMap<Integer, BufferedWrite> unindexedWrites = new TreeMap<>();
    private final NavigableMap<Integer, IndexedWrite> indexedWrites = new TreeMap<>();
    private final NavigableMap<Integer, RegisteredWrite> idempotentWrites = new TreeMap<>();
    private final Set<RowKey> divergedKeys = new HashSet<>();
    private List<DeferredKey> deferredKeys = List.of();

    record Version(
            int writeIndex, KeyChange change, @Nullable Version previous) {}

    private record IndexedWrite(List<RowKey> keys, WriteMemoryPool.Reservation memory) {}

    BufferedRows(TableDefinition table, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.memory = memory;
    }

    /** Returns the definition of the first write. */
    /** Throws 0A000 if {@code hasWrites} accepts the ID of a source table of {@code command}. */
    static void checkSourcesUnwritten(WriteCommand command, LongPredicate hasWrites) {
        for (TableDefinition source : command.listSourceTables()) {
            if (hasWrites.test(source.id())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "cannot read table \"%s\", which has uncommitted writes in this transaction", source.name());
            }
        }
    }

    TableDefinition getTable() {
        return table;
    }

    void addWrite(int writeIndex, BufferedWrite write) {
        writes.put(writeIndex, write);
        unindexedWrites.put(writeIndex, write);
        if (write instanceof RegisteredWrite registered) {
            idempotentWrites.put(writeIndex, registered);
        }
    }

    /** Returns the writes with an idempotency key that follow {@code writeIndex}. */
    Collection<RegisteredWrite> listIdempotentWritesAfter(int writeIndex) {
        return idempotentWrites.tailMap(writeIndex, false).values();
    }

    /** Returns the keys of the table's writes in later stages of the commit. */
    List<DeferredKey> getDeferredKeys() {
        return deferredKeys;
    }

    void setDeferredKeys(List<DeferredKey> keys) {
        deferredKeys = keys;
    }

    boolean hasWrites() {
        return !writes.isEmpty();
    }

    /** Makes the rows of all added writes visible to the other methods. */
    void indexWrites() {
        while (!unindexedWrites.isEmpty()) {
            int writeIndex = unindexedWrites.firstKey();
            IndexedWrite indexed = new IndexedWrite(new ArrayList<>(), memory.createChild());
            indexedWrites.put(writeIndex, indexed);
            try {
                for (Part part : unindexedWrites.firstEntry().getValue().getParts()) {
                    indexPart(writeIndex, part.getChanges(), indexed);
                }
            } catch (RuntimeException e) {
                removeVersions(writeIndex);
                throw e;
            }
            unindexedWrites.pollFirstEntry();
        }
    }

    /** Discards the writes from {@code writeIndex} on, and releases the memory of their versions. */
    void rollBackTo(int writeIndex) {
        writes.tailMap(writeIndex).clear();
        unindexedWrites.tailMap(writeIndex).clear();
        idempotentWrites.tailMap(writeIndex).clear();
        removeVersions(writeIndex);
    }

    /** Returns a view of the writes before {@code writeIndex}, in order. */
    Collection<BufferedWrite> listWritesBefore(int writeIndex) {
        return writes.headMap(writeIndex).values();
    }

    /** Returns the keys that the transaction has written or deleted. */
    Set<RowKey> getKeys() {
        return versionsByKey.keySet();
    }

    boolean hasKey(RowKey key) {
        return versionsByKey.containsKey(key);
    }

    /** Returns null if {@code key} is deleted or not written. */
    @Nullable
    RowReference findRow(RowKey key) {
        Version version = versionsByKey.get(key);
        return version == null ? null : version.change().findNewRow();
    }

    /** Returns the version of {@code key} that the write at {@code writeIndex} has read, or null if it has read the table. */
    @Nullable
    Version findVersionBefore(RowKey key, int writeIndex) {
        Version version = versionsByKey.get(key);
        while (version != null && version.writeIndex() >= writeIndex) {
            version = version.previous();
        }
        return version;
    }

    /** Returns the keys for which the commit may have stored another row than the version that later statements have read. */
    Set<RowKey> getDivergedKeys() {
        return divergedKeys;
    }

    void markKeyDiverged(RowKey key) {
        if (hasKey(key)) {
            divergedKeys.add(key);
        }
    }

    /** Another attempt may store a write with an idempotency key first, and others may change its rows afterwards. */
    void markIdempotentWritesDiverged() {
        indexedWrites.forEach((writeIndex, write) -> {
            if (idempotentWrites.containsKey(writeIndex)) {
                divergedKeys.addAll(write.keys());
            }
        });
    }

    private void indexPart(int writeIndex, RowChanges changes, IndexedWrite indexed) {
        indexed.memory().reserve(changes.rows().getSizeInBytes() + KEY_BYTES * changes.getRowCount());
        KeyChange.forEachChange(table, changes, (key, change) -> {
            versionsByKey.put(key, new Version(writeIndex, change, findVersionBefore(key, writeIndex)));
            indexed.keys().add(key);
        });
    }

    private void removeVersions(int firstWriteIndex) {
        Map<Integer, IndexedWrite> removed = indexedWrites.tailMap(firstWriteIndex);
        for (IndexedWrite write : removed.values()) {
            write.keys().forEach(key -> versionsByKey.compute(key, (_, _) -> findVersionBefore(key, firstWriteIndex)));
            write.memory().close();
        }
        removed.clear();
    }
}
