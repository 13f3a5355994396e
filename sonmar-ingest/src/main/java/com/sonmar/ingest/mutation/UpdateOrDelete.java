package com.sonmar.ingest.mutation;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** UPDATE or DELETE of a keyed table, whose plan finds the rows. */
final class UpdateOrDelete implements KeyedStatement {
    private final TableDefinition table;
    private final PlanNode source;
    private final TargetScan target;
    private final boolean deletes;
    private final WriteMemoryPool.Reservation memory;
    private @Nullable Set<RowKey> candidateKeys;

    UpdateOrDelete(WriteCommand command, PlanNode source, WriteMemoryPool.Reservation memory) {
        this.table = command.table();
        this.deletes = command instanceof WriteCommand.Delete;
        this.memory = memory;

        this.source = source;
        target = TargetScan.findScan(this.source);
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        RowKey selectedKey = target.findSelectedKey(cut.getEvaluationContext());
        candidateKeys = selectedKey == null ? null : Set.of(selectedKey);
        Set<RowKey> hiddenKeys = RowKey.intersectKeys(buffered.getKeys(), candidateKeys);
        if (hiddenKeys.isEmpty()) {
            runSource(cut, source, output);
        } else if (selectedKey == null) {
            runSource(cut, target.excludeKeys(hiddenKeys), output);
        }
        for (List<RowKey> keys : Iterables.partition(hiddenKeys, StoredRowReader.MAX_KEYS_PER_READ)) {
            evaluateKeys(cut, keys, buffered::findRow, output);
        }
    }

    @Override
    public void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        List<RowReference> rows = new ArrayList<>();
        for (RowKey key : keys) {
            if (input.apply(key) instanceof RowReference row) {
                rows.add(row);
            }
        }
        SizePartitioner.partitionElements(
                rows,
                StoredRowReader.MAX_HELD_BYTES,
                RowReference::getSizeInBytes,
                batchRows -> evaluateRows(cut, batchRows, output));
    }

    @Override
    public @Nullable Set<RowKey> findCandidateKeys() {
        return candidateKeys;
    }

    @Override
    public boolean readsOnlyOwnRows() {
        return target.isRowFunction() && !target.readsHiddenColumns();
    }

    @Override
    public VersionLineage traceVersion() {
        return deletes ? VersionLineage.UNTIMED : VersionLineage.traceColumn(source, KeyVersions.getColumn(table));
    }

    @Override
    public boolean readsHiddenColumns() {
        return target.readsHiddenColumns();
    }

    private void evaluateRows(CutEvaluator cut, List<RowReference> rows, Consumer<InputRows> output) {
        if (target.isRowFunction()) {
            Batch result = target.applyRowFunction(rows, cut.getEvaluationContext());
            output.accept(toChanges(deletes ? expandKeys(table, result) : result));
        } else {
            List<RowKey> keys = rows.stream()
                    .map(row -> RowKey.of(table, row.batch(), row.row()))
                    .toList();
            ReplayPlanner planner = new ReplayPlanner(table, keys, rows, cut.getEvaluationContext());
            runSource(cut, planner.planChanges(source), output);
        }
    }

    private void runSource(CutEvaluator cut, PlanNode plan, Consumer<InputRows> output) {
        // With FROM or USING, a join can match a row several times. As in PostgreSQL, one match applies.
        boolean mayRepeatKeys = Plans.containsNode(
                source,
                node -> node instanceof PlanNode.Join
                        || node instanceof PlanNode.Apply
                        || node instanceof PlanNode.Expansion);
        Set<RowKey> seenKeys = new HashSet<>();
        WriteMemoryPool.Reservation keyMemory = memory.createChild();
        cut.runPlan(plan, batch -> {
            Batch all = deletes ? expandKeys(table, batch) : batch;
            Batch rows =
                    mayRepeatKeys ? RowReference.filterRows(all, row -> seenKeys.add(RowKey.of(table, all, row))) : all;
            keyMemory.reserve(mayRepeatKeys ? RowKey.estimateBytes(table, rows) : 0);
            output.accept(toChanges(rows));
        });
        keyMemory.releaseAll();
    }

    private InputRows toChanges(Batch rows) {
        boolean[] deleteFlags = null;
        if (deletes) {
            deleteFlags = new boolean[rows.rowCount()];
            Arrays.fill(deleteFlags, true);
        }
        return new InputRows(rows, deleteFlags);
    }

    /** The other columns of one type share a vector, so that the result's memory does not grow with the table's width. Columns after the key stay last. */
    static Batch expandKeys(TableDefinition table, Batch keys) {
        Map<DataType, Vector> nullsByType = new HashMap<>();
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            int keyIndex = table.primaryKey().indexOf(column);
            columns.add(
                    keyIndex >= 0
                            ? keys.getColumn(keyIndex)
                            : nullsByType.computeIfAbsent(
                                    table.getColumnType(column),
                                    type -> VectorBuilder.repeat(Value.ofNull(type), keys.rowCount())));
        }
        columns.addAll(
                keys.columns().subList(table.primaryKey().size(), keys.columns().size()));
        return new Batch(columns, keys.rowCount());
    }
}
