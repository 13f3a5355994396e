package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.LongDecimals;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The exact count, sum and sum of squares of wide decimals, and PostgreSQL's formulas for {@code numeric} results. */
final class DecimalMoments implements GroupState {
    private static final long FIXED_BYTES = 128;

    private final AggregateFunction function;
    private long count;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal squareSum = BigDecimal.ZERO;

    DecimalMoments(AggregateFunction function) {
        this.function = function;
    }

    /** Reads a state from which all values with a scale above {@code maxScale} were subtracted, and drops their digits. */
    static DecimalMoments readWithScale(ByteBuffer input, int maxScale) {
        DecimalMoments moments = new DecimalMoments(AggregateFunction.COUNTED_VARIANCE);
        moments.mergeState(input);
        moments.sum = moments.sum.setScale(maxScale, RoundingMode.UNNECESSARY);
        moments.squareSum = moments.squareSum.setScale(2 * maxScale, RoundingMode.UNNECESSARY);
        return moments;
    }

    static BigDecimal computeAverage(BigDecimal sum, long count) {
        return Numerics.divide(sum, BigDecimal.valueOf(count));
    }

    /** Returns the variance or standard deviation, or null for a sample of one value. */
    static @Nullable BigDecimal computeDispersion(
            AggregateFunction function, long count, BigDecimal sum, BigDecimal squareSum) {
        BigDecimal denominator = computeVarianceDenominator(function, count);
        if (denominator.signum() == 0) {
            return null;
        }
        BigDecimal numerator = computeVarianceNumerator(count, sum, squareSum);
        if (numerator.signum() == 0) {
            return BigDecimal.ZERO;
        }
        BigDecimal variance = Numerics.divide(numerator, denominator);
        if (!function.isStandardDeviation()) {
            return variance;
        }
        // The root has the scale of the variance. Truncating beyond that scale does not change the rounding.
        MathContext precision = new MathContext(variance.precision() + variance.scale() + 2, RoundingMode.DOWN);
        return variance.sqrt(precision).setScale(variance.scale(), RoundingMode.HALF_UP);
    }

    static BigDecimal computeVarianceNumerator(long count, BigDecimal sum, BigDecimal squareSum) {
        return squareSum.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(sum));
    }

    static BigDecimal computeVarianceDenominator(AggregateFunction function, long count) {
        boolean isSample = function == AggregateFunction.VAR_SAMP || function == AggregateFunction.STDDEV_SAMP;
        return BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(isSample ? count - 1 : count));
    }

    @Override
    public void addValue(Vector values, int row) {
        BigDecimal value = (BigDecimal) requireNonNull(values.getObject(row));
        count++;
        sum = LongDecimals.addValues(sum, value);
        squareSum = LongDecimals.addValues(squareSum, value.multiply(value));
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        ExactSum rangeSum = new ExactSum();
        ExactSum rangeSquareSum = new ExactSum();
        if (!(ObjectVector.getDecimals(values) instanceof ObjectVector.Decimals decimals)
                || !RangeMoments.tryAddValues(decimals.unscaled(), start, end, rangeSum, rangeSquareSum)) {
            return false;
        }
        count += end - start;
        sum = sum.add(rangeSum.toDecimal().scaleByPowerOfTen(-decimals.scale()));
        squareSum = squareSum.add(rangeSquareSum.toDecimal().scaleByPowerOfTen(-2 * decimals.scale()));
        return true;
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
    }

    @Override
    public boolean isEmpty() {
        return count == 0;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(count);
        BoxedValues.writeValue(output, sum);
        BoxedValues.writeValue(output, squareSum);
    }

    @Override
    public @Nullable Object getResult() {
        return computeDispersion(function, count, sum, squareSum);
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + ObjectVector.estimateSize(sum) + ObjectVector.estimateSize(squareSum);
    }

    private void addState(ByteBuffer input, int sign) {
        count += sign * input.getLong();
        sum = LongDecimals.addValues(sum, BoxedValues.readDecimal(input).multiply(BigDecimal.valueOf(sign)));
        squareSum =
                LongDecimals.addValues(squareSum, BoxedValues.readDecimal(input).multiply(BigDecimal.valueOf(sign)));
    }
}
