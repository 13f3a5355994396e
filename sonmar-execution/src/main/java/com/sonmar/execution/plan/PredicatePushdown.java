package com.sonmar.execution.plan;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Moves each conjunct as close to the scans as the semantics allow, and turns filters above inner joins into join
 * conditions. Conjuncts keep their order, so one that guards another is still evaluated first.
 */
public final class PredicatePushdown {
    private PredicatePushdown() {}

    public static PlanNode pushPredicates(PlanNode plan) {
        return pushConjuncts(plan, List.of());
    }

    /** Returns {@code plan} filtered by {@code conjuncts}, none of which is volatile. */
    private static PlanNode pushConjuncts(PlanNode plan, List<Expression> conjuncts) {
        return switch (plan) {
            case PlanNode.Filter filter -> {
                List<Expression> movable = new ArrayList<>();
                List<Expression> fixed = new ArrayList<>();
                for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
                    (FunctionResolver.isVolatile(conjunct) ? fixed : movable).add(conjunct);
                }
                movable.addAll(conjuncts);
                yield addFilter(pushConjuncts(filter.input(), movable), fixed);
            }
            case PlanNode.Project project -> pushBelow(plan, project.expressions(), conjuncts);
            case PlanNode.Aggregate aggregate
            when !aggregate.groupKeys().isEmpty() -> pushBelow(plan, aggregate.groupKeys(), conjuncts);
            case PlanNode.Join join -> pushIntoJoin(join, conjuncts);
            case PlanNode.Window window -> pushIntoFirstInput(plan, window.partitionColumns()::contains, conjuncts);
            case PlanNode.Apply _, PlanNode.Expansion _ -> {
                int inputCount =
                        Plans.getInputs(plan).getFirst().getOutputTypes().size();
                yield pushIntoFirstInput(plan, column -> column < inputCount, conjuncts);
            }
            case PlanNode.Sort _, PlanNode.UnionAll _ -> pushIntoInputs(plan, conjuncts);
            default -> addFilter(pushIntoInputs(plan, List.of()), conjuncts);
        };
    }

    /** {@code definitions} compute the first output columns of {@code plan} from its input. */
    private static PlanNode pushBelow(PlanNode plan, List<Expression> definitions, List<Expression> conjuncts) {
        List<Expression> pushed = new ArrayList<>();
        List<Expression> kept = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Expression inlined = ColumnMapping.readsOnly(conjunct, 0, definitions.size())
                    ? Plans.checkExpressionSize(Expressions.substituteColumns(conjunct, definitions))
                    : null;
            if (inlined == null
                    || FunctionResolver.isVolatile(inlined)
                    || (!kept.isEmpty() && FunctionResolver.canFail(inlined))) {
                kept.add(conjunct);
            } else {
                pushed.add(inlined);
            }
        }
        return addFilter(pushIntoInputs(plan, pushed), kept);
    }

    /** {@code plan} starts with the columns of its first input, and commutes with a filter on those that {@code isPushable} accepts. */
    private static PlanNode pushIntoFirstInput(PlanNode plan, IntPredicate isPushable, List<Expression> conjuncts) {
        List<Expression> pushed = new ArrayList<>();
        List<Expression> kept = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            boolean isMovable =
                    Expressions.getReferencedColumns(conjunct).stream().allMatch(isPushable)
                            && (kept.isEmpty() || !FunctionResolver.canFail(conjunct));
            (isMovable ? pushed : kept).add(conjunct);
        }
        Iterator<List<Expression>> conjunctsByInput =
                List.of(pushed, List.<Expression>of()).iterator();
        return addFilter(Plans.rewriteInputs(plan, input -> pushConjuncts(input, conjunctsByInput.next())), kept);
    }

    private static PlanNode pushIntoJoin(PlanNode.Join join, List<Expression> conjuncts) {
        int leftCount = join.left().getOutputTypes().size();
        JoinType joinType = simplifyOuterJoin(join.joinType(), Expressions.and(conjuncts), leftCount);
        boolean preservesLeft = joinType != JoinType.INNER && joinType != JoinType.SEMI && joinType != JoinType.RIGHT;
        boolean preservesRight = joinType == JoinType.RIGHT || joinType == JoinType.FULL;
        List<Expression> left = new ArrayList<>();
        List<Expression> right = new ArrayList<>();
        List<Expression> condition = new ArrayList<>();
        List<Expression> above = new ArrayList<>();
        for (Expression conjunct :
                PredicateInference.factorDisjunctions(Expressions.splitConjuncts(join.condition()))) {
            if (!preservesLeft && isMovable(conjunct, 0, leftCount)) {
                left.add(conjunct);
            } else if (!preservesRight && isMovable(conjunct, leftCount, Integer.MAX_VALUE)) {
                right.add(conjunct);
            } else {
                condition.add(conjunct);
            }
        }
        boolean hidesRows = hidesReplacedRows(join);
        for (Expression conjunct : PredicateInference.factorDisjunctions(conjuncts)) {
            if (hidesRows && FunctionResolver.canFail(conjunct)) {
                above.add(conjunct);
            } else if (!preservesRight && isMovable(conjunct, 0, leftCount)) {
                left.add(conjunct);
            } else if (!preservesLeft && isMovable(conjunct, leftCount, Integer.MAX_VALUE)) {
                right.add(conjunct);
            } else {
                (joinType == JoinType.INNER ? condition : above).add(conjunct);
            }
        }
        if (!preservesLeft) {
            addImpliedConjuncts(left, right, condition, 0, leftCount);
        }
        if (!preservesRight) {
            addImpliedConjuncts(right, left, condition, leftCount, Integer.MAX_VALUE);
        }
        right.replaceAll(conjunct -> ColumnMapping.shiftColumns(conjunct, -leftCount));
        PlanNode pushed = new PlanNode.Join(
                joinType,
                pushConjuncts(join.left(), left),
                pushConjuncts(join.right(), right),
                Expressions.and(condition));
        return addFilter(pushed, above);
    }

    /** A join to given rows removes those that a transaction has deleted or replaced. No expression may fail on them. */
    private static boolean hidesReplacedRows(PlanNode.Join join) {
        return (join.joinType() == JoinType.ANTI || join.joinType() == JoinType.SEMI)
                && Plans.containsNode(join.right(), PlanNode.Evaluated.class::isInstance);
    }

    /** Stops extending a side with NULLs if {@code filter} drops those rows anyway. */
    private static JoinType simplifyOuterJoin(JoinType joinType, Expression filter, int leftCount) {
        if (joinType != JoinType.LEFT && joinType != JoinType.RIGHT && joinType != JoinType.FULL) {
            return joinType;
        }
        boolean preservesLeft =
                joinType != JoinType.RIGHT && !PredicateInference.rejectsNulls(filter, leftCount, Integer.MAX_VALUE);
        if (joinType != JoinType.LEFT && !PredicateInference.rejectsNulls(filter, 0, leftCount)) {
            return preservesLeft ? JoinType.FULL : JoinType.RIGHT;
        }
        return preservesLeft ? JoinType.LEFT : JoinType.INNER;
    }

    /** {@code side} holds the conjuncts of the join side that has columns {@code start} to {@code end}. */
    private static void addImpliedConjuncts(
            List<Expression> side, List<Expression> otherSide, List<Expression> condition, int start, int end) {
        Set<Expression> implied =
                new LinkedHashSet<>(PredicateInference.transferComparisons(otherSide, condition, start, end));
        implied.addAll(PredicateInference.projectDisjunctions(condition, start, end));
        side.forEach(implied::remove);
        side.addAll(implied);
    }

    private static PlanNode pushIntoInputs(PlanNode plan, List<Expression> conjuncts) {
        return Plans.rewriteInputs(plan, input -> pushConjuncts(input, conjuncts));
    }

    private static PlanNode addFilter(PlanNode plan, List<Expression> conjuncts) {
        return conjuncts.isEmpty()
                ? plan
                : new PlanNode.Filter(plan, Expressions.and(List.copyOf(new LinkedHashSet<>(conjuncts))));
    }

    private static boolean isMovable(Expression conjunct, int startColumn, int endColumn) {
        return ColumnMapping.readsOnly(conjunct, startColumn, endColumn) && !FunctionResolver.isVolatile(conjunct);
    }
}
