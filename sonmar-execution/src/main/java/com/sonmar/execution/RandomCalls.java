package com.sonmar.execution;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.function.Supplier;

/** Finds the calls of {@code random()} in a finished plan, where each hashes the cut and its arguments. */
public final class RandomCalls {
    public static final String FUNCTION = "random";

    private RandomCalls() {}

    /** Passes further arguments to each call in {@code expression}. It calls {@code arguments} only if there is one. */
    public static Expression bindArguments(Expression expression, Supplier<List<Expression>> arguments) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call call && isCall(call)
                        ? new Expression.Call(
                                FUNCTION, Lists.concatenate(call.arguments(), arguments.get()), call.type())
                        : node);
    }

    public static boolean containsCall(Expression expression) {
        return Expressions.anyMatch(expression, RandomCalls::isCall);
    }

    private static boolean isCall(Expression node) {
        return node instanceof Expression.Call call && call.function().equals(FUNCTION);
    }
}
