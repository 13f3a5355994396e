package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    /** Returns the filter, which is true if the call has none. */
    public Expression getFilter() {
        return Objects.requireNonNullElse(filter, Expressions.TRUE);
    }

    public AggregateCall withFilter(Expression newFilter) {
        return new AggregateCall(
                function, arguments, distinct, newFilter.equals(Expressions.TRUE) ? null : newFilter, type, order);
    }

    /** Replaces the first argument. */
    public AggregateCall withArgument(Expression argument) {
        List<Expression> newArguments = new ArrayList<>(arguments);
        newArguments.set(0, argument);
        return new AggregateCall(function, newArguments, distinct, filter, type, order);
    }
}
