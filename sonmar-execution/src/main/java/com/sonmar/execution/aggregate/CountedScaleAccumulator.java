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
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sum or the moments of decimals of any scale that may be removed again. The result has the largest scale among the remaining
 * values, so the last state column counts the scales.
 */
final class CountedScaleAccumulator implements Accumulator {
    private final Accumulator sums;
    private final Accumulator maxScales =
            Accumulators.createCountedExtremum(DataType.BIGINT, AggregateFunction.COUNTED_MAX);

    /** {@code sums} is a {@link DecimalSumAccumulator} or an accumulator of {@link DecimalMoments}. */
    CountedScaleAccumulator(Accumulator sums) {
        this.sums = sums;
    }

    @Override
    public void setGroupCount(int groupCount) {
        sums.setGroupCount(groupCount);
        maxScales.setGroupCount(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector values) {
        sums.addValues(groups, values);
        long[] scales = new long[values.size()];
        if (ObjectVector.getDecimals(values) instanceof ObjectVector.Decimals decimals) {
            Arrays.fill(scales, decimals.scale());
        } else {
            Object[] boxed = ((ObjectVector) values).values();
            Arrays.setAll(scales, row -> ((BigDecimal) boxed[row]).scale());
        }
        maxScales.addValues(groups, LongVector.of(scales));
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        sums.mergeStates(groups, states, firstColumn);
        maxScales.mergeStates(groups, states, firstColumn + sums.getStateTypes().size());
    }

    @Override
    public void subtractStates(int[] groups, Batch states, int firstColumn) {
        sums.subtractStates(groups, states, firstColumn);
        maxScales.subtractStates(
                groups, states, firstColumn + sums.getStateTypes().size());
    }

    @Override
    public List<DataType> getStateTypes() {
        return Lists.concatenate(sums.getStateTypes(), maxScales.getStateTypes());
    }

    @Override
    public List<Vector> getStates() {
        return Lists.concatenate(sums.getStates(), maxScales.getStates());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        return Lists.concatenate(sums.selectStates(groups), maxScales.selectStates(groups));
    }

    @Override
    public @Nullable List<Vector> computeOriginalStates(int[] groups) {
        List<Vector> scales = maxScales.computeOriginalStates(groups);
        if (scales == null) {
            return null;
        }
        List<Vector> states = new ArrayList<>(sums.selectStates(groups));
        states.add(setScales(states.removeLast(), (LongVector) scales.getFirst()));
        return states;
    }

    @Override
    public Vector getResults() {
        throw new UnsupportedOperationException("a counted state has results only through computeOriginalStates");
    }

    @Override
    public long getSizeInBytes() {
        return sums.getSizeInBytes() + maxScales.getSizeInBytes();
    }

    @Override
    public @Nullable Totals findTotals() {
        return sums.findTotals();
    }

    private Vector setScales(Vector states, LongVector scales) {
        if (ObjectVector.getDecimals(states) instanceof ObjectVector.Decimals decimals
                && IntStream.range(0, scales.size())
                        .allMatch(row -> scales.isNull(row) || scales.values()[row] == decimals.scale())) {
            return states;
        }
        VectorBuilder rescaled = new VectorBuilder(sums.getStateTypes().getLast(), states.size());
        for (int row = 0; row < states.size(); row++) {
            int scale = (int) scales.values()[row];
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
