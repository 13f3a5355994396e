package com.sonmar.functions.format;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import java.util.List;

/** Bounds an array that is parsed or formatted. An element may have two bytes in the input, and a hundred on the heap. */
public final class ArrayLimit {
    private static final long MAX_ELEMENT_COUNT = HeapLimit.PARSED_ARRAY.getBytes() / 128;

    private ArrayLimit() {}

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
        if (digitCount > Math.max(ExponentLimit.MAX_ADDED_DIGIT_COUNT, HeapLimit.COMPUTED_ROW.getBytes() / 4)) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the numbers of the array have over %d decimals, which is too many for this node's heap",
                    digitCount);
        }
    }
}
