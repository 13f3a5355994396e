package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.Select;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Binds one SELECT, in SQL's order of evaluation: FROM, WHERE, GROUP BY, HAVING, the select list, DISTINCT. */
final class SelectBinder {
    /** {@code sortKeys} are expressions over the input of {@code query}. */
    record Result(BoundQuery query, List<Expression> sortKeys) {}

    /** @param outputIndex that of the output which the key names, or else of the first equal one; negative if there is none */
    private record GroupKey(Expression expression, int outputIndex) {}

    private final BindContext context;
    private final Placeholders placeholders;
    private final Select select;
    private final FromBinder.Source from;
    private final ExpressionBinder binder;
    private final SelectList list = new SelectList(new ArrayList<>(), new ArrayList<>());

    /** The syntax of each output, or the star that it comes from. */
    private final List<ExpressionNode> outputNodes = new ArrayList<>();

    /** The outputs and the keys, which a later key may repeat. */
    private final VolatileKeys boundKeys = new VolatileKeys();

    SelectBinder(Environment environment, Select select) {
        this.select = select;
        context = environment.context();
        placeholders = context.getPlaceholders();
        from = new FromBinder(environment).bindAll(select.from());
        binder = new ExpressionBinder(
                environment,
                from.scope(),
                Clause.SELECT,
                WindowBinder.resolveDefinitions(select.windows()),
                select.groupBy() != null && select.groupBy().sets().size() > 1);
    }

    Result bind(List<SortItem> orderBy) {
        QueryBinder.checkColumnCount(select.distinctOn().size());
        select.items().forEach(this::bindItem);
        list.expressions().forEach(boundKeys::addKey);
        RowSource rows = new RowSource(context, from.relation());
        rows.filter(binder.withClause(Clause.WHERE).bindCondition("WHERE", select.where()));
        Relation sourceRows = rows.getRelation();
        Expression having = binder.withClause(Clause.HAVING).bindCondition("HAVING", select.having());
        List<Expression> originalOutputs = List.copyOf(list.expressions());
        Grouping.Sets groupingSets = bindGroupingSets();
        List<Expression> sortKeys = orderBy.stream()
                .map(item -> bindSortKey("ORDER BY", item.expression(), originalOutputs))
                .toList();
        List<Expression> distinctKeys = select.distinctOn().stream()
                .map(key -> bindSortKey("DISTINCT ON", key, originalOutputs))
                .toList();
        checkDistinctKeys(distinctKeys, sortKeys);
        if (select.distinct()) {
            list.expressions().replaceAll(context.getCoercions()::resolveUnknown);
        }
        List<Expression> results = Stream.of(list.expressions(), sortKeys, distinctKeys)
                .flatMap(List::stream)
                .toList();
        if (select.groupBy() != null
                || select.having() != null
                || results.stream().anyMatch(this::isAggregated)) {
            Grouping grouping = new Grouping(
                    context,
                    from.scope(),
                    groupingSets,
                    Stream.concat(results.stream(), Stream.of(having)).toList());
            rows = grouping.aggregate(rows);
            rows.filter(grouping.rewrite(having));
            results = Plans.rewriteAll(results, grouping::rewrite);
        }
        results = replaceCopiesOfWindowKeys(results);
        int outputCount = list.names().size();
        int sortKeyCount = sortKeys.size();
        if (!distinctKeys.isEmpty()) {
            List<Expression> keys = results.subList(outputCount, results.size());
            // With ORDER BY, PostgreSQL expands set-returning functions last, unless a key has one.
            boolean expandsLast = !orderBy.isEmpty()
                    && keys.stream().noneMatch(key -> placeholders.contains(key, Placeholders.RowSet.class));
            rows.projectCalls(keys);
            results = expandsLast ? rows.resolveAllExceptRowSets(results) : rows.resolveAll(results);
            rows.selectFirstRows(
                    results.subList(outputCount + sortKeyCount, results.size()),
                    results.subList(outputCount, outputCount + sortKeyCount),
                    orderBy);
        }
        results = rows.resolveAll(results);
        sortKeys = results.subList(outputCount, outputCount + sortKeyCount);
        BoundQuery query = new BoundQuery(rows.getRelation(), list.names(), results.subList(0, outputCount));
        context.getHintedUnions().addSelect(select, sourceRows, from.scope(), query);
        Result result = select.distinct() ? removeDuplicates(query, sortKeys) : new Result(query, sortKeys);
        return context.createsTable() ? markDeclaredTypes(result) : result;
    }

    private List<Expression> replaceCopiesOfWindowKeys(List<Expression> results) {
        VolatileKeys keys = new VolatileKeys();
        results.forEach(result -> Expressions.rewrite(result, node -> {
            if (placeholders.find(node) instanceof Placeholders.WindowFunction function) {
                Expressions.getChildren(node).subList(0, function.getKeyCount()).forEach(keys::addKey);
            }
            return node;
        }));
        return Plans.rewriteAll(results, keys::replaceCopies);
    }

    /** Comes last, since a marked expression equals no unmarked key. A sort key stays equal to its output, which may be volatile. */
    private Result markDeclaredTypes(Result result) {
        List<Expression> outputs = result.query().outputs();
        List<Expression> markedOutputs = new ArrayList<>();
        for (ExpressionNode node : outputNodes) {
            markedOutputs.add(CreateTableBinder.markDeclaredType(node, outputs.get(markedOutputs.size())));
        }
        return new Result(
                result.query().withOutputs(markedOutputs),
                Plans.rewriteAll(
                        result.sortKeys(),
                        key -> outputs.contains(key) ? markedOutputs.get(outputs.indexOf(key)) : key));
    }

    private Grouping.Sets bindGroupingSets() {
        QueryBody.GroupBy groupBy = select.groupBy();
        if (groupBy == null) {
            return new Grouping.Sets(List.of(Set.of()), Map.of());
        }
        Map<ExpressionNode, GroupKey> keys = new IdentityHashMap<>();
        groupBy.sets().forEach(set -> set.forEach(node -> keys.computeIfAbsent(node, this::bindGroupKey)));
        if (groupBy.sets().size() > 1) {
            separateEqualOutputs(keys.values());
        }
        Map<ExpressionNode, Expression> expressions = new IdentityHashMap<>();
        Map<Expression, Expression> firstKeys = new HashMap<>();
        keys.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(ExpressionNode::offset)))
                .forEach(entry -> {
                    GroupKey key = entry.getValue();
                    Expression expression = key.outputIndex() >= 0
                            ? list.expressions().get(key.outputIndex())
                            : groupBy.sets().size() > 1 ? separateConstant(key.expression()) : key.expression();
                    expressions.put(entry.getKey(), expression);
                    firstKeys.putIfAbsent(key.expression(), expression);
                });
        Stream<Set<Expression>> sets = groupBy.sets().stream()
                .map(set -> new LinkedHashSet<>(set.stream()
                        .map(node -> Objects.requireNonNull(expressions.get(node)))
                        .toList()));
        return new Grouping.Sets((groupBy.distinct() ? sets.distinct() : sets).toList(), firstKeys);
    }

    /** Two outputs with the same expression are two keys, of which a grouping set may have one. The later gets another form of it. */
    private void separateEqualOutputs(Collection<GroupKey> keys) {
        Set<Expression> earlierKeys = new HashSet<>();
        keys.stream()
                .mapToInt(GroupKey::outputIndex)
                .filter(index -> index >= 0)
                .distinct()
                .sorted()
                .forEach(index -> {
                    Expression key = separateConstant(list.expressions().get(index));
                    while (!earlierKeys.add(key)) {
                        key = wrapKey(key);
                    }
                    list.expressions().set(index, key);
                });
    }

    /** A constant key is NULL in subtotal rows, and an equal constant elsewhere in the query is not. */
    private Expression separateConstant(Expression key) {
        // A typed literal is a constant, although its cast may read the current time.
        Expression computed = Expressions.rewrite(
                key,
                node -> node instanceof Expression.Cast cast
                                && (cast.operand() instanceof Expression.Parameter
                                        || cast.operand() instanceof Expression.Constant)
                        ? new Expression.Constant(Value.ofNull(node.type()))
                        : node);
        return FunctionBinder.isConstant(key)
                        && !Expressions.containsVolatile(key)
                        && !Environment.dependsOnCut(computed)
                ? wrapKey(key)
                : key;
    }

    /** Returns {@code key} with a collation that no query can name, so that no other expression equals it. */
    private Expression wrapKey(Expression key) {
        return placeholders.add(new Placeholders.Collation(""), List.of(key), key.type());
    }

    private boolean isAggregated(Expression expression) {
        return placeholders.contains(expression, Aggregation.class)
                || placeholders.contains(expression, Placeholders.GroupingFunction.class);
    }

    private static void checkDistinctKeys(List<Expression> distinctKeys, List<Expression> sortKeys) {
        List<Expression> prefix =
                sortKeys.stream().takeWhile(distinctKeys::contains).toList();
        if (prefix.size() < sortKeys.size() && !prefix.containsAll(distinctKeys)) {
            throw SqlState.INVALID_COLUMN_REFERENCE.toException(
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
    }

    private void bindItem(SelectItem item) {
        list.addItem(item, binder, from.scope(), placeholders);
        outputNodes.addAll(Collections.nCopies(list.names().size() - outputNodes.size(), item.expression()));
        context.getNamedRelations().recordUse(uses -> uses.addItem(item, from.scope(), list));
    }

    /** In ORDER BY, a label hides an input column of the same name, unless COLLATE follows. */
    /** @param originalOutputs the outputs before the keys of grouping sets got other forms */
    private Expression bindSortKey(String construct, ExpressionNode node, List<Expression> originalOutputs) {
        int outputIndex = isCollatedColumn(node) ? SelectList.NOT_FOUND : list.findIndex(construct, node);
        Expression key = bindKey(Clause.ORDER_BY, node, outputIndex);
        int equalIndex = outputIndex == SelectList.NOT_FOUND ? originalOutputs.indexOf(key) : -1;
        return equalIndex < 0 ? key : list.expressions().get(equalIndex);
    }

    /** With COLLATE a name is an expression, which also reads the columns of the enclosing queries. */
    private boolean isCollatedColumn(ExpressionNode node) {
        return node instanceof ExpressionNode.Collation collation
                && collation.operand() instanceof ColumnName column
                && Stream.concat(
                                Stream.of(from.scope()),
                                binder.getEnvironment().correlations().stream().map(Correlation::getScope))
                        .anyMatch(scope -> scope.findField(column) != null);
    }

    /** In GROUP BY, an input column hides a label of the same name. */
    private GroupKey bindGroupKey(ExpressionNode node) {
        boolean isInputColumn = isCollatedColumn(node)
                || (node instanceof ColumnName column && from.scope().findField(column) != null);
        int outputIndex = isInputColumn ? SelectList.NOT_FOUND : list.findIndex("GROUP BY", node);
        Expression key = bindKey(Clause.GROUP_BY, node, outputIndex);
        if (placeholders.contains(key, Placeholders.WindowFunction.class)) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR, node.offset(), "window functions are not allowed in GROUP BY");
        }
        if (isAggregated(key)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR, node.offset(), "aggregate functions are not allowed in GROUP BY");
        }
        return new GroupKey(
                key, outputIndex == SelectList.NOT_FOUND ? list.expressions().indexOf(key) : outputIndex);
    }

    private Expression bindKey(Clause clause, ExpressionNode node, int outputIndex) {
        if (outputIndex == SelectList.NOT_FOUND) {
            return boundKeys.addKey(context.getCoercions()
                    .resolveUnknown(binder.withClause(clause).bind(node)));
        }
        Expression key =
                context.getCoercions().resolveUnknown(list.expressions().get(outputIndex));
        list.expressions().set(outputIndex, key);
        return key;
    }

    private static Result removeDuplicates(BoundQuery query, List<Expression> sortKeys) {
        BoundQuery distinct = BoundQuery.of(query.input().aggregate(query.outputs(), List.of()), query.names());
        return new Result(distinct, Plans.rewriteAll(sortKeys, key -> {
            int index = query.outputs().indexOf(key);
            if (index < 0) {
                throw SqlState.INVALID_COLUMN_REFERENCE.toException(
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            return distinct.outputs().get(index);
        }));
    }
}
