package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Each increment counts once. A counter lies between its acknowledged and its possible increments, and so does its
 * growth since the previous read, which keeps old increments of unknown outcome from hiding a loss.
 */
final class LostUpdateChecker implements Checker {
    private static final Interval BEFORE_ALL = new Interval(Long.MIN_VALUE, Long.MIN_VALUE);

    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        Map<Long, List<Write>> incrementsById = new TreeMap<>();
        history.streamWrites(Table.COUNTERS)
                .forEach(write -> write.rows()
                        .forEach(row -> incrementsById
                                .computeIfAbsent(row.id(), _ -> new ArrayList<>())
                                .add(write)));
        NavigableMap<Long, Read> readsByEnd = new TreeMap<>();
        history.streamReads(Table.COUNTERS)
                .forEach(read -> readsByEnd.put(read.interval().endMicros(), read));
        history.streamReads(Table.COUNTERS)
                .forEach(read -> incrementsById.forEach((id, increments) -> {
                    long value = getValue(read, id);
                    long minValue = countAcknowledged(increments, BEFORE_ALL, read);
                    Map.Entry<Long, Read> previous =
                            readsByEnd.lowerEntry(read.interval().startMicros());
                    if (previous != null) {
                        minValue = Math.max(
                                minValue,
                                getValue(previous.getValue(), id)
                                        + countAcknowledged(
                                                increments, previous.getValue().interval(), read));
                    }
                    long maxValue = increments.stream()
                            .filter(write -> write.isPossiblyApplied()
                                    && !read.interval().precedes(write.interval()))
                            .count();
                    if (value < minValue || value > maxValue) {
                        violations.accept("counter %d is %d, but must be from %d to %d in %s"
                                .formatted(id, value, minValue, maxValue, read));
                    }
                }));
    }

    private static long countAcknowledged(List<Write> increments, Interval after, Read before) {
        return increments.stream()
                .filter(write -> write.isAcknowledged()
                        && after.precedes(write.interval())
                        && write.interval().precedes(before.interval()))
                .count();
    }

    /** Returns -1, which is below every bound, unless the counter has exactly one row. */
    private static long getValue(Read read, long id) {
        String prefix = id + ",";
        List<String> lines =
                read.lines().stream().filter(line -> line.startsWith(prefix)).toList();
        return lines.size() == 1 ? Long.parseLong(lines.getFirst().substring(prefix.length())) : -1;
    }
}
