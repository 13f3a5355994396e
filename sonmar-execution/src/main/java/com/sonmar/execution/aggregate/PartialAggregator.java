package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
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

    /** By the index of the aggregate. */
    private final Map<Integer, RowInput> rowInputs = new HashMap<>();

    /** The input of {@link TopRows}, which takes several values of each row. */
    private record RowInput(TopRows function, List<Evaluator> columns) {
        void addTo(Accumulator accumulator, RowGroups groups, Batch rows) {
            List<Vector> values = Transforms.mapList(columns, column -> column.evaluate(rows));
            function.addRows((GroupStateAccumulator) accumulator, groups, new Batch(values, rows.rowCount()));
        }
    }

    /** {@code argument} is null for {@code count(*)}. */
    private record Input(
            @Nullable Evaluator argument, @Nullable RowFilter filter, boolean canOutgrowRows) {}

    /** An input's values for {@code rows}, which are null if all pass its filter. {@code values} is null for {@code count(*)}. */
    private static final class InputValues {
        private final int @Nullable [] rows;
        private final int rowCount;
        private final @Nullable Vector values;

        InputValues(Input input, Batch batch) {
            if (input.filter() instanceof RowFilter filter) {
                int[] selected = SharedArrays.getPool().takeInts(batch.rowCount());
                rowCount = filter.selectRows(batch, null, batch.rowCount(), selected);
                rows = rowCount == batch.rowCount() ? null : selected;
            } else {
                rowCount = batch.rowCount();
                rows = null;
            }
            values = input.argument() == null ? null : input.argument().evaluate(batch, rows, rowCount);
        }

        void addTo(Accumulator accumulator, RowGroups allGroups) {
            RowGroups groups = rows == null ? allGroups : allGroups.selectRows(rows, rowCount);
            if (values == null) {
                ((CountAccumulator) accumulator).addRows(groups);
            } else {
                accumulator.addNullableValues(groups, values);
            }
        }

        void addWeightedTo(Accumulator accumulator, RowGroups allGroups, LongVector allWeights) {
            RowGroups groups = rows == null ? allGroups : allGroups.selectRows(rows, rowCount);
            LongVector weights = rows == null ? allWeights : allWeights.select(rows, rowCount);
            accumulator.addWeightedValues(groups.getGroups(), values == null ? weights : values, weights.values());
        }
    }

    /** The keys and arguments of several rows are too long to hold at once. No table has changed. */
    private static final class SliceTooLargeException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    /** Bounds the total size of a slice's long values, as a table would copy them. */
    private static final class SizeCheck implements Consumer<Vector> {
        private long remainingBytes;

        SizeCheck(int rowCount) {
            remainingBytes = rowCount <= 1
                    ? Long.MAX_VALUE
                    : GrowthLimit.MAX_GROWTH_BYTES + GrowthLimit.MAX_ROW_GROWTH_BYTES * rowCount;
        }

        @Override
        public void accept(Vector values) {
            remainingBytes -= values.getFlatSizeInBytes();
            if (remainingBytes < 0) {
                throw new VectorTooLargeException();
            }
        }
    }

    /** The aggregates are neither DISTINCT nor ordered-set. */
    public PartialAggregator(List<Expression> groupKeys, List<AggregateCall> aggregates, EvaluationContext context) {
        this.aggregates = aggregates;
        keyTypes = ColumnMapping.getTypes(groupKeys);
        keys = new GroupKeys(groupKeys, context);
        for (AggregateCall call : aggregates) {
            if (TopRows.isCall(call)) {
                TopRows function = TopRows.fromCall(call);
                rowInputs.put(
                        inputs.size(),
                        new RowInput(
                                function,
                                Transforms.mapList(
                                        function.columns(), column -> ExpressionCompiler.compile(column, context))));
            }
            Expression filter = call.filter();
            inputs.add(new Input(
                    call.arguments().isEmpty()
                            ? null
                            : ExpressionCompiler.compile(call.arguments().getFirst(), context),
                    filter == null ? null : ExpressionCompiler.compileFilter(filter, context),
                    call.arguments().stream().anyMatch(Projection::canOutgrowInput)));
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
     * quarter or by one core's part of the budget. The consumer calls {@link #addRows} first, and then reserves the table's size.
     * If that call finds the computed keys or arguments too long, the consumer gets the same rows again in smaller slices.
     */
    public void splitRows(Batch rows, IntSupplier groupCount, MemoryBudget budget, Consumer<Batch> consumer) {
        int[] addedRowCount = {0};
        int maxRowCount = rows.rowCount();
        do {
            Batch slice = sliceRows(rows, addedRowCount[0], maxRowCount);
            try {
                splitByGroupCount(slice, groupCount, budget, part -> {
                    consumer.accept(part);
                    addedRowCount[0] += part.rowCount();
                });
            } catch (SliceTooLargeException _) {
                Cancellation.checkInterrupted();
                maxRowCount = Math.ceilDiv(slice.rowCount(), 2);
            }
        } while (addedRowCount[0] < rows.rowCount());
    }

    private void splitByGroupCount(Batch rows, IntSupplier groupCount, MemoryBudget budget, Consumer<Batch> consumer) {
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
        SharedArrays.runScoped(() -> {
            var _ = evaluateLongValues(rows, new InputValues[0]).apply(distinctKeys);
        });
        return distinctKeys.getGroupCount();
    }

    /** Adds {@code rows} to a table that {@link #createTable} returned. Rows with long computed values must come from {@link #splitRows}. */
    public void addRows(GroupTable table, Batch rows) {
        SharedArrays.runScoped(() -> {
            @Nullable InputValues[] longValues = new InputValues[inputs.size()];
            RowGroups groups = evaluateLongValues(rows, longValues).apply(table);
            addInputs(table, groups, rows, longValues);
        });
    }

    /** Returns whether {@link #addWeightedRows} can compute {@code call}: a count, an exact sum, or a dispersion of longs. */
    public static boolean supportsWeights(AggregateCall call) {
        return switch (AggregateFunction.forCall(call)) {
            case COUNT, COUNTED_SUM -> true;
            case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                call.arguments().getFirst().type().getRepresentation() == Representation.LONG;
            default -> false;
        };
    }

    /** Like {@link #addRows}, but each row counts as often as its element of {@code weights} says, which may be a negative number. */
    public void addWeightedRows(GroupTable table, Batch rows, LongVector weights) {
        SharedArrays.runScoped(() -> {
            @Nullable InputValues[] longValues = new InputValues[inputs.size()];
            RowGroups groups = evaluateLongValues(rows, longValues).apply(table);
            for (int i = 0; i < inputs.size(); i++) {
                InputValues input =
                        longValues[i] instanceof InputValues known ? known : new InputValues(inputs.get(i), rows);
                input.addWeightedTo(table.getAccumulator(i), groups, weights);
            }
        });
    }

    private void addInputs(GroupTable table, RowGroups groups, Batch rows, @Nullable InputValues[] longValues) {
        // count(*) is last, because a sum counts the rows as a side effect.
        for (boolean hasArgument : new boolean[] {true, false}) {
            for (int i = 0; i < inputs.size(); i++) {
                Input input = inputs.get(i);
                InputValues known = longValues[i];
                Accumulator accumulator = table.getAccumulator(i);
                if (hasArgument && rowInputs.get(i) instanceof RowInput rowInput) {
                    SharedArrays.runScoped(() -> rowInput.addTo(accumulator, groups, rows));
                } else if ((input.argument() != null) == hasArgument) {
                    SharedArrays.runScoped(
                            () -> (known != null ? known : new InputValues(input, rows)).addTo(accumulator, groups));
                }
            }
        }
    }

    /** Computes all that may be too long before a table changes: the keys, and the long inputs for which {@code longValues} has room. */
    private Function<GroupTable, RowGroups> evaluateLongValues(Batch rows, @Nullable InputValues[] longValues) {
        SizeCheck sizeCheck = new SizeCheck(rows.rowCount());
        try {
            for (int i = 0; i < longValues.length; i++) {
                if (inputs.get(i).canOutgrowRows()) {
                    InputValues input = new InputValues(inputs.get(i), rows);
                    sizeCheck.accept(Objects.requireNonNull(input.values));
                    longValues[i] = input;
                }
            }
            return keys.evaluateKeys(rows, sizeCheck);
        } catch (VectorTooLargeException e) {
            throw rows.rowCount() <= 1 ? e : new SliceTooLargeException();
        }
    }
}
