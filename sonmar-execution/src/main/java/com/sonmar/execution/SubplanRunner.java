package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import java.util.List;

/** What an operator needs to run the plans that it derives from its inputs. */
interface SubplanRunner {
    /** Returns the rows of {@code plan}, whose constants are folded, as pipelines. */
    PipelineRelation executeNode(PlanNode plan);

    /** Executes the inputs of a join, concurrently if they wait for workers. */
    List<PipelineRelation> executeJoinSides(List<PlanNode> plans);

    /** Folds the constants of {@code plan} and pushes its predicates down. */
    PlanNode preparePlan(PlanNode plan);

    /**
     * Like {@link #preparePlan}, and applies the {@link ValueOrder}. A correlated subquery gets that with its enclosing query, so
     * that its rows do not depend on whether it is decorrelated.
     */
    default PlanNode prepareQuery(PlanNode plan) {
        return ValueOrder.breakTies(preparePlan(plan));
    }

    /** Returns all rows of {@code plan} in their order, and counts them against the memory limit. */
    Batch collectRows(PlanNode plan);

    /** Evaluates all rows of {@code plan} now, and keeps them in their order. They may spill. */
    PipelineRelation bufferRows(PlanNode plan);

    /** Returns a leaf that outputs {@code rows}. */
    static PlanNode createLeaf(Batch rows, List<DataType> types) {
        return new PlanNode.Evaluated(PipelineRelation.of(rows, types));
    }
}
