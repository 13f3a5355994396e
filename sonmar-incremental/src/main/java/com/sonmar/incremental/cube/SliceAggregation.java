package com.sonmar.incremental.cube;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.TaggedBatch;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Aggregates slices of one length for several cubes in one pass. */
final class SliceAggregation {
    /** A slice with larger states has nearly a group for each row, so the cube would save little. */
    private static final long MAX_TABLE_BYTES = Math.min(32 << 20, HeapLimit.CUBE_SLICE.getBytes());

    private final List<Cube> cubes;
    private final Map<Cube, List<Slice>> slicesByCube;
    private final List<Slice> slices;

    SliceAggregation(SequencedMap<Cube, List<Slice>> slicesByCube) {
        this.slicesByCube = slicesByCube;
        cubes = List.copyOf(slicesByCube.keySet());
        slices = slicesByCube.values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparingLong(Slice::start))
                .toList();
    }

    /** The output for one slice of one cube. */
    record Output(Cube cube, Slice slice, List<TaggedBatch> batches, boolean isOversized) {
        List<Batch> decodeStates() {
            return batches.stream().map(TaggedBatch::decodeRows).toList();
        }
    }

    TimeRanges getTimes() {
        return Slice.uniteTimes(slices);
    }

    Fragment createFragment(TableDefinition table) {
        int timeColumn = requireNonNull(table.timeColumn());
        List<Integer> columns = Stream.concat(
                        Stream.of(timeColumn), cubes.stream().flatMap(cube -> cube.getDefinition().columns().stream()))
                .distinct()
                .toList();
        Expression time = new Expression.ColumnReference(0, table.getColumnType(timeColumn));
        if (table.columns().get(timeColumn).nullable()) {
            time = new Expression.Coalesce(
                    List.of(time, new Expression.Constant(new Value(time.type(), TimeRanges.NULL_TIME))));
        }
        return new Fragment(
                table,
                columns,
                TimeColumn.toBounds(table, getTimes()),
                cubes.getFirst().getDefinition().createContext(),
                List.of(),
                new FragmentOutput.SlicedAggregates(
                        time,
                        slices.stream().mapToLong(Slice::start).toArray(),
                        slices.stream().mapToLong(Slice::end).toArray(),
                        cubes.stream()
                                .map(cube -> describeAggregation(cube, columns))
                                .toList()));
    }

    /** Divides the fragment's output among all requested slices. */
    List<Output> divideOutput(List<Batch> rows) {
        Map<Long, List<TaggedBatch>> batchesByTag =
                rows.stream().map(TaggedBatch::fromRow).collect(Collectors.groupingBy(TaggedBatch::tag));
        List<Output> outputs = new ArrayList<>();
        slicesByCube.forEach((cube, cubeSlices) -> cubeSlices.forEach(slice -> {
            long tag = (long) cubes.indexOf(cube) * slices.size() + findIndex(slice);
            outputs.add(
                    new Output(cube, slice, batchesByTag.getOrDefault(tag, List.of()), batchesByTag.containsKey(~tag)));
        }));
        return outputs;
    }

    private FragmentOutput.SlicedAggregation describeAggregation(Cube cube, List<Integer> columns) {
        CubeDefinition definition = cube.getDefinition();
        return new FragmentOutput.SlicedAggregation(
                definition.columns().stream().map(columns::indexOf).toList(),
                definition.filter(),
                definition.dimensions(),
                definition.aggregates(),
                definition.createContext(),
                requireNonNull(slicesByCube.get(cube)).stream()
                        .mapToInt(this::findIndex)
                        .sorted()
                        .toArray(),
                MAX_TABLE_BYTES);
    }

    private int findIndex(Slice slice) {
        return Collections.binarySearch(slices, slice, Comparator.comparingLong(Slice::start));
    }
}
