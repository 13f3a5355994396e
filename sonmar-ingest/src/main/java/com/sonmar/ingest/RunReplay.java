package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.BufferedWrite.CountChange;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Evaluates the writes of a {@link ConditionalRun} again, in order, on the keys whose rows have changed, and keeps their row counts. */
final class RunReplay {
    private final List<ConditionalWrite> writes;
    private final CountChange countChange;
    private final TableDefinition table;
    private final int firstWriteIndex;
    private final long[] rowCounts;

    RunReplay(List<ConditionalWrite> writes, CountChange countChange) {
        this.writes = writes;
        this.countChange = countChange;
        table = writes.getFirst().getTable();
        firstWriteIndex = writes.getFirst().writeIndex();
        rowCounts = writes.stream().mapToLong(ConditionalWrite::getRowCount).toArray();
    }

    List<Long> getRowCounts() {
        return Arrays.stream(rowCounts).boxed().toList();
    }

    /** Returns the current row of {@code key}, whose row at the cut is {@code storedRow} if it was read and has one. */
    interface RowOverlay {
        @Nullable
        RowReference findRow(RowKey key, @Nullable RowReference storedRow);
    }

    /**
     * Brings {@code keys} up to date with their current rows.
     *
     * @param readKeys those of {@code keys} whose rows are read at {@code cut}
     * @param memory holds the new changes from now on
     * @param replayListener receives each key that was evaluated again, before its input is released
     */
    void replayKeys(
            CutEvaluator cut,
            List<PendingKey> keys,
            List<PendingKey> readKeys,
            RowOverlay overlay,
            WriteMemoryPool.Reservation memory,
            Consumer<PendingKey> replayListener) {
        readOriginalInputs(keys, memory);
        forEachRowBatch(cut, keys, readKeys, memory, (batchKeys, rows) -> {
            replayBatch(batchKeys, key -> overlay.findRow(key, rows.get(key)), memory)
                    .forEach(replayListener);
        });
    }

    /** Passes each of {@code keys} to {@code consumer} once, with rows of bounded size, and then releases its input. */
    private void forEachRowBatch(
            CutEvaluator cut,
            List<PendingKey> keys,
            List<PendingKey> readKeys,
            WriteMemoryPool.Reservation memory,
            BiConsumer<List<PendingKey>, Map<RowKey, RowReference>> consumer) {
        Map<RowKey, PendingKey> pendingByKey = Maps.uniqueIndex(keys, PendingKey::getKey);
        new StoredRowReader(cut)
                .forEachRowBatch(
                        Lists.transform(keys, PendingKey::getKey),
                        Lists.transform(readKeys, PendingKey::getKey),
                        writes.getFirst().statement().readsHiddenColumns(),
                        memory,
                        (rowKeys, rows) -> {
                            List<PendingKey> batchKeys = rowKeys.stream()
                                    .map(key -> requireNonNull(pendingByKey.get(key)))
                                    .toList();
                            consumer.accept(batchKeys, rows);
                            batchKeys.forEach(PendingKey::releaseInput);
                        });
    }

    /** Returns those of {@code keys} that were evaluated again. */
    private List<PendingKey> replayBatch(
            List<PendingKey> keys, KeyedStatement.InputLookup currentRows, WriteMemoryPool.Reservation memory) {
        Map<RowKey, PendingKey> staleKeys = new LinkedHashMap<>();
        for (PendingKey key : keys) {
            if (!key.hasInput(currentRows.apply(key.getKey()))) {
                staleKeys.put(key.getKey(), key);
            }
        }
        if (countChange == CountChange.FAIL_IF_ROW_CHANGED && !staleKeys.isEmpty()) {
            throw createFailure("a concurrent write has changed a row since the transaction's cut");
        }
        List<PendingKey> replayedKeys = List.copyOf(staleKeys.values());
        List<List<Integer>> previousWriteIndexes =
                replayedKeys.stream().map(PendingKey::getWriteIndexes).toList();
        for (PendingKey key : replayedKeys) {
            addToRowCounts(key, -1);
            key.restartFrom(currentRows.apply(key.getKey()));
        }
        writes.forEach(write -> replayWrite(write, staleKeys, memory));
        replayedKeys.forEach(key -> addToRowCounts(key, 1));
        if (countChange != CountChange.ACCEPT
                && !previousWriteIndexes.equals(
                        replayedKeys.stream().map(PendingKey::getWriteIndexes).toList())) {
            throw createFailure("after a concurrent write, a statement no longer affects the rows that it reported");
        }
        return replayedKeys;
    }

    /**
     * A leader also refuses keys that have not changed, once it no longer remembers their cut. Their rows at that cut tell them
     * apart, which matters where another evaluation is expensive, can give another result or is an error.
     */
    private void readOriginalInputs(List<PendingKey> keys, WriteMemoryPool.Reservation memory) {
        Map<Integer, List<PendingKey>> keysByWriteIndex = keys.stream()
                .filter(key -> !key.hasKnownInput())
                .collect(Collectors.groupingBy(PendingKey::getFirstWriteIndex));
        keysByWriteIndex.forEach((writeIndex, writtenKeys) -> {
            ConditionalWrite write = writes.get(writeIndex - firstWriteIndex);
            if (countChange == CountChange.FAIL_IF_ROW_CHANGED
                    || !write.statement().readsOnlyOwnRows()) {
                write.runAtOwnCut(() -> forEachRowBatch(
                        write.cut(),
                        writtenKeys,
                        writtenKeys,
                        memory,
                        (batchKeys, rows) -> batchKeys.forEach(key -> key.setInput(rows.get(key.getKey())))));
            }
        });
    }

    private static void replayWrite(
            ConditionalWrite write, Map<RowKey, PendingKey> staleKeys, WriteMemoryPool.Reservation memory) {
        Set<RowKey> candidates = write.statement().findCandidateKeys();
        List<RowKey> keys = intersectKeys(staleKeys.keySet(), candidates).stream()
                .filter(key -> requireNonNull(staleKeys.get(key)).getFirstWriteIndex() <= write.writeIndex())
                .toList();
        if (!keys.isEmpty()) {
            write.evaluateKeys(
                    keys,
                    key -> requireNonNull(staleKeys.get(key)).findOutputRow(),
                    memory,
                    (key, change) -> requireNonNull(staleKeys.get(key)).addChange(write.writeIndex(), change));
        }
    }

    /** Returns those of {@code keys} that are {@code candidates}, of which null means all keys. */
    static Set<RowKey> intersectKeys(Set<RowKey> keys, @Nullable Set<RowKey> candidates) {
        if (candidates == null) {
            return keys;
        }
        return keys.size() < candidates.size()
                ? Sets.intersection(keys, candidates)
                : Sets.intersection(candidates, keys);
    }

    private void addToRowCounts(PendingKey key, int delta) {
        key.getWriteIndexes().forEach(writeIndex -> rowCounts[writeIndex - firstWriteIndex] += delta);
    }

    private SonmarException createFailure(String reason) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "could not serialize access to table \"%s\": %s", table.name(), reason);
    }
}
