package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.Lists;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sum or the moments of decimals of any scale that may be removed again. The result has the largest scale among the remaining
 * values, so the last state column counts the scales.
 */
final class CountedScaleAccumulator implements Accumulator {
    private final Accumulator sums;
    private final ScaleCounts scales = new ScaleCounts();

    /** {@code sums} is a {@link DecimalSumAccumulator} or an accumulator of {@link DecimalMoments}. */
    CountedScaleAccumulator(Accumulator sums) {
        this.sums = sums;
    }

    @Override
    public void setGroupCount(int groupCount) {
        sums.setGroupCount(groupCount);
        scales.setGroupCount(groupCount);
    }

    @Override
    public void addValues(RowGroups groups, Vector values) {
        sums.addValues(groups, values);
        scales.addValues(groups, values);
    }

    @Override
    public void addWeightedValues(int[] groups, Vector values, long[] weights) {
        sums.addWeightedValues(groups, values, weights);
        scales.addWeightedValues(groups, values, weights);
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        sums.mergeStates(groups, states, firstColumn);
        scales.addStates(
                groups, states.getColumn(firstColumn + sums.getStateTypes().size()), 1);
    }

    @Override
    public void subtractStates(int[] groups, Batch states, int firstColumn) {
        sums.subtractStates(groups, states, firstColumn);
        scales.addStates(
                groups, states.getColumn(firstColumn + sums.getStateTypes().size()), -1);
    }

    @Override
    public List<DataType> getStateTypes() {
        return Lists.concatenate(sums.getStateTypes(), List.of(DataType.BYTEA));
    }

    @Override
    public List<Vector> getStates() {
        return Lists.concatenate(sums.getStates(), List.of(scales.getStates()));
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        return Lists.concatenate(sums.selectStates(groups), List.of(scales.selectStates(groups)));
    }

    @Override
    public List<Vector> computeOriginalStates(int[] groups) {
        List<Vector> states = new ArrayList<>(sums.selectStates(groups));
        states.add(setScales(states.removeLast(), scales.findMaxScales(groups)));
        return states;
    }

    @Override
    public Vector getResults() {
        throw new UnsupportedOperationException("a counted state has results only through computeOriginalStates");
    }

    @Override
    public long getSizeInBytes() {
        return sums.getSizeInBytes() + scales.getSizeInBytes();
    }

    @Override
    public @Nullable Totals findTotals() {
        return sums.findTotals();
    }

    private Vector setScales(Vector states, LongVector maxScales) {
        if (ObjectVector.getDecimals(states) instanceof ObjectVector.Decimals decimals
                && IntStream.range(0, maxScales.size())
                        .allMatch(row -> maxScales.isNull(row) || maxScales.values()[row] == decimals.scale())) {
            return states;
        }
        VectorBuilder rescaled = new VectorBuilder(sums.getStateTypes().getLast(), states.size());
        for (int row = 0; row < states.size(); row++) {
            int scale = (int) maxScales.values()[row];
            switch (states.getObject(row)) {
                case BigDecimal sum -> rescaled.appendObject(sum.setScale(scale, RoundingMode.UNNECESSARY));
                case ByteString moments ->
                    DecimalMoments.readWithScale(ByteBuffer.wrap(moments.bytes()), scale)
                            .appendState(rescaled);
                case null, default -> rescaled.appendNull();
            }
        }
        return rescaled.build();
    }
}
