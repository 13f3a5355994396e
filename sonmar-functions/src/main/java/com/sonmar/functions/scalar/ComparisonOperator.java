package com.sonmar.functions.scalar;

import com.sonmar.functions.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The six comparisons. Every type is totally ordered, so each has an exact negation. */
public enum ComparisonOperator {
    LESS("<", 0b001),
    EQUAL("=", 0b010),
    LESS_OR_EQUAL("<=", 0b011),
    GREATER(">", 0b100),
    NOT_EQUAL("<>", 0b101),
    GREATER_OR_EQUAL(">=", 0b110);

    private static final List<ComparisonOperator> ALL = List.of(values());

    private final String symbol;
    /** Bits 0, 1 and 2 say whether the operator holds for less, equal and greater. */
    private final int outcomes;

    ComparisonOperator(String symbol, int outcomes) {
        this.symbol = symbol;
        this.outcomes = outcomes;
    }

    /** Returns the operator that {@code expression} calls, or null if it is not a comparison. */
    public static @Nullable ComparisonOperator find(Expression expression) {
        if (expression instanceof Expression.Call call) {
            for (ComparisonOperator operator : ALL) {
                if (operator.symbol.equals(call.function())) {
                    return operator;
                }
            }
        }
        return null;
    }

    public String getSymbol() {
        return symbol;
    }

    /** Returns the operator that holds exactly where this one does not. */
    public ComparisonOperator negate() {
        return ALL.get((outcomes ^ 0b111) - 1);
    }

    /** Returns the equivalent operator for swapped operands. */
    public ComparisonOperator commute() {
        return ALL.get((Integer.reverse(outcomes) >>> (Integer.SIZE - 3)) - 1);
    }

    /** Returns 1 if the operator holds for the comparator result {@code order}, and otherwise 0. */
    public int test(int order) {
        return (outcomes >> (Integer.signum(order) + 1)) & 1;
    }
}
