package com.sonmar.simulation.system;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A read of one of the {@link Tables}: its rows, or their count and sum for each source.
 *
 * @param startTime the inclusive lower bound of the time column, or null for all rows
 */
record Query(String table, boolean isAggregate, @Nullable Instant startTime) {
    static Query selectRows(String table) {
        return new Query(table, false, null);
    }

    static Query selectTotals(String table, @Nullable Instant startTime) {
        return new Query(table, true, startTime);
    }

    String toSql() {
        String from = " FROM " + table + (startTime == null ? "" : " WHERE created_at >= '" + startTime + "'");
        return isAggregate
                ? "SELECT source, count(*), sum(amount)::bigint" + from + " GROUP BY source"
                : "SELECT id, source, amount, _bucket, _offset" + from;
    }

    boolean includesTime(long epochMicros) {
        return startTime == null || epochMicros >= ChronoUnit.MICROS.between(Instant.EPOCH, startTime);
    }
}
