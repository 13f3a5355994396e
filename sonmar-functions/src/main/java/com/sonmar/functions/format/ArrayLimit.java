package com.sonmar.functions.format;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds one array that is parsed or formatted. An element may have two bytes in the input, and a hundred on the heap. */
public final class ArrayLimit {
    private static final long MAX_ELEMENT_COUNT = HeapLimit.PARSED_ARRAY.getBytes() / 128;

    /** The size of a row. An exponent of a few bytes stands for up to 131,071 digits. */
    private static final long MAX_ADDED_DIGIT_COUNT = 8 << 20;

    /** What any element may add. */
    private static final int FREE_DIGIT_COUNT = 64;

    private long addedDigitCount;

    ArrayLimit() {}

    static void checkElementCount(int elementCount) {
        if (elementCount > MAX_ELEMENT_COUNT) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the array has more than %d elements, which is the limit for this node's heap", MAX_ELEMENT_COUNT);
        }
    }

    /** Throws SQLSTATE 53200 if the heap has no room for the decimals of {@code elements}, which release 0.4.0 stored without a limit. */
    public static void checkFractions(List<?> elements) {
        long digitCount =
                elements.stream().mapToLong(ObjectVector::countLongFraction).sum();
        if (digitCount > Math.max(MAX_ADDED_DIGIT_COUNT, HeapLimit.COMPUTED_ROW.getBytes() / 4)) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the numbers of the array have over %d decimals, which is too many for this node's heap",
                    digitCount);
        }
    }

    /** Returns {@code element}, which was parsed from {@code inputLength} bytes, unless the numbers so far are too long without exponents. */
    @Nullable
    Object addElement(@Nullable Object element, int inputLength) {
        if (element instanceof BigDecimal number) {
            // A byte of the binary format has two digits.
            addedDigitCount +=
                    Math.max(0, Math.max(number.precision(), number.scale()) - 2L * inputLength - FREE_DIGIT_COUNT);
            if (addedDigitCount > MAX_ADDED_DIGIT_COUNT) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the exponents of the array's numbers stand for more than %d digits", MAX_ADDED_DIGIT_COUNT);
            }
        }
        return element;
    }
}
