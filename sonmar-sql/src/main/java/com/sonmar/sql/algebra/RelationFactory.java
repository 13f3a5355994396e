package com.sonmar.sql.algebra;

import com.sonmar.execution.plan.PlanNode;
import java.util.List;

/** Creates the leaves of a plan. */
public final class RelationFactory {
    /** {@code plan} has no inputs. */
    public Relation createLeaf(PlanNode plan) {
        return new Relation(plan, List.of());
    }

    /** Returns one row without columns. */
    public Relation createSingleRow() {
        return createLeaf(PlanNode.Values.SINGLE_ROW);
    }
}
