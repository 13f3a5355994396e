package com.sonmar.execution.bounds;

import java.util.function.LongUnaryOperator;

/** An inclusive range of longs, in which {@code Long.MIN_VALUE} and {@code Long.MAX_VALUE} are open ends. */
record LongRange(long low, long high) {
    /** About 4,500 years. A time farther from 1970 is treated as an open end, so no arithmetic overflows. */
    static final long MAX_MICROS = 1L << 57;

    /** Maps each closed end whose magnitude is at most {@code maxMagnitude}, and opens the others. */
    LongRange mapEnds(long maxMagnitude, LongUnaryOperator lowMapper, LongUnaryOperator highMapper) {
        return new LongRange(
                low < -maxMagnitude || low > maxMagnitude ? Long.MIN_VALUE : lowMapper.applyAsLong(low),
                high < -maxMagnitude || high > maxMagnitude ? Long.MAX_VALUE : highMapper.applyAsLong(high));
    }

    LongRange shiftEnds(long distance) {
        return mapMicros(low -> low + distance, high -> high + distance);
    }

    LongRange mapMicros(LongUnaryOperator lowMapper, LongUnaryOperator highMapper) {
        return mapEnds(MAX_MICROS, lowMapper, highMapper);
    }
}
