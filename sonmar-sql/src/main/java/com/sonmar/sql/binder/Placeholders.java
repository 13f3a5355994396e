package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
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
 * their position; {@link Grouping} replaces the aggregates and collations, and {@link RowSource} the others.
 */
final class Placeholders {
    private static final String PREFIX = "$";
    private static final int MAX_COUNT = 10_000;

    sealed interface Placeholder {}

    record Aggregation(AggregateCall call) implements Placeholder {}

    /** The placeholder's arguments are the keys that GROUPING tests. */
    record GroupingFunction() implements Placeholder {}

    /** The placeholder's argument with COLLATE, which is another grouping key than the argument itself. */
    record Collation(String name) implements Placeholder {}

    enum SubqueryKind {
        SCALAR,
        EXISTS,
        IN
    }

    /**
     * The placeholder's arguments are the values of {@code parameters}, which are the outer references of {@code relation},
     * and then the operands of IN. {@code label} is the name of the first column.
     */
    record Subquery(SubqueryKind kind, Relation relation, List<Expression> parameters, String label)
            implements Placeholder {
        /** Copies of one subquery are equal, so that a key of GROUP BY, DISTINCT ON or ORDER BY matches its copy in another clause. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Subquery subquery && createKey().equals(subquery.createKey());
        }

        @Override
        public int hashCode() {
            return createKey().hashCode();
        }

        private List<Object> createKey() {
            return List.of(
                    kind,
                    label,
                    parameters.size(),
                    SubqueryNormalizer.normalizePlan(relation.getUnoptimizedPlan(), parameters));
        }
    }

    /** The placeholder's arguments start with the partition keys and the order keys. {@code call} reads them as columns. */
    record WindowFunction(WindowCall call, int partitionKeyCount, List<SortKey> order) implements Placeholder {
        int getKeyCount() {
            return partitionKeyCount + order.size();
        }
    }

    /** A set-returning function in the select list, which takes the placeholder's arguments. */
    record RowSet(String function) implements Placeholder {}

    private final List<Placeholder> placeholders = new ArrayList<>();
    private final Map<Placeholder, Integer> indexes = new HashMap<>();

    static boolean isPlaceholder(Expression expression) {
        return expression instanceof Call call && call.function().startsWith(PREFIX);
    }

    /** Equal placeholders give equal expressions. */
    Expression add(Placeholder placeholder, List<Expression> arguments, DataType type) {
        int index = indexes.computeIfAbsent(placeholder, _ -> placeholders.size());
        if (index == MAX_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "statement has more than %d aggregates and subqueries", MAX_COUNT);
        }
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
