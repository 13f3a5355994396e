package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes to one table, each identified by its index among the transaction's steps, and the versions that they give
 * each key. A write's keys are indexed only once a later statement reads the table.
 */
public final class BufferedRows {
    private static final long KEY_BYTES = RowKey.ESTIMATED_BYTES + 48;

    private final WriteMemoryPool.Reservation memory;
    private final Map<RowKey, Version> versionsByKey = new LinkedHashMap<>();
    private final NavigableMap<Integer, BufferedWrite> writes = new TreeMap<>();
    private final NavigableMap<Integer, IndexedWrite> indexedWrites = new TreeMap<>();
    /** The layout of the indexed rows. */
    private TableDefinition table;

    private int observedEndIndex;

    private record Version(
            int writeIndex, KeyChange change, @Nullable Version previous) {}

    private record IndexedWrite(List<RowKey> keys, WriteMemoryPool.Reservation memory) {}

    public BufferedRows(TableDefinition table, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.memory = memory;
    }

    public void addWrite(int writeIndex, BufferedWrite write) {
        writes.put(writeIndex, write);
    }

    public boolean hasWrites() {
        return !writes.isEmpty();
    }

    /** Records that the rows of the writes before {@code endIndex} were read. */
    public void markObserved(int endIndex) {
        observedEndIndex = Math.max(observedEndIndex, endIndex);
    }

    /** The client has received the result of each RETURNING clause before {@code reportedEndIndex}. */
    public int getObservedEndIndex(int reportedEndIndex) {
        return writes.headMap(reportedEndIndex, false).entrySet().stream()
                .filter(entry -> entry.getValue() instanceof ConditionalWrite write
                        && write.cut().findReturnedRows() != null)
                .mapToInt(entry -> entry.getKey() + 1)
                .reduce(observedEndIndex, Math::max);
    }

    public List<Part> listParts() {
        List<Part> parts = new ArrayList<>();
        for (BufferedWrite write : writes.values()) {
            if (write instanceof ErasingWrite) {
                parts.clear();
            }
            parts.addAll(write.getParts());
        }
        return parts;
    }

    public List<ErasingWrite> listErasingWrites() {
        return writes.values().stream()
                .filter(ErasingWrite.class::isInstance)
                .map(ErasingWrite.class::cast)
                .toList();
    }

    /** Returns whether each key to which the writes give a row has a stored row at {@code cut}. Rows without a key may be gone. */
    public boolean areKeysStored(EvaluationServices services, PinnedCut cut) {
        return (table.isKeyed() || listParts().isEmpty())
                && listParts().stream().allMatch(part -> {
                    RowChanges changes = part.getChanges();
                    List<RowKey> keys = IntStream.range(0, changes.getRowCount())
                            .filter(row -> !changes.isDelete(row))
                            .mapToObj(row -> RowKey.of(part.table(), changes.rows(), row))
                            .toList();
                    // The keys are the same in every layout.
                    PendingTables anyLayout = PendingTables.NONE.withAltered(table.id());
                    return new StoredRowReader(CutEvaluator.createReader(services, part.table(), anyLayout, () -> cut))
                            .findStoredKeys(keys)
                            .containsAll(keys);
                });
    }

    /** Discards the writes from {@code writeIndex} on, and releases the memory of their versions. */
    public void rollBackTo(int writeIndex) {
        writes.tailMap(writeIndex).clear();
        observedEndIndex = Math.min(observedEndIndex, writeIndex);
        removeVersions(writeIndex);
    }

    public NavigableMap<Integer, BufferedWrite> getWrites() {
        return writes;
    }

    TableDefinition getTable() {
        return table;
    }

    NavigableMap<Integer, ConditionalWrite> getConditionalWrites() {
        NavigableMap<Integer, ConditionalWrite> conditionalWrites = new TreeMap<>();
        writes.forEach((writeIndex, write) -> {
            if (write instanceof ConditionalWrite conditional) {
                conditionalWrites.put(writeIndex, conditional);
            }
        });
        return conditionalWrites;
    }

    Stream<ConditionalWrite> streamConditionalWrites() {
        return writes.values().stream()
                .filter(ConditionalWrite.class::isInstance)
                .map(ConditionalWrite.class::cast);
    }

    /** Makes the rows of all added writes visible to the following methods, with the columns of {@code layout}. */
    void indexWrites(TableDefinition layout) {
        if (!layout.hasSameLayout(table)) {
            removeVersions(0);
            table = layout;
        }
        writes.tailMap(indexedWrites.isEmpty() ? 0 : indexedWrites.lastKey() + 1)
                .forEach(this::indexWrite);
    }

    /** Returns the keys that the transaction has written or deleted. */
    Set<RowKey> getKeys() {
        return versionsByKey.keySet();
    }

    boolean hasKey(RowKey key) {
        return versionsByKey.containsKey(key);
    }

    /** Returns null if {@code key} is not written. */
    @Nullable
    KeyChange findChange(RowKey key) {
        Version version = versionsByKey.get(key);
        return version == null ? null : version.change();
    }

    /** Returns null if {@code key} is deleted or not written. */
    @Nullable
    RowReference findRow(RowKey key) {
        return findChange(key) instanceof KeyChange change ? change.findNewRow() : null;
    }

    private @Nullable Version findVersionBefore(RowKey key, int writeIndex) {
        Version version = versionsByKey.get(key);
        while (version != null && version.writeIndex() >= writeIndex) {
            version = version.previous();
        }
        return version;
    }

    private void indexWrite(int writeIndex, BufferedWrite write) {
        IndexedWrite indexed = new IndexedWrite(new ArrayList<>(), memory.createChild());
        indexedWrites.put(writeIndex, indexed);
        try {
            for (Part part : write.getParts()) {
                RowChanges changes = part.getChanges(table);
                indexed.memory().reserve(changes.rows().getSizeInBytes() + KEY_BYTES * changes.getRowCount());
                KeyChange.forEachChange(table, new InputRows(changes.rows(), changes.deletes()), (key, change) -> {
                    versionsByKey.put(key, new Version(writeIndex, change, findVersionBefore(key, writeIndex)));
                    indexed.keys().add(key);
                });
            }
        } catch (RuntimeException e) {
            removeVersions(writeIndex);
            throw e;
        }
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
