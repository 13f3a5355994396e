package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Puts the segment's time before a cube's states, and gathers small batches, because each batch has a fixed cost downstream. */
final class StateBuffer {
    private static final int MIN_DIRECT_ROW_COUNT = 128;

    private final List<VectorBuilder> builders = new ArrayList<>();
    private final Consumer<Batch> output;

    StateBuffer(List<DataType> stateTypes, Consumer<Batch> output) {
        this.output = output;
        builders.add(new VectorBuilder(DataType.BIGINT, MIN_DIRECT_ROW_COUNT));
        stateTypes.forEach(type -> builders.add(new VectorBuilder(type, MIN_DIRECT_ROW_COUNT)));
    }

    void addStates(long time, Batch states) {
        if (states.rowCount() == 0) {
            return;
        }
        List<Vector> columns = new ArrayList<>(builders.size());
        columns.add(VectorBuilder.repeat(
                new Value(DataType.BIGINT, time == Slice.NULL_TIME ? null : time), states.rowCount()));
        columns.addAll(states.columns());
        if (states.rowCount() >= MIN_DIRECT_ROW_COUNT) {
            output.accept(new Batch(columns, states.rowCount()));
            return;
        }
        for (int column = 0; column < columns.size(); column++) {
            builders.get(column).appendAll(columns.get(column));
        }
    }

    /** Call it once, after the last states. */
    void flush() {
        output.accept(new Batch(
                builders.stream().map(VectorBuilder::build).toList(),
                builders.getFirst().size()));
    }
}
