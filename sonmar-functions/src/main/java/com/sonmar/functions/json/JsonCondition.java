package com.sonmar.functions.json;

import com.sonmar.functions.format.Jsonb;

/** A predicate of a JSON path. */
@FunctionalInterface
interface JsonCondition {
    /** AND is the minimum in this order, and OR the maximum. */
    enum Truth {
        FALSE,
        UNKNOWN,
        TRUE;

        static Truth of(boolean value) {
            return value ? TRUE : FALSE;
        }

        Truth negate() {
            return this == UNKNOWN ? UNKNOWN : of(this == FALSE);
        }

        Object toItem() {
            return this == UNKNOWN ? Jsonb.NULL : Boolean.valueOf(this == TRUE);
        }
    }

    Truth evaluate(JsonPath.Context context, Object current);
}
