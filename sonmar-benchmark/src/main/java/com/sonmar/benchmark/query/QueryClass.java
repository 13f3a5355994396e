package com.sonmar.benchmark.query;

import java.util.Locale;

/** The classes that latency is reported by, each with its percentage of the dashboards' panels. */
public enum QueryClass {
    SLIDING_WINDOW(25),
    TIME_SERIES(20),
    HOLIDAY_COMPARISON(15),
    KEYED_AGGREGATE(15),
    TOP_N(10),
    DIMENSION_JOIN(5),
    APPROXIMATE(5),
    KEY_LOOKUP(5),
    AD_HOC(0);

    private final int percentage;

    QueryClass(int percentage) {
        this.percentage = percentage;
    }

    public int getPercentage() {
        return percentage;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
