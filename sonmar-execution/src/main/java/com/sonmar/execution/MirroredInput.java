package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One input of a {@link DerivedPlan} at a query's cut: a mirror of a view, and the {@code reader} that turns its groups into rows. */
record MirroredInput(ViewMirror.Version version, MirrorReader reader, SubplanRunner plans) {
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
        MirrorReader reader = new MirrorReader(
                leaf.createDecoder(),
                Plans.replaceNode(
                        plan,
                        leaf.getNode(),
                        MirrorReader.createPlaceholder(leaf.getNode().getOutputTypes())));
        return runner.refreshMirror(branch, output).map(version -> new MirroredInput(version, reader, plans));
    }

    /** Returns the rows for the {@code states} of some whole partitions. */
    Pipeline readGroups(Batch states, PipelineRunner runner) {
        return reader.readGroups(version.mirror(), states, plans, runner.getBudget());
    }

    /** Returns the rows of {@link #readGroups}, in no particular order. */
    Batch readRows(Batch states, PipelineRunner runner) {
        Pipeline rows = readGroups(states, runner);
        List<Batch> batches = new ArrayList<>();
        try (MemoryBudget.Reservation memory = runner.getBudget().createReservation()) {
            runner.runBranches(PipelineRelation.of(rows), _ -> new FragmentOutput.Rows(rows.outputs()), batch -> {
                memory.grow(2 * Batches.getFlatSizeInBytes(batch));
                batches.add(batch);
            });
        }
        return runner.retainRows(Batch.concatenate(ColumnMapping.getTypes(rows.outputs()), batches));
    }
}
