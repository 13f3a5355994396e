package com.sonmar.sql.binder;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ArrayConstructor;
import com.sonmar.sql.syntax.ExpressionNode.CaseExpression;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Exists;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.ScalarSubquery;
import com.sonmar.sql.syntax.ExpressionNode.Subscript;
import com.sonmar.sql.syntax.ExpressionNode.TypeCast;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the label of an output column without an alias, by PostgreSQL's rules. */
final class ColumnLabels {
    private ColumnLabels() {}

    /** {@code bound} is the result of binding {@code node}. */
    static String getLabel(ExpressionNode node, Expression bound, Placeholders placeholders) {
        String name = findName(node, bound, placeholders);
        if (name != null) {
            return name;
        }
        return switch (node) {
            case TypeCast cast ->
                TypeOids.getTypeName(Objects.requireNonNullElse(cast.type().elementType(), cast.type()));
            case FunctionCall call -> getLabel(call.arguments().getFirst(), bound, placeholders);
            case ExpressionNode.Collation collation -> getLabel(collation.operand(), bound, placeholders);
            case CaseExpression _ -> "case";
            default -> "?column?";
        };
    }

    static String getFunctionLabel(FunctionCall call) {
        return call.name().substring(call.name().lastIndexOf('.') + 1);
    }

    /** Returns the label that survives an enclosing cast or CASE, if there is one. */
    private static @Nullable String findName(ExpressionNode node, Expression bound, Placeholders placeholders) {
        return switch (node) {
            case ColumnName column -> column.name();
            case ExpressionNode.Collation collation -> findName(collation.operand(), bound, placeholders);
            case FunctionCall call
            when call.name().equals(ExpressionNode.SLICE_FUNCTION)
                    || call.name().equals(ExpressionNode.ROUNDING_FUNCTION) ->
                findName(call.arguments().getFirst(), bound, placeholders);
            case FunctionCall call -> getFunctionLabel(call);
            case TypeCast cast -> findName(cast.operand(), bound, placeholders);
            case Subscript subscript -> findName(subscript.operand(), bound, placeholders);
            case CaseExpression branches ->
                branches.otherwise() == null ? null : findName(branches.otherwise(), bound, placeholders);
            case ArrayConstructor _, ExpressionNode.ArraySubquery _ -> "array";
            case Exists _ -> "exists";
            case ScalarSubquery _ -> findSubqueryLabel(bound, placeholders);
            default -> null;
        };
    }

    /** Follows the path of {@link #findName} in the bound expression. */
    private static @Nullable String findSubqueryLabel(Expression bound, Placeholders placeholders) {
        if (placeholders.find(bound) instanceof Placeholders.Subquery query) {
            return query.label();
        }
        return findSubqueryLabel(
                bound instanceof Expression.Case branches
                        ? branches.otherwise()
                        : Expressions.getChildren(bound).getFirst(),
                placeholders);
    }
}
