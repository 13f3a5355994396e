package com.sonmar.ingest;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** UPDATE or DELETE, whose plan finds the rows. */
final class UpdateOrDelete implements KeyedStatement {
    private final TableDefinition table;
    private final PlanNode source;
    private final boolean deletes;
    private final WriteMemoryPool.Reservation memory;

    UpdateOrDelete(WriteCommand command, PlanNode source, WriteMemoryPool.Reservation memory) {
        this.table = command.table();
        this.source = source;
        this.deletes = command instanceof WriteCommand.Delete;
        this.memory = memory;
        if (!table.isKeyed()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot %s table \"%s\": it is append-only, because it has no primary key",
                    deletes ? "delete from" : "update", table.name());
        }
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        if (buffered.isEmpty()) {
            runSource(cut, source, null, output);
            return;
        }
        runSource(cut, source, key -> !buffered.hasKey(key), output);
        runOverBufferedRows(cut, buffered, null, output);
    }

    @Override
    public void evaluateKeys(CutEvaluator cut, Set<RowKey> keys, BufferedRows buffered, Consumer<InputRows> output) {
        List<Integer> keyColumns =
                deletes ? IntStream.range(0, table.primaryKey().size()).boxed().toList() : table.primaryKey();
        if (!keys.stream().allMatch(buffered::hasKey)) {
            runSource(
                    cut,
                    RowKey.restrictPlan(source, keyColumns, keys),
                    key -> keys.contains(key) && !buffered.hasKey(key),
                    output);
        }
        if (!buffered.isEmpty()) {
            runOverBufferedRows(cut, buffered, keys::contains, output);
        }
    }

    @Override
    public boolean readsOnlyOwnRows() {
        return !Plans.containsNode(source, node -> switch (node) {
            case PlanNode.Scan scan -> scan.columns().stream().anyMatch(column -> column < 0);
            case PlanNode.Project _, PlanNode.Filter _ -> false;
            default -> true;
        });
    }

    private void runOverBufferedRows(
            CutEvaluator cut,
            BufferedRows buffered,
            @Nullable Predicate<RowKey> keyFilter,
            Consumer<InputRows> output) {
        PlanNode plan = buffered.replaceScan(source, cut.getEvaluationContext());
        if (plan != null) {
            runSource(cut, plan, keyFilter, output);
        }
    }

    private void runSource(
            CutEvaluator cut, PlanNode plan, @Nullable Predicate<RowKey> keyFilter, Consumer<InputRows> output) {
        // With FROM or USING, a join can match a row several times. As in PostgreSQL, one match applies.
        boolean mayRepeatKeys = Plans.containsNode(
                plan,
                node -> node instanceof PlanNode.Join
                        || node instanceof PlanNode.Apply
                        || node instanceof PlanNode.Expansion);
        Set<RowKey> seenKeys = new HashSet<>();
        cut.runPlan(plan, batch -> {
            Batch all = deletes ? expandKeys(batch) : batch;
            Batch rows = keyFilter == null && !mayRepeatKeys
                    ? all
                    : RowReference.filterRows(all, row -> {
                        RowKey key = RowKey.of(table, all, row);
                        return (keyFilter == null || keyFilter.test(key)) && (!mayRepeatKeys || seenKeys.add(key));
                    });
            memory.reserve(mayRepeatKeys ? RowKey.ESTIMATED_BYTES * rows.rowCount() : 0);
            boolean[] deleteFlags = null;
            if (deletes) {
                deleteFlags = new boolean[rows.rowCount()];
                Arrays.fill(deleteFlags, true);
            }
            output.accept(new InputRows(rows, deleteFlags));
        });
        memory.release(RowKey.ESTIMATED_BYTES * seenKeys.size());
    }

    private Batch expandKeys(Batch keys) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            int keyIndex = table.primaryKey().indexOf(column);
            columns.add(
                    keyIndex >= 0
                            ? keys.getColumn(keyIndex)
                            : VectorBuilder.repeat(Value.ofNull(table.getColumnType(column)), keys.rowCount()));
        }
        return new Batch(columns, keys.rowCount());
    }
}
