package com.sonmar.benchmark.query;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a panel or an analyst asks, from which both its SQL and its expected answer follow. Rows are ordered by period and
 * group; with a limit, first by the first measure, descending.
 *
 * @param limit 0 for no limit
 */
public record Panel(
        QueryClass queryClass,
        Table table,
        TimeScope timeScope,
        List<Filter> filters,
        List<Field> groups,
        List<Measure> measures,
        int limit,
        TimeStyle timeStyle) {
    /** How the SQL states the current time. */
    public enum TimeStyle {
        NOW_FUNCTION,
        LITERAL
    }

    /** The part of a panel that remains without its filters' values. */
    public record Shape(Panel unfilteredPanel, List<Field> filterFields) {}

    public static Panel create(QueryClass queryClass, Table table, TimeScope timeScope, Measure... measures) {
        return new Panel(
                queryClass, table, timeScope, List.of(), List.of(), List.of(measures), 0, TimeStyle.NOW_FUNCTION);
    }

    public Panel withFilter(Filter filter) {
        List<Filter> allFilters =
                Stream.concat(filters.stream(), Stream.of(filter)).toList();
        return new Panel(queryClass, table, timeScope, allFilters, groups, measures, limit, timeStyle);
    }

    public Panel withGroups(Field... fields) {
        return new Panel(queryClass, table, timeScope, filters, List.of(fields), measures, limit, timeStyle);
    }

    public Panel withLimit(int rowCount) {
        return new Panel(queryClass, table, timeScope, filters, groups, measures, rowCount, timeStyle);
    }

    public Panel withTimeStyle(TimeStyle style) {
        return new Panel(queryClass, table, timeScope, filters, groups, measures, limit, style);
    }

    /** Returns whether the answer's first column is a period. */
    public boolean hasPeriodColumn() {
        return timeScope instanceof TimeScope.Series || timeScope instanceof TimeScope.HolidayHours;
    }

    public Shape getShape() {
        return new Shape(
                new Panel(queryClass, table, timeScope, List.of(), groups, measures, limit, timeStyle),
                filters.stream().map(Filter::field).toList());
    }
}
