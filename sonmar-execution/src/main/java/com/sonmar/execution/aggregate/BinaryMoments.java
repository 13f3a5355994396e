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
    /** The sum of the infinite and NaN values, which is associative; 0 if there are none. */
    private double nonFiniteSum;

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
            nonFiniteSum += value;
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

    @Override
    public void mergeState(ByteBuffer input) {
        count += input.getLong();
        nonFiniteSum += input.getDouble();
        sum.mergeSum(input);
        squareSum.mergeSum(input);
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(count);
        output.writeDouble(nonFiniteSum);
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
        if (nonFiniteSum != 0) {
            return nonFiniteSum;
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
        if (nonFiniteSum != 0) {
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
