package com.sonmar.coordinator;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds a table's newest rows by scanning only the span of time that held them at the query's last execution, with a margin.
 * A span that has too few rows is widened, so it affects the cost and never the result. Rare rows come from a view
 * instead, since their span has many others. Thread-safe.
 */
final class LatestRows {
    /** The times of the rows of all workers are held in memory. */
    static final long MAX_ROW_COUNT = 10_000;

    private static final Duration FIRST_SPAN = Duration.ofSeconds(1);
    /** The age of the newest row varies by about this much. */
    private static final Duration MIN_SPAN = Duration.ofMillis(50);

    private static final int SPAN_MARGIN_FACTOR = 2;
    private static final int SPAN_GROWTH_FACTOR = 64;
    private static final int MAX_BOUNDED_SCAN_COUNT = 2;
    private static final int MAX_SPAN_COUNT = 50_000;

    private static final int MAX_VIEW_ROW_COUNT = 20_000;

    private final Cache<Integer, Span> spansByQueryHash = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SPAN_COUNT)
            .build();

    /** Runs the fragments of one query. */
    interface Source {
        /** Scans for the top-N {@code fragment}, with a {@link FragmentOutput.TopN#minTime}. */
        TracedOutput scanFrom(Fragment fragment, long minTime);

        Optional<TracedOutput> readView(Fragment aggregation);

        MemoryBudget getBudget();
    }

    /** The times of the first and the last row of a result at {@code end}. {@code lastTime} is {@code Long.MIN_VALUE} if the rows were too few. */
    private record Span(long end, long firstTime, long lastTime) {
        long getLength() {
            return LongMath.saturatedSubtract(end, lastTime);
        }

        /** Returns a time from which there are enough rows even if some are deleted, unless there would be too many by {@code newEnd}. */
        OptionalLong findViewStart(long newEnd, long rowCount) {
            if (lastTime == Long.MIN_VALUE) {
                return OptionalLong.of(lastTime);
            }
            long margin = LongMath.saturatedSubtract(Math.min(firstTime, end), lastTime);
            long start = LongMath.saturatedSubtract(lastTime, margin);
            return rowCount * ((double) newEnd - start) <= (double) MAX_VIEW_ROW_COUNT * margin
                    ? OptionalLong.of(start)
                    : OptionalLong.empty();
        }
    }

    /** Returns at least the rows of {@code fragment}, whose output is {@code topN}, in any order. */
    TracedOutput findRows(Fragment fragment, FragmentOutput.TopN topN, Source source) {
        int queryHash = hashQuery(fragment, topN);
        try {
            return findRows(fragment, topN, source, queryHash);
        } catch (SonmarException e) {
            if (e.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
                // A span beyond the user's scan limit would otherwise fail every later execution, which could never
                // replace it.
                spansByQueryHash.invalidate(queryHash);
            }
            throw e;
        }
    }

    /** Returns a hash of what selects and orders the rows, without the conditions on time, which change at each refresh. */
    private static int hashQuery(Fragment fragment, FragmentOutput.TopN topN) {
        TableDefinition table = fragment.table();
        int timeIndex = fragment.columns().indexOf(requireNonNull(table.timeColumn()));
        List<Expression> conjuncts =
                !fragment.stages().isEmpty() && fragment.stages().getFirst() instanceof Stage.Filter filter
                        ? Expressions.splitConjuncts(filter.predicate())
                        : List.of();
        return Objects.hash(
                table.id(),
                topN,
                fragment.columns(),
                Maps.filterKeys(fragment.bounds().ranges(), column -> !column.equals(table.timeColumn())),
                conjuncts.stream()
                        .filter(conjunct ->
                                !Expressions.getReferencedColumns(conjunct).get(timeIndex))
                        .toList());
    }

    private TracedOutput findRows(Fragment fragment, FragmentOutput.TopN topN, Source source, int queryHash) {
        TableDefinition table = fragment.table();
        TimeRanges times = TimeColumn.toRanges(table, fragment.bounds());
        if (times.isEmpty() || topN.count() == 0) {
            return source.scanFrom(fragment, Long.MIN_VALUE);
        }
        long end = Math.min(
                TimeColumn.fromMicros(table, fragment.context().nowMicros()), times.getEnd(times.getRangeCount() - 1));
        long span = TimeColumn.fromDuration(table, FIRST_SPAN);
        if (spansByQueryHash.getIfPresent(queryHash) instanceof Span previous) {
            OptionalLong viewStart =
                    previous.getLength() > span ? previous.findViewStart(end, topN.count()) : OptionalLong.empty();
            if (viewStart.isPresent()
                    && readView(new RowListView(fragment, topN), viewStart.getAsLong(), source)
                                    .orElse(null)
                            instanceof TracedOutput output) {
                SpillBuffer rows = new SpillBuffer(source.getBudget());
                Span found = bufferRows(output.batches(), rows, topN, end);
                if (found.lastTime >= viewStart.getAsLong() || viewStart.getAsLong() <= times.getStart(0)) {
                    spansByQueryHash.put(queryHash, found);
                    return new TracedOutput(rows.takeRows(), output.cacheUse(), output.readCounts());
                }
                rows.close();
            }
            span = Math.max(TimeColumn.fromDuration(table, MIN_SPAN), previous.getLength());
        }
        long start = span == Long.MAX_VALUE
                ? Long.MIN_VALUE
                : LongMath.saturatedSubtract(end, LongMath.saturatedMultiply(span, SPAN_MARGIN_FACTOR));
        ReadCounts readCounts = ReadCounts.NONE;
        for (int scanCount = 0; ; scanCount++) {
            long minTime = scanCount < MAX_BOUNDED_SCAN_COUNT && start > times.getStart(0) ? start : Long.MIN_VALUE;
            TracedOutput output;
            try {
                output = source.scanFrom(fragment, minTime);
            } catch (SonmarException e) {
                if (minTime == Long.MIN_VALUE && e.getState() == SqlState.QUERY_CANCELED) {
                    // The rows are probably rare, so the next execution asks for a view of them all.
                    spansByQueryHash.asMap().putIfAbsent(queryHash, new Span(end, end, Long.MIN_VALUE));
                }
                throw e;
            }
            SpillBuffer rows = new SpillBuffer(source.getBudget());
            readCounts = readCounts.add(output.readCounts());
            Span found = bufferRows(output.batches(), rows, topN, end);
            if (found.lastTime >= minTime) {
                spansByQueryHash.put(queryHash, found);
                return new TracedOutput(rows.takeRows(), output.cacheUse(), readCounts);
            }
            rows.close();
            start = found.lastTime > Long.MIN_VALUE
                    ? found.lastTime
                    : LongMath.saturatedSubtract(end, LongMath.saturatedMultiply(span, SPAN_GROWTH_FACTOR));
        }
    }

    /** Returns {@code bounds} without the times before {@code minTime}. */
    static ScanBounds restrictBounds(TableDefinition table, ScanBounds bounds, long minTime) {
        Map<Integer, List<ValueRange>> ranges = new HashMap<>(bounds.ranges());
        ranges.putAll(TimeColumn.toBounds(
                        table,
                        TimeColumn.toRanges(table, bounds).intersect(TimeRanges.of(minTime, TimeRanges.MAX_TIME)))
                .ranges());
        return new ScanBounds(ranges);
    }

    static boolean admitsNullTimes(TableDefinition table, ScanBounds bounds) {
        return TimeColumn.toRanges(table, bounds)
                .intersect(TimeColumn.getDomain(table))
                .contains(TimeRanges.NULL_TIME);
    }

    /** A view's times are a range, so the few rows without a time are scanned. */
    private static Optional<TracedOutput> readView(RowListView view, long minTime, Source source) {
        if (!view.isSupported()
                || !(source.readView(view.createAggregation(minTime)).orElse(null) instanceof TracedOutput output)) {
            return Optional.empty();
        }
        List<Batch> groups = output.batches().readAll();
        long[] times = sortTimes(groups, view.topN());
        // Only the row identity, which the view lacks, might order different rows of one time.
        if (IntStream.range(Math.max(1, times.length - (int) view.topN().count()), times.length)
                .anyMatch(index -> times[index] == times[index - 1])) {
            return Optional.empty();
        }
        List<Batch> rows = new ArrayList<>(Transforms.mapList(groups, view::expandGroups));
        if (admitsNullTimes(view.fragment().table(), view.fragment().bounds())
                && (minTime == Long.MIN_VALUE || view.topN().keys().getFirst().nullsFirst())) {
            source.scanFrom(
                            view.selectNullTimes(),
                            view.topN().keys().getFirst().nullsFirst() ? TimeRanges.MAX_TIME - 1 : Long.MIN_VALUE)
                    .batches()
                    .forEach(rows::add);
        }
        return Optional.of(new TracedOutput(BatchStream.of(rows), output.cacheUse(), output.readCounts()));
    }

    private static long[] sortTimes(List<Batch> rows, FragmentOutput.TopN topN) {
        SortKey key = topN.keys().getFirst();
        long nullTime = key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
        return rows.stream()
                .map(batch -> batch.getColumn(key.column()))
                .flatMapToLong(column -> IntStream.range(0, column.size())
                        .mapToLong(row -> column.getObject(row) instanceof Long time ? time : nullTime))
                .sorted()
                .toArray();
    }

    /** Moves {@code rows} to {@code buffer}, and returns their span. */
    private static Span bufferRows(BatchStream rows, SpillBuffer buffer, FragmentOutput.TopN topN, long end) {
        LongStream.Builder allTimes = LongStream.builder();
        rows.forEach(batch -> {
            LongStream.of(sortTimes(List.of(batch), topN)).forEach(allTimes);
            buffer.addRows(batch);
        });
        long[] times = allTimes.build().sorted().toArray();
        return times.length < topN.count()
                ? new Span(end, end, Long.MIN_VALUE)
                : new Span(end, times[times.length - 1], times[times.length - (int) topN.count()]);
    }
}
