package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
                mergeAlternatives(type, values.rows().stream().map(row -> new VersionLineage(row.get(column))));
            case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Barrier _, PlanNode.UnionAll _ ->
                mergeAlternatives(type, Plans.getInputs(plan).stream().map(input -> traceColumn(input, column)));
            case PlanNode.Join join -> {
                VersionLineage side = traceSides(join.left(), join.right(), column);
                yield join.joinType() == JoinType.INNER
                        ? side
                        : mergeAlternatives(type, Stream.of(side, createRowValue(type, false)));
            }
            case PlanNode.Apply apply ->
                mergeAlternatives(
                        type,
                        Stream.of(traceSides(apply.input(), apply.subquery(), column), createRowValue(type, false)));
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

    /** Returns the lineage of a column in which each row has one of {@code alternatives}. */
    static VersionLineage mergeAlternatives(DataType type, Stream<VersionLineage> alternatives) {
        List<Expression> expressions =
                alternatives.map(VersionLineage::expression).distinct().toList();
        if (expressions.size() == 1) {
            return new VersionLineage(expressions.getFirst());
        }
        return new VersionLineage(new Expression.Coalesce(Stream.concat(
                        Stream.of(createRowValue(type, false).expression),
                        expressions.stream().filter(VersionLineage::readsCurrentTime))
                .toList()));
    }

    /** Returns the expressions that read the time, and of which a row's version may be the result. */
    List<Expression> listTimedBranches() {
        return streamBranches(expression)
                .filter(VersionLineage::readsCurrentTime)
                .distinct()
                .toList();
    }

    static boolean isEqualInAllRows(Expression branch) {
        return !Expressions.anyMatch(
                branch,
                node -> node instanceof Expression.ColumnReference
                        || node instanceof Expression.Parameter
                        || node instanceof Expression.Volatile);
    }

    /** Maps each result of {@code branches} at {@code cut} to that at the present time, if it differs. Requires {@link #isEqualInAllRows}. */
    static Map<Long, Long> computeLaterVersions(List<Expression> branches, CutEvaluator cut) {
        Map<Long, Long> laterVersions = new HashMap<>();
        try (PinnedCut freshCut = cut.getServices().cuts().resolveFreshCut()) {
            for (Expression branch : branches) {
                if (computeVersion(branch, cut.getEvaluationContext()) instanceof Long version
                        && computeVersion(branch, cut.createEvaluationContext(freshCut.getCut()))
                                instanceof Long laterVersion
                        && !laterVersion.equals(version)) {
                    laterVersions.put(version, laterVersion);
                }
            }
        }
        return laterVersions;
    }

    private static @Nullable Long computeVersion(Expression branch, EvaluationContext context) {
        Batch result = CutEvaluator.evaluateExpressions(List.of(branch), new Batch(List.of(), 1), context);
        return (Long) result.getColumn(0).getObject(0);
    }

    private static Stream<Expression> streamBranches(Expression expression) {
        return switch (expression) {
            case Expression.Case choice ->
                Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                        .flatMap(VersionLineage::streamBranches);
            case Expression.Coalesce coalesce -> coalesce.operands().stream().flatMap(VersionLineage::streamBranches);
            case Expression.Cast cast ->
                streamBranches(cast.operand()).map(branch -> Expressions.withChildren(cast, List.of(branch)));
            default -> Stream.of(expression);
        };
    }

    private static boolean readsCurrentTime(Expression expression) {
        return FunctionResolver.readsCurrentTime(expression)
                || Expressions.getReferencedColumns(expression).get(TIMED_ROW_VALUE);
    }

    private static VersionLineage traceSides(PlanNode left, PlanNode right, int column) {
        int leftCount = left.getOutputTypes().size();
        return column < leftCount ? traceColumn(left, column) : traceColumn(right, column - leftCount);
    }
}
