package com.sonmar.common.schema;

import com.sonmar.common.type.Value;

/** The values from {@code low} to {@code high}, both inclusive. A bound whose object is null is open. */
public record ValueRange(Value low, Value high) {
    /** Returns whether the range shares a value with {@code [min, max]}, which are boxed values of the same type. */
    public boolean overlaps(Object min, Object max) {
        Object lowest = low.object();
        Object highest = high.object();
        return (lowest == null || Value.compare(lowest, max) <= 0)
                && (highest == null || Value.compare(highest, min) >= 0);
    }
}
