package com.sonmar.incremental.cube;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.rows.RowSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one fragment from a cube: the states of its segments pass through the plan's remaining stages. */
final class CubeQuery {
    private static final int MIN_PRUNED_STATE_COUNT = 20_000;

    private final Cube cube;
    private final CubePlan plan;

    CubeQuery(Cube cube, CubePlan plan) {
        this.cube = cube;
        this.plan = plan;
    }

    /** Returns the fragment's partial states, given the content of each of the plan's segments. */
    Batch run(Fragment fragment, List<NodeContent> contents, MemoryBudget queryBudget) {
        List<List<RowSelection>> segments =
                contents.stream().map(this::selectStates).toList();
        if (fragment.table().isKeyed()) {
            return RetractableStates.convertStates(
                    plan, mergeStates(fragment, segments, queryBudget).getStates());
        }
        FragmentOutput.GroupLimit limit = ((FragmentOutput.PartialAggregate) fragment.output()).limit();
        return selectFirstStates(mergeLeadingStates(fragment, segments, limit, queryBudget), limit, queryBudget);
    }

    private List<RowSelection> selectStates(NodeContent content) {
        List<RowSelection> states = new ArrayList<>();
        content.awaitRuns().forEach(run -> run.selectStates(plan.lookup(), states));
        List<RowSelection> rows = content.awaitRows();
        if (!rows.isEmpty()) {
            states.add(StateRun.packStates(cube.getAggregator().computeStates(List.of(), rows)));
        }
        return states;
    }

    /** Returns at least the groups that {@code limit} admits. */
    private GroupTable mergeLeadingStates(
            Fragment fragment,
            List<List<RowSelection>> segments,
            FragmentOutput.@Nullable GroupLimit limit,
            MemoryBudget queryBudget) {
        TopCandidates.Ranking ranking = limit == null
                        || segments.stream().mapToLong(RowSelection::countRows).sum() < MIN_PRUNED_STATE_COUNT
                ? null
                : TopCandidates.Ranking.matchPlan(plan, limit);
        if (ranking == null) {
            return mergeStates(fragment, segments, queryBudget);
        }
        long windowLength = LongMath.saturatedSubtract(
                fragment.context().nowMicros(), plan.segments().getFirst().start());
        Cube.TopQuery query = new Cube.TopQuery(
                ranking, plan.lookup() == null ? 0 : plan.lookup().hashes()[0], Long.highestOneBit(windowLength));
        TopCandidates candidates = cube.getTopCandidates().getIfPresent(query);
        GroupTable groups = candidates == null
                ? null
                : candidates.mergeCandidates(segments, states -> mergeStates(fragment, states, queryBudget));
        if (groups == null) {
            groups = mergeStates(fragment, segments, queryBudget);
            cube.getTopCandidates().put(query, new TopCandidates(ranking, groups.getStates()));
        }
        return groups;
    }

    private GroupTable mergeStates(Fragment fragment, List<List<RowSelection>> segments, MemoryBudget queryBudget) {
        GroupTable groups = new GroupTable(plan.keyTypes(), plan.outputAggregates());
        MemoryBudget.Reservation memory = queryBudget.createReservation();
        FragmentExecutor remainder = new FragmentExecutor(
                plan.stages(), new FragmentOutput.Rows(plan.outputs()), fragment.context(), queryBudget, states -> {
                    groups.mergeStates(states);
                    memory.resize(groups.getSizeInBytes());
                });
        StateBuffer buffer = new StateBuffer(cube.getAggregator().getStateReader(), remainder.createSink());
        for (int index = 0; index < segments.size(); index++) {
            buffer.addStates(plan.segments().get(index).start(), segments.get(index));
        }
        buffer.flush();
        return groups;
    }

    private Batch selectFirstStates(
            GroupTable groups, FragmentOutput.@Nullable GroupLimit limit, MemoryBudget queryBudget) {
        Batch states = groups.getStates();
        if (limit == null || limit.count() >= states.rowCount()) {
            return states;
        }
        int aggregateIndex = limit.key().column();
        Batch results = Batch.of(groups.getResults(aggregateIndex));
        List<SortKey> keys = List.of(limit.key().withColumn(0));
        try (TopNBuffer first = new TopNBuffer(
                List.of(plan.outputAggregates().get(aggregateIndex).type()), keys, limit.count(), queryBudget)) {
            first.addRows(results);
            Batch firstResults = first.takeAllRows();
            RowComparator comparator = RowComparator.create(results, firstResults, keys);
            int[] rows = IntStream.range(0, results.rowCount())
                    .filter(row -> comparator.compareRows(row, firstResults.rowCount() - 1) <= 0)
                    .toArray();
            return states.select(rows, rows.length);
        }
    }
}
