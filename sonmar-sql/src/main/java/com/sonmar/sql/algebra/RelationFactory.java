package com.sonmar.sql.algebra;

import com.sonmar.execution.plan.PlanNode;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;

/** Creates the leaves of one statement's plan. */
public final class RelationFactory {
    private final RelOptCluster cluster =
            RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), RexTranslator.REX_BUILDER);
    private final RexTranslator translator = new RexTranslator();

    /** {@code plan} is a Scan, Values or TableFunction. */
    public Relation createLeaf(PlanNode plan) {
        return new Relation(translator, new LeafRel(cluster, plan), plan.getOutputTypes(), List.of());
    }

    /** Returns one row without columns. */
    public Relation createSingleRow() {
        return createLeaf(new PlanNode.Values(List.of(), List.of(List.of())));
    }
}
