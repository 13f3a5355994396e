package com.sonmar.incremental.cube;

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
    private final Cube cube;
    private final CubePlan plan;

    CubeQuery(Cube cube, CubePlan plan) {
        this.cube = cube;
        this.plan = plan;
    }

    /** Returns the fragment's partial states, given the content of each of the plan's segments. */
    Batch run(Fragment fragment, List<NodeContent> contents, long memoryLimitBytes) {
        GroupTable groups = new GroupTable(plan.keyTypes(), plan.outputAggregates());
        FragmentExecutor remainder = new FragmentExecutor(
                plan.stages(),
                new FragmentOutput.Rows(plan.outputs()),
                fragment.context(),
                new MemoryBudget(memoryLimitBytes));
        CubeAggregator aggregator = cube.getAggregator();
        StateBuffer buffer = new StateBuffer(aggregator.getStateTypes(), remainder.createSink());
        for (int index = 0; index < contents.size(); index++) {
            NodeContent content = contents.get(index);
            List<RowSelection> states = new ArrayList<>();
            content.awaitRuns().forEach(run -> run.selectStates(plan.lookup(), states));
            List<RowSelection> rows = content.awaitRows();
            if (!rows.isEmpty()) {
                aggregator.mergeLayers(List.of(), rows).selectStates(null, states);
            }
            buffer.addStates(plan.segments().get(index).start(), states);
        }
        buffer.flush();
        remainder.finish().forEach(groups::mergeStates);
        return fragment.table().isKeyed()
                ? RetractableStates.convertStates(plan, groups.getStates())
                : selectFirstStates(
                        groups, ((FragmentOutput.PartialAggregate) fragment.output()).limit(), memoryLimitBytes);
    }

    private Batch selectFirstStates(
            GroupTable groups, FragmentOutput.@Nullable GroupLimit limit, long memoryLimitBytes) {
        Batch states = groups.getStates();
        if (limit == null || limit.count() >= states.rowCount()) {
            return states;
        }
        int aggregateIndex = limit.key().column();
        Batch results = Batch.of(groups.getResults(aggregateIndex));
        List<SortKey> keys = List.of(limit.key().withColumn(0));
        try (TopNBuffer first = new TopNBuffer(
                List.of(plan.outputAggregates().get(aggregateIndex).type()),
                keys,
                limit.count(),
                new MemoryBudget(memoryLimitBytes))) {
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
