package com.sonmar.sql.algebra;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnPruner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;

/** Stands in for the columns that a role may not read. A plan never has their values, and is refused if it needs one. */
public final class DeniedColumns {
    private static final String FUNCTION = "denied column";

    private DeniedColumns() {}

    /** Returns the value of a denied column, whose use fails with {@code message}. */
    public static Expression createMarker(String message, DataType type) {
        return new Expression.Call(FUNCTION, List.of(new Expression.Constant(Value.ofText(message))), type);
    }

    /** Returns {@code plan} without markers, or throws SQLSTATE 42501 if it uses one. */
    static PlanNode removeMarkers(PlanNode plan) {
        if (!Plans.containsNode(
                plan,
                node -> node instanceof PlanNode.Project project
                        && project.expressions().stream().anyMatch(DeniedColumns::isMarker))) {
            return plan;
        }
        return Plans.rewriteExpressions(
                ColumnPruner.pruneColumns(plan),
                expression -> Expressions.rewrite(expression, node -> {
                    if (isMarker(node)) {
                        Expression.Constant message = (Expression.Constant)
                                Expressions.getChildren(node).getFirst();
                        throw new SonmarException(
                                SqlState.INSUFFICIENT_PRIVILEGE,
                                String.valueOf(message.value().object()));
                    }
                    return node;
                }));
    }

    public static boolean isMarker(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(FUNCTION);
    }
}
