package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.SelectionReader;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Puts the segment's time before a cube's states, and gathers small selections, because each batch has a fixed cost downstream. */
final class StateBuffer {
    private final SelectionReader reader;
    private final Consumer<Batch> output;
    private final List<RowSelection> small = new ArrayList<>();
    private final VectorBuilder smallTimes = new VectorBuilder(DataType.BIGINT, SelectionReader.MIN_DIRECT_ROW_COUNT);

    StateBuffer(SelectionReader reader, Consumer<Batch> output) {
        this.reader = reader;
        this.output = output;
    }

    void addStates(long segmentStart, List<RowSelection> selections) {
        Long time = segmentStart == Slice.NULL_TIME ? null : segmentStart;
        List<RowSelection> large = new ArrayList<>();
        for (RowSelection selection : selections) {
            if (selection.getRowCount() < SelectionReader.MIN_DIRECT_ROW_COUNT) {
                small.add(selection);
                for (int row = 0; row < selection.getRowCount(); row++) {
                    smallTimes.appendObject(time);
                }
            } else {
                large.add(selection);
            }
        }
        if (!large.isEmpty()) {
            LongVector times = (LongVector) VectorBuilder.repeat(new Value(DataType.BIGINT, time), (int)
                    Math.min(Batch.TARGET_ROW_COUNT, RowSelection.countRows(large)));
            reader.readBatches(
                    large,
                    states -> emitStates(new LongVector(times.values(), times.nulls(), states.rowCount()), states));
        }
    }

    /** Call it once, after the last states. */
    void flush() {
        reader.readBatches(small, states -> emitStates(smallTimes.build(), states));
    }

    private void emitStates(Vector times, Batch states) {
        List<Vector> vectors = new ArrayList<>(states.columns());
        vectors.addFirst(times);
        output.accept(new Batch(vectors, states.rowCount()));
    }
}
