package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code INSERT ... ON CONFLICT} on a keyed table. After a conflict it rereads only its keys, also where its source scans the table. */
public final class InsertOnConflict implements KeyedStatement {
    private final TableDefinition table;
    private final PlanNode source;
    private final ConflictAction action;
    private final WriteMemoryPool.Reservation memory;
    private final Map<RowKey, List<RowReference>> proposedRows = new LinkedHashMap<>();

    InsertOnConflict(
            TableDefinition table, PlanNode source, ConflictAction action, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.source = source;
        this.action = action;
        this.memory = memory;
    }

    /** Returns whether the action writes the proposed row whatever exists, so that it needs neither a read nor a condition. */
    public static boolean replacesWholeRow(TableDefinition table, ConflictAction action) {
        return action instanceof ConflictAction.DoUpdate update
                && update.condition() == null
                && assignsProposedRow(table, update);
    }

    private static boolean assignsProposedRow(TableDefinition table, ConflictAction.DoUpdate update) {
        int columnCount = table.columns().size();
        return IntStream.range(0, columnCount)
                .allMatch(column -> update.newRow().get(column) instanceof Expression.ColumnReference reference
                        && (reference.index() == columnCount + column
                                || (reference.index() == column
                                        && table.primaryKey().contains(column))));
    }

    /** Returns whether an updated row may be computed from its own old version through {@code source}. */
    public static boolean updatesFromOwnTable(TableDefinition table, PlanNode source, ConflictAction action) {
        return action instanceof ConflictAction.DoUpdate
                && Plans.listScannedTables(source).stream().anyMatch(scanned -> scanned.id() == table.id());
    }

    static SonmarException toRepeatedKeyError(TableDefinition table, RowReference row) {
        return SqlState.CARDINALITY_VIOLATION.toException(
                "ON CONFLICT DO UPDATE command cannot affect row a second time: key (%s) is repeated",
                RowKey.of(table, row.batch(), row.row()).formatValues(table));
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        cut.runPlan(source, createRowCollector());
        for (List<RowKey> keys : Iterables.partition(proposedRows.keySet(), StoredRowReader.MAX_KEYS_PER_READ)) {
            List<RowKey> readKeys = omitDeletedKeys(
                    cut, keys.stream().filter(key -> !buffered.hasKey(key)).toList());
            if (action instanceof ConflictAction.DoUpdate) {
                evaluateStoredRows(cut, keys, readKeys, buffered, output);
            } else {
                Set<RowKey> storedKeys = new StoredRowReader(cut).findStoredKeys(readKeys);
                List<RowKey> otherKeys =
                        keys.stream().filter(key -> !storedKeys.contains(key)).toList();
                applyAction(
                        cut,
                        otherKeys,
                        new VersionedInput(buffered::findRow, readVersionsOfRepeatedKeys(cut, buffered, otherKeys)),
                        output);
            }
        }
    }

    @Override
    public void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        PlanNode replaySource = overlaySource(cut, keys, input);
        if (replaySource.equals(source)) {
            applyAction(cut, keys, input, output);
        } else {
            evaluateSource(cut, replaySource, keys, input, output);
        }
    }

    @Override
    public void evaluateKeysAtLaterTime(
            CutEvaluator laterCut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        evaluateSource(laterCut, overlaySource(laterCut, keys, input), keys, input, output);
    }

    /** Applies the action to the rows that {@code replaySource} proposes for {@code keys}. */
    private void evaluateSource(
            CutEvaluator cut, PlanNode replaySource, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        try (WriteMemoryPool.Reservation replayMemory = memory.createChild()) {
            InsertOnConflict replay = new InsertOnConflict(table, replaySource, action, replayMemory);
            Set<RowKey> keySet = Set.copyOf(keys);
            Consumer<Batch> collector = replay.createRowCollector();
            cut.runPlan(
                    replay.source,
                    batch -> collector.accept(
                            RowReference.filterRows(batch, row -> keySet.contains(RowKey.of(table, batch, row)))));
            replay.applyAction(
                    cut, keys.stream().filter(replay.proposedRows::containsKey).toList(), input, output);
        }
    }

    @Override
    public Set<RowKey> findCandidateKeys() {
        return proposedRows.keySet();
    }

    @Override
    public boolean readsOnlyOwnRows() {
        return !updatesFromOwnTable(table, source, action);
    }

    @Override
    public VersionLineage traceVersion() {
        int column = KeyVersions.getColumn(table);
        if (!(action instanceof ConflictAction.DoUpdate update)) {
            return VersionLineage.traceColumn(source, column);
        }
        int columnCount = table.columns().size();
        VersionLineage updated = VersionLineage.traceExpression(
                update.newRow().get(column),
                index -> index < columnCount
                        ? VersionLineage.createRowValue(table.getColumnType(index), false)
                        : VersionLineage.traceColumn(source, index - columnCount));
        return VersionLineage.mergeAlternatives(
                table.getColumnType(column), Stream.of(updated, VersionLineage.traceColumn(source, column)));
    }

    @Override
    public boolean dependsOnStoredRows() {
        return table.isVersioned()
                || !readsOnlyOwnRows()
                || !(action instanceof ConflictAction.DoUpdate update
                        && Objects.requireNonNullElse(update.condition(), Expressions.TRUE)
                                .equals(Expressions.TRUE)
                        && assignsProposedRow(table, update));
    }

    @Override
    public boolean readsHiddenColumns() {
        return action instanceof ConflictAction.DoUpdate && TargetScan.readsHiddenColumns(source, table);
    }

    private Map<RowKey, Long> readVersionsOfRepeatedKeys(CutEvaluator cut, BufferedRows buffered, List<RowKey> keys) {
        List<RowKey> repeatedKeys = keys.stream()
                .filter(key -> table.isVersioned()
                        && requireNonNull(proposedRows.get(key)).size() > 1)
                .toList();
        return repeatedKeys.isEmpty() ? Map.of() : KeyVersions.readVersions(cut, buffered, repeatedKeys);
    }

    /** Returns a consumer that validates batches, and adds them to {@code proposedRows}. */
    private Consumer<Batch> createRowCollector() {
        RowValidator validator = new RowValidator(table);
        return batch -> {
            validator.validate(new InputRows(batch, null));
            memory.reserve(batch.getSizeInBytes() + 2 * RowKey.estimateBytes(table, batch));
            for (int row = 0; row < batch.rowCount(); row++) {
                proposedRows
                        .computeIfAbsent(RowKey.of(table, batch, row), _ -> new ArrayList<>(1))
                        .add(new RowReference(batch, row));
            }
        };
    }

    /** Returns the source in which each of {@code keys} reads its own row from {@code input}. */
    private PlanNode overlaySource(CutEvaluator cut, List<RowKey> keys, InputLookup input) {
        if (!updatesFromOwnTable(table, source, action)) {
            return source;
        }
        List<RowReference> rows =
                keys.stream().map(input::apply).filter(Objects::nonNull).toList();
        return new ReplayPlanner(table, keys, rows, cut.getEvaluationContext()).planProposedRows(source);
    }

    private void applyAction(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        SizePartitioner<RowReference> newRows = SizePartitioner.createForRows(
                table, SizePartitioner.MAX_BATCH_BYTES, rows -> output.accept(new InputRows(rows, null)));
        SizePartitioner.partitionElements(
                keys,
                SizePartitioner.MAX_BATCH_BYTES,
                key -> getInputBytes(key, input),
                batchKeys -> evaluateBatch(cut, batchKeys, input, newRows::addElement));
        newRows.flushElements();
    }

    /** A row of the transaction's cut may be gone by now. If the action skips its key, no append would notice that. */
    private List<RowKey> omitDeletedKeys(CutEvaluator cut, List<RowKey> keys) {
        if (!cut.isTransactionCut()
                || (action instanceof ConflictAction.DoUpdate update && update.condition() == null)) {
            return keys;
        }
        List<RowKey> storedKeys = List.copyOf(new StoredRowReader(cut).findStoredKeys(keys));
        if (storedKeys.isEmpty()) {
            return storedKeys;
        }
        try (PinnedCut freshCut = cut.getServices().cuts().resolveFreshCut()) {
            return List.copyOf(new StoredRowReader(
                            CutEvaluator.createReader(cut.getServices(), table, cut.getPendingTables(), () -> freshCut))
                    .findStoredKeys(storedKeys));
        }
    }

    /** Stored rows that exceed the reader's limit are evaluated in the scan's order, and their results put back in that of {@code keys}. */
    private void evaluateStoredRows(
            CutEvaluator cut,
            List<RowKey> keys,
            List<RowKey> readKeys,
            BufferedRows buffered,
            Consumer<InputRows> output) {
        ReorderBuffer results = new ReorderBuffer(table, memory);
        new StoredRowReader(cut)
                .forEachRowBatch(
                        keys,
                        readKeys,
                        false,
                        memory,
                        (batchKeys, rows) -> applyAction(
                                cut,
                                batchKeys,
                                key -> buffered.hasKey(key) ? buffered.findRow(key) : rows.get(key),
                                batchKeys.size() == keys.size() ? output : results::addRows));
        results.drainRows(keys, output);
    }

    private long getInputBytes(RowKey key, InputLookup input) {
        long currentBytes = input.apply(key) instanceof RowReference current ? current.getSizeInBytes() : 0;
        long byteCount = 0;
        for (RowReference proposed : requireNonNull(proposedRows.get(key))) {
            byteCount += currentBytes + proposed.getSizeInBytes();
        }
        return byteCount;
    }

    /** Outputs the inserted and the updated rows in the order of {@code keys}. */
    private void evaluateBatch(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<RowReference> output) {
        Map<RowKey, RowReference> insertedRows = new HashMap<>();
        List<RowReference> existing = new ArrayList<>();
        List<RowReference> excluded = new ArrayList<>();
        for (RowKey key : keys) {
            RowReference current = input.apply(key);
            List<RowReference> proposed = requireNonNull(proposedRows.get(key));
            if (current != null) {
                existing.addAll(Collections.nCopies(proposed.size(), current));
                excluded.addAll(proposed);
            } else if (proposed.size() > 1 && action instanceof ConflictAction.DoUpdate) {
                throw toRepeatedKeyError(table, proposed.getFirst());
            } else {
                // A row below the version of the key's delete leaves the key free for the next one. If all are, the
                // caller omits or advances the first.
                Long deletedVersion = input.findVersion(key);
                insertedRows.put(
                        key,
                        proposed.stream()
                                .filter(row -> deletedVersion == null
                                        || requireNonNull(KeyVersions.findVersion(table, row)) >= deletedVersion)
                                .findFirst()
                                .orElse(proposed.getFirst()));
            }
        }
        Iterator<RowKey> remainingKeys = keys.iterator();
        Consumer<RowKey> outputInsertedRow = key -> {
            if (insertedRows.get(key) instanceof RowReference row) {
                output.accept(row);
            }
        };
        if (action instanceof ConflictAction.DoUpdate update && !existing.isEmpty()) {
            applyUpdate(update, existing, excluded, cut.getEvaluationContext(), updated -> {
                for (int row = 0; row < updated.rowCount(); row++) {
                    RowKey updatedKey = RowKey.of(table, updated, row);
                    for (RowKey key = remainingKeys.next(); !key.equals(updatedKey); key = remainingKeys.next()) {
                        outputInsertedRow.accept(key);
                    }
                    output.accept(new RowReference(updated, row));
                }
            });
        }
        remainingKeys.forEachRemaining(outputInsertedRow);
    }

    private void applyUpdate(
            ConflictAction.DoUpdate update,
            List<RowReference> existing,
            List<RowReference> excluded,
            EvaluationContext context,
            Consumer<Batch> output) {
        List<Vector> columns = new ArrayList<>(
                RowReference.gatherRows(table.getColumnTypes(), existing).columns());
        columns.addAll(RowReference.gatherRows(table.getColumnTypes(), excluded).columns());
        Batch pairs = new Batch(columns, existing.size());
        int[] selected = new int[pairs.rowCount()];
        int count = ExpressionCompiler.compileFilter(
                        Objects.requireNonNullElse(update.condition(), Expressions.TRUE), context)
                .selectRows(pairs, null, pairs.rowCount(), selected);
        for (int index = 0; index < count; index++) {
            // As in PostgreSQL, a key may be proposed again only while the condition has rejected it.
            int row = selected[index];
            if (row + 1 < existing.size() && existing.get(row + 1) == existing.get(row)) {
                throw toRepeatedKeyError(table, existing.get(row));
            }
        }
        new Projection(update.newRow(), context).evaluate(pairs.select(selected, count), output);
    }
}
