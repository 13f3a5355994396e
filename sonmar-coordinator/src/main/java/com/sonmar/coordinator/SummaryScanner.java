package com.sonmar.coordinator;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.dispatch.WorkerClient;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.incremental.summary.SummaryQuery;
import com.sonmar.incremental.summary.SummaryRead;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs one query's aggregations as summary cells, plus the archived rows at other times, plus the log beyond the snapshot. */
record SummaryScanner(
        Archive archive,
        PinnedCut cut,
        WorkerClient workers,
        QueryExchange exchange,
        MemoryBudget budget,
        UserLimits.Usage usage,
        SummaryAdvisor advisor) {

    /** Returns nothing if no summary applies. */
    Optional<TracedOutput> runFragment(TableEntry table, Fragment fragment) {
        return runScans(
                table,
                fragment,
                (scans, cacheUse) -> concatenateOutputs(
                        TaskGroup.mapConcurrently(
                                scans,
                                scans.size(),
                                scan -> workers.scan(
                                        scan.table(),
                                        scan.fragment(),
                                        scan.splits(),
                                        WorkerProtocol.ScanPurpose.QUERY,
                                        budget)),
                        cacheUse));
    }

    /** Like {@link #runFragment}. If the output of any scan stays on the workers, so do the others. */
    Optional<ShuffleResult> shuffleFragment(TableEntry table, Fragment fragment, Partitioning partitioning) {
        return runScans(table, fragment, (scans, cacheUse) -> {
            List<ShuffleResult> results =
                    TaskGroup.mapConcurrently(scans, scans.size(), scan -> shuffleScan(scan, partitioning));
            if (results.stream().allMatch(ShuffleResult.Inline.class::isInstance)) {
                return new ShuffleResult.Inline(concatenateOutputs(
                        results.stream()
                                .map(result -> ((ShuffleResult.Inline) result).output())
                                .toList(),
                        cacheUse));
            }
            List<ShuffleResult.Retained> retained = IntStream.range(0, scans.size())
                    .mapToObj(index -> retainOutput(scans.get(index), results.get(index), partitioning))
                    .toList();
            return new ShuffleResult.Retained(
                    retained.stream()
                            .map(ShuffleResult.Retained::shuffle)
                            .reduce(Shuffle::merge)
                            .orElseThrow(),
                    cacheUse,
                    retained.stream().map(ShuffleResult.Retained::readCounts).reduce(ReadCounts.NONE, ReadCounts::add));
        });
    }

    /** Describes the summaries of {@code table} that cover some times within {@code bounds}. */
    List<String> describeSummaries(TableEntry table, ScanBounds bounds) {
        SummaryIndex index = archive.loadSummaries(table);
        TimeRanges times = TimeColumn.toRanges(table.definition(), bounds);
        return index.summaries().stream()
                .filter(summary -> summary.definition().matchesTable(table.definition())
                        && !SummaryTimes.findValidTimes(index, summary)
                                .intersect(times)
                                .isEmpty())
                .map(summary -> formatDimensions(table, summary.definition()))
                .distinct()
                .toList();
    }

    private static String formatDimensions(TableEntry table, SummaryDefinition definition) {
        return "by (" + String.join(", ", definition.formatDimensions(table.definition())) + ")";
    }

    /** A damaged summary, or an error on a cell that the rows may not have, leaves the fragment to a scan. */
    private <R> Optional<R> runScans(
            TableEntry table, Fragment fragment, BiFunction<List<SplitScan>, CacheUse, R> runner) {
        advisor.recordQuery(table, fragment);
        SummaryIndex index = archive.loadSummaries(table);
        // Only a view subtracts the rows that the log supersedes.
        if (index.summaries().isEmpty()
                || table.definition().isKeyed()
                || !(SummaryQuery.analyze(fragment)
                                .flatMap(query -> query.planRead(index))
                                .orElse(null)
                        instanceof SummaryRead read)) {
            return Optional.empty();
        }
        String explanation =
                "a summary " + formatDimensions(table, read.layout().definition());
        try {
            List<SplitScan> scans = new ArrayList<>(read.listCellScans(archive, false));
            scans.addAll(read.listRowScans(archive, table, cut.getCut().positions()));
            scans.forEach(scan -> usage.addScannedBytes(Split.estimateArchiveBytes(
                    scan.splits(),
                    scan.table().definition(),
                    scan.fragment().columns().size())));
            return Optional.of(runner.apply(scans, new CacheUse(CacheUse.Kind.SUMMARY, explanation)));
        } catch (SonmarException e) {
            if (ObjectStore.isDamage(e)) {
                advisor.reportDamage(table, read.layout().definition());
            } else if (CacheOutcome.forFailure(e) != CacheOutcome.EVALUATION_ERROR) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private ShuffleResult shuffleScan(SplitScan scan, Partitioning partitioning) {
        return exchange.shuffleScan(scan.table(), scan.fragment(), scan.splits(), partitioning);
    }

    private ShuffleResult.Retained retainOutput(SplitScan scan, ShuffleResult result, Partitioning partitioning) {
        if (result instanceof ShuffleResult.Inline(TracedOutput output)) {
            output.batches().close();
            return (ShuffleResult.Retained)
                    shuffleScan(scan, partitioning.withMaxInlineBytes(Partitioning.NEVER_INLINE));
        }
        return (ShuffleResult.Retained) result;
    }

    private static TracedOutput concatenateOutputs(List<TracedOutput> outputs, CacheUse cacheUse) {
        return new TracedOutput(
                BatchStream.concatenate(outputs.stream()
                        .<Supplier<BatchStream>>map(output -> output::batches)
                        .toList()),
                cacheUse,
                outputs.stream().map(TracedOutput::readCounts).reduce(ReadCounts.NONE, ReadCounts::add));
    }
}
