package com.sonmar.execution.aggregate;

import com.sonmar.execution.plan.AggregateCall;
import java.util.Locale;

/** The aggregate functions. The ID in {@link AggregateCall#function} is the name in lower case. */
public enum AggregateFunction {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    BOOL_AND,
    BOOL_OR,
    VAR_SAMP,
    VAR_POP,
    STDDEV_SAMP,
    STDDEV_POP,
    APPROX_COUNT_DISTINCT,
    APPROX_PERCENTILE,
    PERCENTILE_CONT,
    PERCENTILE_DISC,
    /** This and the following exist only in a {@link RetractableAggregation}. SQL has no name for them. */
    COUNTED_MIN,
    COUNTED_MAX,
    COUNTED_SUM,
    COUNTED_VARIANCE,
    COUNTED_DISTINCT,
    COUNTED_PERCENTILE,
    TOP_ROWS;

    private final String id = name().toLowerCase(Locale.ROOT);

    public static AggregateFunction forCall(AggregateCall call) {
        return valueOf(call.function().toUpperCase(Locale.ROOT));
    }

    public String getId() {
        return id;
    }

    /** Returns whether SQL writes the first argument in a WITHIN GROUP clause. */
    public boolean isOrderedSet() {
        return this == PERCENTILE_CONT || this == PERCENTILE_DISC;
    }

    boolean isCounted() {
        return compareTo(COUNTED_MIN) >= 0;
    }

    boolean isDispersion() {
        return this == VAR_SAMP || this == VAR_POP || isStandardDeviation();
    }

    boolean isStandardDeviation() {
        return this == STDDEV_SAMP || this == STDDEV_POP;
    }
}
