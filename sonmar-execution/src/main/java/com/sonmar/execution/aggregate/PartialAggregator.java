package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.type.DataType;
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
