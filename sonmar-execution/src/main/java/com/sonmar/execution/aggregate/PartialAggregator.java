package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The partial step of an aggregation: its compiled expressions, which add input rows to a {@link GroupTable}. Thread-safe. */
public final class PartialAggregator {
    private final List<DataType> keyTypes;
    private final List<AggregateCall> aggregates;
    private final Projection keys;
    private final List<Input> inputs = new ArrayList<>();

    /** {@code argument} is null for {@code count(*)}. */
    private record Input(
            @Nullable Evaluator argument, @Nullable RowFilter filter, boolean hashed) {}

    /** The aggregates are neither DISTINCT nor ordered-set. */
    public PartialAggregator(List<Expression> groupKeys, List<AggregateCall> aggregates, EvaluationContext context) {
        this.aggregates = aggregates;
        keyTypes = ColumnMapping.getTypes(groupKeys);
        keys = new Projection(groupKeys, context);
        for (AggregateCall call : aggregates) {
            Expression filter = call.filter();
            inputs.add(new Input(
                    call.arguments().isEmpty()
                            ? null
                            : ExpressionCompiler.compile(call.arguments().getFirst(), context),
                    filter == null ? null : ExpressionCompiler.compileFilter(filter, context),
                    AggregateFunction.forCall(call).isHashed()));
        }
    }

    public GroupTable createTable() {
        return new GroupTable(keyTypes, aggregates);
    }

    /** Adds {@code rows} to a table that {@link #createTable} returned. */
    public void addRows(GroupTable table, Batch rows) {
        int[] groups = table.assignGroups(keys.evaluate(rows));
        for (int i = 0; i < inputs.size(); i++) {
            addInput(table.getAccumulator(i), inputs.get(i), groups, rows);
        }
    }

    private static void addInput(Accumulator accumulator, Input input, int[] allGroups, Batch batch) {
        int[] groups = allGroups;
        int[] rows = null;
        int count = batch.rowCount();
        if (input.filter() != null) {
            rows = new int[count];
            count = input.filter().selectRows(batch, null, count, rows);
            groups = selectGroups(groups, rows, count);
        }
        if (input.argument() == null) {
            ((CountAccumulator) accumulator).addRows(groups, count);
            return;
        }
        Vector values = input.argument().evaluate(batch, rows, count);
        if (values.nulls() != null) {
            int[] nonNullRows = new int[count];
            count = Batches.selectNonNullRows(List.of(values), count, nonNullRows);
            if (count < values.size()) {
                groups = selectGroups(groups, nonNullRows, count);
                values = values.select(nonNullRows, count);
            }
        }
        accumulator.addValues(
                groups, input.hashed() ? LongVector.of(VectorHashes.hashRows(List.of(values), count)) : values);
    }

    private static int[] selectGroups(int[] groups, int[] rows, int count) {
        int[] selected = new int[count];
        for (int i = 0; i < count; i++) {
            selected[i] = groups[rows[i]];
        }
        return selected;
    }
}
