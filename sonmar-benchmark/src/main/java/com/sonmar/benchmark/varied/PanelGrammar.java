package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.HolidayJoin;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.query.TimeScope;
import com.sonmar.benchmark.varied.VariedPanel.RunParameters;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Derives one statement. No choice of its structure depends on a literal or on the time. */
final class PanelGrammar {
    private static final int DAY_MINUTES = 24 * 60;
    private static final List<Duration> SHORT_WINDOWS = listMinutes(1, 2, 5, 5, 5, 10, 10, 10, 10, 15, 15, 30, 60, 60);
    private static final List<Duration> LONG_WINDOWS = listMinutes(
            180,
            360,
            DAY_MINUTES,
            DAY_MINUTES,
            DAY_MINUTES,
            7 * DAY_MINUTES,
            7 * DAY_MINUTES,
            30 * DAY_MINUTES,
            90 * DAY_MINUTES,
            365 * DAY_MINUTES,
            3 * 365 * DAY_MINUTES);
    private static final List<Duration> COMPARISON_OFFSETS =
            listMinutes(60, DAY_MINUTES, 7 * DAY_MINUTES, 364 * DAY_MINUTES);
    private static final int LONG_WINDOW_PERCENTAGE = 25;
    private static final String STORE_JOIN = "JOIN stores s ON s.store_id = f.store_id";

    private final Author author;
    private final QueryClass queryClass;
    private final RunParameters run;
    private final Choices shape;
    private final Choices literals;
    private final Table table;
    private final String money;
    private final TimeWriter time;
    private final SelectBuilder select;

    PanelGrammar(VariedPanel panel, long timeMicros, RunParameters run) {
        author = panel.shape().author();
        queryClass = panel.shape().queryClass();
        this.run = run;
        shape = new Choices(panel.shape().seed());
        literals = new Choices(panel.literalSeed() ^ panel.shape().seed());
        table = drawTable(queryClass, shape);
        money = "f." + table.getMoneyField().getColumnName();
        time = new TimeWriter(author, shape, "f." + table.getTimeField().getColumnName(), timeMicros);
        boolean readsView = shape.drawBoolean(15);
        select = new SelectBuilder(
                readsView ? shape.drawElement(VariedSchema.listViews(table)) : table.getSqlName(),
                author.usesOrdinals());
        // All values of an exact percentile must fit in one query's memory.
        Scope scope =
                queryClass == QueryClass.EXACT_PERCENTILE && !author.scope().isOneStore()
                        ? Scope.STORE
                        : author.scope();
        if (scope.requiresStoreJoin()) {
            select.addJoin(STORE_JOIN);
        }
        // The panels of a dashboard share their scope's literals, but not their thresholds.
        select.addCondition(scope.writeCondition(new Choices(panel.literalSeed())));
        if (!readsView && shape.drawBoolean(55)) {
            select.addCondition(drawCategoryFilter());
        }
        if (shape.drawBoolean(25)) {
            select.addCondition(drawThreshold());
        }
    }

    String writeStatement() {
        String statement = switch (queryClass) {
            case SLIDING_WINDOW -> writeTotals(time.writeWindow(drawLength()));
            case DENSE_TRAILING_EDGE -> writeTotals(time.writeWindow(run.denseEdgeWindow()));
            case CALENDAR_WINDOW -> writeTotals(time.writeCalendarWindow());
            case TIME_SERIES -> writeSeries();
            case PERIOD_COMPARISON -> writePeriodComparison();
            case HOLIDAY_COMPARISON -> writeHolidayComparison();
            case KEYED_AGGREGATE ->
                switch (shape.drawInteger(1, 6)) {
                    case 1 -> writeTotals();
                    case 2 -> writeSeries();
                    default -> writeTotals(drawWindow());
                };
            case TOP_N -> writeTopN();
            case DIMENSION_JOIN -> writeDimensionJoin();
            case APPROXIMATE ->
                writeStatistic(
                        drawWindow(),
                        "approx_count_distinct(f.customer_id)",
                        "approx_percentile(" + money + ", " + drawFraction() + ")");
            case EXACT_DISTINCT_COUNT ->
                writeStatistic(
                        drawShortWindow(),
                        "count(DISTINCT f.customer_id)",
                        "round(sum(" + money + ") / nullif(count(DISTINCT f.customer_id), 0), 2)",
                        table == Table.EVENTS ? "count(DISTINCT f.product_id)" : "count(DISTINCT f.store_id)");
            case EXACT_PERCENTILE ->
                writeStatistic(
                        time.writeWindow(shape.drawElement(listMinutes(1, 2, 5))),
                        shape.drawText("percentile_cont(", "percentile_disc(") + drawFraction()
                                + ") WITHIN GROUP (ORDER BY " + money + ")");
            case LATEST_ROWS -> writeLatestRows();
            case KEY_LOOKUP -> writeKeyLookup();
            default -> throw new IllegalArgumentException("the varied mix has no query class " + queryClass);
        };
        return switch (shape.drawInteger(1, 20)) {
            case 1 -> "SELECT * FROM (" + statement + ") AS virtual_table LIMIT 10000";
            case 2 -> "WITH panel AS (" + statement + ") SELECT * FROM panel";
            default -> statement;
        };
    }

    private String writeTotals(String... timeConditions) {
        addCategories(shape.drawElement(List.of(0, 0, 1, 1, 1, 2)));
        addMeasures(3);
        return select.writeOrderedSelect(timeConditions);
    }

    private String writeSeries() {
        Duration length = drawLength();
        select.addKey(time.writeStep(length));
        addCategories(shape.drawBoolean(35) ? 1 : 0);
        addMeasures(2);
        String series = select.writeOrderedSelect(time.writeWindow(length));
        return shape.drawBoolean(8)
                ? "SELECT *, sum(value1) OVER (ORDER BY key1) AS running_total FROM (" + series
                        + ") steps ORDER BY key1"
                : series;
    }

    private String writePeriodComparison() {
        boolean comparesDays = shape.drawBoolean(30);
        Duration length = shape.drawElement(SHORT_WINDOWS);
        Duration offset = comparesDays
                ? Duration.ofDays(shape.drawElement(List.of(1, 7)))
                : shape.drawBoolean(25) ? length : shape.drawElement(COMPARISON_OFFSETS);
        String current = comparesDays ? time.writeDayUntil(Duration.ZERO) : time.writeRange(length, Duration.ZERO);
        String earlier = comparesDays ? time.writeDayUntil(offset) : time.writeRange(length, offset);
        String either = "((" + current + ") OR (" + earlier + "))";
        int spelling = shape.drawInteger(1, 6);
        if (spelling <= 2) {
            addCategories(shape.drawInteger(0, 1));
            for (String period : List.of(current, earlier)) {
                select.addValue(
                        spelling == 1
                                ? "sum(" + money + ") FILTER (WHERE " + period + ")"
                                : "sum(CASE WHEN " + period + " THEN " + money + " ELSE 0 END)");
            }
            return select.writeOrderedSelect(
                    comparesDays || shape.drawBoolean(60)
                            ? either
                            : time.writeRange(offset.plus(length), Duration.ZERO));
        }
        addMeasures(1);
        return switch (spelling) {
            case 3 ->
                "SELECT (" + select.writeSelect(current) + ") AS current_value, (" + select.writeSelect(earlier)
                        + ") AS earlier_value";
            case 4 -> {
                select.addKey("CASE WHEN " + current + " THEN 'current' ELSE 'earlier' END");
                yield select.writeOrderedSelect(either);
            }
            case 5 ->
                "SELECT 'current' AS period, * FROM (" + select.writeSelect(current)
                        + ") a\nUNION ALL\nSELECT 'earlier', * FROM (" + select.writeSelect(earlier) + ") b";
            default -> {
                addCategories(1);
                yield "WITH a AS (" + select.writeSelect(current) + "), b AS (" + select.writeSelect(earlier)
                        + ")\nSELECT key1, a.value1, a.value1 - b.value1 AS difference FROM a LEFT JOIN b USING (key1) ORDER BY key1";
            }
        };
    }

    private String writeHolidayComparison() {
        addMeasures(2);
        addCategories(shape.drawInteger(0, 1));
        String live = select.writeSelect(time.writeWindow(Duration.ofMinutes(TimeScope.HolidayHours.LIVE_MINUTES)));
        boolean includesLive = shape.drawBoolean(60);
        select.addJoin(new HolidayJoin(time.column(), author.usesLiterals(), time.timeMicros(), run.hourShiftSeconds())
                .writeJoin(shape.drawElement(List.of(TimeScope.CalendarJoin.values()))));
        if (includesLive) {
            select.addCondition(shape.drawText(
                    "h.name = 'Black Friday'", "h.name LIKE 'Christmas%'", "h.holiday_date >= date '2019-01-01'"));
            return "SELECT 'live' AS period, * FROM (" + live + ") a\nUNION ALL\nSELECT 'holidays', * FROM ("
                    + select.writeSelect() + ") b\nORDER BY 1, 2";
        }
        select.addKey(shape.drawText("h.holiday_date", "h.name", "extract(year FROM h.holiday_date)"));
        return select.writeOrderedSelect();
    }

    private String writeTopN() {
        select.addKey(shape.drawText(
                table == Table.EVENTS ? "f.product_id" : "f.customer_id",
                table == Table.EVENTS ? "f.product_id" : "f.store_id",
                author.scope().isOneStore() ? "f.customer_id" : "f.store_id"));
        select.addValue(
                shape.drawText("sum(" + money + ")", "count(*)", "sum(f.quantity)", "sum(" + money + " * f.quantity)"));
        return select.writeSelect(shape.drawBoolean(85) ? drawShortWindow() : drawWindow())
                + (shape.drawBoolean(15) ? "\nHAVING count(*) >= " + literals.drawInteger(2, 5) : "")
                + "\nORDER BY value1 DESC" + shape.drawText("", ", " + select.writeKeyList())
                + shape.drawText("\nLIMIT 5", "\nLIMIT 10", "\nLIMIT 10", "\nLIMIT 25", "\nFETCH FIRST 20 ROWS ONLY");
    }

    private String writeDimensionJoin() {
        switch (shape.drawInteger(1, table == Table.EVENTS ? 7 : 3)) {
            case 1, 2 -> {
                select.addJoin(STORE_JOIN);
                select.addKey(shape.drawText("s.store_format", "s.district"));
            }
            case 3 -> {
                select.addJoin("JOIN regions r ON r.region = f.region");
                select.addKey("extract(hour FROM " + time.column() + " AT TIME ZONE r.time_zone)");
            }
            case 4 -> {
                select.addJoin("JOIN currencies c ON c.currency = f.currency");
                select.addValue("round(sum(f.amount * c.usd_rate), 2)");
            }
            default -> {
                select.addJoin(
                        shape.drawText("JOIN", "JOIN", "LEFT JOIN") + " products p ON p.product_id = f.product_id");
                boolean isOneCategory = shape.drawBoolean(30);
                if (isOneCategory) {
                    select.addCondition(
                            "p.category = 'category " + literals.drawInteger(1, VariedSchema.CATEGORY_COUNT) + "'");
                }
                select.addKey(isOneCategory ? "p.brand" : "p.category");
                select.addValue(shape.drawText("sum(f.amount)", "sum(f.amount - p.unit_cost * f.quantity)"));
            }
        }
        addMeasures(2);
        return select.writeOrderedSelect(drawWindow());
    }

    private String writeStatistic(String timeCondition, String... aggregates) {
        addCategories(shape.drawBoolean(30) ? 1 : 0);
        select.addValue(shape.drawText(aggregates));
        return select.writeOrderedSelect(timeCondition);
    }

    private String writeLatestRows() {
        String key = "f." + table.getKeyField().getColumnName();
        List.of(time.column(), key, "f.store_id", drawCategory(), money).forEach(select::addValue);
        return (shape.drawBoolean(70) ? select.writeSelect(drawWindow()) : select.writeSelect()) + "\nORDER BY "
                + time.column() + " DESC" + shape.drawText("", ", " + key + " DESC") + "\nLIMIT 50";
    }

    private String writeKeyLookup() {
        int key = literals.drawInteger(0, Math.toIntExact(run.orderBound() - 1));
        return shape.drawText(
                "SELECT * FROM orders WHERE order_id = " + key,
                "SELECT f.status, f.total FROM orders f WHERE f.order_id IN (" + key + ", " + key / 2
                        + ") ORDER BY f.order_id",
                "SELECT f.status, f.total, s.name FROM orders f " + STORE_JOIN + " WHERE f.order_id = " + key);
    }

    private void addCategories(int count) {
        IntStream.range(0, count).forEach(_ -> select.addKey(drawCategory()));
    }

    private void addMeasures(int maxCount) {
        IntStream.range(0, shape.drawInteger(1, maxCount)).forEach(_ -> select.addValue(drawMeasure()));
    }

    private String drawMeasure() {
        if (shape.drawBoolean(55)) {
            return shape.drawText(
                    "count(*)", "count(1)", "sum(" + money + ")", "sum(" + money + ")", "sum(f.quantity)");
        }
        return switch (shape.drawInteger(1, 13)) {
            case 1 -> "sum(" + money + " * f.quantity)";
            case 2 -> "sum(coalesce(" + money + ", 0))";
            case 3 -> "coalesce(sum(" + money + " * 1.0" + literals.drawInteger(4, 9) + "), 0)";
            case 4 -> "sum(" + money + "::float8)";
            case 5, 6 -> "round(avg(" + money + "), 2)";
            case 7 -> "avg(" + money + " / f.quantity)";
            case 8 -> "sum(" + money + ") / nullif(sum(f.quantity), 0)";
            case 9 -> shape.drawText("max(", "max(", "min(") + money + ")";
            case 10 -> "round(stddev(" + money + "), 2)";
            case 11 -> "count(*) FILTER (WHERE " + drawThreshold() + ")";
            case 12 -> "sum(CASE WHEN " + writeRefundTest() + " THEN -" + money + " ELSE " + money + " END)";
            default -> "round(100.0 * count(*) FILTER (WHERE f.channel = 'web') / greatest(count(*), 1), 1)";
        };
    }

    private String drawCategory() {
        if (shape.drawBoolean(12)) {
            return shape.drawText(
                    "CASE WHEN " + money + " < " + literals.drawInteger(2, 20) * 10 + " THEN 'small' ELSE 'large' END",
                    "f.channel IN ('web', 'mobile')",
                    "upper(f.payment_method)",
                    "floor(" + money + " / 50) * 50");
        }
        return table == Table.EVENTS
                ? shape.drawText("f.kind", "f.channel", "f.payment_method", "f.device", "f.campaign", "f.currency")
                : shape.drawText("f.status", "f.status", "f.channel", "f.payment_method");
    }

    private String drawCategoryFilter() {
        return table == Table.EVENTS
                ? shape.drawText(
                        "f.kind = 'sale'",
                        "f.kind = 'sale'",
                        writeRefundTest(),
                        "f.kind <> 'void'",
                        "f.kind IN ('refund', 'exchange')",
                        "f.payment_method LIKE '%card'")
                : shape.drawText(
                        "f.status = " + Scope.drawLabel(Field.STATUS, literals),
                        "f.status NOT IN ('delivered', 'refunded')");
    }

    private String drawThreshold() {
        int threshold = literals.drawInteger(1, 60) * 5;
        return shape.drawText(
                money + " > " + threshold,
                money + " BETWEEN " + threshold + " AND " + 2 * threshold,
                money + " * f.quantity >= " + threshold,
                "f.quantity >= " + literals.drawInteger(2, 4));
    }

    private String writeRefundTest() {
        return table == Table.EVENTS ? "f.kind = 'refund'" : "f.status = 'refunded'";
    }

    private String drawFraction() {
        return shape.drawText("0.5", "0.9", "0.95", "0.99");
    }

    private String drawWindow() {
        return shape.drawBoolean(15) ? time.writeCalendarWindow() : time.writeWindow(drawLength());
    }

    private String drawShortWindow() {
        return time.writeWindow(shape.drawElement(SHORT_WINDOWS));
    }

    private Duration drawLength() {
        return shape.drawElement(shape.drawBoolean(LONG_WINDOW_PERCENTAGE) ? LONG_WINDOWS : SHORT_WINDOWS);
    }

    private static Table drawTable(QueryClass queryClass, Choices shape) {
        return switch (queryClass) {
            case KEYED_AGGREGATE, KEY_LOOKUP -> Table.ORDERS;
            case PERIOD_COMPARISON,
                    TOP_N,
                    DIMENSION_JOIN,
                    APPROXIMATE,
                    EXACT_DISTINCT_COUNT,
                    EXACT_PERCENTILE,
                    LATEST_ROWS -> shape.drawBoolean(20) ? Table.ORDERS : Table.EVENTS;
            default -> Table.EVENTS;
        };
    }

    private static List<Duration> listMinutes(int... minutes) {
        return IntStream.of(minutes).mapToObj(Duration::ofMinutes).toList();
    }
}
