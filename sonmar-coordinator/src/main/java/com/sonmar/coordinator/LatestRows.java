package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Finds a table's newest rows by scanning only the span of time that held them at the query's last execution, with a margin.
 * A span that has too few rows is widened, so it affects the cost and never the result. Thread-safe.
 */
final class LatestRows {
    /** The outputs of all workers are held in memory. */
    static final long MAX_ROW_COUNT = 10_000;

    private static final Duration FIRST_SPAN = Duration.ofSeconds(1);
    /** The age of the newest row varies by about this much. */
    private static final Duration MIN_SPAN = Duration.ofMillis(50);

    private static final int SPAN_MARGIN_FACTOR = 2;
    private static final int SPAN_GROWTH_FACTOR = 64;
    private static final int MAX_BOUNDED_SCAN_COUNT = 2;
    private static final int MAX_SPAN_COUNT = 50_000;

    private final Cache<Integer, Long> spansByQueryHash = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SPAN_COUNT)
            .build();

    /** {@code scanner} runs {@code fragment}, whose output is {@code topN}, with a {@link FragmentOutput.TopN#minTime}. */
    TracedOutput findRows(Fragment fragment, FragmentOutput.TopN topN, LongFunction<TracedOutput> scanner) {
        TableDefinition table = fragment.table();
        TimeRanges times = TimeColumn.toRanges(table, fragment.bounds());
        if (times.isEmpty()) {
            return scanner.apply(Long.MIN_VALUE);
        }
        long end = Math.min(
                TimeColumn.fromMicros(table, fragment.context().nowMicros()), times.getEnd(times.getRangeCount() - 1));
        int queryHash = Objects.hash(
                table.id(),
                topN,
                fragment.columns(),
                Maps.filterKeys(fragment.bounds().ranges(), column -> !column.equals(table.timeColumn())));
        long span = spansByQueryHash.get(queryHash, _ -> TimeColumn.fromDuration(table, FIRST_SPAN));
        long start = span == Long.MAX_VALUE
                ? Long.MIN_VALUE
                : LongMath.saturatedSubtract(end, LongMath.saturatedMultiply(span, SPAN_MARGIN_FACTOR));
        ReadCounts readCounts = ReadCounts.NONE;
        for (int scanCount = 0; ; scanCount++) {
            long minTime = scanCount < MAX_BOUNDED_SCAN_COUNT && start > times.getStart(0) ? start : Long.MIN_VALUE;
            TracedOutput output = scanner.apply(minTime);
            List<Batch> rows = output.batches().readAll();
            readCounts = readCounts.add(output.readCounts());
            long lastTime = findLastTime(rows, topN);
            if (lastTime >= minTime) {
                spansByQueryHash.put(
                        queryHash,
                        Math.max(TimeColumn.fromDuration(table, MIN_SPAN), LongMath.saturatedSubtract(end, lastTime)));
                return new TracedOutput(BatchStream.of(rows), output.cacheUse(), readCounts);
            }
            start = lastTime > Long.MIN_VALUE
                    ? lastTime
                    : LongMath.saturatedSubtract(end, LongMath.saturatedMultiply(span, SPAN_GROWTH_FACTOR));
        }
    }

    /** Returns the time of the last row that {@code topN} keeps, or {@code Long.MIN_VALUE} if {@code rows} are too few. */
    private static long findLastTime(List<Batch> rows, FragmentOutput.TopN topN) {
        SortKey key = topN.keys().getFirst();
        long nullTime = key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
        long[] times = rows.stream()
                .map(batch -> batch.getColumn(key.column()))
                .flatMapToLong(column -> IntStream.range(0, column.size())
                        .mapToLong(row -> column.getObject(row) instanceof Long time ? time : nullTime))
                .sorted()
                .toArray();
        return times.length < topN.count() ? Long.MIN_VALUE : times[times.length - (int) topN.count()];
    }
}
