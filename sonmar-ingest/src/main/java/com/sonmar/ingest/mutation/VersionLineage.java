package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.List;
import java.util.function.IntFunction;

/**
 * How a statement computes a column from the time of its cut.
 *
 * @param expression the column's value, in which a reference to column {@link #ROW_VALUE} or {@link #TIMED_ROW_VALUE} replaces each value that varies by row
 */
public record VersionLineage(Expression expression) {
    private static final int ROW_VALUE = 0;
    /** Such a value may also depend on the time. */
    private static final int TIMED_ROW_VALUE = 1;

    static final VersionLineage UNTIMED = createRowValue(DataType.BIGINT, false);

    static VersionLineage traceColumn(PlanNode plan, int column) {
        DataType type = plan.getOutputTypes().get(column);
        return switch (plan) {
            case PlanNode.Project project ->
                traceExpression(project.expressions().get(column), index -> traceColumn(project.input(), index));
            case PlanNode.Values values ->
                values.rows().stream()
                        .map(row -> new VersionLineage(row.get(column)))
                        .reduce(VersionLineage::mergeWith)
                        .orElse(createRowValue(type, false));
            case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Barrier _, PlanNode.UnionAll _ ->
                Plans.getInputs(plan).stream()
                        .map(input -> traceColumn(input, column))
                        .reduce(VersionLineage::mergeWith)
                        .orElseThrow();
            case PlanNode.Join join -> {
                VersionLineage side = traceSides(join.left(), join.right(), column);
                yield join.joinType() == JoinType.INNER ? side : createRowValue(type, side.readsCurrentTime());
            }
            case PlanNode.Apply apply ->
                createRowValue(
                        type,
                        traceSides(apply.input(), apply.subquery(), column).readsCurrentTime());
            default ->
                createRowValue(
                        type,
                        Plans.containsNode(
                                plan,
                                node -> Plans.getExpressions(node).stream()
                                        .anyMatch(FunctionResolver::readsCurrentTime)));
        };
    }

    /** {@code inputs} traces the columns to which {@code expression} refers. */
    static VersionLineage traceExpression(Expression expression, IntFunction<VersionLineage> inputs) {
        return new VersionLineage(Plans.checkExpressionSize(Expressions.rewrite(
                expression,
                node -> node instanceof Expression.ColumnReference reference
                        ? inputs.apply(reference.index()).expression
                        : node)));
    }

    static VersionLineage createRowValue(DataType type, boolean readsCurrentTime) {
        return new VersionLineage(new Expression.ColumnReference(readsCurrentTime ? TIMED_ROW_VALUE : ROW_VALUE, type));
    }

    /** Returns the lineage of a column whose rows have either this one or {@code other}. */
    VersionLineage mergeWith(VersionLineage other) {
        return equals(other) ? this : createRowValue(expression.type(), readsCurrentTime() || other.readsCurrentTime());
    }

    boolean readsCurrentTime() {
        return FunctionResolver.readsCurrentTime(expression)
                || Expressions.getReferencedColumns(expression).get(TIMED_ROW_VALUE);
    }

    boolean isEqualInAllRows() {
        return Expressions.getReferencedColumns(expression).isEmpty() && !Expressions.containsVolatile(expression);
    }

    /** Returns the version in {@code context}. Requires {@link #isEqualInAllRows}. */
    long computeVersion(EvaluationContext context) {
        Batch result = CutEvaluator.evaluateExpressions(List.of(expression), new Batch(List.of(), 1), context);
        return (Long) requireNonNull(result.getColumn(0).getObject(0));
    }

    private static VersionLineage traceSides(PlanNode left, PlanNode right, int column) {
        int leftCount = left.getOutputTypes().size();
        return column < leftCount ? traceColumn(left, column) : traceColumn(right, column - leftCount);
    }
}
