package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Table;
import java.util.Locale;

/** An aggregate of a panel. In its SQL, {@code %s} is the table's money column. */
public enum Measure {
    ROW_COUNT("count(*)"),
    REVENUE("sum(%s)"),
    AVERAGE_AMOUNT("round(avg(%s), 2)"),
    MAX_AMOUNT("max(%s)"),
    UNITS("sum(quantity)"),
    WEB_COUNT("count(*) FILTER (WHERE channel = 'web')"),
    CUSTOMERS("approx_count_distinct(customer_id)"),
    P95_AMOUNT("approx_percentile(%s, 0.95)");

    private final String sqlFormat;

    Measure(String sqlFormat) {
        this.sqlFormat = sqlFormat;
    }

    /** Returns whether the aggregate of no rows is 0 rather than NULL. */
    public boolean isCount() {
        return this == ROW_COUNT || this == WEB_COUNT || this == CUSTOMERS;
    }

    String toSql(Table table) {
        return sqlFormat.formatted(table.getMoneyField().getColumnName()) + " AS " + name().toLowerCase(Locale.ROOT);
    }
}
