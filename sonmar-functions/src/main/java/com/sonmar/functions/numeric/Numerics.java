package com.sonmar.functions.numeric;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.LongDecimals;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** The ranges of the exact number types, and PostgreSQL's rules for the values and display scales of {@code numeric}. */
public final class Numerics {
    public static final int MAX_SCALE = 16_383;

    /** The column type that CREATE TABLE AS gives a value whose decimals depend on the data. See journal/stored-quotients.md. */
    public static final DataType STORED_QUOTIENT_TYPE = DataType.ofNumeric(38, 18);

    public static final int MAX_INTEGER_DIGITS = 131_072;
    private static final int MAX_RESULT_SCALE = 1000;
    public static final int MIN_SIGNIFICANT_DIGITS = 16;
    /** PostgreSQL stores a numeric in base 10,000, and its scale rules count in those digits. */
    public static final int GROUP_DIGITS = 4;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(19).toArray();
    private static final Pattern SYNTAX = Pattern.compile("[+-]?+(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?+\\d++)?+");
    private static final Pattern NON_FINITE = Pattern.compile("nan|[+-]?inf(?:inity)?", Pattern.CASE_INSENSITIVE);

    private Numerics() {}

    /** Returns 10 to the power of {@code exponent}, which is 0 to 18. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static boolean isInteger(TypeKind kind) {
        return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
    }

    public static boolean isExact(TypeKind kind) {
        return isInteger(kind) || kind == TypeKind.NUMERIC;
    }

    /** Returns whether {@code text} is a decimal number with an optional exponent. */
    public static boolean isDecimalSyntax(String text) {
        return isPlainDecimal(text) || SYNTAX.matcher(text).matches();
    }

    /** Recognizes digits with at most one point after the first, which spares most numbers the regular expression. */
    private static boolean isPlainDecimal(String text) {
        int pointIndex = text.indexOf('.', 1);
        for (int index = 0; index < text.length(); index++) {
            if (index != pointIndex && (text.charAt(index) < '0' || text.charAt(index) > '9')) {
                return false;
            }
        }
        return !text.isEmpty();
    }

    /** Returns the highest unscaled value of an exact type that is held in longs. */
    public static long getMaximum(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case NUMERIC -> POWERS_OF_TEN[type.precision()] - 1;
            default -> Long.MAX_VALUE;
        };
    }

    /** Returns the lowest unscaled value of an exact type that is held in longs. */
    public static long getMinimum(DataType type) {
        return type.kind() == TypeKind.NUMERIC ? -getMaximum(type) : -getMaximum(type) - 1;
    }

    /** Returns the narrowest numeric type that holds every value of {@code type}. */
    public static DataType toNumericType(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> DataType.ofNumeric(5, 0);
            case INTEGER -> DataType.ofNumeric(10, 0);
            case NUMERIC -> type;
            default -> DataType.NUMERIC;
        };
    }

    /** Returns {@code numeric(precision, scale)} if that is held in longs, and otherwise the unconstrained type. */
    public static DataType deriveType(int precision, int scale) {
        return precision <= DataType.MAX_LONG_PRECISION ? DataType.ofNumeric(precision, scale) : DataType.NUMERIC;
    }

    /** Returns {@code number} as a value of the narrowest numeric type that has its display scale. */
    public static Value toNarrowestValue(BigDecimal number) {
        DataType type = deriveType(Math.max(number.precision(), number.scale()), number.scale());
        return new Value(type, fit(number, type));
    }

    /** Returns the number that {@code value}, a boxed value of the exact {@code type}, stands for. */
    public static BigDecimal toBigDecimal(DataType type, Object value) {
        return value instanceof Long unscaled ? BigDecimal.valueOf(unscaled, type.scale()) : (BigDecimal) value;
    }

    /** Rounds {@code number} to the scale of the exact {@code type}, checks its range, and returns it boxed. */
    public static Object fit(BigDecimal number, DataType type) {
        if (type.equals(DataType.NUMERIC)) {
            return normalize(number);
        }
        BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
        if (type.refusesRounding() && rounded.compareTo(number) != 0) {
            throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException(
                    "value %.100s has more decimals than the type %s that CREATE TABLE AS derived; round it, or declare the column's type",
                    number, type);
        }
        if (type.kind() == TypeKind.NUMERIC && rounded.precision() > type.precision()) {
            throw createOverflowError(type);
        }
        if (type.getRepresentation() == Representation.OBJECT) {
            return rounded;
        }
        BigInteger unscaled = rounded.unscaledValue();
        if (unscaled.bitLength() >= Long.SIZE) {
            throw createOverflowError(type);
        }
        return checkRange(unscaled.longValue(), type);
    }

    /** Returns {@code unscaled} if {@code type} holds it. */
    public static long checkRange(long unscaled, DataType type) {
        if (unscaled < getMinimum(type) || unscaled > getMaximum(type)) {
            throw createOverflowError(type);
        }
        return unscaled;
    }

    /** Returns {@code number} with a scale that is not negative, if PostgreSQL's format holds it. */
    public static BigDecimal normalize(BigDecimal number) {
        if (number.scale() > MAX_SCALE
                || (number.signum() != 0
                        && (long) LongDecimals.getPrecision(number) - number.scale() > MAX_INTEGER_DIGITS)) {
            throw createOverflowError(DataType.NUMERIC);
        }
        return number.scale() < 0 ? number.setScale(0) : number;
    }

    /** Parses the input syntax of {@code numeric}, without surrounding white space. */
    public static BigDecimal parse(String text) {
        if (!isDecimalSyntax(text)) {
            throw NON_FINITE.matcher(text).matches()
                    ? createNonFiniteError(text)
                    : SqlState.INVALID_TEXT_REPRESENTATION.toException(
                            "invalid input syntax for type numeric: \"%s\"", text);
        }
        if (text.length() > MAX_INTEGER_DIGITS + MAX_SCALE + 2) {
            throw createOverflowError(DataType.NUMERIC);
        }
        try {
            return normalize(new BigDecimal(text));
        } catch (NumberFormatException exponentOverflow) {
            throw createOverflowError(DataType.NUMERIC);
        }
    }

    /** Divides by the positive {@code divisor}, and rounds a half away from zero. */
    public static long divideRounding(long dividend, long divisor) {
        long remainder = Math.abs(dividend % divisor);
        return dividend / divisor + (remainder >= divisor - remainder ? Long.signum(dividend) : 0);
    }

    /** Divides, with at least 16 significant digits and no fewer decimal places than either operand. */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        int weight = getWeight(dividend) - getWeight(divisor);
        if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
            weight--;
        }
        int scale = selectScale(weight * GROUP_DIGITS, Math.max(dividend.scale(), divisor.scale()));
        return normalize(LongDecimals.divideValues(dividend, divisor, scale, RoundingMode.HALF_UP));
    }

    public static BigDecimal sqrt(BigDecimal number) {
        if (number.signum() < 0) {
            throw createNegativeRootError();
        }
        int scale = selectScale((getWeight(number) + 1) * GROUP_DIGITS / 2 - 1, number.scale());
        int digits = Math.max(number.precision() - number.scale(), 0) / 2 + scale + 3;
        return number.sqrt(new MathContext(digits, RoundingMode.DOWN)).setScale(scale, RoundingMode.HALF_UP);
    }

    public static SonmarException createOverflowError(DataType type) {
        if (type.kind() != TypeKind.NUMERIC) {
            return SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("%s out of range", type);
        }
        return type.precision() == 0
                ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException("value overflows numeric format")
                : SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException(
                        "numeric field overflow: a field with precision %d, scale %d must round to an absolute value less than 10^%d",
                        type.precision(), type.scale(), type.precision() - type.scale());
    }

    public static SonmarException createDivisionByZeroError() {
        return SqlState.DIVISION_BY_ZERO.toException("division by zero");
    }

    public static SonmarException createNegativeRootError() {
        return SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION.toException("cannot take square root of a negative number");
    }

    public static SonmarException createNonFiniteError(String text) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "numeric value \"%s\" is not supported: it is not finite", text);
    }

    /** Returns the scale of an inexact result whose leading digit has about the decimal exponent {@code weight}. */
    static int selectScale(int weight, int inputScale) {
        return Math.clamp(Math.max(MIN_SIGNIFICANT_DIGITS - weight, inputScale), 0, MAX_RESULT_SCALE);
    }

    /** Returns the base-10,000 exponent of the leading digit group. */
    static int getWeight(BigDecimal number) {
        return number.signum() == 0
                ? 0
                : Math.floorDiv(LongDecimals.getPrecision(number) - number.scale() - 1, GROUP_DIGITS);
    }

    private static int getLeadingGroup(BigDecimal number) {
        BigDecimal shifted = number.abs().scaleByPowerOfTen(-getWeight(number) * GROUP_DIGITS);
        return LongDecimals.divideValues(shifted, BigDecimal.ONE, 0, RoundingMode.DOWN)
                .intValue();
    }
}
