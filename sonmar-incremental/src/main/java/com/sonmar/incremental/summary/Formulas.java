package com.sonmar.incremental.summary;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.SummaryFormula;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.Casts;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Converts between the arguments of aggregates and their stored form. Only exact arithmetic that no row can fail has one. */
public final class Formulas {
    private static final Set<String> FUNCTIONS = Set.of("+", "-", "*", "abs");

    /** With these limits, no result exceeds the range of {@code numeric}. */
    private static final int MAX_DEPTH = 6;

    private static final int MAX_DIGIT_COUNT = 76;

    private Formulas() {}

    /** Returns whether {@code expression} has a stored form, provided that it reads only columns of the table. */
    public static boolean isSupported(Expression expression) {
        return isSupported(expression, MAX_DEPTH);
    }

    /** {@code expression} is supported. */
    static SummaryFormula toFormula(Expression expression, Function<Expression, SummaryDefinition.Field> getField) {
        DataType type = expression.type();
        List<SummaryFormula> operands =
                Transforms.mapList(Expressions.getChildren(expression), child -> toFormula(child, getField));
        return switch (expression) {
            case Expression.ColumnReference _ ->
                new SummaryFormula(SummaryFormula.COLUMN, type, operands, getField.apply(expression), null);
            case Expression.Constant(Value value) ->
                new SummaryFormula(SummaryFormula.CONSTANT, type, operands, null, formatNumber(value));
            case Expression.Cast _ -> new SummaryFormula(SummaryFormula.CAST, type, operands, null, null);
            case Expression.Coalesce _ -> new SummaryFormula(SummaryFormula.COALESCE, type, operands, null, null);
            default -> new SummaryFormula(((Expression.Call) expression).function(), type, operands, null, null);
        };
    }

    /** Returns an expression over the columns of {@code table}. */
    static Expression toExpression(SummaryFormula formula, TableDefinition table) {
        DataType type = formula.type();
        List<Expression> operands = Transforms.mapList(formula.operands(), operand -> toExpression(operand, table));
        return switch (formula.operator()) {
            case SummaryFormula.COLUMN ->
                new Expression.ColumnReference(requireNonNull(formula.field()).findIndex(table), type);
            case SummaryFormula.CONSTANT ->
                new Expression.Constant(
                        new Value(type, Numerics.fit(new BigDecimal(requireNonNull(formula.number())), type)));
            case SummaryFormula.CAST -> new Expression.Cast(operands.getFirst(), type, Expression.CastContext.EXPLICIT);
            case SummaryFormula.COALESCE -> new Expression.Coalesce(operands);
            default -> new Expression.Call(formula.operator(), operands, type);
        };
    }

    private static boolean isSupported(Expression expression, int maxDepth) {
        DataType type = expression.type();
        boolean isExact = Numerics.isExact(type.kind());
        boolean isSupportedNode = switch (expression) {
            case Expression.ColumnReference _ -> isExact;
            case Expression.Constant(Value value) ->
                isExact && value.object() != null && formatNumber(value).length() <= MAX_DIGIT_COUNT;
            case Expression.Cast cast ->
                (isExact || type.equals(DataType.DOUBLE))
                        && !Casts.canFail(cast.operand().type(), type);
            case Expression.Coalesce _ -> isExact;
            // Integer arithmetic can overflow.
            case Expression.Call call -> type.kind() == TypeKind.NUMERIC && FUNCTIONS.contains(call.function());
            default -> false;
        };
        return isSupportedNode
                && maxDepth > 0
                && Expressions.getChildren(expression).stream().allMatch(child -> isSupported(child, maxDepth - 1));
    }

    private static String formatNumber(Value value) {
        return Numerics.toBigDecimal(value.type(), requireNonNull(value.object()))
                .toPlainString();
    }
}
