package com.sonmar.functions.numeric;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.IntFunction;

/** Exponentials, logarithms and powers of {@code numeric}, with PostgreSQL 15's result scales. */
public final class NumericMath {
    private static final int GUARD_DIGITS = 25;
    private static final int MAX_EXPONENT = 6000;
    private static final double LOG10_OF_E = Math.log10(Math.E);
    private static final BigDecimal NEAR_ONE = new BigDecimal("0.1");

    private NumericMath() {}

    public static BigDecimal computeExponential(BigDecimal exponent) {
        return roundExponential(_ -> exponent, exponent.doubleValue(), exponent.scale());
    }

    public static BigDecimal computeNaturalLogarithm(BigDecimal number) {
        checkLogarithmArgument(number.signum());
        int scale = Numerics.selectScale(estimateLogarithmWeight(number), number.scale());
        return approximateLogarithm(number, scale + GUARD_DIGITS).setScale(scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal number) {
        checkLogarithmArgument(base.signum());
        checkLogarithmArgument(number.signum());
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        int baseWeight = estimateLogarithmWeight(base);
        int scale = Numerics.selectScale(
                estimateLogarithmWeight(number) - baseWeight, Math.max(base.scale(), number.scale()));
        int workingScale = scale + GUARD_DIGITS + 2 * Math.abs(baseWeight);
        return approximateLogarithm(number, workingScale)
                .divide(approximateLogarithm(base, workingScale), scale, RoundingMode.HALF_UP);
    }

    public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
        checkPowerArguments(base.signum(), exponent.signum(), isInteger);
        if (base.signum() == 0) {
            return (exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO)
                    .setScale(Numerics.selectScale(0, isInteger ? base.scale() : 0));
        }
        // The estimate needs only the leading digits of the logarithm, which are far behind the point for a base near
        // 1.
        int estimateScale = Math.min(base.scale(), GUARD_DIGITS + Math.max(0, -estimateLogarithmWeight(base.abs())));
        double estimate = approximateLogarithm(base.abs(), estimateScale + GUARD_DIGITS)
                .multiply(exponent)
                .doubleValue();
        if (isInteger && exponent.toBigInteger().bitLength() < 30) {
            int scale = Numerics.selectScale(0, base.scale());
            if (estimate * LOG10_OF_E > Numerics.MAX_INTEGER_DIGITS) {
                throw Numerics.createOverflowError(DataType.NUMERIC);
            }
            if (estimate * LOG10_OF_E < -scale - 2) {
                return BigDecimal.ZERO.setScale(scale);
            }
            MathContext digits = new MathContext((int) (estimate * LOG10_OF_E) + scale + GUARD_DIGITS);
            return base.pow(exponent.intValueExact(), digits).setScale(scale, RoundingMode.HALF_UP);
        }
        int exponentDigits = Math.max(exponent.precision() - exponent.scale(), 0);
        BigDecimal magnitude = roundExponential(
                scale ->
                        approximateLogarithm(base.abs(), scale + exponentDigits).multiply(exponent),
                estimate,
                Math.max(base.scale(), exponent.scale()));
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
    }

    /** Throws unless a number with the sign of {@code value} has a logarithm. */
    public static double checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw SqlState.INVALID_ARGUMENT_FOR_LOGARITHM.toException(
                    "cannot take logarithm of %s", value == 0 ? "zero" : "a negative number");
        }
        return value;
    }

    public static void checkPowerArguments(double baseSign, double exponentSign, boolean isIntegerExponent) {
        if (baseSign == 0 && exponentSign < 0) {
            throw SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION.toException(
                    "zero raised to a negative power is undefined");
        }
        if (baseSign < 0 && !isIntegerExponent) {
            throw SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION.toException(
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    /** Returns e to the power of about {@code estimate}; {@code exponent} gives that power to a number of decimal places. */
    private static BigDecimal roundExponential(IntFunction<BigDecimal> exponent, double estimate, int inputScale) {
        if (estimate >= MAX_EXPONENT) {
            throw Numerics.createOverflowError(DataType.NUMERIC);
        }
        int weight = (int) (Math.max(estimate, -MAX_EXPONENT) * LOG10_OF_E);
        int scale = Numerics.selectScale(weight, inputScale);
        if (weight < -scale - 2) {
            return BigDecimal.ZERO.setScale(scale);
        }
        MathContext digits = new MathContext(weight + scale + 2 * GUARD_DIGITS);
        // The Taylor series converges quickly for the halved argument, and squaring undoes each halving.
        int halvingCount = Math.max(Math.getExponent(estimate) + 8, 0);
        BigDecimal reduced = exponent.apply(digits.getPrecision()).divide(BigDecimal.TWO.pow(halvingCount), digits);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = BigDecimal.ONE;
        for (int index = 1; term.signum() != 0; index++) {
            Futures.checkInterrupted();
            term = term.multiply(reduced).divide(BigDecimal.valueOf(index), digits.getPrecision(), RoundingMode.DOWN);
            sum = sum.add(term);
        }
        return sum.pow(1 << halvingCount, digits).setScale(scale, RoundingMode.HALF_UP);
    }

    /** Returns the natural logarithm of a positive number to about {@code scale} decimal places. */
    private static BigDecimal approximateLogarithm(BigDecimal number, int scale) {
        MathContext digits = new MathContext(scale + GUARD_DIGITS);
        BigDecimal reduced = number.round(digits);
        BigDecimal factor = BigDecimal.TWO;
        while (reduced.subtract(BigDecimal.ONE, digits).abs().compareTo(NEAR_ONE) > 0) {
            Futures.checkInterrupted();
            reduced = reduced.sqrt(digits);
            factor = factor.multiply(BigDecimal.TWO);
        }
        // ln(x) = 2 * (z + z^3/3 + z^5/5 + ...), where z = (x - 1) / (x + 1).
        BigDecimal power = reduced.subtract(BigDecimal.ONE).divide(reduced.add(BigDecimal.ONE), digits);
        BigDecimal square = power.multiply(power, digits);
        BigDecimal sum = BigDecimal.ZERO;
        for (int index = 1; power.signum() != 0; index += 2) {
            Futures.checkInterrupted();
            sum = sum.add(power.divide(BigDecimal.valueOf(index), digits), digits);
            power = power.multiply(square).setScale(digits.getPrecision(), RoundingMode.DOWN);
        }
        return sum.multiply(factor, digits);
    }

    /** Returns PostgreSQL's estimate of the decimal exponent of the natural logarithm of {@code number}. */
    private static int estimateLogarithmWeight(BigDecimal number) {
        BigDecimal distance = number.subtract(BigDecimal.ONE);
        if (distance.abs().compareTo(NEAR_ONE) <= 0) {
            return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
        }
        int exponent = 4 * (Numerics.getWeight(number) - 1);
        double leadingDigits = Math.floor(number.scaleByPowerOfTen(-exponent).doubleValue());
        return (int) Math.log10(Math.abs(Math.log(leadingDigits) + exponent / LOG10_OF_E));
    }
}
