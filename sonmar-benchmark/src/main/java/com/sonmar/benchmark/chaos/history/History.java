package com.sonmar.benchmark.chaos.history;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the clients of one run sent and got back.
 *
 * @param eventTierings the successful calls of {@code sonmar.tier} on the events table
 * @param finalEvents the events table after all other operations
 */
public record History(
        List<Operation> operations,
        List<Write> writes,
        List<Read> reads,
        List<Rerun> reruns,
        List<Assertion> assertions,
        List<Interval> eventTierings,
        List<StoredRow> finalEvents) {
    public Stream<Write> streamWrites(Table table) {
        return writes.stream().filter(write -> write.table() == table);
    }

    public Stream<Read> streamReads(Table table) {
        return reads.stream().filter(read -> read.query().table() == table);
    }

    public Map<Long, Write> indexWrites() {
        return writes.stream().collect(Collectors.toMap(Write::id, Function.identity()));
    }

    /** Returns each distinct row that a table has shown: the final events, or every observed version of an order. */
    public List<StoredRow> listObservedRows(Table table) {
        return table == Table.EVENTS
                ? finalEvents
                : streamReads(table)
                        .flatMap(read -> requireNonNull(read.cut().orders()).stream())
                        .distinct()
                        .toList();
    }

    /** Returns the time from the first scheduled operation to the last. */
    public Interval computeLoadInterval() {
        long[] starts = operations.stream()
                .mapToLong(operation -> operation.interval().startMicros())
                .sorted()
                .toArray();
        return starts.length == 0 ? new Interval(0, 0) : new Interval(starts[0], starts[starts.length - 1]);
    }

    /** Returns the longest wait, from any time in {@code range}, until an operation of a type starts and succeeds. */
    public Duration computeLongestStall(Operation.Type type, Interval range) {
        List<Interval> successes = operations.stream()
                .filter(operation -> operation.type() == type && operation.isSuccessful())
                .map(Operation::interval)
                .filter(interval -> interval.startMicros() >= range.startMicros())
                .sorted(Comparator.comparingLong(Interval::endMicros))
                .toList();
        long longestMicros = 0;
        long waitStartMicros = range.startMicros();
        for (Interval success : successes) {
            if (success.startMicros() >= waitStartMicros && waitStartMicros < range.endMicros()) {
                longestMicros = Math.max(longestMicros, success.endMicros() - waitStartMicros);
                waitStartMicros = success.startMicros();
            }
        }
        return Duration.ofNanos(1000 * Math.max(longestMicros, range.endMicros() - waitStartMicros));
    }
}
