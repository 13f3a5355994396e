package com.sonmar.sql.binder;

import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.sql.algebra.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Joins each subquery of an outer join's condition to the one side that it reads. */
final class OuterJoinCondition {
    /** {@code value} reads the columns of its side. */
    private record Result(Expression value, boolean isLeft) {}

    private final BindContext context;
    private final Relation left;
    private final Relation right;
    private final RowSource leftRows;
    private final RowSource rightRows;
    private final List<Result> results = new ArrayList<>();
    private boolean hasOmittedGuard;

    OuterJoinCondition(BindContext context, Relation left, Relation right) {
        this.context = context;
        this.left = left;
        this.right = right;
        leftRows = new RowSource(context, left);
        rightRows = new RowSource(context, right);
    }

    /** Returns {@code condition} over the columns that {@link #getLeft} and {@link #getRight} then have. */
    Expression resolveSubqueries(Expression condition) {
        Expression replaced = replaceSubqueries(condition, List.of());
        int rightStart = getLeft().getColumnCount();
        Stream<Expression> values = results.stream()
                .map(result -> ColumnMapping.shiftColumns(result.value(), result.isLeft() ? 0 : rightStart));
        return Expressions.substituteColumns(
                replaced, Stream.concat(getOriginalColumns().stream(), values).toList());
    }

    /** Returns whether {@link #resolveSubqueries} has joined a subquery that can fail without all the conditions that guard it. */
    boolean hasOmittedGuard() {
        return hasOmittedGuard;
    }

    Relation getLeft() {
        return leftRows.getRelation();
    }

    Relation getRight() {
        return rightRows.getRelation();
    }

    /** Returns the join's columns without those of the subqueries. */
    List<Expression> getOriginalColumns() {
        return Stream.concat(
                        left.getColumns().stream(),
                        Scope.shiftAll(right.getColumns(), getLeft().getColumnCount()).stream())
                .toList();
    }

    /**
     * Replaces the outermost placeholders by references to {@link #results}, which follow the columns of both sides.
     *
     * @param guards the conditions under which CASE and COALESCE evaluate {@code expression}
     */
    private Expression replaceSubqueries(Expression expression, List<Expression> guards) {
        if (Placeholders.isPlaceholder(expression)) {
            results.add(resolveSubquery(expression, guards));
            return new Expression.ColumnReference(
                    left.getColumnCount() + right.getColumnCount() + results.size() - 1, expression.type());
        }
        if (!Expressions.anyMatch(expression, Placeholders::isPlaceholder)) {
            return expression;
        }
        List<Expression> children = new ArrayList<>(Expressions.getChildren(expression));
        List<Expression> conditions = new ArrayList<>(guards);
        int branchCount = expression instanceof Expression.Case branches
                ? branches.conditions().size()
                : 0;
        for (int index = 0; index < children.size(); index++) {
            if (index >= branchCount && index < 2 * branchCount) {
                continue;
            }
            Expression child = children.get(index);
            children.set(index, replaceSubqueries(child, conditions));
            if (index < branchCount) {
                conditions.add(child);
                children.set(index + branchCount, replaceSubqueries(children.get(index + branchCount), conditions));
                conditions.removeLast();
            }
            if (index < branchCount || expression instanceof Expression.Coalesce) {
                conditions.add(RowSource.getContinuation(expression, child));
            }
        }
        return Expressions.withChildren(expression, children);
    }

    /** A guard runs on all rows of its side, also on those without a match, so one that can fail is omitted. */
    private Result resolveSubquery(Expression subquery, List<Expression> guards) {
        int leftCount = left.getColumnCount();
        List<Expression> allConjuncts = guards.stream()
                .map(context::copyOperand)
                .flatMap(guard -> Expressions.splitConjuncts(guard).stream())
                .toList();
        List<Expression> conjuncts = allConjuncts.stream()
                .filter(guard -> !Expressions.anyMatch(guard, Placeholders::isPlaceholder)
                        && !Expressions.containsVolatile(guard)
                        && !FunctionResolver.canFail(guard))
                .toList();
        List<Expression> leftGuards =
                conjuncts.stream().filter(this::readsOnlyLeft).toList();
        List<Expression> rightGuards =
                conjuncts.stream().filter(this::readsOnlyRight).toList();
        boolean isLeft =
                readsOnlyLeft(subquery) && (!readsOnlyRight(subquery) || leftGuards.size() >= rightGuards.size());
        hasOmittedGuard |= (isLeft ? leftGuards : rightGuards).size() < allConjuncts.size() && canFail(subquery);
        if (isLeft) {
            return new Result(leftRows.resolve(subquery, Expressions.and(leftGuards)), true);
        }
        return new Result(
                rightRows.resolve(
                        ColumnMapping.shiftColumns(subquery, -leftCount),
                        ColumnMapping.shiftColumns(Expressions.and(rightGuards), -leftCount)),
                false);
    }

    private boolean canFail(Expression expression) {
        if (context.getPlaceholders().find(expression) instanceof Placeholders.Subquery subquery) {
            PlanNode plan = subquery.relation().getUnoptimizedPlan();
            return (subquery.kind() == Placeholders.SubqueryKind.SCALAR && !hasAtMostOneRow(plan))
                    || Plans.containsNode(plan, OuterJoinCondition::canFail)
                    || Expressions.getChildren(expression).stream().anyMatch(this::canFail);
        }
        return Expressions.anyMatch(expression, Placeholders::isPlaceholder) || FunctionResolver.canFail(expression);
    }

    private static boolean canFail(PlanNode node) {
        return (node instanceof PlanNode.Join join && join.joinType() == JoinType.SINGLE)
                || (node instanceof PlanNode.Apply apply && apply.joinType() == JoinType.SINGLE)
                || Plans.getExpressions(node).stream().anyMatch(FunctionResolver::canFail);
    }

    private static boolean hasAtMostOneRow(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Project project -> hasAtMostOneRow(project.input());
            case PlanNode.Aggregate aggregate -> aggregate.groupKeys().isEmpty();
            default -> plan.equals(PlanNode.Values.SINGLE_ROW);
        };
    }

    private boolean readsOnlyLeft(Expression expression) {
        return ColumnMapping.readsOnly(expression, 0, left.getColumnCount());
    }

    private boolean readsOnlyRight(Expression expression) {
        return ColumnMapping.readsOnly(expression, left.getColumnCount(), Integer.MAX_VALUE);
    }
}
