package com.sonmar.sql.algebra;

import com.sonmar.execution.plan.PlanNode;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;

/** A plan node without inputs: a scan, a VALUES list or a table function. */
final class LeafRel extends AbstractRelNode {
    private final PlanNode plan;

    LeafRel(RelOptCluster cluster, PlanNode plan) {
        super(cluster, cluster.traitSet());
        this.plan = plan;
        rowType = RexTranslator.createRowType(plan.getOutputTypes().size());
    }

    PlanNode getPlan() {
        return plan;
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return writer.item("plan", plan);
    }
}
