package com.sonmar.benchmark.query;

import static com.sonmar.benchmark.data.Field.CAMPAIGN;
import static com.sonmar.benchmark.data.Field.CHANNEL;
import static com.sonmar.benchmark.data.Field.DEVICE;
import static com.sonmar.benchmark.data.Field.DISTRICT;
import static com.sonmar.benchmark.data.Field.KIND;
import static com.sonmar.benchmark.data.Field.PAYMENT_METHOD;
import static com.sonmar.benchmark.data.Field.PRODUCT_ID;
import static com.sonmar.benchmark.data.Field.STATUS;
import static com.sonmar.benchmark.data.Field.STORE_FORMAT;
import static com.sonmar.benchmark.data.Field.STORE_ID;
import static com.sonmar.benchmark.query.Measure.AVERAGE_AMOUNT;
import static com.sonmar.benchmark.query.Measure.CUSTOMERS;
import static com.sonmar.benchmark.query.Measure.MAX_AMOUNT;
import static com.sonmar.benchmark.query.Measure.P95_AMOUNT;
import static com.sonmar.benchmark.query.Measure.REVENUE;
import static com.sonmar.benchmark.query.Measure.ROW_COUNT;
import static com.sonmar.benchmark.query.Measure.UNITS;
import static com.sonmar.benchmark.query.Measure.WEB_COUNT;

import com.sonmar.benchmark.data.Table;
import java.util.List;

/** The panels that dashboards are built from, before a dashboard adds its own filter. */
public final class PanelTemplates {
    private static final int DAY_MINUTES = 24 * 60;
    private static final Filter SALES = Filter.ofLabel(KIND, "sale");
    private static final Filter REFUNDS = Filter.ofLabel(KIND, "refund");

    /** Refunds per channel in the last ten minutes versus the same hour on every holiday since 2019. */
    public static final Panel HOLIDAY_REFUNDS = createHoliday(TimeScope.CalendarJoin.TIME_RANGE, ROW_COUNT, REVENUE)
            .withFilter(REFUNDS)
            .withGroups(CHANNEL);

    public static final Panel ORDERS_BY_STATUS =
            createKeyed(new TimeScope.AllTime(), ROW_COUNT, REVENUE).withGroups(STATUS);

    static final List<Panel> ALL = List.of(
            createWindow(10, ROW_COUNT, REVENUE).withFilter(SALES),
            createWindow(10, ROW_COUNT, REVENUE).withFilter(REFUNDS).withGroups(CHANNEL),
            createWindow(5, ROW_COUNT, REVENUE).withGroups(KIND),
            createWindow(1, ROW_COUNT),
            createWindow(10, AVERAGE_AMOUNT, UNITS).withFilter(SALES),
            createWindow(10, ROW_COUNT, REVENUE).withFilter(SALES).withGroups(PAYMENT_METHOD),
            createWindow(5, ROW_COUNT, MAX_AMOUNT).withFilter(REFUNDS),
            createWindow(10, ROW_COUNT, WEB_COUNT).withGroups(KIND),
            createWindow(60, REVENUE, UNITS).withFilter(SALES).withGroups(CAMPAIGN),
            createWindow(5, ROW_COUNT).withGroups(DEVICE, KIND),
            createSeries(10, 60, REVENUE).withFilter(SALES),
            createSeries(10, 60, ROW_COUNT).withGroups(KIND),
            createSeries(5, 10, ROW_COUNT),
            createSeries(10, 30, ROW_COUNT, REVENUE).withFilter(REFUNDS),
            createSeries(30, 60, REVENUE).withFilter(SALES).withGroups(CHANNEL),
            createSeries(60, 300, AVERAGE_AMOUNT).withFilter(SALES),
            createSeries(10, 60, UNITS).withFilter(SALES).withGroups(PAYMENT_METHOD),
            createSeries(DAY_MINUTES, 3600, ROW_COUNT, REVENUE).withFilter(SALES),
            HOLIDAY_REFUNDS,
            createHoliday(TimeScope.CalendarJoin.LOCAL_DATE, ROW_COUNT, REVENUE)
                    .withFilter(REFUNDS)
                    .withGroups(CHANNEL),
            createHoliday(TimeScope.CalendarJoin.TIME_RANGE, REVENUE, UNITS).withFilter(SALES),
            createHoliday(TimeScope.CalendarJoin.LOCAL_DATE, ROW_COUNT).withGroups(KIND),
            createHoliday(TimeScope.CalendarJoin.TIME_RANGE, AVERAGE_AMOUNT).withFilter(SALES),
            createHoliday(TimeScope.CalendarJoin.TIME_RANGE, ROW_COUNT)
                    .withFilter(SALES)
                    .withGroups(PAYMENT_METHOD),
            ORDERS_BY_STATUS,
            createKeyed(new TimeScope.Window(10), ROW_COUNT, REVENUE).withGroups(STATUS),
            createKeyed(new TimeScope.Window(DAY_MINUTES), ROW_COUNT)
                    .withFilter(Filter.ofLabel(STATUS, "placed"))
                    .withGroups(CHANNEL),
            createKeyed(new TimeScope.Window(7 * DAY_MINUTES), ROW_COUNT, REVENUE)
                    .withFilter(Filter.ofLabel(STATUS, "refunded")),
            createKeyed(new TimeScope.Window(60), AVERAGE_AMOUNT, MAX_AMOUNT).withGroups(PAYMENT_METHOD),
            createKeyed(new TimeScope.Series(10, 60), ROW_COUNT).withGroups(STATUS),
            createRecent(QueryClass.TOP_N, 10, REVENUE)
                    .withFilter(SALES)
                    .withGroups(PRODUCT_ID)
                    .withLimit(10),
            createRecent(QueryClass.TOP_N, 5, UNITS)
                    .withFilter(SALES)
                    .withGroups(PRODUCT_ID)
                    .withLimit(20),
            createRecent(QueryClass.TOP_N, 10, ROW_COUNT, REVENUE)
                    .withFilter(REFUNDS)
                    .withGroups(PRODUCT_ID)
                    .withLimit(10),
            createRecent(QueryClass.TOP_N, 10, REVENUE)
                    .withFilter(SALES)
                    .withGroups(STORE_ID)
                    .withLimit(10),
            createRecent(QueryClass.DIMENSION_JOIN, 10, ROW_COUNT, REVENUE)
                    .withFilter(SALES)
                    .withGroups(STORE_FORMAT),
            createRecent(QueryClass.DIMENSION_JOIN, 5, REVENUE)
                    .withFilter(REFUNDS)
                    .withGroups(DISTRICT),
            createRecent(QueryClass.APPROXIMATE, 10, CUSTOMERS),
            createRecent(QueryClass.APPROXIMATE, 5, CUSTOMERS).withFilter(SALES).withGroups(CHANNEL),
            createRecent(QueryClass.APPROXIMATE, 10, P95_AMOUNT).withFilter(SALES),
            // A lookup's SQL selects the total itself, which equals the sum over its one row.
            Panel.create(QueryClass.KEY_LOOKUP, Table.ORDERS, new TimeScope.AllTime(), REVENUE)
                    .withGroups(STATUS, STORE_ID));

    private PanelTemplates() {}

    /** Returns the panels that read more than the last ten minutes of the events. */
    public static List<Panel> listHistoryPanels() {
        return ALL.stream()
                .filter(panel -> panel.table() == Table.EVENTS
                        && switch (panel.timeScope()) {
                            case TimeScope.Window(int minutes) -> minutes > TimeScope.HolidayHours.LIVE_MINUTES;
                            case TimeScope.Series(int minutes, int _) -> minutes > TimeScope.HolidayHours.LIVE_MINUTES;
                            default -> true;
                        })
                .toList();
    }

    private static Panel createRecent(QueryClass queryClass, int minutes, Measure... measures) {
        return Panel.create(queryClass, Table.EVENTS, new TimeScope.Window(minutes), measures);
    }

    private static Panel createWindow(int minutes, Measure... measures) {
        return createRecent(QueryClass.SLIDING_WINDOW, minutes, measures);
    }

    private static Panel createSeries(int minutes, int stepSeconds, Measure... measures) {
        return Panel.create(QueryClass.TIME_SERIES, Table.EVENTS, new TimeScope.Series(minutes, stepSeconds), measures);
    }

    private static Panel createHoliday(TimeScope.CalendarJoin join, Measure... measures) {
        return Panel.create(QueryClass.HOLIDAY_COMPARISON, Table.EVENTS, new TimeScope.HolidayHours(join), measures);
    }

    private static Panel createKeyed(TimeScope timeScope, Measure... measures) {
        return Panel.create(QueryClass.KEYED_AGGREGATE, Table.ORDERS, timeScope, measures);
    }
}
