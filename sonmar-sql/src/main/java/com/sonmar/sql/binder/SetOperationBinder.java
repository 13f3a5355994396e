package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.QueryBody.SetOperation;
import com.sonmar.sql.syntax.QueryBody.SetOperator;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Combines the bound operands of UNION, INTERSECT or EXCEPT. */
final class SetOperationBinder {
    private final Coercions coercions;
    private final SetOperation operation;

    SetOperationBinder(BindContext context, SetOperation operation) {
        this.operation = operation;
        coercions = context.getCoercions();
    }

    static void checkColumnCount(SetOperation operation, int expectedCount, BoundQuery operand) {
        if (operand.names().size() != expectedCount) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    operation.offset(),
                    "each %s query must have the same number of columns",
                    getKeyword(operation));
        }
    }

    BoundQuery combine(List<BoundQuery> operands) {
        List<String> names = operands.getFirst().names();
        operands.forEach(operand -> checkColumnCount(operation, names.size(), operand));
        if (names.isEmpty()) {
            throw SqlException.forUnsupported(operation.offset(), getKeyword(operation) + " without columns");
        }
        List<List<Expression>> outputs = coercions.unifyColumns(
                getKeyword(operation),
                operands.stream().map(BoundQuery::outputs).toList());
        List<Relation> inputs = new ArrayList<>();
        for (BoundQuery operand : operands) {
            List<Expression> columns = new ArrayList<>(outputs.get(inputs.size()));
            columns.add(toConstant(inputs.size()));
            inputs.add(operand.input().project(columns));
        }
        Relation rows = Relation.unionAll(inputs);
        List<Expression> keys = rows.getColumns().subList(0, names.size());
        return BoundQuery.of(
                switch (operation.operator()) {
                    case UNION_ALL -> rows;
                    case UNION -> rows.aggregate(keys, List.of());
                    default -> selectByCounts(rows, keys, operands.size());
                },
                names);
    }

    /** The last column of {@code rows} is the index of the operand that each row came from. */
    private Relation selectByCounts(Relation rows, List<Expression> keys, int operandCount) {
        SetOperator operator = operation.operator();
        boolean isIntersection = operator == SetOperator.INTERSECT || operator == SetOperator.INTERSECT_ALL;
        List<AggregateCall> calls = IntStream.range(0, isIntersection ? operandCount : 2)
                .mapToObj(index -> Grouping.countRows(Expressions.compare(
                        isIntersection || index == 0 ? "=" : ">=",
                        rows.getColumns().getLast(),
                        toConstant(index))))
                .toList();
        Relation groups = rows.aggregate(keys, calls);
        List<Expression> counts = groups.getColumns().subList(keys.size(), groups.getColumnCount());
        Expression copyCount = coercions.createCall(isIntersection ? "least" : "-", counts);
        return switch (operator) {
            case INTERSECT -> groups.filter(Expressions.compare(">", copyCount, toConstant(0)));
            case EXCEPT -> groups.filter(Expressions.compare("=", counts.getLast(), toConstant(0)));
            default ->
                groups.expand(List.of(new PlanNode.TableFunction(
                        "generate_series", List.of(toConstant(1), copyCount), List.of(DataType.BIGINT))));
        };
    }

    private static String getKeyword(SetOperation operation) {
        return operation.operator().name().replace("_ALL", "");
    }

    private static Expression toConstant(long value) {
        return new Expression.Constant(Value.ofBigint(value));
    }
}
