package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The exact count, sum and sum of squares of floating-point or 64-bit values. A floating-point result is rounded once,
 * at the end, so it does not depend on the order of the rows.
 */
final class BinaryMoments implements GroupState {
    private static final int FRACTION_BIT_COUNT = 52;
    private static final long FIXED_BYTES = 160;

    private final AggregateFunction function;
    private final DataType valueType;
    private final ExactSum sum = new ExactSum();
    private final ExactSum squareSum = new ExactSum();
    private long count;
    /** A NaN counts as an infinity of each sign, which is also their sum. */
    private long positiveInfinityCount;

    private long negativeInfinityCount;

    BinaryMoments(AggregateFunction function, DataType valueType) {
        this.function = function;
        this.valueType = valueType;
    }

    @Override
    public void addValue(Vector values, int row) {
        count++;
        if (values instanceof LongVector longs) {
            addScaled(longs.values()[row], 0);
            return;
        }
        double value = ((DoubleVector) values).values()[row];
        if (!Double.isFinite(value)) {
            positiveInfinityCount += value < 0 ? 0 : 1;
            negativeInfinityCount += value > 0 ? 0 : 1;
            return;
        }
        long bits = Double.doubleToRawLongBits(value);
        int exponent = Math.getExponent(value);
        long significand = bits & ((1L << FRACTION_BIT_COUNT) - 1);
        if (exponent >= Double.MIN_EXPONENT) {
            significand |= 1L << FRACTION_BIT_COUNT;
        }
        addScaled(bits < 0 ? -significand : significand, Math.max(exponent, Double.MIN_EXPONENT) - FRACTION_BIT_COUNT);
    }

    /** {@code values} has longs. */
    @Override
    public void addWeightedValue(Vector values, int row, long weight) {
        long value = ((LongVector) values).values()[row];
        long lowSquare = value * value;
        count += weight;
        sum.addProduct(value, weight, 0);
        squareSum.addProduct(lowSquare, weight, 0);
        squareSum.addProduct(Math.multiplyHigh(value, value) + (lowSquare < 0 ? 1 : 0), weight, Long.SIZE);
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        if (!RangeMoments.tryAddValues(values, start, end, sum, function.isDispersion() ? squareSum : null)) {
            return false;
        }
        count += end - start;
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
        output.writeLong(positiveInfinityCount);
        output.writeLong(negativeInfinityCount);
        sum.writeSum(output);
        squareSum.writeSum(output);
    }

    @Override
    public @Nullable Object getResult() {
        if (valueType.getRepresentation() == Representation.LONG) {
            return DecimalMoments.computeDispersion(
                    function,
                    count,
                    sum.toDecimal().scaleByPowerOfTen(-valueType.scale()),
                    squareSum.toDecimal().scaleByPowerOfTen(-2 * valueType.scale()));
        }
        if (function.isDispersion()) {
            return computeFloatDispersion();
        }
        if (getNonFiniteSum() != 0) {
            return getNonFiniteSum();
        }
        BigDecimal total = sum.toDecimal();
        if (function == AggregateFunction.AVG) {
            return checkFinite(total.doubleValue()) / count;
        }
        return checkFinite(valueType.kind() == TypeKind.REAL ? total.floatValue() : total.doubleValue());
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + sum.getSizeInBytes() + squareSum.getSizeInBytes();
    }

    private void addState(ByteBuffer input, int sign) {
        count += sign * input.getLong();
        positiveInfinityCount += sign * input.getLong();
        negativeInfinityCount += sign * input.getLong();
        sum.addSum(input, sign);
        squareSum.addSum(input, sign);
    }

    private double getNonFiniteSum() {
        return (positiveInfinityCount == 0 ? 0 : Double.POSITIVE_INFINITY)
                + (negativeInfinityCount == 0 ? 0 : Double.NEGATIVE_INFINITY);
    }

    private void addScaled(long value, int exponent) {
        sum.addScaled(value, exponent);
        if (function.isDispersion()) {
            squareSum.addSquare(value, exponent);
        }
    }

    private @Nullable Double computeFloatDispersion() {
        BigDecimal denominator = DecimalMoments.computeVarianceDenominator(function, count);
        if (denominator.signum() == 0) {
            return null;
        }
        if (getNonFiniteSum() != 0) {
            return Double.NaN;
        }
        BigDecimal numerator = DecimalMoments.computeVarianceNumerator(count, sum.toDecimal(), squareSum.toDecimal());
        double variance = checkFinite(
                numerator.divide(denominator, MathContext.DECIMAL128).doubleValue());
        return function.isStandardDeviation() ? Math.sqrt(variance) : variance;
    }

    private double checkFinite(double result) {
        if (Double.isInfinite(result)) {
            throw new SonmarException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value out of range: overflow in " + function.getId() + "(" + valueType + ")");
        }
        return result;
    }
}
