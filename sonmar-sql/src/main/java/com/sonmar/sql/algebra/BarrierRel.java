package com.sonmar.sql.algebra;

import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;

/** An operator that outputs its input's columns, and that no predicate is moved through. */
final class BarrierRel extends SingleRel {
    sealed interface Operation {}

    record Sort(List<SortKey> keys) implements Operation {}

    record Limit(Expression count, Expression offset) implements Operation {}

    /** Marks the right input of a left join that stands for {@link JoinType#SINGLE}, which Calcite lacks. */
    record SingleMatch() implements Operation {}

    private final Operation operation;

    BarrierRel(RelNode input, Operation operation) {
        super(input.getCluster(), input.getCluster().traitSet(), input);
        this.operation = operation;
    }

    Operation getOperation() {
        return operation;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new BarrierRel(inputs.getFirst(), operation);
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("operation", operation);
    }
}
