package com.sonmar.benchmark.chaos.history;

import com.sonmar.benchmark.data.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query of the workload, as SQL and as an independent function of a table's rows.
 *
 * @param channel the only channel to select, or null for all
 */
public record Query(
        Shape shape, Table table, Window window, @Nullable Integer channel) {
    public static final Query ALL_ORDERS = new Query(Shape.ROWS, Table.ORDERS, new Window.Unbounded(), null);
    public static final Query ALL_COUNTERS = new Query(Shape.COUNTERS, Table.COUNTERS, new Window.Unbounded(), null);

    /** The select list and the clauses after {@code WHERE}. */
    public enum Shape {
        SUMS("channel, count(*), sum(amount)", " GROUP BY channel ORDER BY channel"),
        EXTREMES("channel, min(amount), max(amount)", " GROUP BY channel ORDER BY channel"),
        TIMELINE(
                "extract(epoch FROM date_trunc('minute', event_time))::bigint, count(*), sum(amount)",
                " GROUP BY 1 ORDER BY 1"),
        PIVOT(
                "count(*), count(*) FILTER (WHERE amount < 0), coalesce(sum(CASE WHEN channel = 1 THEN amount ELSE 0 END), 0)",
                ""),
        ROWS(StoredRow.SELECT_LIST, " ORDER BY id"),
        COUNTERS("id, n", " ORDER BY id"),
        /** SQL does not define this result, so only a rerun can check it. */
        UNORDERED("id, write_id, random()", " LIMIT 20"),
        /** Only a rerun can check this result. */
        INEXACT(
                "channel, sum(amount::float8 / 7), approx_count_distinct(id), approx_percentile(amount, 0.9)",
                " GROUP BY channel");

        private final String selectList;
        private final String suffix;

        Shape(String selectList, String suffix) {
            this.selectList = selectList;
            this.suffix = suffix;
        }
    }

    /** A range of {@code event_time}. */
    public sealed interface Window {
        /** Every row. */
        record Unbounded() implements Window {}

        /** A range that is written as literals. The end is exclusive. */
        record Fixed(long startMicros, long endMicros) implements Window {}

        /** A range without an end that starts before {@code now()}. */
        record Trailing(int seconds) implements Window {}

        default Fixed resolveBounds(long nowMicros) {
            return switch (this) {
                case Unbounded _ -> new Fixed(Long.MIN_VALUE, Long.MAX_VALUE);
                case Fixed fixed -> fixed;
                case Trailing(int seconds) -> new Fixed(nowMicros - seconds * 1_000_000L, Long.MAX_VALUE);
            };
        }
    }

    public String toSql() {
        List<String> conditions = new ArrayList<>();
        if (window instanceof Window.Fixed(long startMicros, long endMicros)) {
            conditions.add("event_time >= '" + Micros.toInstant(startMicros) + "'");
            conditions.add("event_time < '" + Micros.toInstant(endMicros) + "'");
        } else if (window instanceof Window.Trailing(int seconds)) {
            conditions.add("event_time >= now() - interval '" + seconds + " seconds'");
        }
        if (channel != null) {
            conditions.add("channel = " + channel);
        }
        String where = conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions);
        return "SELECT " + shape.selectList + " FROM " + table.getSqlName() + where + shape.suffix;
    }

    /** Returns whether {@link #evaluate} defines the result. */
    public boolean isModelled() {
        return shape != Shape.COUNTERS && shape != Shape.UNORDERED && shape != Shape.INEXACT;
    }

    /** Returns the expected result lines for a table's visible rows. */
    public List<String> evaluate(Stream<StoredRow> visibleRows, long nowMicros) {
        Window.Fixed bounds = window.resolveBounds(nowMicros);
        Stream<StoredRow> selected = visibleRows.filter(stored -> stored.row().timeMicros() >= bounds.startMicros()
                && stored.row().timeMicros() < bounds.endMicros()
                && (channel == null || stored.row().channel() == channel));
        if (shape == Shape.ROWS) {
            return selected.sorted(
                            Comparator.comparingLong(stored -> stored.row().id()))
                    .map(StoredRow::toLine)
                    .toList();
        }
        if (shape == Shape.PIVOT) {
            List<Row> rows = selected.map(StoredRow::row).toList();
            return List.of(rows.size() + ","
                    + rows.stream().filter(row -> row.amount() < 0).count() + ","
                    + rows.stream()
                            .filter(row -> row.channel() == 1)
                            .mapToLong(Row::amount)
                            .sum());
        }
        Function<Row, Long> getKey =
                row -> shape == Shape.TIMELINE ? Math.floorDiv(row.timeMicros(), 60_000_000L) * 60 : row.channel();
        Map<Long, LongSummaryStatistics> groups = selected.map(StoredRow::row)
                .collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.summarizingLong(Row::amount)));
        List<String> lines = new ArrayList<>();
        groups.forEach((key, group) -> lines.add(
                shape == Shape.EXTREMES
                        ? key + "," + group.getMin() + "," + group.getMax()
                        : key + "," + group.getCount() + "," + group.getSum()));
        return lines;
    }
}
