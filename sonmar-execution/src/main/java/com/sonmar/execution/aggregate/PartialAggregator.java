package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The partial step of an aggregation: its compiled expressions, which add input rows to a {@link GroupTable}. Thread-safe. */
public final class PartialAggregator {
    /** Up to this many aggregates, a whole batch of new groups is added at once. */
    private static final int MAX_NARROW_AGGREGATE_COUNT = 8;

    /** About the size of a new boxed state. */
    private static final long NEW_STATE_BYTES = 256;

    /** This many values that an accumulator buffers take the memory of one new state. */
    private static final int BUFFERED_VALUES_PER_STATE = 16;

    private static final int GROUPS_PER_NEW_GROUP = 4;
    private static final int MIN_SLICE_ROW_COUNT = 8;
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

    private final List<DataType> keyTypes;
    private final List<AggregateCall> aggregates;
    private final GroupKeys keys;
    private final List<Input> inputs = new ArrayList<>();

    /** {@code argument} is null for {@code count(*)}. */
    private record Input(
            @Nullable Evaluator argument, @Nullable RowFilter filter) {}

    /** The aggregates are neither DISTINCT nor ordered-set. */
    public PartialAggregator(List<Expression> groupKeys, List<AggregateCall> aggregates, EvaluationContext context) {
        this.aggregates = aggregates;
        keyTypes = ColumnMapping.getTypes(groupKeys);
        keys = new GroupKeys(groupKeys, context);
        for (AggregateCall call : aggregates) {
            Expression filter = call.filter();
            inputs.add(new Input(
                    call.arguments().isEmpty()
                            ? null
                            : ExpressionCompiler.compile(call.arguments().getFirst(), context),
                    filter == null ? null : ExpressionCompiler.compileFilter(filter, context)));
        }
    }

    public GroupTable createTable() {
        return new GroupTable(keyTypes, aggregates);
    }

    /** Returns whether a group has so many states that a row count does not bound the size of a batch of groups. */
    public boolean isWide() {
        return aggregates.size() > MAX_NARROW_AGGREGATE_COUNT && !keyTypes.isEmpty();
    }

    /**
     * Passes {@code rows} to {@code consumer} in slices, each of which grows a table of {@code groupCount} groups by at most a
     * quarter or by one core's part of the budget. The consumer reserves the table's size after each slice.
     */
    public void splitRows(Batch rows, IntSupplier groupCount, MemoryBudget budget, Consumer<Batch> consumer) {
        if (!isWide()) {
            consumer.accept(rows);
            return;
        }
        long growthBytes = Math.min(GrowthLimit.MAX_GROWTH_BYTES, budget.getLimitBytes() / 2 / PROCESSOR_COUNT);
        long minRowCount = Math.max(MIN_SLICE_ROW_COUNT, growthBytes / NEW_STATE_BYTES / aggregates.size());
        int start = 0;
        while (start < rows.rowCount()) {
            long maxNewGroupCount = Math.max(minRowCount, groupCount.getAsInt() / GROUPS_PER_NEW_GROUP);
            Batch slice = sliceRows(rows, start, BUFFERED_VALUES_PER_STATE * maxNewGroupCount);
            if (slice.rowCount() > maxNewGroupCount && countGroups(slice) > maxNewGroupCount) {
                slice = sliceRows(rows, start, maxNewGroupCount);
            }
            consumer.accept(slice);
            start += slice.rowCount();
        }
    }

    private static Batch sliceRows(Batch rows, int start, long maxRowCount) {
        int end = (int) Math.min(rows.rowCount(), start + maxRowCount);
        return end - start == rows.rowCount() ? rows : rows.slice(start, end);
    }

    private int countGroups(Batch rows) {
        GroupTable distinctKeys = new GroupTable(keyTypes, List.of());
        SharedArrays.runScoped(() -> keys.assignGroups(distinctKeys, rows));
        return distinctKeys.getGroupCount();
    }

    /** Adds {@code rows} to a table that {@link #createTable} returned. */
    public void addRows(GroupTable table, Batch rows) {
        SharedArrays.runScoped(() -> {
            RowGroups groups = keys.assignGroups(table, rows);
            // count(*) is last, because a sum counts the rows as a side effect.
            for (boolean hasArgument : new boolean[] {true, false}) {
                for (int i = 0; i < inputs.size(); i++) {
                    Input input = inputs.get(i);
                    Accumulator accumulator = table.getAccumulator(i);
                    if ((input.argument() != null) == hasArgument) {
                        SharedArrays.runScoped(() -> addInput(accumulator, input, groups, rows));
                    }
                }
            }
        });
    }

    private static void addInput(Accumulator accumulator, Input input, RowGroups allGroups, Batch batch) {
        RowGroups groups = allGroups;
        int[] rows = null;
        if (input.filter() != null) {
            rows = SharedArrays.getPool().takeInts(batch.rowCount());
            groups = groups.selectRows(rows, input.filter().selectRows(batch, null, batch.rowCount(), rows));
        }
        if (input.argument() == null) {
            ((CountAccumulator) accumulator).addRows(groups);
        } else {
            accumulator.addNullableValues(groups, input.argument().evaluate(batch, rows, groups.getRowCount()));
        }
    }
}
