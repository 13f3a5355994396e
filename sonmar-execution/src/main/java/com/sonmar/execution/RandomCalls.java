package com.sonmar.execution;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;

/** Gives {@code random()}, which hashes its arguments with the cut, a call site and a row identity to hash. */
final class RandomCalls {
    private static final String FUNCTION = "random";

    private long callCount;

    /** Gives each call in {@code expression} that has no call site yet the next number as its call site. */
    Expression numberCallSites(Expression expression) {
        return Expressions.rewrite(expression, node -> {
            if (node instanceof Expression.Call call && call.function().equals(FUNCTION)) {
                callCount++;
                if (call.arguments().isEmpty()) {
                    return appendArguments(call, List.of(new Expression.Constant(Value.ofBigint(-callCount))));
                }
            }
            return node;
        });
    }

    boolean hasCalls() {
        return callCount > 0;
    }

    /** Replaces the column references in {@code expression}, and passes the bigint keys of {@code order} to each call. */
    static Expression bindExpression(Expression expression, List<Expression> columns, List<OrderKey> order) {
        return Expressions.rewrite(expression, node -> switch (node) {
            case Expression.ColumnReference column -> columns.get(column.index());
            case Expression.Call call
            when call.function().equals(FUNCTION) -> appendArguments(call, getIdentity(order));
            default -> node;
        });
    }

    private static List<Expression> getIdentity(List<OrderKey> order) {
        Expression absent = new Expression.Constant(Value.ofBigint(Long.MIN_VALUE));
        return order.stream()
                .map(OrderKey::value)
                .filter(value -> value.type().equals(DataType.BIGINT))
                .<Expression>map(value -> new Expression.Coalesce(List.of(value, absent)))
                .toList();
    }

    private static Expression appendArguments(Expression.Call call, List<Expression> arguments) {
        return new Expression.Call(FUNCTION, Lists.concatenate(call.arguments(), arguments), call.type());
    }
}
