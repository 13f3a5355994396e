package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.List;

/** The table functions that need no cluster state. */
final class TableFunctions {
    private TableFunctions() {}

    static Source.Local createSource(
            PlanNode.TableFunction node, TableFunctionResolver resolver, EvaluationContext context) {
        List<Value> arguments = node.arguments().stream()
                .map(argument -> ConstantFolder.evaluate(argument, context))
                .toList();
        return createSource(node, arguments, resolver, context);
    }

    /** Returns the rows of {@code node} for the values {@code arguments}. */
    static Source.Local createSource(
            PlanNode.TableFunction node,
            List<Value> arguments,
            TableFunctionResolver resolver,
            EvaluationContext context) {
        List<DataType> types = node.types();
        return switch (node.function()) {
            case "generate_series" ->
                arguments.stream().anyMatch(argument -> argument.object() == null)
                        ? Source.Local.of(Batch.concatenate(types, List.of()))
                        : new Series(types.getFirst(), arguments, context).createSource();
            case "unnest" ->
                Source.Local.of(unnestArrays(
                        arguments.stream()
                                .<List<?>>map(
                                        argument -> argument.object() instanceof List<?> array ? array : List.of())
                                .toList(),
                        types));
            case "jsonb_array_elements",
                    "jsonb_array_elements_text",
                    "jsonb_each",
                    "jsonb_each_text",
                    "jsonb_object_keys" ->
                Source.Local.of(JsonbRows.createRows(node.function(), arguments.getFirst(), types));
            default -> Source.Local.of(Batch.concatenate(types, resolver.evaluate(node.function(), arguments)));
        };
    }

    /** Returns one column per array; the shorter ones are padded with NULL. */
    private static Batch unnestArrays(List<List<?>> arrays, List<DataType> types) {
        int rowCount = arrays.stream().mapToInt(List::size).max().orElse(0);
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < arrays.size(); column++) {
            List<?> array = arrays.get(column);
            VectorBuilder builder = new VectorBuilder(types.get(column), rowCount);
            for (int row = 0; row < rowCount; row++) {
                builder.appendObject(row < array.size() ? array.get(row) : null);
            }
            columns.add(builder.build());
        }
        return new Batch(columns, rowCount);
    }
}
