package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.WideStepPermits;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.segment.Segment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Passes the states of a cube's slices through the remaining stages of a plan, which gives the states of its fragment. */
final class CubeQuery {
    private final Cube cube;
    private final CubePlan plan;
    private final GroupTable groups;
    private final Consumer<Batch> remainder;
    private final List<DataType> rowTypes;
    private final List<Batch> buffered = new ArrayList<>();
    private int bufferedRowCount;
    private long readRowCount;

    CubeQuery(Cube cube, CubePlan plan, Fragment fragment, MemoryBudget budget) {
        this.cube = cube;
        this.plan = plan;
        FragmentOutput.PartialAggregate output = (FragmentOutput.PartialAggregate) fragment.output();
        groups = new GroupTable(ColumnMapping.getTypes(output.groupKeys()), output.aggregates());
        rowTypes = Stream.concat(Stream.of(DataType.BIGINT), cube.getLayout().types().stream())
                .toList();
        MemoryBudget.Reservation memory = budget.createReservation();
        remainder = new FragmentExecutor(
                        plan.stages(), new FragmentOutput.Rows(plan.outputs()), fragment.context(), budget, states -> {
                            groups.mergeStates(states);
                            memory.resize(groups.getSizeInBytes());
                        })
                .createSink();
    }

    CacheResult readSlices(SequencedMap<Slice, Cube.Entry> entries) {
        Map<Positions, List<Slice>> slicesByPositions = new LinkedHashMap<>();
        entries.forEach((slice, entry) -> {
            Cube.States states = entry.awaitStates();
            slicesByPositions
                    .computeIfAbsent(states.positions(), _ -> new ArrayList<>())
                    .add(slice);
            Segment.scanRows(
                    states.segments(),
                    cube.getLayout().columns(),
                    plan.dimensionBounds(),
                    rows -> addStates(slice, rows.decodeRows()));
        });
        flushStates();
        return CacheResult.of(CacheOutcome.FROM_CUBE, readRowCount, List.of(groups.getStates()))
                .withWindows(slicesByPositions.entrySet().stream()
                        .map(group -> new ChangeWindow(Slice.uniteTimes(group.getValue()), group.getKey()))
                        .toList());
    }

    private void addStates(Slice slice, Batch states) {
        buffered.add(Batches.appendColumns(
                Batch.of(VectorBuilder.repeat(Value.ofBigint(slice.start()), states.rowCount())), states));
        bufferedRowCount += states.rowCount();
        if (bufferedRowCount >= Batch.TARGET_ROW_COUNT / 2) {
            flushStates();
        }
    }

    private void flushStates() {
        if (!buffered.isEmpty()) {
            WideStepPermits.PROCESS.runStep(() ->
                    Batches.splitRows(Batch.concatenate(rowTypes, buffered)).forEach(remainder));
            readRowCount += bufferedRowCount;
            buffered.clear();
            bufferedRowCount = 0;
        }
    }
}
