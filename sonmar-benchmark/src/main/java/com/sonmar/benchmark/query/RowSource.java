package com.sonmar.benchmark.query;

import java.util.List;

/**
 * How a query reads its table. Each subquery holds all of its events in memory, and has the same count, revenue and units as
 * they do, so the model checks its answer like any other.
 */
public enum RowSource {
    TABLE("%s"),
    /** Each event takes the amount of its customer's previous one, and the last one also keeps its own. */
    WINDOW("""
            (SELECT event_time, quantity,
                coalesce(lag(amount) OVER w, 0) + CASE WHEN lead(amount) OVER w IS NULL THEN amount ELSE 0 END AS amount
            FROM %s f WHERE %s WINDOW w AS (PARTITION BY customer_id ORDER BY event_time))"""),
    AGGREGATION("""
            (SELECT max(event_time) AS event_time, max(quantity) AS quantity, max(amount) AS amount
            FROM %s f WHERE %s GROUP BY event_id)"""),
    SELF_JOIN("""
            (SELECT a.event_time, a.quantity, b.amount
            FROM (SELECT * FROM %1$s f WHERE %2$s) a JOIN (SELECT * FROM %1$s f WHERE %2$s) b USING (event_id))""");

    private final String sqlFormat;

    RowSource(String sqlFormat) {
        this.sqlFormat = sqlFormat;
    }

    String toSql(String tableName, List<String> predicates) {
        return this == TABLE ? tableName : sqlFormat.formatted(tableName, String.join(" AND ", predicates));
    }
}
