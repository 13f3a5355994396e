package com.sonmar.execution;

import com.google.common.collect.Streams;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces an inner join to one constant row of times with a projection. As a build side, a row such as {@code SELECT now() -
 * interval '1 day'} would identify another view at each execution; as constants, its values are a view's time window.
 */
final class ConstantJoins {
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private ConstantJoins() {}

    static PlanNode inlineTimeBounds(PlanNode.Join join, EvaluationContext context) {
        if (join.joinType() != JoinType.INNER) {
            return join;
        }
        return findTimeBounds(join.right(), context)
                .map(row -> new PlanNode.Project(join.left(), Lists.concatenate(Plans.getColumns(join.left()), row)))
                .or(() -> findTimeBounds(join.left(), context)
                        .map(row -> new PlanNode.Project(
                                join.right(), Lists.concatenate(row, Plans.getColumns(join.right())))))
                .map(pairs -> applyCondition(pairs, join.condition(), context))
                .orElse(join);
    }

    /** A part of {@code condition} that fails for the constants raises its error only if a row reaches it, as in the join. */
    private static PlanNode applyCondition(PlanNode.Project pairs, Expression condition, EvaluationContext context) {
        Expression predicate = ConstantFolder.foldDeferringErrors(
                Plans.checkExpressionSize(Expressions.substituteColumns(condition, pairs.expressions())), context);
        return predicate.equals(Expressions.TRUE)
                ? pairs
                : new PlanNode.Project(new PlanNode.Filter(pairs.input(), predicate), pairs.expressions());
    }

    private static Optional<List<Expression>> findTimeBounds(PlanNode plan, EvaluationContext context) {
        return findConstantRow(plan, context)
                .filter(row -> row.stream()
                        .anyMatch(value -> TIME_KINDS.contains(value.type().kind())));
    }

    private static Optional<List<Expression>> findConstantRow(PlanNode plan, EvaluationContext context) {
        Optional<List<Expression>> expressions = switch (plan) {
            case PlanNode.Values values
            when values.rows().size() == 1 ->
                Optional.of(Streams.zip(values.rows().getFirst().stream(), values.types().stream(), Expressions::cast)
                        .toList());
            case PlanNode.Project project ->
                findConstantRow(project.input(), context)
                        .map(row -> Plans.rewriteAll(
                                project.expressions(), expression -> Expressions.substituteColumns(expression, row)));
            default -> Optional.empty();
        };
        return expressions
                .map(row -> Plans.rewriteAll(row, value -> ConstantFolder.foldDeferringErrors(value, context)))
                .filter(row -> row.stream().allMatch(Expression.Constant.class::isInstance));
    }
}
