package com.sonmar.benchmark.chaos.history;

import java.util.Locale;

/** The workload's tables. {@code EVENTS} and {@code ORDERS} have the columns of {@link Row}. */
public enum Table {
    EVENTS,
    ORDERS,
    COUNTERS;

    public static final int BUCKET_COUNT = 32;

    private static final String ROW_COLUMNS =
            "write_id bigint NOT NULL, event_time timestamptz NOT NULL, channel integer NOT NULL, amount bigint NOT NULL";

    public String getSqlName() {
        return "chaos_" + name().toLowerCase(Locale.ROOT);
    }

    public String getCreateStatement() {
        String definition = switch (this) {
            case EVENTS ->
                "(id bigint NOT NULL, " + ROW_COLUMNS + ") WITH (bucket_key = 'id', time_column = 'event_time', ";
            case ORDERS -> "(id bigint PRIMARY KEY, " + ROW_COLUMNS + ") WITH (time_column = 'event_time', ";
            case COUNTERS -> "(id bigint PRIMARY KEY, n bigint NOT NULL) WITH (";
        };
        return "CREATE TABLE IF NOT EXISTS " + getSqlName() + " " + definition + "buckets = " + BUCKET_COUNT + ")";
    }
}
