package com.sonmar.coordinator;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.plan.PlanNode;

/** Runs plans. Thread-safe. */
@FunctionalInterface
public interface QueryRunner {
    /**
     * Returns the rows of a plan without parameters, which are a function of the plan, the cut and the time zone. The
     * caller keeps {@code cut} open until it has closed the stream.
     */
    BatchStream run(PlanNode plan, PinnedCut cut, QueryOptions options);
}
