package com.sonmar.incremental.segment;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.time.TimeRanges;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that compares the numeric product of two scan columns with a constant, and cannot fail. For each value of one column it is
 * a range of the other, so bit slices can test it if one has few values.
 *
 * @param threshold the product of the unscaled values passes from this one on or, if {@code isUpperBound}, below it
 */
record ProductPredicate(int leftColumn, int rightColumn, long threshold, boolean isUpperBound) {
    private static final BigDecimal MAX_THRESHOLD = BigDecimal.valueOf(1L << 62);

    static @Nullable ProductPredicate match(Expression conjunct) {
        ComparisonOperator operator = ComparisonOperator.find(conjunct);
        List<Expression> operands = Expressions.getChildren(conjunct);
        if (operator == null
                || operator == ComparisonOperator.EQUAL
                || operator == ComparisonOperator.NOT_EQUAL
                || !(operands.getFirst() instanceof Expression.Call product)
                || !product.function().equals("*")
                || product.type().kind() != TypeKind.NUMERIC
                || !(findColumn(Expressions.getChildren(product).getFirst()) instanceof Expression.ColumnReference left)
                || !(findColumn(Expressions.getChildren(product).getLast()) instanceof Expression.ColumnReference right)
                || !(findNumber(operands.getLast()) instanceof BigDecimal number)) {
            return null;
        }
        BigDecimal bound =
                number.scaleByPowerOfTen(left.type().scale() + right.type().scale());
        if (bound.abs().compareTo(MAX_THRESHOLD) > 0) {
            return null;
        }
        return new ProductPredicate(
                left.index(),
                right.index(),
                operator == ComparisonOperator.GREATER_OR_EQUAL || operator == ComparisonOperator.LESS
                        ? bound.setScale(0, RoundingMode.CEILING).longValueExact()
                        : bound.setScale(0, RoundingMode.FLOOR).longValueExact() + 1,
                operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL);
    }

    /** Returns the unscaled values of one column that pass where the other has {@code factor}, apart from the greatest long. */
    TimeRanges findPassingValues(long factor) {
        TimeRanges reaching;
        if (factor == 0) {
            reaching = threshold <= 0 ? TimeRanges.ALL : TimeRanges.NONE;
        } else {
            reaching = factor > 0
                    ? TimeRanges.of(Math.ceilDiv(threshold, factor), Long.MAX_VALUE)
                    : TimeRanges.of(Long.MIN_VALUE, Math.floorDiv(threshold, factor) + 1);
        }
        return isUpperBound ? TimeRanges.ALL.subtract(reaching) : reaching;
    }

    /** Returns the column of longs whose exact value {@code factor} is. */
    private static Expression.@Nullable ColumnReference findColumn(Expression factor) {
        Expression operand = factor instanceof Expression.Cast cast
                        && CellPlan.isWidening(cast.operand().type(), cast.type())
                ? cast.operand()
                : factor;
        return operand instanceof Expression.ColumnReference column
                        && Numerics.isExact(column.type().kind())
                        && column.type().getRepresentation() == Representation.LONG
                ? column
                : null;
    }

    private static @Nullable BigDecimal findNumber(Expression expression) {
        return switch (expression) {
            case Expression.Constant(Value(DataType _, BigDecimal number)) -> number;
            case Expression.Constant(Value(DataType type, Long unscaled))
            when Numerics.isExact(type.kind()) -> BigDecimal.valueOf(unscaled, type.scale());
            default -> null;
        };
    }
}
