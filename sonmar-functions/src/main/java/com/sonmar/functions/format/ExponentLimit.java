package com.sonmar.functions.format;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the digits that the exponents of one array, SQL text or list of parameters stand for. A few bytes become up to 131,072 digits,
 * which no reservation for the input covers. The methods throw SQLSTATE 54000 beyond the limit.
 */
public final class ExponentLimit {
    /** The size of a row. */
    static final long MAX_ADDED_DIGIT_COUNT = 8 << 20;

    /** What any number may add: the range of {@code double precision}. */
    private static final int FREE_DIGIT_COUNT = 324;

    private static final Pattern POSITIVE_EXPONENT = Pattern.compile("[eE]\\+?+(\\d++)");

    private long addedDigitCount;

    /** Counts the integer digits of the numbers in {@code text}, before they are parsed. */
    public void addText(String text) {
        if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
            for (Matcher exponent = POSITIVE_EXPONENT.matcher(text); exponent.find(); ) {
                addDigits((long) Math.min(Double.parseDouble(exponent.group(1)), Numerics.MAX_INTEGER_DIGITS));
            }
        }
    }

    /** Counts the numbers of {@code value}, which was parsed from {@code inputLength} bytes, and returns it. */
    public @Nullable Object addValue(@Nullable Object value, int inputLength) {
        // A byte of the binary format has two digits.
        addDigits(countDigits(value) - 2L * inputLength);
        return value;
    }

    /** The elements of an array keep what each may add. */
    private static long countDigits(@Nullable Object value) {
        return switch (value) {
            case BigDecimal number -> Math.max(number.precision(), number.scale());
            case List<?> elements ->
                elements.stream()
                        .mapToLong(element -> Math.max(0, countDigits(element) - FREE_DIGIT_COUNT))
                        .sum();
            case null, default -> 0;
        };
    }

    private void addDigits(long digitCount) {
        addedDigitCount += Math.max(0, digitCount - FREE_DIGIT_COUNT);
        if (addedDigitCount > MAX_ADDED_DIGIT_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "the exponents of the numbers stand for more than %d digits", MAX_ADDED_DIGIT_COUNT);
        }
    }
}
