package com.sonmar.execution;

import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/** Lets a semi join above inner joins take part in their ordering, as an inner join to the distinct keys of its subquery. */
final class SemiJoins {
    private SemiJoins() {}

    static boolean canReorder(PlanNode.Join join) {
        return join.joinType() == JoinType.SEMI
                && JoinOrderer.isInnerJoin(join.left())
                && !(join.right() instanceof PlanNode.Evaluated)
                && findKeys(join).size()
                        == Math.max(
                                1, Expressions.splitConjuncts(join.condition()).size());
    }

    /** {@code right} is the join's right side. If it scans many rows, it stays last, where the other side can prune it. */
    static PlanNode rewriteJoin(PlanNode.Join join, PipelineRelation right, PipelineRunner runner) {
        PlanNode rows = new PlanNode.Evaluated(right);
        if (right.branches().stream().anyMatch(branch -> branch.source() instanceof Source.Table)
                && runner.estimateSourceRowCount(right) > JoinOrderer.MAX_SAMPLED_ROW_COUNT) {
            return new PlanNode.Join(JoinType.SEMI, join.left(), rows, join.condition());
        }
        List<Expression> outputs = Plans.getColumns(join.left());
        List<Expression> keys = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        for (Comparison key : findKeys(join)) {
            equalities.add(Expressions.compare(
                    "=",
                    key.left(),
                    new Expression.ColumnReference(
                            outputs.size() + keys.size(), key.right().type())));
            keys.add(key.right());
        }
        return new PlanNode.Project(
                new PlanNode.Join(
                        JoinType.INNER,
                        join.left(),
                        new PlanNode.Aggregate(rows, keys, List.of()),
                        Expressions.and(equalities)),
                outputs);
    }

    private static List<Comparison> findKeys(PlanNode.Join join) {
        return BroadcastJoin.findKeys(
                join.condition(), join.left().getOutputTypes().size());
    }
}
