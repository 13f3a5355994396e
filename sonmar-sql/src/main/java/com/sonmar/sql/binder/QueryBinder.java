package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.Select;
import com.sonmar.sql.syntax.QueryBody.SetOperation;
import com.sonmar.sql.syntax.QueryBody.ValuesList;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds queries: WITH, VALUES, ORDER BY and LIMIT. */
final class QueryBinder {

    static final Expression NO_LIMIT = new Constant(Value.ofNull(DataType.BIGINT));

    private final Environment environment;
    private final BindContext context;
    private final Coercions coercions;

    QueryBinder(Environment environment) {
        this.environment = environment;
        context = environment.context();
        coercions = context.getCoercions();
    }

    /** Binds a query whose untyped outputs become text. */
    BoundQuery bindResolved(QueryNode node) {
        BoundQuery query = bind(node);
        return query.withOutputs(Plans.rewriteAll(query.outputs(), coercions::resolveUnknown));
    }

    /** Binds a query whose outputs may still be untyped literals or parameters. */
    BoundQuery bind(QueryBody body) {
        context.enterNesting();
        BoundQuery query = switch (body) {
            case QueryNode node -> new QueryBinder(environment.withCommonTables(node.commonTables())).bindClauses(node);
            case Select select ->
                new SelectBinder(environment, select).bind(List.of()).query();
            case ValuesList values -> bindValues(values);
            case SetOperation operation -> {
                List<BoundQuery> operands =
                        operation.operands().stream().map(this::bind).toList();
                context.getHintedUnions().checkOperands(operation);
                yield new SetOperationBinder(context, operation).combine(operands);
            }
        };
        context.leaveNesting();
        return query;
    }

    static void checkColumnCount(int columnCount) {
        if (columnCount > QueryNode.MAX_CLAUSE_ENTRY_COUNT) {
            throw SqlState.TOO_MANY_COLUMNS.toException(
                    "a select list, GROUP BY or ORDER BY can have at most %d entries",
                    QueryNode.MAX_CLAUSE_ENTRY_COUNT);
        }
    }

    private BoundQuery bindClauses(QueryNode node) {

        SelectBinder.Result result = node.body() instanceof Select select
                ? new SelectBinder(environment, select).bind(node.orderBy())
                : bindOutputOrder(node, bind(node.body()));
        return applyOrderAndLimit(node, result);
    }

    /** Applies the ORDER BY and LIMIT of {@code node}, whose body is not a SELECT and is bound to {@code body}. */
    BoundQuery bindOrderAndLimit(QueryNode node, BoundQuery body) {
        return applyOrderAndLimit(node, bindOutputOrder(node, body));
    }

    /** Returns the direction of each item, without a column. */
    static List<SortKey> toDirections(List<SortItem> items) {
        return items.stream()
                .map(item -> new SortKey(0, item.descending(), item.nullsFirst()))
                .toList();
    }

    /** Keeps the rows of each partition for which the ranking {@code function} is at most {@code maxRank}. */
    static Relation selectByRank(
            Relation rows,
            String function,
            List<Expression> partitionKeys,
            List<Expression> sortKeys,
            List<SortItem> orderBy,
            Expression maxRank) {
        WindowCall rank = WindowCall.of(new AggregateCall(function, List.of(), false, null, DataType.BIGINT));
        Relation ranked = rows.window(partitionKeys, sortKeys, toDirections(orderBy), List.of(rank));
        return ranked.filter(Expressions.compare("<=", ranked.getColumns().getLast(), maxRank));
    }

    private BoundQuery applyOrderAndLimit(QueryNode node, SelectBinder.Result result) {
        if (!node.hasOrderOrLimit()) {
            return result.query();
        }
        BoundQuery query = result.query();
        List<Expression> columns = new ArrayList<>();
        List<Expression> outputs = Plans.rewriteAll(
                query.outputs(),
                output -> output.type().kind() == TypeKind.UNKNOWN ? output : addColumn(columns, output));
        List<SortKey> keys = new ArrayList<>();
        for (SortItem item : node.orderBy()) {
            int column = addColumn(columns, result.sortKeys().get(keys.size())).index();
            keys.add(new SortKey(column, item.descending(), item.nullsFirst()));
        }

        Relation rows = query.input().project(columns);
        if (node.limitCount() == null && node.limitOffset() == null) {
            return new BoundQuery(rows.sort(keys), query.names(), outputs);
        }
        // A count that has a subquery is evaluated on one row, to which the limited query is lateral.
        RowSource counts = new RowSource(context, context.getRelations().createSingleRow());
        Correlation correlation = new Correlation(context, Scope.EMPTY, Clause.LIMIT);
        List<Expression> limits = Plans.rewriteAll(
                List.of(bindLimit("LIMIT", node.limitCount()), bindLimit("OFFSET", node.limitOffset())),
                limit -> Expressions.anyMatch(limit, Placeholders::isPlaceholder)
                        ? correlation.addReference(counts.resolve(limit))
                        : limit);
        Relation limited = limitRows(node, rows, keys, limits.getFirst(), limits.getLast());
        if (!correlation.getBindings().isEmpty()) {
            limited = counts.getRelation()
                    .apply(JoinType.INNER, limited, correlation.getBindings(), Expressions.TRUE, Expressions.TRUE)
                    .project(Scope.shiftAll(
                            rows.getColumns(), counts.getRelation().getColumnCount()));
        }
        return new BoundQuery(limited, query.names(), outputs);
    }

    private Relation limitRows(QueryNode node, Relation rows, List<SortKey> keys, Expression count, Expression offset) {
        if (!node.withTies()) {
            return (keys.isEmpty() ? rows : rows.sort(keys)).limit(count, offset);
        }
        Expression zero = new Constant(Value.ofBigint(0));
        Expression maxRank = coercions.createCall("+", List.of(count, new Expression.Coalesce(List.of(offset, zero))));
        List<Expression> sortKeys =
                keys.stream().map(key -> rows.getColumns().get(key.column())).toList();
        return selectByRank(rows, "rank", List.of(), sortKeys, node.orderBy(), maxRank)
                .limit(RowSource.applyGuard(Expressions.compare("<=", count, zero), count), offset);
    }

    /** Returns a reference to {@code expression} in {@code columns}, to which it is appended if it is absent. */
    static ColumnReference addColumn(List<Expression> columns, Expression expression) {
        if (!columns.contains(expression)) {
            columns.add(expression);
        }
        return new ColumnReference(columns.indexOf(expression), expression.type());
    }

    /** Binds the ORDER BY of a query other than SELECT, which sees only the output columns. */
    private SelectBinder.Result bindOutputOrder(QueryNode node, BoundQuery body) {
        if (node.orderBy().isEmpty()) {
            return new SelectBinder.Result(body, List.of());
        }
        BoundQuery query = body.withOutputs(Plans.rewriteAll(body.outputs(), coercions::resolveUnknown))
                .materialize();
        SelectList list = new SelectList(query.names(), query.outputs());
        ExpressionBinder binder =
                new ExpressionBinder(environment, Scope.of("", query.names(), query.outputs()), Clause.ORDER_BY);
        List<Expression> keys = new ArrayList<>();
        for (SortItem item : node.orderBy()) {
            int index = list.findIndex("ORDER BY", item.expression());
            Expression key = index == SelectList.NOT_FOUND
                    ? binder.bind(item.expression())
                    : query.outputs().get(index);
            if (index == SelectList.NOT_FOUND
                    && (node.body() instanceof SetOperation
                            || Expressions.anyMatch(key, Placeholders::isPlaceholder))) {
                throw SqlException.forUnsupported(
                        item.expression().offset(), "ordering this query by an expression instead of an output column");
            }
            keys.add(coercions.resolveUnknown(key));
        }
        return new SelectBinder.Result(query, keys);
    }

    private Expression bindLimit(String construct, @Nullable ExpressionNode node) {
        if (node == null) {
            return NO_LIMIT;
        }
        Expression count = new ExpressionBinder(environment, Scope.EMPTY, Clause.LIMIT).bind(node);
        return coercions.coerceArgument(construct, count, DataType.BIGINT, node.offset());
    }

    private BoundQuery bindValues(ValuesList values) {
        checkColumnCount(values.rows().getFirst().size());
        ExpressionBinder binder = new ExpressionBinder(environment, Scope.EMPTY, Clause.VALUES);
        List<List<Expression>> rows = coercions.unifyColumns(
                "VALUES",
                values.rows().stream().map(row -> bindValuesRow(binder, row)).toList());
        List<String> names = IntStream.rangeClosed(1, rows.getFirst().size())
                .mapToObj(number -> "column" + number)
                .toList();
        BoundQuery query = BoundQuery.of(createRows(rows), names);
        context.getHintedUnions().addValues(values, query);
        return query;
    }

    private List<Expression> bindValuesRow(ExpressionBinder binder, List<ExpressionNode> row) {
        List<Expression> values = binder.bindAll(row);
        return context.createsTable()
                ? IntStream.range(0, row.size())
                        .mapToObj(index -> CreateTableBinder.markDeclaredType(row.get(index), values.get(index)))
                        .toList()
                : values;
    }

    /** Returns the relation of {@code rows}, which have equal types. A row with a placeholder needs its own query. */
    Relation createRows(List<List<Expression>> rows) {
        if (rows.stream().flatMap(List::stream).allMatch(FunctionBinder::isConstant)) {
            return context.getRelations().createLeaf(new PlanNode.Values(Coercions.getTypes(rows.getFirst()), rows));
        }
        List<Relation> queries = new ArrayList<>();
        for (List<Expression> row : rows) {
            RowSource source = new RowSource(context, context.getRelations().createSingleRow());
            List<Expression> resolved = source.resolveAll(row);
            queries.add(source.getRelation().project(resolved));
        }
        return Relation.unionAll(queries);
    }
}
