package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Puts the segment's time before a cube's states, and gathers small selections, because each batch has a fixed cost downstream. */
final class StateBuffer {
    private final List<DataType> stateTypes;
    private final List<Integer> columns;
    private final Consumer<Batch> output;
    private final List<RowSelection> small = new ArrayList<>();
    private final VectorBuilder smallTimes = new VectorBuilder(DataType.BIGINT, RowSelection.MIN_DIRECT_ROW_COUNT);

    StateBuffer(List<DataType> stateTypes, Consumer<Batch> output) {
        this.stateTypes = stateTypes;
        this.output = output;
        columns = IntStream.range(0, stateTypes.size()).boxed().toList();
    }

    void addStates(long segmentStart, List<RowSelection> selections) {
        Long time = segmentStart == Slice.NULL_TIME ? null : segmentStart;
        for (RowSelection selection : selections) {
            if (selection.getRowCount() < RowSelection.MIN_DIRECT_ROW_COUNT) {
                small.add(selection);
                for (int row = 0; row < selection.getRowCount(); row++) {
                    smallTimes.appendObject(time);
                }
            } else {
                RowSelection.forEachBatch(
                        List.of(selection),
                        columns,
                        stateTypes,
                        states -> emitStates(
                                VectorBuilder.repeat(new Value(DataType.BIGINT, time), states.rowCount()), states));
            }
        }
    }

    /** Call it once, after the last states. */
    void flush() {
        RowSelection.forEachBatch(small, columns, stateTypes, states -> emitStates(smallTimes.build(), states));
    }

    private void emitStates(Vector times, Batch states) {
        List<Vector> vectors = new ArrayList<>(states.columns());
        vectors.addFirst(times);
        output.accept(new Batch(vectors, states.rowCount()));
    }
}
