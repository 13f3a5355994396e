package com.sonmar.functions.format;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;

/** Bounds an array that is parsed. An element may have two bytes in the input, and a hundred on the heap. */
final class ArrayLimit {
    private static final long MAX_ELEMENT_COUNT = HeapLimit.PARSED_ARRAY.getBytes() / 128;

    private ArrayLimit() {}

    static void checkElementCount(int elementCount) {
        if (elementCount > MAX_ELEMENT_COUNT) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the array has more than %d elements, which is the limit for this node's heap", MAX_ELEMENT_COUNT);
        }
    }
}
