package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link QuantileSketch} whose minimum and maximum are counted, so that values may be removed again. */
final class CountedQuantileSketch implements GroupState {
    private final QuantileSketch sketch;
    private final CountedLongExtremum minimum = new CountedLongExtremum(DataType.DOUBLE, AggregateFunction.COUNTED_MIN);
    private final CountedLongExtremum maximum = new CountedLongExtremum(DataType.DOUBLE, AggregateFunction.COUNTED_MAX);

    CountedQuantileSketch(@Nullable Double fraction) {
        sketch = new QuantileSketch(fraction);
    }

    @Override
    public void addValue(Vector values, int row) {
        minimum.addValue(values, row);
        maximum.addValue(values, row);
        sketch.addValue(values, row);
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        minimum.tryAddRange(values, start, end);
        maximum.tryAddRange(values, start, end);
        sketch.tryAddRange(values, start, end);
        return true;
    }

    @Override
    public void mergeState(ByteBuffer input) {
        minimum.mergeState(input);
        maximum.mergeState(input);
        sketch.mergeState(input);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        minimum.subtractState(input);
        maximum.subtractState(input);
        sketch.subtractBins(input);
    }

    @Override
    public boolean isEmpty() {
        return minimum.isEmpty();
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        minimum.writeState(output);
        maximum.writeState(output);
        sketch.writeState(output);
    }

    @Override
    public boolean isKnown() {
        return minimum.isKnown() && maximum.isKnown();
    }

    @Override
    public void appendOriginalState(VectorBuilder states) {
        updateSketch().appendState(states);
    }

    @Override
    public @Nullable Object getResult() {
        return updateSketch().getResult();
    }

    @Override
    public long getSizeInBytes() {
        return sketch.getSizeInBytes() + minimum.getSizeInBytes() + maximum.getSizeInBytes();
    }

    private QuantileSketch updateSketch() {
        sketch.setExtrema(minimum.getBits(), maximum.getBits());
        return sketch;
    }
}
