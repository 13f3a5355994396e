package com.sonmar.sql.binder;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parts of expressions that need a relational operator. The expression binder puts a call with a reserved name in
 * their position; {@link Grouping} replaces the aggregates, and {@link RowSource} the others.
 */
final class Placeholders {
    private static final String PREFIX = "$";

    sealed interface Placeholder {}

    record Aggregation(AggregateCall call) implements Placeholder {}

    /** The first column of a relation that may have at most one row; {@code label} is that column's name. */
    record ScalarQuery(Relation relation, String label) implements Placeholder {}

    record ExistsQuery(Relation relation) implements Placeholder {}

    /** The placeholder's arguments are compared with the columns of {@code relation}. */
    record InQuery(Relation relation) implements Placeholder {}

    /** A set-returning function in the select list. */
    record RowSet(Relation relation) implements Placeholder {}

    private final List<Placeholder> placeholders = new ArrayList<>();
    private final Map<Placeholder, Integer> indexes = new HashMap<>();

    static boolean isPlaceholder(Expression expression) {
        return expression instanceof Call call && call.function().startsWith(PREFIX);
    }

    /** Equal placeholders give equal expressions. */
    Expression add(Placeholder placeholder, List<Expression> arguments, DataType type) {
        int index = indexes.computeIfAbsent(placeholder, _ -> placeholders.size());
        if (index == placeholders.size()) {
            placeholders.add(placeholder);
        }
        return new Call(PREFIX + index, arguments, type);
    }

    @Nullable
    Placeholder find(Expression expression) {
        return isPlaceholder(expression)
                ? placeholders.get(
                        Integer.parseInt(((Call) expression).function().substring(PREFIX.length())))
                : null;
    }

    boolean contains(Expression expression, Class<? extends Placeholder> kind) {
        return Expressions.anyMatch(expression, node -> kind.isInstance(find(node)));
    }

    boolean isEmpty() {
        return placeholders.isEmpty();
    }
}
