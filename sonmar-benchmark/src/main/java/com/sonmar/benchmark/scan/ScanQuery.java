package com.sonmar.benchmark.scan;

import java.util.Locale;

/** The queries of the {@code scan} workload, in SQL that both engines accept. {@code %s} is the table of events. */
enum ScanQuery {
    FILTERED_TOTAL("SELECT count(*), sum(amount) FROM %s f WHERE amount >= 20.5"),
    REFUNDS_PER_CHANNEL("SELECT channel, count(*), sum(amount) FROM %s f WHERE kind = 'refund' GROUP BY 1 ORDER BY 1"),
    SUM_PER_STORE("SELECT store_id, sum(amount) FROM %s f GROUP BY 1 ORDER BY 1"),
    ONE_STORE("SELECT kind, count(*), sum(amount), max(amount) FROM %s f WHERE store_id = 77 GROUP BY 1 ORDER BY 1"),
    STORE_AND_DEVICE("""
            SELECT store_id, device, sum(amount), count(*), sum(quantity) FROM %s f
            WHERE amount >= 20.5 AND event_time >= timestamptz '2019-03-01 00:00:00+00'
            GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 100"""),
    TOP_PRODUCTS("""
            SELECT product_id, sum(amount), count(*), sum(quantity) FROM %s f
            WHERE amount >= 20.5 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100"""),
    TOP_CUSTOMERS("SELECT customer_id, sum(amount) FROM %s f GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100"),
    DISTRICT_JOIN("""
            SELECT s.district, campaign, sum(amount), count(*) FROM %s f JOIN stores s ON s.store_id = f.store_id
            GROUP BY 1, 2 ORDER BY 1, 2"""),
    AMOUNT_TIMES_QUANTITY("SELECT region, sum(amount * quantity) FROM %s f GROUP BY 1 ORDER BY 1"),
    GRAFANA_BUCKET("""
            SELECT floor(extract(epoch FROM event_time) / 86400) * 86400, sum(amount) FROM %s f
            GROUP BY 1 ORDER BY 1"""),
    HOLIDAY_TIME_RANGE("""
            SELECT h.holiday_date, channel, count(*), sum(amount) FROM %s f JOIN holidays h
              ON event_time >= (h.holiday_date + interval '12 hours') AT TIME ZONE h.time_zone
             AND event_time < (h.holiday_date + interval '14 hours') AT TIME ZONE h.time_zone
            WHERE kind = 'sale' GROUP BY 1, 2 ORDER BY 1, 2""") {
        /** DuckDB takes minutes for the range join, so it gets the equivalent equality join. */
        @Override
        String toPeerSql(String table) {
            return """
                    SELECT h.holiday_date, channel, count(*), sum(amount) FROM %s f JOIN (
                      SELECT holiday_date, epoch_us((holiday_date + to_hours(hour)) AT TIME ZONE time_zone) // 3600000000 AS hour
                      FROM holidays, range(12, 14) hours(hour)) h ON epoch_us(event_time) // 3600000000 = h.hour
                    WHERE kind = 'sale' GROUP BY 1, 2 ORDER BY 1, 2""".formatted(table);
        }
    },
    HOLIDAY_LOCAL_DATE("""
            SELECT h.holiday_date, kind, count(*) FROM %s f JOIN holidays h
              ON (event_time AT TIME ZONE 'America/New_York')::date = h.holiday_date
            GROUP BY 1, 2 ORDER BY 1, 2"""),
    EIGHT_COLUMNS("""
            SELECT payment_method, currency, max(event_id), sum(store_id), sum(product_id), max(customer_id),
              sum(amount), sum(quantity)
            FROM %s f GROUP BY 1, 2 ORDER BY 1, 2""");

    private final String sqlFormat;

    ScanQuery(String sqlFormat) {
        this.sqlFormat = sqlFormat;
    }

    String toSql(String table) {
        return sqlFormat.formatted(table);
    }

    String toPeerSql(String table) {
        return toSql(table);
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
