package com.sonmar.execution.plan;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A resolved aggregate, whose arguments already have the types that it takes. {@code count(*)} has no arguments. */
public record AggregateCall(
        String function,
        List<Expression> arguments,
        boolean distinct,
        @Nullable Expression filter,
        DataType type) {}
