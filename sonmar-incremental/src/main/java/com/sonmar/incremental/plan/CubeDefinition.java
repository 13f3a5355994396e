package com.sonmar.incremental.plan;

import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/**
 * A partial aggregation that many queries share: it has none of their moving times, varying literals or joined rows.
 * Its expressions index {@code columns}. A batch of its states has the dimensions and then each aggregate's state.
 *
 * @param columns indexes into the table's columns
 */
public record CubeDefinition(
        List<Integer> columns,
        Expression filter,
        List<Expression> dimensions,
        List<AggregateCall> aggregates,
        String timeZone) {
    /** Returns the dimension that is the earliest of {@code tableColumns}, or -1. */
    public int findFirstDimension(List<Integer> tableColumns) {
        for (int column : tableColumns) {
            for (int index = 0; index < dimensions.size(); index++) {
                if (dimensions.get(index) instanceof Expression.ColumnReference reference
                        && columns.get(reference.index()) == column) {
                    return index;
                }
            }
        }
        return -1;
    }

    /** Returns a context for the expressions, none of which reads the cut. */
    public EvaluationContext createContext() {
        return new EvaluationContext(0, timeZone, "");
    }
}
