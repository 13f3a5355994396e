package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.WriteMemoryPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a transaction's conditional writes to one table again, in order, on the keys whose stored rows have changed. A key's
 * replay starts with the first write that has changed it, includes later ones that did not match it, and ends before a write that
 * replaces its row unconditionally.
 */
final class KeyReplay {
    private static final long REPLAYED_KEY_BYTES = RowKey.ESTIMATED_BYTES + 160;

    private final TableDefinition table;
    private final PendingTables pendingTables;
    private final NavigableMap<Integer, ConditionalWrite> writes;
    private final ReplayLimits limits;
    private final WriteMemoryPool.Reservation memory;
    private final KeyHashIndex hashIndex;
    /** The writes follow different layouts, so none can be evaluated on the rows of {@code table}. */
    private final boolean hasMixedLayouts;

    private final boolean readsHiddenColumns;
    private final Map<RowKey, PendingKey> replayedKeys = new HashMap<>();
    private final Map<Integer, Long> rowCountChanges = new HashMap<>();

    /** Receives each key that was evaluated again and whose last write is conditional, while it has its new row. */
    interface Listener extends Consumer<PendingKey> {}

    /** What some keys have at a cut. */
    private record StoredKeys(Map<RowKey, RowReference> rows, Map<RowKey, DeletedKeyEntry> entries) {}

    /** The outputs of the writes that were evaluated again so far. */
    private record ReplayInput(TableDefinition table, Map<RowKey, PendingKey> keys, Set<RowKey> advancedKeys)
            implements KeyedStatement.InputLookup {
        @Override
        public @Nullable RowReference apply(RowKey key) {
            return requireNonNull(keys.get(key)).findOutputRow();
        }

        @Override
        public @Nullable Long findVersion(RowKey key) {
            return table.isVersioned() ? requireNonNull(keys.get(key)).findOutputVersion(table) : null;
        }

        @Override
        public @Nullable DeletedKeyEntry findEntry(RowKey key) {
            return requireNonNull(keys.get(key)).findInputEntry();
        }

        @Override
        public void recordAdvancedVersion(RowKey key) {
            advancedKeys.add(key);
        }
    }

    KeyReplay(BufferedRows rows, PendingTables pendingTables, ReplayLimits limits, WriteMemoryPool.Reservation memory) {
        table = rows.getWrites().lastEntry().getValue().getTable();
        writes = rows.getConditionalWrites();
        this.pendingTables = pendingTables;
        this.limits = limits;
        this.memory = memory;
        hashIndex = new KeyHashIndex(rows.getWrites(), memory);
        hasMixedLayouts =
                !writes.values().stream().allMatch(write -> write.getTable().hasSameLayout(table));
        // The offset also shows a change of a column that the last layout lacks.
        readsHiddenColumns = hasMixedLayouts
                || writes.values().stream().anyMatch(write -> write.statement().readsHiddenColumns());
    }

    TableDefinition getTable() {
        return table;
    }

    Map<Integer, Long> getRowCountChanges() {
        return rowCountChanges;
    }

    /** Adds to {@code output} those of {@code keyColumns} whose rows in the transaction depend on their stored rows. */
    void collectDependentKeys(Batch keyColumns, Map<RowKey, PendingKey> output) {
        List<Integer> columns =
                IntStream.range(0, keyColumns.columns().size()).boxed().toList();
        long[] hashes = VectorHashes.hashRows(keyColumns.columns(), keyColumns.rowCount());
        for (int row = 0; row < hashes.length; row++) {
            List<Integer> writeIndexes = hashIndex.findWriteIndexes(hashes[row]);
            if (writeIndexes.isEmpty() || !writes.containsKey(writeIndexes.getFirst())) {
                continue;
            }
            RowKey key = RowKey.of(table, columns, keyColumns, row);
            PendingKey pending = replayedKeys.get(key);
            if (pending == null) {
                List<Integer> replayable =
                        writeIndexes.stream().takeWhile(writes::containsKey).toList();
                pending = new PendingKey(
                        key,
                        new RowReference(keyColumns.select(new int[] {row}, 1), 0),
                        replayable,
                        replayable.size() < writeIndexes.size()
                                ? writeIndexes.get(replayable.size())
                                : PendingKey.NO_END_INDEX);
            }
            output.putIfAbsent(key, pending);
        }
    }

    /**
     * Brings {@code keys} up to date with their rows at {@code freshCut}.
     *
     * @param expectsFewChanges whether to compare every row with its original first, so that unchanged ones are not written twice
     */
    void replayKeys(PinnedCut freshCut, List<PendingKey> keys, boolean expectsFewChanges, Listener listener) {
        readOriginalInputs(keys, expectsFewChanges);
        forEachRowBatch(() -> freshCut, keys, (batchKeys, stored) -> {
            try (WriteMemoryPool.Reservation batchMemory = memory.createChild()) {
                replayBatch(batchKeys, stored, batchMemory).stream()
                        .filter(key -> key.getEndIndex() == PendingKey.NO_END_INDEX)
                        .forEach(listener);
            }
        });
    }

    private boolean forbidsReplay(PendingKey key) {
        return hasMixedLayouts || key.getFirstWriteIndex() < limits.observedEndIndex();
    }

    /**
     * A refusal does not tell which keys have changed, if any. Their rows at the writes' own cuts do, which matters where another
     * evaluation is expensive, can give another result or is an error.
     */
    private void readOriginalInputs(List<PendingKey> keys, boolean readsAll) {
        keys.stream()
                .filter(key -> !key.hasKnownInput())
                .collect(Collectors.groupingBy(PendingKey::getFirstWriteIndex))
                .forEach((writeIndex, writtenKeys) -> {
                    ConditionalWrite write = requireNonNull(writes.get(writeIndex));
                    if (readsAll
                            || forbidsReplay(writtenKeys.getFirst())
                            || !write.statement().readsOnlyOwnRows()) {
                        write.runAtOwnCut(() -> forEachRowBatch(
                                write.cut()::getPinnedCut,
                                writtenKeys,
                                (batchKeys, stored) -> batchKeys.forEach(key -> key.setInput(
                                        stored.rows.get(key.getKey()), stored.entries.get(key.getKey())))));
                    }
                });
    }

    /** Passes each of {@code keys} to {@code consumer} once, with rows of bounded size, and then releases its rows. */
    private void forEachRowBatch(
            Supplier<PinnedCut> cut, List<PendingKey> keys, BiConsumer<List<PendingKey>, StoredKeys> consumer) {
        Map<RowKey, PendingKey> pendingByKey = Maps.uniqueIndex(keys, PendingKey::getKey);
        List<RowKey> rowKeys = Lists.transform(keys, PendingKey::getKey);
        EvaluationServices services = writes.firstEntry().getValue().cut().getServices();
        CutEvaluator reader = CutEvaluator.createReader(services, table, pendingTables, cut);
        Map<RowKey, DeletedKeyEntry> entries =
                table.isVersioned() ? KeyVersions.readDeletedKeys(reader, rowKeys) : Map.of();
        new StoredRowReader(reader)
                .forEachRowBatch(rowKeys, rowKeys, readsHiddenColumns, memory, (batchRowKeys, rows) -> {
                    List<PendingKey> batchKeys = batchRowKeys.stream()
                            .map(key -> requireNonNull(pendingByKey.get(key)))
                            .toList();
                    consumer.accept(batchKeys, new StoredKeys(rows, entries));
                    batchKeys.forEach(PendingKey::releaseRows);
                });
    }

    /** Returns those of {@code keys} that were evaluated again. */
    private Collection<PendingKey> replayBatch(
            List<PendingKey> keys, StoredKeys stored, WriteMemoryPool.Reservation batchMemory) {
        Map<RowKey, PendingKey> staleKeys = new LinkedHashMap<>();
        List<List<Integer>> reportedIndexes = new ArrayList<>();
        Map<RowKey, List<Integer>> earlierIndexes = new HashMap<>();
        for (PendingKey key : keys) {
            RowReference row = stored.rows.get(key.getKey());
            DeletedKeyEntry entry = stored.entries.get(key.getKey());
            if (key.hasInput(row, entry)) {
                continue;
            }
            if (forbidsReplay(key)) {
                throw createFailure("a concurrent write has changed a row that this transaction has read");
            }
            if (replayedKeys.put(key.getKey(), key) == null) {
                memory.reserve(REPLAYED_KEY_BYTES + 2 * key.getKey().getStringBytes());
            }
            staleKeys.put(key.getKey(), key);
            reportedIndexes.add(listReportedIndexes(key));
            if (table.isVersioned()) {
                earlierIndexes.put(key.getKey(), List.copyOf(key.getWriteIndexes()));
            }
            addToRowCounts(key, -1);
            key.restartFrom(row, entry);
        }
        Set<RowKey> advancedKeys = new HashSet<>();
        if (!staleKeys.isEmpty()) {
            writes.forEach((writeIndex, write) -> replayWrite(writeIndex, write, staleKeys, advancedKeys, batchMemory));
        }
        // An advanced version must not make the transaction's own later change stale.
        for (RowKey key : advancedKeys) {
            if (!requireNonNull(staleKeys.get(key))
                    .getWriteIndexes()
                    .containsAll(requireNonNull(earlierIndexes.get(key)))) {
                throw createFailure(
                        "a concurrent write has overtaken the version of a row that this transaction changes");
            }
        }
        staleKeys.values().forEach(key -> addToRowCounts(key, 1));
        if (!reportedIndexes.equals(
                staleKeys.values().stream().map(this::listReportedIndexes).toList())) {
            throw createFailure("after a concurrent write, a statement no longer affects the rows that it reported");
        }
        return staleKeys.values();
    }

    private static void replayWrite(
            int writeIndex,
            ConditionalWrite write,
            Map<RowKey, PendingKey> staleKeys,
            Set<RowKey> advancedKeys,
            WriteMemoryPool.Reservation batchMemory) {
        List<RowKey> keys = RowKey.intersectKeys(
                        staleKeys.keySet(), write.statement().findCandidateKeys())
                .stream()
                .filter(key -> requireNonNull(staleKeys.get(key)).isReplayedBy(writeIndex))
                .toList();
        if (!keys.isEmpty()) {
            write.evaluateKeys(
                    keys,
                    new ReplayInput(write.getTable(), staleKeys, advancedKeys),
                    batchMemory,
                    (key, change) -> requireNonNull(staleKeys.get(key)).addChange(writeIndex, change));
        }
    }

    private List<Integer> listReportedIndexes(PendingKey key) {
        return key.getWriteIndexes().stream()
                .filter(writeIndex -> writeIndex < limits.reportedEndIndex())
                .toList();
    }

    private void addToRowCounts(PendingKey key, long change) {
        key.getWriteIndexes().forEach(writeIndex -> rowCountChanges.merge(writeIndex, change, Long::sum));
    }

    private SonmarException createFailure(String reason) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "could not serialize access to table \"%s\": %s", table.name(), reason);
    }
}
