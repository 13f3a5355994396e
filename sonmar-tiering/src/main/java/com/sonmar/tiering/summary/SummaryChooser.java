package com.sonmar.tiering.summary;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which summary serves each demand of one table. Only {@link #addDemand} is thread-safe. */
final class SummaryChooser {
    /** The summaries of materialized views do not count. */
    private static final int MAX_SUMMARY_COUNT = 8;

    private static final int MAX_UNION_ATTEMPT_COUNT = 16;

    /** Further dimensions slow down each read, so they may take only this part of the limit on cells. */
    private static final double MAX_UNION_FRACTION = 0.4;

    /** Rounds enlarge summaries beyond their size limit, and at this multiple of it one is dropped. */
    private static final double MAX_SIZE_FRACTION = 2;

    /** A summary that has had no demand for this long gives way to a new one if the table has no room. */
    private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

    private final CellEstimator estimator;
    private final SummaryLimits limits;
    private final DemandQueue queue;

    /** The demands that are not met yet. Their summaries have no cells, and stand for those of the same shape. */
    private final Map<DemandQueue.Key, Backfill> assignments = new LinkedHashMap<>();

    private final Map<SummaryDefinition, Instant> lastDemandTimes = new HashMap<>();
    private final Cache<DemandQueue.Key, Boolean> rejections = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(4L * DemandQueue.MAX_DEMAND_COUNT)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    /** The {@code times} that {@code summary} lacks. It may be new. */
    record Backfill(Summary summary, TimeRanges times) {}

    SummaryChooser(ArchiveReader reader, SummaryLimits limits) {
        this.limits = limits;
        estimator = new CellEstimator(reader);
        queue = new DemandQueue(limits.demandDelay());
    }

    void addDemand(SummaryDemand demand) {
        queue.addDemand(demand);
    }

    boolean hasDemands() {
        return !assignments.isEmpty() || queue.hasDueDemands();
    }

    /** Ignores the present demands that are assigned to {@code summary} for a while. */
    void rejectSummary(Summary summary) {
        rejectDemands(assignment -> assignment.summary.hasSameShape(summary));
    }

    /**
     * Returns the backfills that share the next step, each with its part of the step's times, and forgets the demands that are met.
     * The demand that lacks the least determines the step. {@code index} has no changed days.
     */
    List<Backfill> planStep(ArchiveSnapshot snapshot, SummaryIndex index) {
        SummaryBudget budget = new SummaryBudget(estimator, limits, snapshot);
        assignments.values().removeIf(each -> !each.summary.definition().matchesTable(snapshot.getTable()));
        assignDemands(budget, index);
        assignments.values().removeIf(each -> findMissingTimes(index, each).isEmpty());
        if (budget.computeSizeFraction(index.summaries()) > 1) {
            rejectDemands(_ -> true);
        }
        Map<Summary, TimeRanges> timesBySummary = new LinkedHashMap<>();
        while (timesBySummary.isEmpty() && !assignments.isEmpty()) {
            ArchivedTimes step = budget.planFirstStep(assignments.values().stream()
                    .map(each -> findMissingTimes(index, each))
                    .min(Comparator.comparingLong(BackfillSteps::getPastLength))
                    .orElseThrow());
            Function<Backfill, TimeRanges> findPart =
                    each -> findMissingTimes(index, each).intersect(step.times());
            rejectDemands(each -> !budget.admitsStep(step.restrictTo(findPart.apply(each)), each.summary));
            assignments
                    .values()
                    .forEach(each -> timesBySummary.merge(each.summary, findPart.apply(each), TimeRanges::unite));
            timesBySummary.values().removeIf(TimeRanges::isEmpty);
        }
        return timesBySummary.entrySet().stream()
                .map(entry -> new Backfill(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns a demanded summary that another one has replaced, or else the largest one if they far exceed their size limit. */
    Optional<Summary> findSurplusSummary(ArchiveSnapshot snapshot, List<Summary> summaries) {
        List<Summary> demanded =
                summaries.stream().filter(summary -> !summary.declared()).toList();
        return demanded.stream()
                .filter(summary -> assignments.values().stream().noneMatch(each -> each.summary.hasSameShape(summary)))
                .filter(summary -> summaries.stream().anyMatch(other -> isReplacedBy(summary, other)))
                .findFirst()
                .or(() -> new SummaryBudget(estimator, limits, snapshot).computeSizeFraction(summaries)
                                > MAX_SIZE_FRACTION
                        ? demanded.stream()
                                .max(Comparator.comparingLong(
                                        summary -> summary.computeTotals().sizeInBytes()))
                        : Optional.empty());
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

    /** Takes the widest demands first, since their summaries serve narrower ones. */
    private void assignDemands(SummaryBudget budget, SummaryIndex index) {
        Map<DemandQueue.Key, TimeRanges> demands = queue.takeDueDemands();
        demands.keySet()
                .removeIf(key -> rejections.getIfPresent(key) != null
                        || !key.definition().matchesTable(budget.snapshot().getTable()));
        for (DemandQueue.Key key : demands.keySet().stream()
                .sorted(Comparator.comparingInt(
                        each -> -each.definition().dimensions().size()))
                .toList()) {
            TimeRanges times = requireNonNull(demands.remove(key));
            Backfill assigned = assignments.get(key);
            List<Summary> planned = listPlannedSummaries(index);
            Optional<Summary> summary = assigned != null
                    ? Optional.of(assigned.summary)
                    : findSummary(budget, planned, key, times)
                            .or(() -> defineSummary(budget, planned, key, times, demands.keySet()));
            summary.ifPresentOrElse(
                    chosen -> {
                        lastDemandTimes.put(chosen.definition(), Instant.now());
                        assignments.put(
                                key,
                                new Backfill(
                                        chosen.copyShape(false),
                                        assigned == null ? times : times.unite(assigned.times)));
                    },
                    () -> rejections.put(key, true));
        }
    }

    /** Returns the summaries with the times that they will have once all assigned demands are met. */
    private List<Summary> listPlannedSummaries(SummaryIndex index) {
        List<Summary> planned = new ArrayList<>(index.summaries());
        for (Backfill assignment : assignments.values()) {
            Summary current = planned.stream()
                    .filter(assignment.summary::hasSameShape)
                    .findFirst()
                    .orElse(assignment.summary);
            planned.remove(current);
            planned.add(current.withCells(
                    SummaryTimes.toRanges(getTimes(current).unite(assignment.times)), current.grains()));
        }
        return planned;
    }

    /** Returns the one of {@code planned} that lacks the least of {@code times}, and can afford them. */
    private Optional<Summary> findSummary(
            SummaryBudget budget, List<Summary> planned, DemandQueue.Key key, TimeRanges times) {
        return planned.stream()
                .filter(key::isServedBy)
                .sorted(Comparator.comparingLong((Summary summary) ->
                                times.subtract(getTimes(summary)).getLength())
                        .thenComparingLong(summary ->
                                Math.abs(summary.grains().getFirst().bucketMicros() - key.minBucketMicros())))
                .filter(summary -> {
                    TimeRanges missing = times.subtract(getTimes(summary));
                    if (missing.isEmpty()) {
                        return true;
                    }
                    ArchivedTimes rows = budget.planFirstStep(missing);
                    return budget.admitsStep(rows, summary) && admitsRounds(budget, planned, rows, summary, missing);
                })
                .findFirst();
    }

    /** A measure adds no cell, so the summary gets all that are in use if rounds can afford them. It also takes the dimensions of other demands while it stays small. */
    private Optional<Summary> defineSummary(
            SummaryBudget budget,
            List<Summary> planned,
            DemandQueue.Key key,
            TimeRanges times,
            Set<DemandQueue.Key> otherKeys) {
        if (!hasRoom(planned) && findIdleSummary(planned).isEmpty()) {
            return Optional.empty();
        }
        ArchivedTimes rows = budget.planFirstStep(times);
        SummaryDefinition measured = SummaryDefinition.create(
                key.definition().dimensions().stream(),
                Streams.concat(
                                Stream.of(key.definition()),
                                otherKeys.stream().map(DemandQueue.Key::definition),
                                planned.stream().map(Summary::definition))
                        .flatMap(other -> other.measures().stream()));
        BiPredicate<Summary, Double> isAffordable =
                (summary, fraction) -> budget.hasFewCells(rows, summary, fraction * limits.maxCellFraction())
                        && admitsRounds(budget, planned, rows, summary, times);
        return Stream.of(SummaryTimes.MINUTE, SummaryTimes.HOUR)
                .filter(bucketMicros -> bucketMicros >= key.minBucketMicros() && bucketMicros <= key.maxBucketMicros())
                .flatMap(bucketMicros -> Stream.of(measured, key.definition())
                        .map(definition -> createSummary(definition, bucketMicros)))
                .filter(summary -> isAffordable.test(summary, 1.0))
                .findFirst()
                .map(smallest -> {
                    long bucketMicros = smallest.grains().getFirst().bucketMicros();
                    Summary summary = smallest;
                    for (SummaryDefinition other : otherKeys.stream()
                            .filter(otherKey -> bucketMicros <= otherKey.maxBucketMicros()
                                    && planned.stream().noneMatch(otherKey::isServedBy)
                                    && !otherKey.isServedBy(smallest))
                            .map(otherKey -> smallest.definition().unite(otherKey.definition()))
                            .distinct()
                            .limit(MAX_UNION_ATTEMPT_COUNT)
                            .toList()) {
                        Summary union = createSummary(summary.definition().unite(other), bucketMicros);
                        // A dimension that the others determine, as a store does its region, adds no cell.
                        if (isAffordable.test(
                                union, budget.hasSameKeys(rows, summary, union) ? 1 : MAX_UNION_FRACTION)) {
                            summary = union;
                        }
                    }
                    return summary;
                });
    }

    /** Rounds cost little for a summary that only late rows reach. */
    private static boolean admitsRounds(
            SummaryBudget budget, List<Summary> planned, ArchivedTimes rows, Summary summary, TimeRanges addedTimes) {
        return !isOpenEnded(addedTimes)
                || budget.admitsRounds(
                        rows,
                        Stream.concat(
                                        planned.stream()
                                                .filter(other -> !other.declared() && isOpenEnded(getTimes(other))),
                                        Stream.of(summary))
                                .map(Summary::definition)
                                .filter(definition -> definition.matchesTable(rows.table()))
                                .toList(),
                        budget.estimateRowsPerSecond());
    }

    private static boolean isOpenEnded(TimeRanges times) {
        return times.contains(SummaryTimes.SUPPORTED.getEnd(0) - 1);
    }

    /** A summary with fewer dimensions stays, because it is faster to read. */
    private static boolean isReplacedBy(Summary summary, Summary other) {
        return !other.hasSameShape(summary)
                && other.definition().dimensions().equals(summary.definition().dimensions())
                && other.includes(
                        summary.definition(), summary.grains().getFirst().bucketMicros())
                && getTimes(summary).subtract(getTimes(other)).isEmpty();
    }

    private void rejectDemands(Predicate<Backfill> isRejected) {
        for (DemandQueue.Key key :
                List.copyOf(Maps.filterValues(assignments, isRejected::test).keySet())) {
            rejections.put(key, true);
            assignments.remove(key);
        }
    }

    private static TimeRanges findMissingTimes(SummaryIndex index, Backfill assignment) {
        return index.summaries().stream()
                .filter(assignment.summary::hasSameShape)
                .map(SummaryChooser::getTimes)
                .reduce(assignment.times, TimeRanges::subtract);
    }

    private static Summary createSummary(SummaryDefinition definition, long minBucketMicros) {
        return Summary.createEmpty(
                definition, false, SummaryTimes.BUCKET_LENGTHS.stream().filter(length -> length >= minBucketMicros));
    }

    private static TimeRanges getTimes(Summary summary) {
        return SummaryTimes.fromRanges(summary.times());
    }
}
