package com.sonmar.functions.resolve;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * The overload that a call resolves to.
 *
 * @param function the value of {@link Expression.Call#function}
 * @param argumentTypes the types to which the arguments must be cast
 */
public record ResolvedFunction(String function, List<DataType> argumentTypes, DataType resultType) {
    /** Returns the call, with each of {@code arguments} cast to its argument type. */
    public Expression createCall(List<Expression> arguments) {
        List<Expression> converted = new ArrayList<>(arguments.size());
        for (int i = 0; i < arguments.size(); i++) {
            converted.add(Expressions.cast(arguments.get(i), argumentTypes.get(i)));
        }
        return new Expression.Call(function, List.copyOf(converted), resultType);
    }
}
