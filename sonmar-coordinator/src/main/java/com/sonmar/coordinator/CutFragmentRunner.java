package com.sonmar.coordinator;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.PrecomputedBounds;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.fragment.ScanSummary;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.mirror.ViewMirrors;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the fragments of one query. Every table's snapshot and tail come from the one cut that it is given.
 *
 * @param isExplained whether the query reports its stages, which should then be those of the views' owners
 * @param tailRowCounts recent estimates by table ID, shared by all queries
 * @param newShapes the placement keys of the views that this query has asked for first. A second request would count as a repetition.
 */
record CutFragmentRunner(
        PinnedCut cut,
        QueryOptions options,
        boolean isExplained,
        Archive archive,
        WorkerClient workers,
        ViewRouter views,
        SummaryScanner summaries,
        MemoryBudget budget,
        QueryExchange exchange,
        UserLimits.Usage usage,
        QueryStatistics.Call call,
        TailEstimates tailRowCounts,
        Set<Integer> newShapes)
        implements FragmentRunner {

    /** With this many archived rows a table is too large to broadcast, whatever its tail. */
    private static final long LARGE_TABLE_ROW_COUNT = 10_000_000;

    private static final int SAMPLED_SPLIT_COUNT = 4;

    @Override
    public BatchStream run(Fragment fragment) {
        return runTraced(fragment).batches();
    }

    @Override
    public TracedOutput runTraced(Fragment fragment) {
        TableEntry table = getPlannedTable(fragment.table());
        CacheResult cached = runOnCache(table, fragment);
        TracedOutput output = cached.hasOutput()
                ? toOutput(cached)
                : RefreshStage.SCAN_CALL.recordCall(() -> scanTable(table, fragment, cached.getOutcome()));
        if (!output.cacheUse().isUsed()) {
            output = output.withCacheUse(cached.getOutcome().toCacheUse());
        }
        call.recordStage(output.cacheUse(), output.readCounts());
        return output;
    }

    @Override
    public ShuffleResult runShuffle(WorkerTask task, Partitioning partitioning) {
        ShuffleResult result = shuffleTask(task, partitioning);
        switch (result) {
            case ShuffleResult.Inline(TracedOutput output) -> call.recordStage(output.cacheUse(), output.readCounts());
            case ShuffleResult.Retained retained -> call.recordStage(retained.cacheUse(), retained.readCounts());
        }
        return result;
    }

    private ShuffleResult shuffleTask(WorkerTask task, Partitioning partitioning) {
        return switch (task) {
            case ExchangeFragment fragment -> exchange.shuffleExchange(fragment, partitioning);
            case Fragment fragment -> {
                TableEntry table = getPlannedTable(fragment.table());
                if (partitioning.maxInlineBytes() == Partitioning.NEVER_INLINE) {
                    yield shuffleCells(table, fragment, partitioning)
                            .orElseGet(() -> shuffleScan(table, fragment, partitioning));
                }
                CacheResult cached = runOnCache(table, fragment);
                yield cached.hasOutput()
                        ? new ShuffleResult.Inline(toOutput(cached))
                        : shuffleCells(table, fragment, partitioning)
                                .orElseGet(() -> runFallback(
                                                table,
                                                cached.getOutcome(),
                                                () -> shuffleScan(table, fragment, partitioning))
                                        .withCacheUse(cached.getOutcome().toCacheUse()));
            }
        };
    }

    @Override
    public Optional<TracedOutput> readView(Fragment fragment) {
        Optional<TracedOutput> view = findView(fragment);
        view.ifPresent(output -> call.recordStage(output.cacheUse(), output.readCounts()));
        return view;
    }

    @Override
    public Optional<ViewMirrors> findMirrors() {
        return options.cacheEnabled() ? Optional.of(views.getMirrors()) : Optional.empty();
    }

    @Override
    public Optional<MirrorRefresh> refreshMirror(Fragment fragment) {
        List<CacheResult> replies = new ArrayList<>();
        return views.findPlacementKey(PrecomputedBounds.rewriteJoins(fragment))
                .flatMap(shape -> views.getMirrors()
                        .refreshMirror(fragment, shape, budget::reserveTransientBytes, cursors -> {
                            replies.add(runOnCache(getPlannedTable(fragment.table()), fragment, cursors));
                            if (replies.getLast().getOutcome() == CacheOutcome.FIRST_EXECUTION) {
                                newShapes.add(shape);
                            }
                            return Optional.of(replies.getLast())
                                    .filter(CacheResult::hasOutput)
                                    .map(CacheResult::batches);
                        }))
                .map(version -> {
                    CacheResult reply = replies.getLast();
                    TracedOutput changes = toOutput(new CacheResult(
                            reply.summary(),
                            reply.batches().subList(1, reply.batches().size())));
                    call.recordStage(changes.cacheUse(), changes.readCounts());
                    return new MirrorRefresh(version, changes);
                });
    }

    private Optional<TracedOutput> findView(Fragment fragment) {
        return Optional.of(runOnCache(getPlannedTable(fragment.table()), fragment))
                .filter(CacheResult::hasOutput)
                .map(CutFragmentRunner::toOutput);
    }

    @Override
    public BatchStream runSample(Fragment fragment) {
        TableEntry table = getPlannedTable(fragment.table());
        List<Split> splits =
                SplitPlanner.planSplits(archive, table, cut.getCut().positions(), fragment.bounds());
        int count = Math.min(SAMPLED_SPLIT_COUNT, splits.size());
        List<Split> sample = IntStream.range(0, count)
                .mapToObj(index -> splits.get((2 * index + 1) * splits.size() / (2 * count)))
                .toList();
        return workers.scan(table, fragment, sample, WorkerProtocol.ScanPurpose.SAMPLE, budget)
                .batches();
    }

    @Override
    public BatchStream runExchange(ExchangeFragment fragment) {
        return exchange.runExchange(fragment);
    }

    @Override
    public ScanSummary summarizeScan(TableDefinition definition, ScanBounds bounds) {
        TableEntry table = getPlannedTable(definition);
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        List<ArchiveFile> files = snapshot.planFiles(bounds);
        long tailChangeCount = workers.countChanges(
                table,
                SplitPlanner.getTailRanges(
                        table.definition(),
                        archive.loadCoverage(table),
                        cut.getCut().positions()));
        return new ScanSummary(
                files.size(),
                snapshot.findTotals().map(SnapshotTotals::fileCount).orElse(0L),
                files.stream().mapToLong(ArchiveFile::getLiveRowCount).sum(),
                tailChangeCount,
                summaries.describeSummaries(table, bounds));
    }

    @Override
    public long estimateRowCount(TableDefinition definition, ScanBounds bounds) {
        TableEntry table = getPlannedTable(definition);
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        long archivedRowCount = bounds.ranges().isEmpty()
                ? snapshot.getRowCount()
                : snapshot.planFiles(bounds).stream()
                        .mapToLong(ArchiveFile::getLiveRowCount)
                        .sum();
        return archivedRowCount + (archivedRowCount > LARGE_TABLE_ROW_COUNT ? 0 : estimateTailRowCount(table));
    }

    private TracedOutput scanTable(TableEntry table, Fragment fragment, CacheOutcome miss) {
        if (options.cacheEnabled()
                && fragment.output() instanceof FragmentOutput.TopN topN
                && topN.orderedByTime()
                && topN.count() <= LatestRows.MAX_ROW_COUNT) {
            return views.getLatestRows().findRows(fragment, topN, createLatestRowSource(table, topN));
        }
        return (mayUseSummary(fragment) ? summaries.runFragment(table, fragment) : Optional.<TracedOutput>empty())
                .orElseGet(() -> runFallback(
                        table,
                        miss,
                        () -> workers.scan(
                                table,
                                fragment,
                                admitScan(table, fragment),
                                WorkerProtocol.ScanPurpose.QUERY,
                                budget)));
    }

    private <T> T runFallback(TableEntry table, CacheOutcome miss, Supplier<T> scan) {
        return views.getFallbackScans().runScan(table.definition().id(), miss, scan);
    }

    private Optional<ShuffleResult> shuffleCells(TableEntry table, Fragment fragment, Partitioning partitioning) {
        return mayUseSummary(fragment) ? summaries.shuffleFragment(table, fragment, partitioning) : Optional.empty();
    }

    private boolean mayUseSummary(Fragment fragment) {
        return options.cacheEnabled() && fragment.output() instanceof FragmentOutput.PartialAggregate;
    }

    private LatestRows.Source createLatestRowSource(TableEntry table, FragmentOutput.TopN topN) {
        Set<Split> admitted = new HashSet<>();
        return new LatestRows.Source() {
            @Override
            public TracedOutput scanFrom(Fragment fragment, long minTime) {
                List<Split> splits = planSplitsFrom(
                        table,
                        fragment.bounds(),
                        minTime,
                        topN.keys().getFirst().nullsFirst());
                usage.addScannedBytes(Split.estimateArchiveBytes(
                        splits.stream().filter(admitted::add).toList(),
                        table.definition(),
                        fragment.columns().size()));
                Fragment bounded = new Fragment(
                        fragment.table(),
                        fragment.columns(),
                        fragment.bounds(),
                        fragment.context(),
                        fragment.stages(),
                        new FragmentOutput.TopN(
                                topN.expressions(), topN.outputCount(), topN.keys(), topN.count(), true, minTime));
                return workers.scan(table, bounded, splits, WorkerProtocol.ScanPurpose.QUERY, budget);
            }

            @Override
            public Optional<TracedOutput> readView(Fragment aggregation) {
                return findView(aggregation);
            }

            @Override
            public MemoryBudget getBudget() {
                return budget;
            }
        };
    }

    /** Returns the splits that may have a row within {@code bounds} whose time is at least {@code minTime} or, if requested, NULL. */
    private List<Split> planSplitsFrom(TableEntry table, ScanBounds bounds, long minTime, boolean includesNulls) {
        TableDefinition definition = table.definition();
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        Set<ArchiveFile> files =
                new LinkedHashSet<>(snapshot.planFiles(LatestRows.restrictBounds(definition, bounds, minTime)));
        if (includesNulls && LatestRows.admitsNullTimes(definition, bounds)) {
            files.addAll(snapshot.planUnpartitionedFiles(bounds));
        }
        return SplitPlanner.createSplits(
                definition, files, archive.loadCoverage(table), cut.getCut().positions(), bounds);
    }

    /** Returns the splits of an uncached scan, once the user's limits allow it. */
    private List<Split> admitScan(TableEntry table, Fragment fragment) {
        List<Split> splits =
                SplitPlanner.planSplits(archive, table, cut.getCut().positions(), fragment.bounds());
        usage.addScannedBytes(Split.estimateArchiveBytes(
                splits, table.definition(), fragment.columns().size()));
        return splits;
    }

    private ShuffleResult shuffleScan(TableEntry table, Fragment fragment, Partitioning partitioning) {
        return exchange.shuffleScan(table, fragment, admitScan(table, fragment), partitioning);
    }

    private CacheResult runOnCache(TableEntry table, Fragment fragment) {
        return runOnCache(table, fragment, null);
    }

    private CacheResult runOnCache(TableEntry table, Fragment fragment, @Nullable List<ChangeCursor> cursors) {
        if (!options.cacheEnabled()) {
            return CacheResult.of(CacheOutcome.DISABLED);
        }
        SplitPlanner.checkCoverage(
                table.definition(), archive.loadCoverage(table), cut.getCut().positions());
        TableCut tableCut = TableCut.create(
                archive,
                table,
                cut.getCatalog().getVersion(),
                Positions.of(cut.getCut().positions()));
        if (fragment.output() instanceof FragmentOutput.PartialAggregate) {
            if (!newShapes.isEmpty()
                    && views.findPlacementKey(PrecomputedBounds.rewriteJoins(fragment))
                            .filter(newShapes::contains)
                            .isPresent()) {
                return CacheResult.of(CacheOutcome.FIRST_EXECUTION);
            }
            Runnable recordQuery = () -> summaries.advisor().recordQuery(table, fragment);
            // A first execution over dense history takes long or times out, so it is also recorded beforehand.
            CacheResult result = views.refreshView(
                    tableCut,
                    PrecomputedBounds.rewriteJoins(fragment),
                    cursors,
                    !isExplained,
                    budget,
                    recordQuery,
                    (scanned, partitioning) -> shuffleCells(table, scanned, partitioning)
                            .orElseGet(() -> runFallback(
                                    table,
                                    CacheOutcome.TOO_MANY_ROWS,
                                    () -> shuffleScan(table, scanned, partitioning))));
            call.recordViewOutput(result.batches().stream()
                    .skip(cursors == null ? 0 : 1)
                    .mapToLong(Batch::rowCount)
                    .sum());
            if (result.getOutcome().toCacheUse().kind() == CacheUse.Kind.NEW_VIEW) {
                recordQuery.run();
            }
            return result;
        }
        return archive.loadSnapshot(table).getRowCount() > CacheRequest.SMALL_TABLE_ROW_COUNT
                        || estimateTailRowCount(table) > CacheRequest.SMALL_TABLE_ROW_COUNT
                ? CacheResult.of(
                        ViewRouter.isKeyLookup(fragment) ? CacheOutcome.KEY_LOOKUP : CacheOutcome.NOT_AGGREGATE)
                : views.readSmallTable(tableCut, fragment, budget);
    }

    private static TracedOutput toOutput(CacheResult result) {
        return new TracedOutput(
                BatchStream.of(result.batches()),
                result.getOutcome().toCacheUse(),
                new ReadCounts(0, result.summary().readRowCount()));
    }

    private long estimateTailRowCount(TableEntry table) {
        return tailRowCounts.getRowCount(table.definition().id(), () -> {
            List<LogRange> ranges = SplitPlanner.getTailRanges(
                    table.definition(),
                    archive.loadCoverage(table),
                    cut.getCut().positions());
            return workers.estimateChanges(table, ranges);
        });
    }

    /** A write is planned at one cut and evaluated at a later one, so a table may have been altered in between. */
    private TableEntry getPlannedTable(TableDefinition planned) {
        TableEntry table = cut.getCatalog().getTable(planned.id());
        if (!table.definition().hasSameLayout(planned)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered after the statement was planned", planned.name());
        }
        return table;
    }
}
