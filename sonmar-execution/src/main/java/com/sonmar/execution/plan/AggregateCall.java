package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A resolved aggregate, whose arguments already have the types that it takes. {@code count(*)} has no arguments.
 *
 * @param order the order of the input rows, by indexes into {@code arguments}, to which the sort expressions are appended;
 *     only a {@link com.sonmar.execution.aggregate.CollectingAggregate} has one
 */
public record AggregateCall(
        String function,
        List<Expression> arguments,
        boolean distinct,
        @Nullable Expression filter,
        DataType type,
        List<SortKey> order) {
    public AggregateCall(
            String function, List<Expression> arguments, boolean distinct, @Nullable Expression filter, DataType type) {
        this(function, arguments, distinct, filter, type, List.of());
    }
}
