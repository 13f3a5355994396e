package com.sonmar.benchmark.clickhouse;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.Filter;
import com.sonmar.benchmark.query.Measure;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.query.TimeScope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a query in ClickHouse's dialect, against the first rollup that covers it or else the raw rows. */
final class ClickHouseSqlWriter {
    static final String LOCAL_HOUR_OF_PERIOD = "toHour(period_start, '" + Holiday.TIME_ZONE + "')";

    private final Query query;
    private final Panel panel;
    private final List<Rollup> rollups;
    private final List<Holiday> holidays;

    ClickHouseSqlWriter(Query query, List<Rollup> rollups, List<Holiday> holidays) {
        this.query = alignQuery(query);
        this.rollups = rollups;
        this.holidays = holidays;
        panel = query.panel();
    }

    /**
     * Returns the query that ClickHouse answers in place of {@code query}: its window has no end, and starts at a whole
     * ten seconds, or at a whole hour if it is a day or longer. Rollups then need no raw rows for a window's edges.
     */
    static Query alignQuery(Query query) {
        long grain = selectGrain(query.panel().timeScope()) == Rollup.Grain.HOUR ? Micros.HOUR : 10 * Micros.SECOND;
        return new Query(
                query.panel().withTimeStyle(Panel.TimeStyle.NOW_FUNCTION),
                query.clientTimeMicros() / grain * grain,
                query.hourShiftSeconds());
    }

    String writeStatement() {
        if (panel.queryClass() == QueryClass.KEY_LOOKUP) {
            return "SELECT status, store_id, total FROM orders_by_id FINAL WHERE order_id = "
                    + panel.filters().getFirst().min();
        }
        Source source = new Source(selectGrain(panel.timeScope()));
        String select = switch (panel.timeScope()) {
            case TimeScope.AllTime() -> source.writeSelect(null, "true");
            case TimeScope.Range(long start, long end) ->
                source.writeSelect(null, source.writeBound(">=", start) + " AND " + source.writeBound("<", end));
            case TimeScope.Window(int minutes) -> source.writeSelect(null, source.writeWindow(minutes));
            case TimeScope.Series(int minutes, int stepSeconds) ->
                source.writeSelect(
                        "toStartOfInterval(toDateTime(%s), INTERVAL %d SECOND)".formatted(source.time, stepSeconds),
                        source.writeWindow(minutes));
            case TimeScope.HolidayHours _ -> {
                Source history = new Source(Rollup.Grain.HOLIDAY_HOUR);
                yield "SELECT * FROM (%s UNION ALL %s)"
                        .formatted(
                                source.writeSelect(
                                        "'" + TimeScope.HolidayHours.LIVE_PERIOD + "'",
                                        source.writeWindow(TimeScope.HolidayHours.LIVE_MINUTES)),
                                history.writeSelect(
                                        "toString(toDate(%s, '%s'))".formatted(history.time, Holiday.TIME_ZONE),
                                        history.writeHolidayHours()));
            }
        };
        List<String> order = new ArrayList<>();
        if (panel.limit() > 0) {
            order.add("measure_0 DESC");
        }
        if (panel.hasPeriodColumn()) {
            order.add("period");
        }
        for (Field field : panel.groups()) {
            // Enums sort by their numbers.
            order.add((field.getLabels().isEmpty() ? "%s" : "toString(%s)").formatted(field.getColumnName()));
        }
        return select
                + (order.isEmpty() ? "" : " ORDER BY " + String.join(", ", order))
                + (panel.limit() > 0 ? " LIMIT " + panel.limit() : "");
    }

    /** Returns null for a scope that no rollup serves. */
    private static Rollup.@Nullable Grain selectGrain(TimeScope scope) {
        return switch (scope) {
            case TimeScope.AllTime _ -> Rollup.Grain.ALL_TIME;
            case TimeScope.Range _ -> null;
            case TimeScope.Window window -> selectGrain(window.minutes());
            case TimeScope.Series series -> selectGrain(series.minutes());
            case TimeScope.HolidayHours _ -> Rollup.Grain.TEN_SECONDS;
        };
    }

    private static Rollup.Grain selectGrain(int windowMinutes) {
        return windowMinutes * Micros.MINUTE >= Micros.DAY ? Rollup.Grain.HOUR : Rollup.Grain.TEN_SECONDS;
    }

    /** The table that one {@code SELECT} reads. */
    private final class Source {
        private final @Nullable Rollup rollup;
        private final String time;

        Source(Rollup.@Nullable Grain grain) {
            rollup = rollups.stream()
                    .filter(each -> grain != null && each.coversPanel(panel, grain))
                    .findFirst()
                    .orElse(null);
            time = rollup == null ? panel.table().getTimeField().getColumnName() : "period_start";
        }

        String writeSelect(@Nullable String period, String timePredicate) {
            List<String> columns = new ArrayList<>();
            if (period != null) {
                columns.add(period + " AS period");
            }
            for (Field field : panel.groups()) {
                columns.add((field.requiresStoreJoin()
                                ? "dictGet('store_attributes', '%1$s', toUInt64(store_id)) AS %1$s"
                                : "%s")
                        .formatted(field.getColumnName()));
            }
            boolean hasKeys = !columns.isEmpty();
            for (int index = 0; index < panel.measures().size(); index++) {
                columns.add(writeMeasure(panel.measures().get(index), hasKeys) + " AS measure_" + index);
            }
            boolean isKeyed = panel.table() == Table.ORDERS;
            return "SELECT " + String.join(", ", columns)
                    + " FROM "
                    + (rollup == null ? panel.table().getSqlName() + (isKeyed ? " FINAL" : "") : rollup.getName())
                    + " WHERE " + timePredicate
                    + panel.filters().stream().map(this::writeFilter).collect(Collectors.joining())
                    + (hasKeys ? " GROUP BY ALL" : "")
                    + (hasKeys && isKeyed && rollup != null ? " HAVING sum(rows) > 0" : "");
        }

        String writeWindow(int minutes) {
            return writeBound(">=", query.clientTimeMicros() - minutes * Micros.MINUTE);
        }

        String writeBound(String operator, long micros) {
            return rollup == null
                    ? "%s %s fromUnixTimestamp64Micro(%d, 'UTC')".formatted(time, operator, micros)
                    : "%s %s %d".formatted(time, operator, micros / Micros.SECOND);
        }

        String writeHolidayHours() {
            int hour = query.getHolidayHour(query.clientTimeMicros());
            return rollup != null
                    ? LOCAL_HOUR_OF_PERIOD + " = " + hour
                    : holidays.stream()
                            .map(holiday -> Long.toString(holiday.getHourStart(hour) / Micros.SECOND))
                            .collect(Collectors.joining(", ", "toStartOfHour(" + time + ") IN (", ")"));
        }

        private String writeFilter(Filter filter) {
            Field field = filter.field();
            String value = field.getType() == Field.Type.MONEY
                    ? "toDecimal64('" + field.toLiteral(filter.min()) + "', 2)"
                    : field.toLiteral(filter.min());
            String predicate =
                    " AND " + field.getColumnName() + (filter.min() == filter.max() ? " = " : " >= ") + value;
            // A store's region completes the prefix of the sorting key.
            return field == Field.STORE_ID
                            && (rollup == null || rollup.leadingKeys().contains(Field.REGION))
                    ? predicate
                            + writeFilter(
                                    Filter.ofValue(Field.REGION, Retail.getStoreAttribute(Field.REGION, filter.min())))
                    : predicate;
        }

        /** Sums are of cents as {@code Int64}, which is faster than the {@code Decimal128} that a decimal sum has. */
        private String writeMeasure(Measure measure, boolean hasKeys) {
            boolean isRaw = rollup == null;
            String money = panel.table().getMoneyField().getColumnName();
            String count = isRaw ? "count()" : "sum(rows)";
            String cents = isRaw ? "sum(reinterpretAsInt64(" + money + "))" : "sum(cents)";
            String value = switch (measure) {
                case ROW_COUNT -> count;
                case WEB_COUNT -> isRaw ? "countIf(channel = 'web')" : "sumIf(rows, channel = 'web')";
                case CUSTOMERS -> isRaw ? "uniqCombined(13)(customer_id)" : "uniqCombinedMerge(13)(customer_sketch)";
                case UNITS -> isRaw ? "sum(quantity)" : "sum(unit_count)";
                case REVENUE -> writeMoney(cents);
                case AVERAGE_AMOUNT -> writeMoney("intDivOrZero(2 * %1$s + %2$s, 2 * %2$s)".formatted(cents, count));
                case MAX_AMOUNT -> isRaw ? "max(" + money + ")" : writeMoney("max(max_cents)");
                case P95_AMOUNT ->
                    isRaw
                            ? "quantileDD(0.01, 0.95)(toFloat64(" + money + "))"
                            : "quantileDDMerge(0.01, 0.95)(amount_sketch)";
            };
            return hasKeys || measure.isCount() || measure == Measure.P95_AMOUNT
                    ? value
                    : "if(%s = 0, NULL, %s)".formatted(count, value);
        }

        private static String writeMoney(String cents) {
            return "toDecimal64(" + cents + ", 2) / 100";
        }
    }
}
