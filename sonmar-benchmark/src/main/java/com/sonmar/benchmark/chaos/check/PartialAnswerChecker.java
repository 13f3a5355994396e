package com.sonmar.benchmark.chaos.check;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each result equals the query's value over exactly the rows of its cut: the final events below the cut's end offsets,
 * or the orders that a row read returned at the same token.
 */
final class PartialAnswerChecker implements Checker {
    /** A bucket's events in offset order, with the highest time up to each of them. */
    private static final class Bucket {
        private final List<StoredRow> rows;
        private final long[] maxTimes;

        Bucket(Stream<StoredRow> unsortedRows) {
            rows = unsortedRows
                    .sorted(Comparator.comparingLong(StoredRow::offset))
                    .toList();
            maxTimes =
                    rows.stream().mapToLong(stored -> stored.row().timeMicros()).toArray();
            Arrays.parallelPrefix(maxTimes, Math::max);
        }

        /** Returns the rows below {@code endOffset}, without a prefix whose times are all before {@code startMicros}. */
        Stream<StoredRow> streamRows(long startMicros, long endOffset) {
            int end = (int) Math.min(endOffset, rows.size());
            int start = end;
            while (start > 0 && maxTimes[start - 1] >= startMicros) {
                start--;
            }
            return rows.subList(start, end).stream();
        }
    }

    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        List<Bucket> buckets = IntStream.range(0, Table.BUCKET_COUNT)
                .mapToObj(bucket ->
                        new Bucket(history.finalEvents().stream().filter(stored -> stored.bucket() == bucket)))
                .toList();
        history.reads().parallelStream()
                .filter(read -> read.query().isModelled())
                .flatMap(read -> describeDifference(
                        read.query()
                                .evaluate(
                                        streamVisibleRows(read, buckets),
                                        read.cut().nowMicros()),
                        read.lines())
                        .map(difference -> difference + " in " + read)
                        .stream())
                .toList()
                .forEach(violations);
    }

    /** Describes the first line in which two results differ. */
    static Optional<String> describeDifference(List<String> expected, List<String> actual) {
        int index = Arrays.mismatch(expected.toArray(), actual.toArray());
        if (index < 0) {
            return Optional.empty();
        }
        return Optional.of("row %d of %d is (%s), but (%s) of %d rows was expected"
                .formatted(
                        index,
                        actual.size(),
                        index < actual.size() ? actual.get(index) : "",
                        index < expected.size() ? expected.get(index) : "",
                        expected.size()));
    }

    private static Stream<StoredRow> streamVisibleRows(Read read, List<Bucket> buckets) {
        if (read.query().table() == Table.ORDERS) {
            return requireNonNull(read.cut().orders()).stream();
        }
        long startMicros =
                read.query().window().resolveBounds(read.cut().nowMicros()).startMicros();
        return IntStream.range(0, Table.BUCKET_COUNT)
                .boxed()
                .flatMap(bucket ->
                        buckets.get(bucket).streamRows(startMicros, read.cut().getEndOffset(Table.EVENTS, bucket)));
    }
}
