package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Computes rows from the groups of a mirror. It reads nothing but its components and that mirror, so it can be a part of a cache key.
 *
 * @param operators a chain above a {@link #createPlaceholder placeholder} for the rows of {@code decoder}
 */
record MirrorReader(GroupDecoder decoder, PlanNode operators) {
    static PlanNode createPlaceholder(List<DataType> types) {
        return new PlanNode.Values(types, List.of());
    }

    /** Returns the rows for the {@code states} of some whole partitions of {@code mirror}. */
    Pipeline readGroups(ViewMirror mirror, Batch states, SubplanRunner plans, MemoryBudget budget) {
        PlanNode placeholder = operators;
        while (!(placeholder instanceof PlanNode.Values)) {
            placeholder = Iterables.getOnlyElement(Plans.getInputs(placeholder));
        }
        PlanNode rows = decoder.decodeRows(mirror.getAggregation(), states, placeholder.getOutputTypes(), budget);
        return Iterables.getOnlyElement(plans.executeNode(Plans.replaceNode(operators, placeholder, rows))
                .branches());
    }

    MirrorReader rewriteExpressions(UnaryOperator<Expression> rewriter) {
        return new MirrorReader(decoder, Plans.rewriteExpressions(operators, rewriter));
    }
}
