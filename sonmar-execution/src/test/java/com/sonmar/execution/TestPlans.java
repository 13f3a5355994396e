package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.AggregateResolver;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builders of expressions, plans and tables. */
public final class TestPlans {
    public static final EvaluationContext CONTEXT = new EvaluationContext(1_800_000_000_000_000L, "UTC", "cut");
    public static final long MEMORY_LIMIT_BYTES = 128L << 20;

    private TestPlans() {}

    public static Expression getColumn(PlanNode plan, int index) {
        return new Expression.ColumnReference(index, plan.getOutputTypes().get(index));
    }

    /** Returns a column of the left and then the right side of a join. */
    public static Expression getColumn(PlanNode left, PlanNode right, int index) {
        return getColumn(new PlanNode.Join(JoinType.INNER, left, right, Expressions.TRUE), index);
    }

    public static Expression createConstant(DataType type, Object value) {
        return new Expression.Constant(new Value(type, value));
    }

    public static Expression createBigint(long value) {
        return createConstant(DataType.BIGINT, value);
    }

    public static Expression createText(String value) {
        return new Expression.Constant(Value.ofText(value));
    }

    public static Expression createCall(String name, Expression... arguments) {
        return FunctionResolver.createCall(name, List.of(arguments));
    }

    public static Expression createConjunction(Expression... conjuncts) {
        return Expressions.and(List.of(conjuncts));
    }

    public static AggregateCall createAggregate(String name, Expression... arguments) {
        AggregateResolver.ResolvedAggregate resolved =
                AggregateResolver.resolve(name, ColumnMapping.getTypes(List.of(arguments)));
        List<Expression> castArguments = IntStream.range(0, arguments.length)
                .mapToObj(i ->
                        Expressions.cast(arguments[i], resolved.argumentTypes().get(i)))
                .toList();
        return new AggregateCall(resolved.function(), castArguments, false, null, resolved.resultType());
    }

    public static PlanNode createLimit(PlanNode input, long count, long offset) {
        return new PlanNode.Limit(input, createBigint(count), createBigint(offset));
    }

    public static PlanNode createValues(DataType type, Object... values) {
        return new PlanNode.Values(
                List.of(type),
                Arrays.stream(values)
                        .map(value -> List.of(createConstant(type, value)))
                        .toList());
    }

    public static PlanNode createSeries(long start, long stop) {
        return new PlanNode.TableFunction(
                "generate_series", List.of(createBigint(start), createBigint(stop)), List.of(DataType.BIGINT));
    }

    /** Returns the scan of all columns of a table whose first column is its time column. */
    public static PlanNode.Scan createScan(long tableId, DataType... types) {
        List<Integer> indexes = IntStream.range(0, types.length).boxed().toList();
        List<Column> columns = indexes.stream()
                .map(index -> new Column(index + 1, "c" + index, types[index], true))
                .toList();
        return new PlanNode.Scan(
                new TableDefinition(tableId, "t" + tableId, columns, List.of(), 1, List.of(), 0), indexes);
    }

    public static Batch toBatch(List<DataType> types, List<List<Object>> rows) {
        List<Vector> columns = new ArrayList<>();
        for (DataType type : types) {
            VectorBuilder builder = new VectorBuilder(type, rows.size());
            rows.forEach(row -> builder.appendObject(row.get(columns.size())));
            columns.add(builder.build());
        }
        return new Batch(columns, rows.size());
    }

    public static List<List<Object>> toRows(List<Batch> batches) {
        List<List<Object>> rows = new ArrayList<>();
        for (Batch batch : batches) {
            for (int index = 0; index < batch.rowCount(); index++) {
                int row = index;
                rows.add(batch.columns().stream()
                        .map(column -> column.getObject(row))
                        .toList());
            }
        }
        return rows;
    }

    public static List<List<Object>> executePlan(PlanNode plan, FragmentRunner runner) {
        return executePlan(plan, runner, CONTEXT);
    }

    public static List<List<Object>> executePlan(PlanNode plan, FragmentRunner runner, EvaluationContext context) {
        return executePlan(plan, runner, context, new MemoryBudget(MEMORY_LIMIT_BYTES));
    }

    public static List<List<Object>> executePlan(
            PlanNode plan, FragmentRunner runner, EvaluationContext context, MemoryBudget budget) {
        TableFunctionResolver resolver = (_, arguments) -> List.of(Batch.of(LongVector.of(arguments.size())));
        return toRows(new PlanExecutor(runner, resolver, context, budget)
                .execute(plan)
                .readAll());
    }

    /** Executes a plan that reads no table. */
    public static List<List<Object>> executePlan(PlanNode plan) {
        return executePlan(plan, new InMemoryFragmentRunner(Map.of()));
    }
}
