package com.sonmar.benchmark.query;

import java.util.Locale;

/** The classes that latency is reported by, each with its percentage of the standard and of the varied workload's panels. */
public enum QueryClass {
    SLIDING_WINDOW(25, 18),
    TIME_SERIES(20, 17),
    CALENDAR_WINDOW(0, 8),
    DENSE_TRAILING_EDGE(0, 2),
    PERIOD_COMPARISON(0, 8),
    HOLIDAY_COMPARISON(15, 7),
    KEYED_AGGREGATE(15, 14),
    TOP_N(10, 8),
    DIMENSION_JOIN(5, 7),
    APPROXIMATE(5, 3),
    EXACT_DISTINCT_COUNT(0, 2),
    EXACT_PERCENTILE(0, 1),
    LATEST_ROWS(0, 2),
    KEY_LOOKUP(5, 3),
    /** This and the next five are equal parts of the retail mix. */
    TOP_ROWS(0, 0),
    CHANGING_JOIN(0, 0),
    SEMI_JOIN(0, 0),
    AGEING(0, 0),
    NESTED_AGGREGATE(0, 0),
    SEQUENCE(0, 0),
    AD_HOC(0, 0);

    private final int percentage;
    private final int variedPercentage;

    QueryClass(int percentage, int variedPercentage) {
        this.percentage = percentage;
        this.variedPercentage = variedPercentage;
    }

    public int getVariedPercentage() {
        return variedPercentage;
    }

    public int getPercentage() {
        return percentage;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
