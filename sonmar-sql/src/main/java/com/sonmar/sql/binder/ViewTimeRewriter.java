package com.sonmar.sql.binder;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ZonedCalls;
import com.sonmar.sql.algebra.DeniedColumns;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.statement.ReadAccess;
import java.util.List;

/** Gives a view the current time instead of the timestamp of a cut that the client has chosen. */
record ViewTimeRewriter(BindContext context) {
    Relation rewriteRelation(Relation rows) {
        return rows.rewriteExpressions(expression -> Expressions.rewrite(
                Expressions.rewrite(expression, ViewTimeRewriter::expandAge), this::replaceCutValue));
    }

    /** Makes {@code age(x)} a function of its arguments alone. */
    static Expression expandAge(Expression node) {
        if (!(node instanceof Expression.Call call)
                || !call.function().equals("age")
                || call.arguments().size() != 1) {
            return node;
        }
        Expression time = call.arguments().getFirst();
        return FunctionResolver.createCall(
                "age",
                List.of(Expressions.cast(FunctionResolver.createCall("current_date", List.of()), time.type()), time));
    }

    private Expression replaceCutValue(Expression node) {
        if (!Expressions.anyMatch(node, ViewTimeRewriter::variesByRow)) {
            return Environment.dependsOnCut(node)
                    ? PolicyBinder.createParameter(context, node, ReadAccess.CURRENT_USER_ID)
                    : node;
        }
        return readsCutDirectly(node)
                ? ZonedCalls.createCallAtTime(node, replaceCutValue(FunctionResolver.createCall("now", List.of())))
                : node;
    }

    /** Returns whether {@code node} depends on the cut even if its operands do not, as a cast of a text that may be 'now' does. */
    private static boolean readsCutDirectly(Expression node) {
        if (!(node instanceof Expression.Cast || node instanceof Expression.Call) || variesByRow(node)) {
            return false;
        }
        List<Expression> columns = Relation.referenceColumns(Coercions.getTypes(Expressions.getChildren(node)));
        return Environment.dependsOnCut(Expressions.withChildren(node, columns));
    }

    private static boolean variesByRow(Expression node) {
        return node instanceof Expression.ColumnReference
                || node instanceof Expression.Volatile
                || (node instanceof Expression.Parameter parameter && parameter.index() < 0)
                || DeniedColumns.isMarker(node)
                || FunctionResolver.isVolatileCall(node);
    }
}
