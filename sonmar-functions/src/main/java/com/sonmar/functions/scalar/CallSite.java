package com.sonmar.functions.scalar;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known about a call when its {@link Kernel} is created. */
public record CallSite(List<Expression> arguments, DataType resultType, EvaluationContext context) {
    DataType getType(int index) {
        return arguments.get(index).type();
    }

    /** Returns the boxed value of the argument at {@code index}, or null unless it is a non-null constant. */
    @Nullable
    Object findConstant(int index) {
        return arguments.get(index) instanceof Expression.Constant(Value value) ? value.object() : null;
    }

    SqlTimeZone getTimeZone() {
        return SqlTimeZone.of(context.timeZone());
    }
}
