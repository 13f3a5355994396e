package com.sonmar.tiering.summary;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which summary serves each demand of one table. Only {@link #addDemand} is thread-safe. */
final class SummaryChooser {
    /** The summaries of materialized views do not count. */
    private static final int MAX_SUMMARY_COUNT = 8;

    private static final int MAX_DEMAND_COUNT = 256;
    private static final int MAX_UNION_ATTEMPT_COUNT = 16;
    private static final int SAMPLED_FILE_COUNT = 2;

    /** A summary that has had no demand for this long gives way to a new one if the table has no room. */
    private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

    private final CellAggregator aggregator;
    private final double maxCellFraction;
    private final Map<Shape, TimeRanges> demands = new ConcurrentHashMap<>();
    private final Map<SummaryDefinition, Instant> lastDemandTimes = new HashMap<>();
    private final Cache<Shape, Boolean> rejections = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_DEMAND_COUNT)
            .expireAfterWrite(Duration.ofHours(1))
            .build();

    private record Shape(SummaryDefinition definition, long maxBucketMicros) {
        boolean isServedBy(Summary summary) {
            return summary.includes(definition, maxBucketMicros);
        }
    }

    /** The {@code times} that {@code summary} lacks. It may be new. */
    record Backfill(Summary summary, TimeRanges times) {}

    SummaryChooser(CellAggregator aggregator, double maxCellFraction) {
        this.aggregator = aggregator;
        this.maxCellFraction = maxCellFraction;
    }

    void addDemand(SummaryDemand demand) {
        Shape shape = new Shape(demand.definition(), demand.maxBucketMicros());
        if (rejections.getIfPresent(shape) == null
                && (demands.size() < MAX_DEMAND_COUNT || demands.containsKey(shape))) {
            demands.merge(shape, SummaryTimes.fromRanges(demand.times()), TimeRanges::unite);
        }
    }

    boolean hasDemands() {
        return !demands.isEmpty();
    }

    /** Ignores the present demands that {@code summary} serves for a while. */
    void rejectSummary(Summary summary) {
        demands.keySet().stream().filter(shape -> shape.isServedBy(summary)).forEach(this::rejectShape);
    }

    /** Returns the next work for the demands, and forgets those that are met. {@code index} has no changed days. */
    Optional<Backfill> findBackfill(ArchiveSnapshot snapshot, SummaryIndex index) {
        demands.keySet().removeIf(shape -> !shape.definition.matchesTable(snapshot.getTable()));
        Map<Shape, TimeRanges> unserved = new HashMap<>();
        for (Map.Entry<Shape, TimeRanges> demand : Map.copyOf(demands).entrySet()) {
            Backfill backfill = index.summaries().stream()
                    .filter(demand.getKey()::isServedBy)
                    .map(summary ->
                            new Backfill(summary, demand.getValue().subtract(SummaryTimes.fromRanges(summary.times()))))
                    .min(Comparator.comparingLong(candidate -> candidate.times.getLength()))
                    .orElse(null);
            if (backfill == null) {
                unserved.put(demand.getKey(), demand.getValue());
                continue;
            }
            lastDemandTimes.put(backfill.summary.definition(), Instant.now());
            if (!backfill.times.isEmpty()) {
                return Optional.of(backfill);
            }
            demands.remove(demand.getKey(), demand.getValue());
        }
        while (!unserved.isEmpty()) {
            Shape widest = Collections.max(
                    unserved.keySet(),
                    Comparator.comparingInt((Shape shape) ->
                                    shape.definition.dimensions().size())
                            .thenComparing(Shape::toString));
            TimeRanges times = requireNonNull(unserved.remove(widest));
            Optional<Summary> summary = hasRoom(index.summaries())
                            || findIdleSummary(index.summaries()).isPresent()
                    ? defineSummary(snapshot, index, widest, times, unserved.keySet())
                    : Optional.empty();
            if (summary.isPresent()) {
                return Optional.of(new Backfill(summary.get(), times));
            }
            rejectShape(widest);
        }
        return Optional.empty();
    }

    static boolean hasRoom(List<Summary> summaries) {
        return summaries.stream().filter(summary -> !summary.declared()).count() < MAX_SUMMARY_COUNT;
    }

    Optional<Summary> findIdleSummary(List<Summary> summaries) {
        Instant now = Instant.now();
        return summaries.stream()
                .filter(summary -> !summary.declared())
                .filter(summary -> lastDemandTimes
                        .computeIfAbsent(summary.definition(), _ -> now)
                        .isBefore(now.minus(IDLE_TIMEOUT)))
                .findFirst();
    }

    private void rejectShape(Shape shape) {
        rejections.put(shape, true);
        demands.remove(shape);
    }

    /** A measure adds no cell, so the summary gets all that are in use. It also takes the dimensions of other shapes while it stays small. */
    private Optional<Summary> defineSummary(
            ArchiveSnapshot snapshot, SummaryIndex index, Shape shape, TimeRanges times, Set<Shape> otherShapes) {
        TimeRanges sampledTimes = BackfillSteps.findFirstRows(snapshot, times);
        List<ArchiveFile> sample = ArchivedTimes.planFiles(snapshot, sampledTimes).files().stream()
                .sorted(Comparator.comparingInt(ArchiveFile::rowCount).reversed())
                .limit(SAMPLED_FILE_COUNT)
                .toList();
        for (long bucketMicros : SummaryTimes.BUCKET_LENGTHS) {
            Predicate<SummaryDefinition> isSmall =
                    candidate -> hasFewCells(new CellLayout(snapshot.getTable(), candidate), bucketMicros, sample);
            if (bucketMicros > shape.maxBucketMicros || !isSmall.test(shape.definition)) {
                continue;
            }
            SummaryDefinition definition = SummaryDefinition.create(
                    shape.definition.dimensions().stream(),
                    Streams.concat(
                                    Stream.of(shape.definition),
                                    otherShapes.stream().map(Shape::definition),
                                    index.summaries().stream().map(Summary::definition))
                            .flatMap(other -> other.measures().stream()));
            for (Shape other : Iterables.limit(otherShapes, MAX_UNION_ATTEMPT_COUNT)) {
                SummaryDefinition union = definition.unite(other.definition);
                if (bucketMicros <= other.maxBucketMicros && !union.equals(definition) && isSmall.test(union)) {
                    definition = union;
                }
            }
            return Optional.of(Summary.createEmpty(
                    definition, false, SummaryTimes.BUCKET_LENGTHS.stream().filter(length -> length >= bucketMicros)));
        }
        return Optional.empty();
    }

    private boolean hasFewCells(CellLayout layout, long bucketMicros, List<ArchiveFile> sample) {
        CellTable cells = new CellTable(layout, bucketMicros, aggregator.maxBytes(), _ -> {
            throw SqlState.OUT_OF_MEMORY.toException("the cells of the sample exceed %d bytes", aggregator.maxBytes());
        });
        try {
            aggregator.addRows(
                    layout.table(), sample, List.of(new CellAggregator.Target(cells, SummaryTimes.SUPPORTED)), 1);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return false;
        }
        return !sample.isEmpty()
                && cells.getCellCount()
                        <= maxCellFraction
                                * sample.stream()
                                        .mapToLong(ArchiveFile::rowCount)
                                        .sum();
    }
}
