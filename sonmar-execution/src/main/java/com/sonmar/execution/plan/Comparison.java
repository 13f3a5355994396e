package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A call of {@code =}, {@code <}, {@code <=}, {@code >} or {@code >=}. */
public record Comparison(Expression left, ComparisonOperator operator, Expression right) {
    /** Returns {@code expression} as a comparison whose left operand satisfies {@code isLeft}, or else null. */
    public static @Nullable Comparison match(Expression expression, Predicate<Expression> isLeft) {
        ComparisonOperator operator = ComparisonOperator.find(expression);
        if (operator == null || operator == ComparisonOperator.NOT_EQUAL) {
            return null;
        }
        List<Expression> operands = Expressions.getChildren(expression);
        if (isLeft.test(operands.getFirst())) {
            return new Comparison(operands.getFirst(), operator, operands.getLast());
        }
        return isLeft.test(operands.getLast())
                ? new Comparison(operands.getLast(), operator.commute(), operands.getFirst())
                : null;
    }

    /** Returns whether the right operand is a lower bound of the left one. */
    public boolean hasLowerBound() {
        return operator.test(-1) == 0;
    }

    /** Returns whether the right operand is an upper bound of the left one. */
    public boolean hasUpperBound() {
        return operator.test(1) == 0;
    }

    public boolean isStrict() {
        return operator.test(0) == 0;
    }

    /** Returns whether both operands hold equal values identically, which decimals of different scales do not. */
    public boolean hasOneEncoding() {
        DataType leftType = left.type();
        DataType rightType = right.type();
        return leftType.getRepresentation() == rightType.getRepresentation()
                && (leftType.getRepresentation() != Representation.LONG || leftType.scale() == rightType.scale())
                && Objects.equals(leftType.elementType(), rightType.elementType());
    }
}
