package com.sonmar.functions.format;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The text of integers, numerics and floating-point numbers. */
final class NumberText {
    /** The result of {@link #parsePlain} for input that needs the general parser. */
    static final long NO_MATCH = Long.MIN_VALUE;

    private static final DataType EXACT_DOUBLE_TYPE = DataType.ofNumeric(15, 6);
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
    private static final Pattern ZERO = Pattern.compile("[+-]?[0.]*+(?:[eE].*)?");

    private NumberText() {}

    /** Returns the unscaled value of a short decimal that {@code type}, an exact type, holds without rounding. */
    static long parsePlain(DataType type, byte[] data, int start, int end) {
        boolean isNegative = start < end && data[start] == '-';
        long unscaled = 0;
        int digitCount = 0;
        int pointIndex = -1;
        for (int i = isNegative ? start + 1 : start; i < end; i++) {
            int digit = data[i] - '0';
            if (digit >= 0 && digit <= 9) {
                unscaled = unscaled * 10 + digit;
                digitCount++;
            } else if (data[i] == '.' && pointIndex < 0 && type.kind() == TypeKind.NUMERIC) {
                pointIndex = i;
            } else {
                return NO_MATCH;
            }
        }
        int paddingCount = type.scale() - (pointIndex < 0 ? 0 : end - pointIndex - 1);
        if (digitCount == 0 || paddingCount < 0 || digitCount + paddingCount > DataType.MAX_LONG_PRECISION + 1) {
            return NO_MATCH;
        }
        // 19 digits fit in 64 bits, so an overflow shows as a negative number.
        unscaled *= Numerics.getPowerOfTen(paddingCount);
        if (unscaled < 0 || unscaled > Numerics.getMaximum(type)) {
            return NO_MATCH;
        }
        return isNegative ? -unscaled : unscaled;
    }

    /** Returns the double nearest to a decimal of up to 15 digits, 9 of them before the point; NaN for other text. */
    static double parsePlainDouble(byte[] data, int start, int end) {
        long unscaled = parsePlain(EXACT_DOUBLE_TYPE, data, start, end);
        // The quotient of two exact doubles is correctly rounded. A zero has lost its sign.
        return unscaled == NO_MATCH || (unscaled == 0 && data[start] == '-')
                ? Double.NaN
                : unscaled / (double) Numerics.getPowerOfTen(EXACT_DOUBLE_TYPE.scale());
    }

    static long parseInteger(DataType type, String text) {
        String digits = text.trim();
        if (!INTEGER.matcher(digits).matches()) {
            throw TextFormat.createSyntaxError(type, text);
        }
        Long value = Longs.tryParse(digits.startsWith("+") ? digits.substring(1) : digits);
        if (value == null || value < Numerics.getMinimum(type) || value > Numerics.getMaximum(type)) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException(
                    "value \"%s\" is out of range for type %s", text, type);
        }
        return value;
    }

    static double parseFloatingPoint(DataType type, String text) {
        String number = text.trim();
        if (!Numerics.isDecimalSyntax(number)) {
            return switch (number.toLowerCase(Locale.ROOT)) {
                case "nan", "+nan", "-nan" -> Double.NaN;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw TextFormat.createSyntaxError(type, text);
            };
        }
        double value = type.kind() == TypeKind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
        if (Double.isInfinite(value) || (value == 0 && !ZERO.matcher(number).matches())) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("\"%s\" is out of range for type %s", text, type);
        }
        return value;
    }

    /** Writes {@code unscaled} with {@code scale} decimal places. */
    static void writeDecimal(long unscaled, int scale, ByteOutput output) {
        if (unscaled < 0) {
            output.writeByte('-');
        }
        int start = output.size();
        long remaining = unscaled;
        for (int digitCount = 0; remaining != 0 || digitCount <= scale; digitCount++) {
            if (digitCount == scale && scale > 0) {
                output.writeByte('.');
            }
            output.writeByte('0' + (int) Math.abs(remaining % 10));
            remaining /= 10;
        }
        Bytes.reverse(output.getBytes(), start, output.size());
    }

    /** Returns the shortest decimal that reads back as {@code value}, in PostgreSQL's notation. */
    static String formatFloatingPoint(TypeKind kind, double value) {
        if (!Double.isFinite(value) || value == 0) {
            return Double.toString(value).replace(".0", "");
        }
        BigDecimal shortest =
                findShortestDecimal(kind == TypeKind.REAL, Math.abs(value)).stripTrailingZeros();
        String sign = value < 0 ? "-" : "";
        int exponent = shortest.precision() - shortest.scale() - 1;
        if (exponent >= -4 && exponent < (kind == TypeKind.REAL ? 6 : 15)) {
            return sign + shortest.toPlainString();
        }
        return sign
                + shortest.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /**
     * The JDK's result is PostgreSQL's, except that the JDK prints at least two digits of a subnormal number and accepts
     * a decimal halfway between two floating-point numbers, which only large integers can be.
     */
    private static BigDecimal findShortestDecimal(boolean isReal, double value) {
        double gapAbove = isReal ? Math.ulp((float) value) : Math.ulp(value);
        if (gapAbove <= 1 && value >= (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
            return new BigDecimal(isReal ? Float.toString((float) value) : Double.toString(value));
        }
        double gapBelow = value - (isReal ? Math.nextDown((float) value) : Math.nextDown(value));
        BigDecimal exact = new BigDecimal(value);
        for (int precision = 1; ; precision++) {
            for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
                BigDecimal candidate = exact.round(new MathContext(precision, mode));
                BigDecimal error = candidate.subtract(exact).multiply(BigDecimal.TWO);
                if (error.abs().compareTo(new BigDecimal(error.signum() > 0 ? gapAbove : gapBelow)) < 0) {
                    return candidate;
                }
            }
        }
    }
}
