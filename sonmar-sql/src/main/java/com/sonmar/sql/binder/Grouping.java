package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import com.sonmar.sql.binder.Placeholders.GroupingFunction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregation of one SELECT: rewrites expressions over input rows into expressions over groups. With several grouping
 * sets, each input row is repeated for every set, whose number is the last key and masks the other keys.
 */
final class Grouping {
    /** @param firstKeys for each expression of GROUP BY, the key of its first occurrence there, which GROUPING tests */
    record Sets(List<Set<Expression>> keys, Map<Expression, Expression> firstKeys) {}

    private final BindContext context;
    private final Scope scope;
    private final List<Set<Expression>> sets;
    private final Map<Expression, Expression> firstKeys;
    private final Map<Expression, Integer> keyIndexes = new LinkedHashMap<>();
    private final Map<AggregateCall, Integer> callIndexes = new LinkedHashMap<>();
    private final VolatileKeys volatileKeys;

    /** Checks that {@code expressions} read input columns only through the keys of {@code groupingSets} and aggregates. */
    Grouping(BindContext context, Scope scope, Sets groupingSets, List<Expression> expressions) {
        this.context = context;
        this.scope = scope;
        sets = groupingSets.keys().stream()
                .<Set<Expression>>map(LinkedHashSet::new)
                .toList();
        firstKeys = groupingSets.firstKeys();
        sets.forEach(set -> set.forEach(key -> keyIndexes.putIfAbsent(key, keyIndexes.size())));
        volatileKeys = VolatileKeys.of(keyIndexes.keySet());
        QueryBinder.checkColumnCount(keyIndexes.size());
        expressions.forEach(this::collect);
    }

    static AggregateCall countRows(@Nullable Expression filter) {
        return new AggregateCall("count", List.of(), false, filter, DataType.BIGINT);
    }

    RowSource aggregate(RowSource input) {
        List<AggregateCall> unresolvedCalls =
                Plans.rewriteCalls(List.copyOf(callIndexes.keySet()), volatileKeys::replaceCopies);
        // Grouping sets repeat each row, which must keep its values.
        input.projectCalls(Plans.getExpressions(
                new PlanNode.Aggregate(PlanNode.Values.SINGLE_ROW, List.copyOf(keyIndexes.keySet()), unresolvedCalls)));
        List<Expression> keys =
                input.resolveAll(Plans.rewriteAll(List.copyOf(keyIndexes.keySet()), this::removeCollations));
        List<AggregateCall> calls = new ArrayList<>();
        for (AggregateCall call : unresolvedCalls) {
            Expression filter = input.resolve(Objects.requireNonNullElse(call.filter(), Expressions.TRUE));
            calls.add(rebuildCall(
                    call, Plans.rewriteAll(call.arguments(), argument -> input.resolve(argument, filter)), filter));
        }
        return new RowSource(
                context,
                sets.size() == 1
                        ? input.getRelation().aggregate(keys, calls)
                        : aggregateSets(input.getRelation(), keys, calls));
    }

    /** Returns one of the constructor's expressions, over the output of {@link #aggregate}. */
    Expression rewrite(Expression expression) {
        Integer key = keyIndexes.get(matchKey(expression));
        if (key != null) {
            return new ColumnReference(key, expression.type());
        }
        return switch (context.getPlaceholders().find(expression)) {
            case Aggregation(AggregateCall call) ->
                new ColumnReference(
                        keyIndexes.size() + (sets.size() == 1 ? 0 : 1) + Objects.requireNonNull(callIndexes.get(call)),
                        call.type());
            case Placeholders.Collation _ ->
                rewrite(Expressions.getChildren(expression).getFirst());
            case GroupingFunction _ -> rewriteGroupingFunction(matchArguments(expression));
            case null, default ->
                Expressions.withChildren(
                        expression, Plans.rewriteAll(Expressions.getChildren(expression), this::rewrite));
        };
    }

    private Expression removeCollations(Expression key) {
        return Expressions.rewrite(
                key,
                node -> context.getPlaceholders().find(node) instanceof Placeholders.Collation
                        ? Expressions.getChildren(node).getFirst()
                        : node);
    }

    /** An empty set has a group even without input, so it gets one more row, which every aggregate filters out. */
    private Relation aggregateSets(Relation input, List<Expression> keys, List<AggregateCall> calls) {
        List<List<Expression>> setRows = new ArrayList<>();
        List<List<Expression>> paddingRows = new ArrayList<>();
        for (int index = 0; index < sets.size(); index++) {
            setRows.add(List.of(toInteger(index), Expressions.TRUE));
            if (sets.get(index).isEmpty()) {
                Stream<Expression> nulls =
                        input.getColumns().stream().map(column -> new Constant(Value.ofNull(column.type())));
                paddingRows.add(Stream.concat(nulls, Stream.of(toInteger(index), Expressions.FALSE))
                        .toList());
            }
        }
        Relation repeated = input.join(
                JoinType.INNER,
                context.getRelations()
                        .createLeaf(new PlanNode.Values(List.of(DataType.INTEGER, DataType.BOOLEAN), setRows)),
                Expressions.TRUE);
        Relation rows = Relation.unionAll(List.of(
                repeated,
                context.getRelations()
                        .createLeaf(new PlanNode.Values(Coercions.getTypes(repeated.getColumns()), paddingRows))));
        Expression setNumber = rows.getColumns().get(input.getColumnCount());
        Expression isInputRow = rows.getColumns().getLast();
        List<Expression> maskedKeys = new ArrayList<>();
        for (Expression key : keyIndexes.keySet()) {
            maskedKeys.add(RowSource.applyGuard(testMembership(key, setNumber), keys.get(maskedKeys.size())));
        }
        maskedKeys.add(setNumber);
        return rows.aggregate(
                maskedKeys,
                calls.stream()
                        .map(call -> rebuildCall(
                                call,
                                call.arguments(),
                                call.filter() == null ? isInputRow : RowSource.applyGuard(isInputRow, call.filter())))
                        .toList());
    }

    /** Each argument has a bit that is set if the row's grouping set lacks it; the last argument has the lowest. */
    private Expression rewriteGroupingFunction(List<Expression> arguments) {
        Expression mask = toInteger(0);
        for (int index = 0; sets.size() > 1 && index < arguments.size(); index++) {
            Expression isGrouped =
                    testMembership(arguments.get(index), new ColumnReference(keyIndexes.size(), DataType.INTEGER));
            Expression bit =
                    new Case(List.of(isGrouped), List.of(toInteger(0)), toInteger(1 << (arguments.size() - 1 - index)));
            mask = index == 0 ? bit : context.getCoercions().createCall("+", List.of(mask, bit));
        }
        return mask;
    }

    private Expression testMembership(Expression key, Expression setNumber) {
        List<Expression> numbers = IntStream.range(0, sets.size())
                .filter(index -> sets.get(index).contains(key))
                .mapToObj(Grouping::toInteger)
                .toList();
        return numbers.size() == sets.size() ? Expressions.TRUE : new Expression.In(setNumber, numbers);
    }

    private void collect(Expression expression) {
        if (keyIndexes.containsKey(matchKey(expression))) {
            return;
        }
        switch (context.getPlaceholders().find(expression)) {
            case Aggregation(AggregateCall call) -> callIndexes.putIfAbsent(call, callIndexes.size());
            case GroupingFunction _ -> {
                if (!keyIndexes.keySet().containsAll(matchArguments(expression))) {
                    throw SqlState.GROUPING_ERROR.toException(
                            "arguments to GROUPING must be grouping expressions of the associated query level");
                }
            }
            case null, default -> {
                if (expression instanceof ColumnReference column) {
                    addDependentColumn(column);
                }
                Expressions.getChildren(expression).forEach(this::collect);
            }
        }
    }

    private Expression matchKey(Expression expression) {
        return volatileKeys.findKey(expression);
    }

    private List<Expression> matchArguments(Expression groupingFunction) {
        return Expressions.getChildren(groupingFunction).stream()
                .map(this::matchKey)
                .map(key -> firstKeys.getOrDefault(key, key))
                .toList();
    }

    /** A column is constant within a group if its table's primary key is grouped, so it can be one more key. */
    private void addDependentColumn(ColumnReference column) {
        for (Scope.Table table : scope.tables()) {
            for (Scope.Field field : table.fields()) {
                if (!field.value().equals(column)) {
                    continue;
                }
                if (table.primaryKey().isEmpty()
                        || !sets.stream().allMatch(set -> set.containsAll(table.primaryKey()))) {
                    throw SqlState.GROUPING_ERROR.toException(
                            "column \"%s.%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            table.name(), field.name());
                }
                context.getNamedRelations()
                        .recordUse(uses -> uses.findRelation(table)
                                .ifPresent(relation -> uses.groupedKeyTableIds()
                                        .add(relation.source().relationId())));
            }
        }
        keyIndexes.put(column, keyIndexes.size());
        sets.forEach(set -> set.add(column));
    }

    private static AggregateCall rebuildCall(AggregateCall call, List<Expression> arguments, Expression filter) {
        return new AggregateCall(
                call.function(),
                arguments,
                call.distinct(),
                filter.equals(Expressions.TRUE) ? null : filter,
                call.type(),
                call.order());
    }

    private static Expression toInteger(int value) {
        return new Constant(new Value(DataType.INTEGER, (long) value));
    }
}
