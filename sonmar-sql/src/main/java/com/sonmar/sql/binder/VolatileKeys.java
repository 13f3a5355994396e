package com.sonmar.sql.binder;

import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Keys that have volatile calls. As in PostgreSQL, an expression that repeats the text of one is that key, and no new draw. */
final class VolatileKeys {
    private final Map<Expression, Expression> keysByText = new HashMap<>();

    static VolatileKeys of(Collection<Expression> keys) {
        VolatileKeys result = new VolatileKeys();
        keys.forEach(result::addKey);
        return result;
    }

    /** Returns the earlier key that {@code key} repeats, or else adds and returns {@code key}. */
    Expression addKey(Expression key) {
        return Expressions.containsVolatile(key) ? keysByText.computeIfAbsent(eraseCallSites(key), _ -> key) : key;
    }

    /** Returns the key that {@code expression} repeats, or else {@code expression}. */
    Expression findKey(Expression expression) {
        return keysByText.isEmpty() ? expression : keysByText.getOrDefault(eraseCallSites(expression), expression);
    }

    /** Replaces each subexpression that repeats a key by that key. */
    Expression replaceCopies(Expression expression) {
        if (keysByText.isEmpty() || !Expressions.containsVolatile(expression)) {
            return expression;
        }
        return keysByText.get(eraseCallSites(expression)) instanceof Expression key
                ? key
                : Expressions.withChildren(
                        expression, Plans.rewriteAll(Expressions.getChildren(expression), this::replaceCopies));
    }

    private static Expression eraseCallSites(Expression expression) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Volatile call
                        ? new Expression.Volatile(call.function(), 0, call.outerRows(), call.type())
                        : node);
    }
}
