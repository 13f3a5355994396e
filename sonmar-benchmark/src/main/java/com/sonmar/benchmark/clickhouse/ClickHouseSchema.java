package com.sonmar.benchmark.clickhouse;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The base tables in ClickHouse, sorted for the dashboards' most common filters. */
final class ClickHouseSchema {
    /** A table without storage, whose views turn each change into a new row with sign 1 and the replaced row with sign -1. */
    static final String SIGNED_ORDERS = "signed_orders";

    private ClickHouseSchema() {}

    static List<String> listBaseStatements(Dataset dataset) {
        String storeColumns = "store_id UInt64, " + writeColumns(Stream.of(Field.STORE_FORMAT, Field.DISTRICT));
        return List.of(
                "CREATE TABLE holidays (holiday_date Date) ENGINE = Memory",
                dataset.getHolidays().stream()
                        .map(holiday -> "('" + holiday.date() + "')")
                        .collect(Collectors.joining(", ", "INSERT INTO holidays VALUES ", "")),
                "CREATE TABLE stores (" + storeColumns + ") ENGINE = Memory",
                LongStream.rangeClosed(1, Retail.STORE_COUNT)
                        .mapToObj(id -> "(%d, %d, %d)"
                                .formatted(
                                        id,
                                        Retail.getStoreAttribute(Field.STORE_FORMAT, id),
                                        Retail.getStoreAttribute(Field.DISTRICT, id)))
                        .collect(Collectors.joining(", ", "INSERT INTO stores VALUES ", "")),
                """
                CREATE DICTIONARY store_attributes (store_id UInt64, store_format String, district Int32)
                PRIMARY KEY store_id SOURCE(CLICKHOUSE(TABLE 'stores')) LAYOUT(FLAT()) LIFETIME(0)""",
                """
                CREATE TABLE events (%s) ENGINE = MergeTree PARTITION BY toYear(event_time)
                ORDER BY (toStartOfHour(event_time), region, store_id, event_time)""".formatted(writeColumns(Table.EVENTS)),
                // Only the status and the total of an order change, so the other columns can be in the sorting key.
                """
                CREATE TABLE orders (%s) ENGINE = ReplacingMergeTree(version, is_deleted)
                ORDER BY (toDate(created_at), region, store_id, created_at, order_id) SETTINGS index_granularity = 2048""".formatted(writeColumns(Table.ORDERS)),
                """
                CREATE TABLE orders_by_id (%s, version UInt64, is_deleted UInt8)
                ENGINE = ReplacingMergeTree(version, is_deleted) ORDER BY order_id SETTINGS index_granularity = 1024""".formatted(writeColumns(Stream.of(Field.ORDER_ID, Field.STATUS, Field.STORE_ID, Field.TOTAL))),
                """
                CREATE MATERIALIZED VIEW orders_by_id_view TO orders_by_id
                AS SELECT order_id, status, store_id, total, version, is_deleted FROM orders""");
    }

    static List<String> listRollupStatements() {
        String dimensions = "created_at, channel, region, store_id";
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE %s (%s, sign Int8) ENGINE = Null"
                        .formatted(
                                SIGNED_ORDERS,
                                writeColumns(Stream.of(
                                        Field.CREATED_AT,
                                        Field.CHANNEL,
                                        Field.REGION,
                                        Field.STORE_ID,
                                        Field.STATUS,
                                        Field.TOTAL))),
                """
                CREATE MATERIALIZED VIEW %1$s_view TO %1$s AS
                SELECT %2$s, if(sign = 1, o.status, previous_status) AS status, if(sign = 1, o.total, previous_total) AS total, sign
                FROM orders o ARRAY JOIN [1, -1] AS sign WHERE if(sign = 1, is_deleted = 0, previous_total > 0)""".formatted(SIGNED_ORDERS, dimensions)));
        Rollup.ALL.forEach(rollup -> statements.addAll(rollup.listCreateStatements()));
        return statements;
    }

    private static String writeColumns(Table table) {
        return NativeEncoder.listColumns(table).stream()
                .map(NativeEncoder.Column::toSql)
                .collect(Collectors.joining(", "));
    }

    private static String writeColumns(Stream<Field> fields) {
        return fields.map(field -> NativeEncoder.describeColumn(field).toSql()).collect(Collectors.joining(", "));
    }
}
