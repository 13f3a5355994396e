package com.sonmar.ingest.mutation;

import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * How an UPDATE uses the columns of its target row, by their index in the table. A column that it only keeps is in none of the sets.
 *
 * @param inputColumns those from which it computes new values directly
 * @param conditionColumns those that its conditions and subqueries refer to
 */
public record UpdateLineage(BitSet inputColumns, BitSet conditionColumns) {
    public static UpdateLineage analyzePlan(PlanNode plan) {
        UpdateLineage lineage = new UpdateLineage(new BitSet(), new BitSet());
        List<Expression> newRow = lineage.traceOutputs(plan);
        for (int column = 0; column < newRow.size(); column++) {
            if (!(newRow.get(column) instanceof Expression.ColumnReference kept && kept.index() == column)) {
                lineage.inputColumns.or(Expressions.getReferencedColumns(newRow.get(column)));
            }
        }
        return lineage;
    }

    public List<Integer> listUsedColumns() {
        BitSet columns = (BitSet) inputColumns.clone();
        columns.or(conditionColumns);
        return columns.stream().boxed().toList();
    }

    /** Returns the outputs of {@code node} as expressions over the target row, with NULL for every other value. */
    private List<Expression> traceOutputs(PlanNode node) {
        if (node instanceof PlanNode.Scan scan) {
            return scan.columns().stream()
                    .<Expression>map(column -> column < 0
                            ? new Expression.Constant(Value.ofNull(scan.table().getColumnType(column)))
                            : new Expression.ColumnReference(
                                    column, scan.table().getColumnType(column)))
                    .toList();
        }
        List<Expression> inputs = traceOutputs(Plans.getInputs(node).getFirst());
        if (node instanceof PlanNode.Project project) {
            return Plans.rewriteAll(
                    project.expressions(), expression -> Expressions.substituteColumns(expression, inputs));
        }
        // Every other operator above the target's scan outputs its first input's columns first.
        Plans.getExpressions(node).stream()
                .flatMapToInt(expression -> Expressions.getReferencedColumns(expression).stream())
                .filter(index -> index < inputs.size())
                .forEach(index -> conditionColumns.or(Expressions.getReferencedColumns(inputs.get(index))));
        List<Expression> outputs = new ArrayList<>(inputs);
        node.getOutputTypes().stream()
                .skip(inputs.size())
                .forEach(type -> outputs.add(new Expression.Constant(Value.ofNull(type))));
        return outputs;
    }
}
