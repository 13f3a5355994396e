package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.Select;
import com.sonmar.sql.syntax.QueryBody.SetOperation;
import com.sonmar.sql.syntax.QueryBody.SetOperator;
import com.sonmar.sql.syntax.QueryBody.ValuesList;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds queries: WITH, VALUES, set operations, ORDER BY and LIMIT. */
final class QueryBinder {
    private static final int MAX_COLUMN_COUNT = 1664;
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
            case SetOperation operation -> bindSetOperation(operation);
        };
        context.leaveNesting();
        return query;
    }

    static void checkColumnCount(int columnCount) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw SqlState.TOO_MANY_COLUMNS.toException(
                    "a select list, GROUP BY or ORDER BY can have at most %d entries", MAX_COLUMN_COUNT);
        }
    }

    private BoundQuery bindClauses(QueryNode node) {
        checkColumnCount(node.orderBy().size());
        SelectBinder.Result result = node.body() instanceof Select select
                ? new SelectBinder(environment, select).bind(node.orderBy())
                : bindOutputOrder(node);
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
        if (!keys.isEmpty()) {
            rows = rows.sort(List.copyOf(keys));
        }
        if (node.limitCount() != null || node.limitOffset() != null) {
            rows = rows.limit(bindLimit("LIMIT", node.limitCount()), bindLimit("OFFSET", node.limitOffset()));
        }
        return new BoundQuery(rows, query.names(), outputs);
    }

    private static ColumnReference addColumn(List<Expression> columns, Expression expression) {
        if (!columns.contains(expression)) {
            columns.add(expression);
        }
        return new ColumnReference(columns.indexOf(expression), expression.type());
    }

    /** Binds the ORDER BY of a query other than SELECT, which sees only the output columns. */
    private SelectBinder.Result bindOutputOrder(QueryNode node) {
        BoundQuery body = bind(node.body());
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
                "VALUES", values.rows().stream().map(binder::bindAll).toList());
        List<String> names = IntStream.rangeClosed(1, rows.getFirst().size())
                .mapToObj(number -> "column" + number)
                .toList();

        return BoundQuery.of(createRows(rows), names);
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

    private BoundQuery bindSetOperation(SetOperation operation) {
        SetOperator operator = operation.operator();
        String construct = operator == SetOperator.UNION_ALL ? "UNION" : operator.name();
        List<BoundQuery> operands =
                operation.operands().stream().map(this::bind).toList();
        List<String> names = operands.getFirst().names();
        if (operands.stream().anyMatch(operand -> operand.names().size() != names.size())) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    operation.offset(),
                    "each %s query must have the same number of columns",
                    construct);
        }
        if (names.isEmpty()) {
            throw SqlException.forUnsupported(operation.offset(), construct + " without columns");
        }
        List<List<Expression>> outputs = coercions.unifyColumns(
                construct, operands.stream().map(BoundQuery::outputs).toList());
        List<Relation> inputs = new ArrayList<>();
        for (BoundQuery operand : operands) {
            int index = inputs.size();
            List<Expression> columns = outputs.get(index);
            if (operator == SetOperator.INTERSECT || operator == SetOperator.EXCEPT) {
                columns = Stream.concat(columns.stream(), Stream.of(new Constant(Value.ofBigint(index))))
                        .toList();
            }
            inputs.add(operand.input().project(columns));
        }
        Relation rows = Relation.unionAll(inputs);
        return BoundQuery.of(
                operator == SetOperator.UNION_ALL ? rows : groupSetOperands(operation, rows, names.size()), names);
    }

    /** For INTERSECT and EXCEPT, the last column of {@code rows} is the index of the operand that each row came from. */
    private static Relation groupSetOperands(SetOperation operation, Relation rows, int columnCount) {
        List<Expression> keys = rows.getColumns().subList(0, columnCount);
        if (operation.operator() == SetOperator.UNION) {
            return rows.aggregate(keys, List.of());
        }
        boolean isIntersection = operation.operator() == SetOperator.INTERSECT;
        AggregateCall summary = new AggregateCall(
                isIntersection ? "count" : "max",
                List.of(rows.getColumns().getLast()),
                isIntersection,
                null,
                DataType.BIGINT);
        Expression expected = new Constant(
                Value.ofBigint(isIntersection ? operation.operands().size() : 0));
        Relation groups = rows.aggregate(keys, List.of(summary));
        return groups.filter(Expressions.compare("=", groups.getColumns().getLast(), expected));
    }
}
