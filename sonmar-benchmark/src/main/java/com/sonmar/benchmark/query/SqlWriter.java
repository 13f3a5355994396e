package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a query in PostgreSQL's dialect. The fact table's alias is {@code f}. */
final class SqlWriter {
    private final Query query;
    private final Panel panel;
    private final Field timeField;
    private final String time;

    SqlWriter(Query query) {
        this.query = query;
        panel = query.panel();
        timeField = panel.table().getTimeField();
        time = "f." + timeField.getColumnName();
    }

    String writeStatement() {
        if (panel.queryClass() == QueryClass.KEY_LOOKUP) {
            return "SELECT %s, f.%s FROM %s f WHERE %s"
                    .formatted(
                            String.join(", ", listGroupColumns()),
                                    panel.table().getMoneyField().getColumnName(),
                            panel.table().getSqlName(),
                                    panel.filters().getFirst().toSql());
        }
        String select = switch (panel.timeScope()) {
            case TimeScope.AllTime() -> writeSelect(List.of(), "", List.of());
            case TimeScope.Range(long start, long end) -> writeSelect(List.of(), "", writeRange(start, end));
            case TimeScope.Window(int minutes) -> writeSelect(List.of(), "", writeWindow(minutes));
            case TimeScope.Series(int minutes, int stepSeconds) ->
                writeSelect(List.of(writeStep(stepSeconds)), "", writeWindow(minutes));
            case TimeScope.HolidayHours(TimeScope.CalendarJoin join) ->
                writeSelect(
                                List.of("'" + TimeScope.HolidayHours.LIVE_PERIOD + "'::text"),
                                "",
                                writeWindow(TimeScope.HolidayHours.LIVE_MINUTES))
                        + "\nUNION ALL\n"
                        + writeSelect(List.of("h.holiday_date::text"), writeCalendarJoin(join), List.of());
        };
        List<String> order = new ArrayList<>(listKeyOrdinals());
        if (panel.limit() > 0) {
            order.addFirst(order.size() + 1 + " DESC");
        }
        return select + writeClause("ORDER BY", ", ", order) + (panel.limit() > 0 ? "\nLIMIT " + panel.limit() : "");
    }

    private String writeSelect(List<String> periodColumns, String calendarJoin, List<String> timePredicates) {
        List<String> columns = new ArrayList<>();
        periodColumns.forEach(column -> columns.add(column + " AS period"));
        columns.addAll(listGroupColumns());
        panel.measures().forEach(measure -> columns.add(measure.toSql(panel.table())));
        List<String> predicates = new ArrayList<>(timePredicates);
        panel.filters().forEach(filter -> predicates.add(filter.toSql()));
        boolean joinsStores = panel.groups().stream().anyMatch(Field::requiresStoreJoin);
        return "SELECT " + String.join(", ", columns) + "\nFROM "
                + query.rowSource().toSql(panel.table().getSqlName(), predicates) + " f"
                + (joinsStores ? "\nJOIN stores s ON s.store_id = f.store_id" : "")
                + calendarJoin
                + writeClause("WHERE", " AND ", predicates)
                + writeClause("GROUP BY", ", ", listKeyOrdinals());
    }

    private List<String> listGroupColumns() {
        return panel.groups().stream()
                .map(field -> (field.requiresStoreJoin() ? "s." : "f.") + field.getColumnName())
                .toList();
    }

    private List<String> listKeyOrdinals() {
        int keyCount = panel.groups().size() + (panel.hasPeriodColumn() ? 1 : 0);
        return IntStream.rangeClosed(1, keyCount).mapToObj(Integer::toString).toList();
    }

    private List<String> writeWindow(int minutes) {
        return query.usesLiterals()
                ? writeRange(query.clientTimeMicros() - minutes * Micros.MINUTE, query.clientTimeMicros())
                : List.of(time + " >= now() - interval '" + minutes + " minutes'");
    }

    private List<String> writeRange(long start, long end) {
        return List.of(time + " >= " + timeField.toLiteral(start), time + " < " + timeField.toLiteral(end));
    }

    private String writeStep(int stepSeconds) {
        return switch (stepSeconds) {
            case 60 -> "date_trunc('minute', " + time + ")";
            case 3600 -> "date_trunc('hour', " + time + ")";
            default ->
                "date_bin(interval '" + stepSeconds + " seconds', " + time + ", timestamptz '2000-01-01 00:00:00+00')";
        };
    }

    private String writeCalendarJoin(TimeScope.CalendarJoin join) {
        return "\n"
                + new HolidayJoin(time, query.usesLiterals(), query.clientTimeMicros(), query.hourShiftSeconds())
                        .writeJoin(join);
    }

    private static String writeClause(String keyword, String separator, List<String> items) {
        return items.isEmpty() ? "" : "\n" + keyword + " " + String.join(separator, items);
    }
}
