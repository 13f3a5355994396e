package com.sonmar.execution;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import java.util.Comparator;
import java.util.List;

/** Classifies plans by the estimated sizes of their tables, without running them. */
record InputSizes(PipelineRunner runner) {
    /** Returns whether {@code plan} reads so few rows that each refresh may run it. */
    boolean isSmall(PlanNode plan) {
        return !Plans.containsNode(plan, part -> switch (part) {
            case PlanNode.Scan scan -> runner.estimateTableRowCount(scan.table()) >= DeferredJoin.MIN_BUILD_ROW_COUNT;
            case PlanNode.Evaluated(PipelineRelation rows) ->
                runner.estimateSourceRowCount(rows) >= DeferredJoin.MIN_BUILD_ROW_COUNT;
            case PlanNode.Recursion _, PlanNode.WorkingTable _ -> true;
            default -> false;
        });
    }

    /** Returns whether {@code plan} has one large input: a scan, whose rows are not aggregated before they are joined. */
    boolean hasOneLargeScan(PlanNode plan) {
        if (plan instanceof PlanNode.Scan) {
            return true;
        }
        List<PlanNode> large =
                Plans.getInputs(plan).stream().filter(input -> !isSmall(input)).toList();
        return large.size() == 1
                && (!(plan instanceof PlanNode.Join) || ValueOrder.isTableRows(large.getFirst()))
                && hasOneLargeScan(large.getFirst());
    }

    TableDefinition findLargestTable(PlanNode plan) {
        return Plans.listScannedTables(plan).stream()
                .max(Comparator.comparingLong(runner::estimateTableRowCount))
                .orElseThrow();
    }
}
