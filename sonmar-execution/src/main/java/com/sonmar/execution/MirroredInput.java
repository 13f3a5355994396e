package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * One input of a {@link DerivedPlan} at a query's cut: a mirror of a view, and the operators that turn its groups into rows.
 *
 * @param operators with {@code omitsDuplicates} and the mirror, these determine {@code reader}
 * @param reader returns the rows for the states of some whole partitions
 */
record MirroredInput(
        ViewMirror.Version version, PlanNode operators, boolean omitsDuplicates, Function<Batch, Pipeline> reader) {
    /** Returns nothing unless a view has the rows of {@code leaf}, which is a part of {@code plan}. */
    static Optional<MirroredInput> read(PlanNode plan, ViewLeaf leaf, SubplanRunner plans, PipelineRunner runner) {
        PipelineRelation source = plans.executeNode(leaf.getSource());
        if (!source.isTableScan()) {
            return Optional.empty();
        }
        Pipeline branch = source.branches().getFirst();
        FragmentOutput.PartialAggregate output = leaf.createOutput(branch, runner.getContext());
        MovingTimes times = MovingTimes.forTable(branch, runner.getContext());
        if (output.groupKeys().isEmpty()
                || Iterables.any(Iterables.concat(branch.getConjuncts(), output.listExpressions()), times::isMoving)) {
            return Optional.empty();
        }
        RetractableAggregation aggregation = new RetractableAggregation(output);
        PlanNode operators = Plans.replaceNode(
                plan, leaf.getNode(), new PlanNode.Values(leaf.getNode().getOutputTypes(), List.of()));
        boolean omitsDuplicates = leaf instanceof ViewLeaf.Rows rows && rows.omitsDuplicates();
        return runner.refreshMirror(branch, output)
                .map(version -> new MirroredInput(
                        version,
                        operators,
                        omitsDuplicates,
                        states -> Iterables.getOnlyElement(plans.executeNode(Plans.replaceNode(
                                        plan,
                                        leaf.getNode(),
                                        leaf.createRows(branch, aggregation, states, runner.getBudget())))
                                .branches())));
    }

    /** Returns the rows of {@link #reader}, in no particular order. */
    Batch readRows(Batch states, PipelineRunner runner) {
        Pipeline rows = reader.apply(states);
        List<Batch> batches = new ArrayList<>();
        runner.runBranches(PipelineRelation.of(rows), _ -> new FragmentOutput.Rows(rows.outputs()), batches::add);
        return Batch.concatenate(ColumnMapping.getTypes(rows.outputs()), batches);
    }
}
