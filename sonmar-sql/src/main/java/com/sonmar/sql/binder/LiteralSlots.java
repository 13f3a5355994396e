package com.sonmar.sql.binder;

import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.Parameter;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.Shape;

/**
 * Represents the literals of a {@link Shape} as parameters, so that the binder cannot depend on their values. Their
 * indexes are above those of the client's and the session's parameters.
 */
public final class LiteralSlots {
    private static final int FIRST_INDEX = 1 << 30;

    private LiteralSlots() {}

    static Expression toExpression(Literal literal) {
        return literal.slot() == Literal.NO_SLOT
                ? new Constant(literal.value())
                : new Parameter(FIRST_INDEX + literal.slot(), literal.value().type());
    }

    /** Returns {@code plan} with the values of {@code shape} in its slots. */
    public static PlanNode bindLiterals(PlanNode plan, Shape shape) {
        return Plans.rewriteExpressions(plan, expression -> bindLiterals(expression, shape));
    }

    /** Returns {@code parameters} with the values of {@code shape} in the slots of its session values. */
    public static Parameters bindLiterals(Parameters parameters, Shape shape) {
        return parameters.sessionValues().isEmpty()
                ? parameters
                : new Parameters(
                        parameters.types(),
                        parameters.sessionValues().stream()
                                .map(value -> value instanceof SessionValue.RoleCatalogMap role
                                        ? new SessionValue.RoleCatalogMap(
                                                role.map(), bindLiterals(role.roleName(), shape), role.isLatest())
                                        : value)
                                .toList());
    }

    private static Expression bindLiterals(Expression expression, Shape shape) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Parameter parameter && parameter.index() >= FIRST_INDEX
                        ? new Constant(shape.literals().get(parameter.index() - FIRST_INDEX))
                        : node);
    }
}
