package com.sonmar.sql.algebra;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Union;

/** Converts a Calcite plan to the executor's. The column types are derived again, from the leaves upwards. */
final class PlanConverter {
    private PlanConverter() {}

    static PlanNode convert(RelNode node) {
        return switch (node) {
            case LeafRel leaf -> leaf.getPlan();
            case Filter filter -> {
                PlanNode input = convert(filter.getInput());
                yield new PlanNode.Filter(input, RexTranslator.toExpression(filter.getCondition(), getColumns(input)));
            }
            case Project project -> convertProject(project);
            case Aggregate aggregate -> convertAggregate(aggregate);
            case Join join -> convertJoin(join);
            case Union union ->
                new PlanNode.UnionAll(
                        union.getInputs().stream().map(PlanConverter::convert).toList());
            case BarrierRel barrier
            when barrier.getOperation() instanceof BarrierRel.Sort sort ->
                new PlanNode.Sort(convert(barrier.getInput()), sort.keys());
            case BarrierRel barrier
            when barrier.getOperation() instanceof BarrierRel.Limit limit ->
                new PlanNode.Limit(convert(barrier.getInput()), limit.count(), limit.offset());
            default -> throw new IllegalStateException("unexpected relational operator " + node);
        };
    }

    private static PlanNode convertProject(Project project) {
        PlanNode input = convert(project.getInput());
        List<Expression> columns = getColumns(input);
        List<Expression> expressions = project.getProjects().stream()
                .map(expression -> RexTranslator.toExpression(expression, columns))
                .toList();
        return expressions.equals(columns) ? input : new PlanNode.Project(input, expressions);
    }

    /** Calcite groups by columns of a projection; the executor takes the expressions themselves. */
    private static PlanNode convertAggregate(Aggregate aggregate) {
        PlanNode input = convert(aggregate.getInput());
        List<Expression> columns =
                input instanceof PlanNode.Project project ? project.expressions() : getColumns(input);
        return new PlanNode.Aggregate(
                input instanceof PlanNode.Project project ? project.input() : input,
                aggregate.getGroupSet().asList().stream().map(columns::get).toList(),
                aggregate.getAggCallList().stream()
                        .map(call -> RexTranslator.fromAggregateCall(call, columns))
                        .toList());
    }

    private static PlanNode convertJoin(Join join) {
        JoinType joinType = JoinType.valueOf(join.getJoinType().name());
        RelNode rightInput = join.getRight();
        if (rightInput instanceof BarrierRel barrier && barrier.getOperation() instanceof BarrierRel.SingleMatch) {
            joinType = JoinType.SINGLE;
            rightInput = barrier.getInput();
        }
        PlanNode left = convert(join.getLeft());
        PlanNode right = convert(rightInput);
        List<DataType> types = new ArrayList<>(left.getOutputTypes());
        types.addAll(right.getOutputTypes());
        return new PlanNode.Join(
                joinType,
                left,
                right,
                RexTranslator.toExpression(join.getCondition(), Relation.referenceColumns(types)));
    }

    private static List<Expression> getColumns(PlanNode plan) {
        return Relation.referenceColumns(plan.getOutputTypes());
    }
}
