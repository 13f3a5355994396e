package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import com.sonmar.sql.binder.Placeholders.RowSet;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.QueryBody.Select;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Binds one SELECT, in SQL's order of evaluation: FROM, WHERE, GROUP BY, HAVING, the select list, DISTINCT. */
final class SelectBinder {
    /** {@code sortKeys} are expressions over the input of {@code query}. */
    record Result(BoundQuery query, List<Expression> sortKeys) {}

    private final BindContext context;
    private final Placeholders placeholders;
    private final Select select;
    private final FromBinder.Source from;
    private final ExpressionBinder binder;
    private final SelectList list = new SelectList(new ArrayList<>(), new ArrayList<>());

    SelectBinder(Environment environment, Select select) {
        this.select = select;
        context = environment.context();
        placeholders = context.getPlaceholders();
        from = new FromBinder(environment).bindAll(select.from());
        binder = new ExpressionBinder(environment, from.scope(), Clause.SELECT);
    }

    Result bind(List<SortItem> orderBy) {
        select.items().forEach(this::bindItem);
        RowSource rows = new RowSource(context, from.relation());
        rows.filter(binder.withClause(Clause.WHERE).bindCondition("WHERE", select.where()));
        Expression having = binder.withClause(Clause.HAVING).bindCondition("HAVING", select.having());
        List<Expression> sortKeys =
                orderBy.stream().map(item -> bindSortKey(item.expression())).toList();
        List<Expression> groupKeys = select.groupBy() == null
                ? List.of()
                : select.groupBy().stream().map(this::bindGroupKey).toList();
        QueryBinder.checkColumnCount(groupKeys.size());
        if (select.distinct()) {
            list.expressions().replaceAll(context.getCoercions()::resolveUnknown);
        }
        List<Expression> outputs = list.expressions();
        List<Expression> all = Stream.of(outputs, sortKeys, List.of(having))
                .flatMap(List::stream)
                .toList();
        if (select.groupBy() != null
                || select.having() != null
                || all.stream().anyMatch(expression -> placeholders.contains(expression, Aggregation.class))) {
            Grouping grouping = new Grouping(context, from.scope(), groupKeys, all);
            rows = grouping.aggregate(rows);
            rows.filter(grouping.rewrite(having));
            outputs = Plans.rewriteAll(outputs, grouping::rewrite);
            sortKeys = Plans.rewriteAll(sortKeys, grouping::rewrite);
        }
        checkRowSetCount();
        outputs = rows.resolveAll(outputs);
        sortKeys = rows.resolveAll(sortKeys);
        BoundQuery query = new BoundQuery(rows.getRelation(), list.names(), outputs);
        return select.distinct() ? removeDuplicates(query, sortKeys) : new Result(query, sortKeys);
    }

    private void bindItem(SelectItem item) {
        if (item.expression() instanceof Star star) {
            for (Scope.Field field : from.scope().expandStar(star)) {
                list.names().add(field.name());
                list.expressions().add(field.value());
            }
        } else {
            Expression expression = binder.bind(item.expression());
            list.names()
                    .add(
                            item.alias() != null
                                    ? item.alias()
                                    : ColumnLabels.getLabel(item.expression(), expression, placeholders));
            list.expressions().add(expression);
        }
        QueryBinder.checkColumnCount(list.names().size());
    }

    /** In ORDER BY, a label hides an input column of the same name. */
    private Expression bindSortKey(ExpressionNode node) {
        return bindKey(Clause.ORDER_BY, node, list.findIndex("ORDER BY", node));
    }

    /** In GROUP BY, an input column hides a label of the same name. */
    private Expression bindGroupKey(ExpressionNode node) {
        boolean isInputColumn =
                node instanceof ColumnName column && from.scope().findField(column) != null;
        Expression key =
                bindKey(Clause.GROUP_BY, node, isInputColumn ? SelectList.NOT_FOUND : list.findIndex("GROUP BY", node));
        if (placeholders.contains(key, Aggregation.class)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR, node.offset(), "aggregate functions are not allowed in GROUP BY");
        }
        return key;
    }

    private Expression bindKey(Clause clause, ExpressionNode node, int outputIndex) {
        if (outputIndex == SelectList.NOT_FOUND) {
            return context.getCoercions()
                    .resolveUnknown(binder.withClause(clause).bind(node));
        }
        Expression key =
                context.getCoercions().resolveUnknown(list.expressions().get(outputIndex));
        list.expressions().set(outputIndex, key);
        return key;
    }

    /** PostgreSQL advances several set-returning functions in lockstep, which a join does not. */
    private void checkRowSetCount() {
        Set<Expression> rowSets = new HashSet<>();
        for (Expression output : list.expressions()) {
            Expressions.anyMatch(
                    output,
                    node -> placeholders.find(node) instanceof RowSet && rowSets.add(node) && rowSets.size() > 1);
        }
        if (rowSets.size() > 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "more than one set-returning function in a select list is not supported");
        }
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
