package com.sonmar.benchmark.clickhouse;

import static com.sonmar.benchmark.data.Field.CAMPAIGN;
import static com.sonmar.benchmark.data.Field.CHANNEL;
import static com.sonmar.benchmark.data.Field.DEVICE;
import static com.sonmar.benchmark.data.Field.KIND;
import static com.sonmar.benchmark.data.Field.PAYMENT_METHOD;
import static com.sonmar.benchmark.data.Field.PRODUCT_ID;
import static com.sonmar.benchmark.data.Field.REGION;
import static com.sonmar.benchmark.data.Field.STATUS;
import static com.sonmar.benchmark.data.Field.STORE_ID;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.Filter;
import com.sonmar.benchmark.query.Panel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An {@code AggregatingMergeTree} table that a materialized view maintains on every insert. It is sorted by
 * {@code leadingKeys}, the period and {@code trailingKeys}.
 */
record Rollup(Table table, Grain grain, Contents contents, List<Field> leadingKeys, List<Field> trailingKeys) {
    /** The rollups for the dashboards' templates and filters. A query reads the first one that covers it. */
    static final List<Rollup> ALL = List.of(
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(), REGION, CHANNEL, KIND),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND), REGION, CHANNEL, PAYMENT_METHOD),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND), REGION, CHANNEL, CAMPAIGN),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND), REGION, CHANNEL, DEVICE),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(REGION, STORE_ID), KIND, CHANNEL),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(STORE_ID), KIND, PAYMENT_METHOD),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(STORE_ID), KIND, CAMPAIGN),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(STORE_ID), KIND, DEVICE),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND), PRODUCT_ID),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND, REGION), PRODUCT_ID),
            createTotals(Table.EVENTS, Grain.TEN_SECONDS, List.of(KIND, CHANNEL), PRODUCT_ID),
            new Rollup(Table.EVENTS, Grain.TEN_SECONDS, Contents.SKETCHES, List.of(REGION, CHANNEL, KIND), List.of()),
            createTotals(Table.EVENTS, Grain.HOUR, List.of(), REGION, CHANNEL, KIND),
            createTotals(Table.EVENTS, Grain.HOUR, List.of(STORE_ID), KIND),
            createTotals(Table.EVENTS, Grain.HOLIDAY_HOUR, List.of(KIND), REGION, CHANNEL, PAYMENT_METHOD),
            createTotals(Table.EVENTS, Grain.HOLIDAY_HOUR, List.of(STORE_ID, KIND), CHANNEL, PAYMENT_METHOD),
            createTotals(Table.ORDERS, Grain.TEN_SECONDS, List.of(), REGION, CHANNEL, STATUS),
            createTotals(Table.ORDERS, Grain.TEN_SECONDS, List.of(STORE_ID), STATUS),
            createTotals(Table.ORDERS, Grain.HOUR, List.of(STATUS), REGION, CHANNEL),
            createTotals(Table.ORDERS, Grain.HOUR, List.of(STORE_ID, STATUS), CHANNEL),
            createTotals(Table.ORDERS, Grain.ALL_TIME, List.of(), REGION, CHANNEL, STATUS),
            createTotals(Table.ORDERS, Grain.ALL_TIME, List.of(STORE_ID), STATUS));

    /** The length of a rollup's periods. Each grain takes only rows that some panel's window can still include. */
    enum Grain {
        TEN_SECONDS("toStartOfInterval(toDateTime(%s, 'UTC'), INTERVAL 10 SECOND)", "%s >= now() - INTERVAL 2 HOUR"),
        HOUR("toStartOfHour(toDateTime(%s, 'UTC'))", "%s >= now() - INTERVAL 8 DAY"),
        HOLIDAY_HOUR(
                "toStartOfHour(toDateTime(%s, 'UTC'))",
                "toDate(%s, '" + Holiday.TIME_ZONE + "') IN (SELECT holiday_date FROM holidays)"),
        ALL_TIME("toDateTime(0, 'UTC')", "true");

        private final String periodFormat;
        private final String predicateFormat;

        Grain(String periodFormat, String predicateFormat) {
            this.periodFormat = periodFormat;
            this.predicateFormat = predicateFormat;
        }
    }

    enum Contents {
        TOTALS,
        SKETCHES
    }

    private record State(String name, String type, String expression) {}

    private static Rollup createTotals(Table table, Grain grain, List<Field> leadingKeys, Field... trailingKeys) {
        return new Rollup(table, grain, Contents.TOTALS, leadingKeys, List.of(trailingKeys));
    }

    String getName() {
        return "%s_%s_%s_by_%s"
                .formatted(
                        table,
                        contents,
                        grain,
                        listKeys().map(Field::getColumnName).collect(Collectors.joining("_")))
                .toLowerCase(Locale.ROOT);
    }

    boolean coversPanel(Panel panel, Grain requiredGrain) {
        List<Field> keys = listKeys().toList();
        return table == panel.table()
                && grain == requiredGrain
                && panel.filters().stream().map(Filter::field).allMatch(keys::contains)
                && panel.groups().stream()
                        .allMatch(field -> keys.contains(field.requiresStoreJoin() ? STORE_ID : field))
                && panel.measures().stream().allMatch(measure -> switch (measure) {
                    case CUSTOMERS, P95_AMOUNT -> contents == Contents.SKETCHES;
                    // A maximum cannot be subtracted when an order changes.
                    case MAX_AMOUNT, UNITS -> contents == Contents.TOTALS && table == Table.EVENTS;
                    case WEB_COUNT -> contents == Contents.TOTALS && keys.contains(CHANNEL);
                    case ROW_COUNT, REVENUE, AVERAGE_AMOUNT -> contents == Contents.TOTALS;
                });
    }

    List<String> listCreateStatements() {
        String keys = listKeys().map(Field::getColumnName).collect(Collectors.joining(", "));
        String time = table.getTimeField().getColumnName();
        List<String> sortKey = new ArrayList<>();
        if (grain == Grain.HOLIDAY_HOUR) {
            sortKey.add(ClickHouseSqlWriter.LOCAL_HOUR_OF_PERIOD);
        }
        leadingKeys.forEach(field -> sortKey.add(field.getColumnName()));
        sortKey.add("period_start");
        trailingKeys.forEach(field -> sortKey.add(field.getColumnName()));
        return List.of(
                """
                CREATE TABLE %s (period_start DateTime('UTC'), %s, %s)
                ENGINE = AggregatingMergeTree ORDER BY (%s) SETTINGS index_granularity = %d""".formatted(
                        getName(),
                        listKeys()
                                .map(field ->
                                        NativeEncoder.describeColumn(field).toSql())
                                .collect(Collectors.joining(", ")),
                        listStates().map(state -> state.name + " " + state.type).collect(Collectors.joining(", ")),
                        String.join(", ", sortKey),
                        contents == Contents.SKETCHES ? 64 : 2048),
                "CREATE MATERIALIZED VIEW %s_view TO %s AS SELECT %s AS period_start, %s, %s FROM %s WHERE %s GROUP BY ALL"
                        .formatted(
                                getName(),
                                getName(),
                                grain.periodFormat.replace("%s", time),
                                keys,
                                listStates()
                                        .map(state -> state.expression + " AS " + state.name)
                                        .collect(Collectors.joining(", ")),
                                table == Table.EVENTS ? "events" : ClickHouseSchema.SIGNED_ORDERS,
                                grain.predicateFormat.replace("%s", time)));
    }

    private Stream<Field> listKeys() {
        return Stream.concat(leadingKeys.stream(), trailingKeys.stream());
    }

    private Stream<State> listStates() {
        String sum = "SimpleAggregateFunction(sum, Int64)";
        if (contents == Contents.SKETCHES) {
            return Stream.of(
                    new State(
                            "customer_sketch",
                            "AggregateFunction(uniqCombined(13), Int64)",
                            "uniqCombinedState(13)(customer_id)"),
                    new State(
                            "amount_sketch",
                            "AggregateFunction(quantileDD(0.01, 0.95), Float64)",
                            "quantileDDState(0.01, 0.95)(toFloat64(amount))"));
        }
        return table == Table.ORDERS
                ? Stream.of(
                        new State("rows", sum, "sum(sign)"),
                        new State("cents", sum, "sum(sign * reinterpretAsInt64(total))"))
                : Stream.of(
                        new State("rows", sum, "toInt64(count())"),
                        new State("cents", sum, "sum(reinterpretAsInt64(amount))"),
                        new State("unit_count", sum, "sum(quantity)"),
                        new State(
                                "max_cents", "SimpleAggregateFunction(max, Int64)", "max(reinterpretAsInt64(amount))"));
    }
}
