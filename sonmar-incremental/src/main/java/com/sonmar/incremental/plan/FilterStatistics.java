package com.sonmar.incremental.plan;

import com.sonmar.execution.fragment.Fragment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** Counts the distinct values that the filters of a table's recent fragments select in each column. Thread-safe. */
public final class FilterStatistics {
    private static final int MAX_VALUE_COUNT = 256;

    /** Two values of a column, such as sales and refunds, are usually different panels and not one panel's scopes. */
    private static final int MIN_VARYING_VALUE_COUNT = 3;

    private volatile ConcurrentMap<Integer, Set<Integer>> current = new ConcurrentHashMap<>();
    private volatile Map<Integer, Set<Integer>> previous = Map.of();

    public void recordFilters(Fragment fragment) {
        fragment.bounds().ranges().forEach((column, ranges) -> {
            if (!column.equals(fragment.table().timeColumn())
                    && !ranges.isEmpty()
                    && ranges.getFirst().low().equals(ranges.getFirst().high())) {
                Set<Integer> values = current.computeIfAbsent(column, _ -> ConcurrentHashMap.newKeySet());
                if (values.size() < MAX_VALUE_COUNT) {
                    // No budget counts these sets, so they hold only hashes.
                    values.add(2 * ranges.getFirst().low().hashCode()
                            + ranges.getLast().high().hashCode());
                }
            }
        });
    }

    /** Returns the number of distinct equalities and lists on each column that has any. */
    public NavigableMap<Integer, Integer> countValues() {
        NavigableMap<Integer, Integer> counts = new TreeMap<>();
        List.of(previous, current)
                .forEach(period -> period.forEach((column, values) -> counts.merge(column, values.size(), Math::max)));
        return counts;
    }

    /** Returns the columns whose equalities differ between panels, in descending order of their number. */
    public List<Integer> listVaryingColumns() {
        return countValues().entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_VARYING_VALUE_COUNT)
                .sorted(Map.Entry.<Integer, Integer>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Forgets the filters that have not been recorded since the previous call. */
    public void startPeriod() {
        previous = current;
        current = new ConcurrentHashMap<>();
    }
}
