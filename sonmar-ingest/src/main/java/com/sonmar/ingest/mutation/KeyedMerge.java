package com.sonmar.ingest.mutation;

import com.google.common.collect.Maps;
import com.google.common.primitives.Booleans;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** MERGE into a keyed table. All scans of its plan already see the transaction's buffered rows. */
final class KeyedMerge implements KeyedStatement {
    private final WriteCommand.Merge command;
    private final TableDefinition table;
    private final WriteMemoryPool.Reservation memory;
    private final Map<RowKey, MergeAction> actionsByKey = new HashMap<>();

    KeyedMerge(WriteCommand.Merge command, WriteMemoryPool.Reservation memory) {
        this.command = command;
        this.memory = memory;
        table = command.table();
    }

    static SonmarException createRepeatedRowError(TableDefinition table) {
        return SqlState.CARDINALITY_VIOLATION.toException(
                "MERGE command cannot affect row a second time: several source rows match one row of table \"%s\"",
                table.name());
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        cut.runPlan(command.source(), batch -> {
            memory.reserve(RowKey.estimateBytes(table, batch));
            InputRows changes = toChanges(batch);
            checkKeyValues(changes);
            recordActions(batch, actionsByKey);
            output.accept(changes);
        });
        List<RowKey> insertedKeys = List.copyOf(
                Maps.filterValues(actionsByKey, MergeAction.INSERT::equals).keySet());
        Set<RowKey> storedKeys = new StoredRowReader(cut)
                .findStoredKeys(insertedKeys.stream()
                        .filter(key -> !buffered.hasKey(key))
                        .toList());
        for (RowKey key : insertedKeys) {
            if (storedKeys.contains(key) || buffered.findRow(key) != null) {
                throw createDuplicateKeyError(key);
            }
        }
    }

    /** Only if the keys are independent does another evaluation of some of them give the result of a serial order. */
    @Override
    public void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        if (!command.matchesByKey()
                || Plans.listScannedTables(command.source()).stream()
                                .filter(scanned -> scanned.id() == table.id())
                                .count()
                        > 1) {
            throw createConflictError();
        }
        List<RowReference> rows =
                keys.stream().map(input::apply).filter(Objects::nonNull).toList();
        PlanNode plan = StatementRows.replaceScans(
                command.source(),
                scan -> scan.table().id() == table.id() ? TargetScan.overlayRows(scan, keys, rows) : scan);
        Set<RowKey> keySet = Set.copyOf(keys);
        Map<RowKey, MergeAction> actions = new HashMap<>();
        cut.runPlan(plan, all -> {
            checkKeyValues(toChanges(all));
            Batch batch = RowReference.filterRows(all, row -> keySet.contains(RowKey.of(table, all, row)));
            recordActions(batch, actions);
            output.accept(toChanges(batch));
        });
        actions.forEach((key, action) -> {
            if (action == MergeAction.INSERT && input.apply(key) != null) {
                throw createDuplicateKeyError(key);
            }
        });
    }

    @Override
    public Set<RowKey> findCandidateKeys() {
        return actionsByKey.keySet();
    }

    @Override
    public boolean readsOnlyOwnRows() {
        return false;
    }

    @Override
    public VersionLineage traceVersion() {
        return VersionLineage.traceColumn(command.source(), KeyVersions.getColumn(table));
    }

    @Override
    public boolean readsHiddenColumns() {
        return TargetScan.readsHiddenColumns(command.source(), table);
    }

    private InputRows toChanges(Batch batch) {
        boolean[] deletes = new boolean[batch.rowCount()];
        for (int row = 0; row < deletes.length; row++) {
            deletes[row] = MergeAction.getAction(batch, row) == MergeAction.DELETE;
        }
        return new InputRows(batch, Booleans.contains(deletes, true) ? deletes : null)
                .withFirstColumns(table.columns().size());
    }

    private void checkKeyValues(InputRows changes) {
        RowValidator validator = new RowValidator(table);
        table.primaryKey().forEach(column -> validator.checkNotNull(changes, column));
    }

    private void recordActions(Batch batch, Map<RowKey, MergeAction> actions) {
        for (int row = 0; row < batch.rowCount(); row++) {
            RowKey key = RowKey.of(table, batch, row);
            MergeAction action = MergeAction.getAction(batch, row);
            if (actions.put(key, action) instanceof MergeAction previous) {
                throw action == MergeAction.INSERT || previous == MergeAction.INSERT
                        ? createDuplicateKeyError(key)
                        : createRepeatedRowError(table);
            }
        }
    }

    private SonmarException createDuplicateKeyError(RowKey key) {
        return SqlState.UNIQUE_VIOLATION.toException(
                "duplicate key value violates the primary key of table \"%s\": key (%s) already exists",
                table.name(), key.formatValues(table));
    }

    private SonmarException createConflictError() {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "could not serialize access to table \"%s\": a concurrent write has changed a row of a MERGE that does not match by the primary key alone",
                table.name());
    }
}
