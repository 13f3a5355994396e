package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.query.Filter;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.Query;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Computes one query's answer from the rows that are added to it, on any number of threads. */
final class ExpectedAnswer {
    /** A group's key packs its period and up to two values. With a power of two, the keys' hash codes would collide. */
    private static final long VALUE_RADIX = 10_000_019;

    private final Panel panel;
    private final Periods periods;
    private final Map<Long, GroupTotals> groups = new HashMap<>();

    ExpectedAnswer(Query query, long cutTimeMicros, List<Holiday> holidays) {
        panel = query.panel();
        periods = new Periods(query, cutTimeMicros, holidays);
        if (panel.groups().isEmpty() && !panel.hasPeriodColumn()) {
            groups.put(0L, new GroupTotals(panel.measures()));
        }
    }

    boolean overlapsTimes(long minTime, long maxTime) {
        return periods.overlapsRange(minTime, maxTime);
    }

    boolean overlapsKeys(long minKey, long maxKey) {
        return panel.filters().stream()
                .filter(filter -> filter.field() == panel.table().getKeyField())
                .allMatch(filter -> filter.min() <= maxKey && filter.max() >= minKey);
    }

    /** Adds the visible rows that match the query. {@code selection} is scratch space for an index per row. */
    void addRows(Rows rows, IntPredicate isVisible, int[] selection) {
        int count = rows.getRowCount();
        Arrays.setAll(selection, row -> row);
        for (Filter filter : panel.filters().reversed()) {
            long[] values = rows.getColumn(filter.field());
            int matchCount = 0;
            for (int index = 0; index < count; index++) {
                int row = selection[index];
                selection[matchCount] = row;
                matchCount += values[row] >= filter.min() & values[row] <= filter.max() ? 1 : 0;
            }
            count = matchCount;
        }
        long[] times = rows.getColumn(panel.table().getTimeField());
        long[] keys = new long[count];
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            int row = selection[index];
            int period = periods.findPeriod(times[row]);
            if (period >= 0 && isVisible.test(row)) {
                keys[matchCount] = packKey(period, rows, row);
                selection[matchCount++] = row;
            }
        }
        addToGroups(rows, selection, keys, matchCount);
    }

    /** Describes the first difference from {@code actual}, if there is one. */
    Optional<String> findDifference(Answer actual) {
        return actual.findDifference(getRows(), ExpectedAnswer::matchesRow);
    }

    private synchronized void addToGroups(Rows rows, int[] selection, long[] keys, int count) {
        Function<Long, GroupTotals> createTotals = _ -> new GroupTotals(panel.measures());
        for (int index = 0; index < count; index++) {
            groups.computeIfAbsent(keys[index], createTotals).addRow(rows, selection[index]);
        }
    }

    private long packKey(int period, Rows rows, int row) {
        long key = period;
        for (int index = 0; index < panel.groups().size(); index++) {
            Field field = panel.groups().get(index);
            key = key * VALUE_RADIX
                    + (field.requiresStoreJoin()
                            ? Retail.getStoreAttribute(field, rows.getColumn(Field.STORE_ID)[row])
                            : rows.getColumn(field)[row]);
        }
        return key;
    }

    private synchronized List<List<Object>> getRows() {
        int keyCount = panel.groups().size() + (panel.hasPeriodColumn() ? 1 : 0);
        Comparator<List<Object>> order =
                (left, right) -> panel.limit() > 0 ? compareCells(right.get(keyCount), left.get(keyCount)) : 0;
        for (int column = 0; column < keyCount; column++) {
            int keyColumn = column;
            order = order.thenComparing(row -> row.get(keyColumn), ExpectedAnswer::compareCells);
        }
        return groups.entrySet().stream()
                .map(group -> createRow(group.getKey(), group.getValue()))
                .sorted(order)
                .limit(panel.limit() > 0 ? panel.limit() : Long.MAX_VALUE)
                .toList();
    }

    private List<Object> createRow(long packedKey, GroupTotals totals) {
        List<Object> row = new ArrayList<>();
        long key = packedKey;
        for (Field field : panel.groups().reversed()) {
            row.addFirst(field.toCell(key % VALUE_RADIX));
            key /= VALUE_RADIX;
        }
        if (panel.hasPeriodColumn()) {
            row.addFirst(periods.getLabel((int) key));
        }
        panel.measures().forEach(measure -> row.add(totals.getCell(measure)));
        return row;
    }

    private static boolean matchesRow(List<Object> expected, List<Object> actual) {
        return expected.size() == actual.size()
                && IntStream.range(0, expected.size())
                        .allMatch(column -> matchesCell(expected.get(column), actual.get(column)));
    }

    private static boolean matchesCell(Object expected, Object actual) {
        if (expected instanceof GroupTotals.AllowedRange(double min, double max)) {
            return actual instanceof BigDecimal number && number.doubleValue() >= min && number.doubleValue() <= max;
        }
        return expected.getClass() == actual.getClass() && compareCells(expected, actual) == 0;
    }

    private static int compareCells(Object left, Object right) {
        return left instanceof BigDecimal number
                ? number.compareTo((BigDecimal) right)
                : ((String) left).compareTo((String) right);
    }
}
