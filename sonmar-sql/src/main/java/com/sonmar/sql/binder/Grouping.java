package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The aggregation of one SELECT: rewrites expressions over input rows into expressions over groups. */
final class Grouping {
    private final BindContext context;
    private final Scope scope;
    private final Map<Expression, Integer> keyIndexes = new LinkedHashMap<>();
    private final Map<AggregateCall, Integer> callIndexes = new LinkedHashMap<>();

    /** Checks that {@code expressions} read input columns only through {@code keys} and aggregates. */
    Grouping(BindContext context, Scope scope, List<Expression> keys, List<Expression> expressions) {
        this.context = context;
        this.scope = scope;
        keys.forEach(key -> keyIndexes.putIfAbsent(key, keyIndexes.size()));
        expressions.forEach(this::collect);
    }

    static AggregateCall countRows(@Nullable Expression filter) {
        return new AggregateCall("count", List.of(), false, filter, DataType.BIGINT);
    }

    RowSource aggregate(RowSource input) {
        List<Expression> keys = input.resolveAll(List.copyOf(keyIndexes.keySet()));
        List<AggregateCall> calls = Plans.rewriteCalls(List.copyOf(callIndexes.keySet()), input::resolve);
        return new RowSource(context, input.getRelation().aggregate(keys, calls));
    }

    /** Returns one of the constructor's expressions, over the output of {@link #aggregate}. */
    Expression rewrite(Expression expression) {
        Integer key = keyIndexes.get(expression);
        if (key != null) {
            return new ColumnReference(key, expression.type());
        }
        if (context.getPlaceholders().find(expression) instanceof Aggregation(AggregateCall call)) {
            return new ColumnReference(keyIndexes.size() + requireNonNull(callIndexes.get(call)), call.type());
        }
        return Expressions.withChildren(
                expression, Plans.rewriteAll(Expressions.getChildren(expression), this::rewrite));
    }

    private void collect(Expression expression) {
        if (keyIndexes.containsKey(expression)) {
            return;
        }
        if (context.getPlaceholders().find(expression) instanceof Aggregation(AggregateCall call)) {
            callIndexes.putIfAbsent(call, callIndexes.size());
        } else if (expression instanceof ColumnReference column) {
            addDependentColumn(column);
        } else {
            Expressions.getChildren(expression).forEach(this::collect);
        }
    }

    /** A column is constant within a group if its table's primary key is grouped, so it can be one more key. */
    private void addDependentColumn(ColumnReference column) {
        for (Scope.Table table : scope.tables()) {
            for (Scope.Field field : table.fields()) {
                if (field.value().equals(column)
                        && (table.primaryKey().isEmpty() || !keyIndexes.keySet().containsAll(table.primaryKey()))) {
                    throw SqlState.GROUPING_ERROR.toException(
                            "column \"%s.%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            table.name(), field.name());
                }
            }
        }
        keyIndexes.put(column, keyIndexes.size());
    }
}
