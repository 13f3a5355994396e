package com.sonmar.tiering.summary;

import com.google.common.collect.Sets;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.WriterPool;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one table's summaries: it adds each round's cells, creates and backfills summaries, and compacts their files. */
public final class SummaryMaintainer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryMaintainer.class);

    private final Archive archive;
    private final ArchiveCommitter committer;
    private final TableAccess access;
    private final Function<TableDefinition, DataFileWriter> writerFactory;
    private final SummaryLimits limits;
    private final CellAggregator aggregator;
    private final GrainCompactor compactor;
    private final SummaryChooser chooser;

    /** A snapshot whose cell files need no compaction; 0 stands for none. */
    private long compactSnapshotId;

    /** The table's entries, as its tiering task reads them. */
    public interface TableAccess {
        TableEntry getCachedHead();

        /** Returns the summaries of the table's materialized views. */
        List<DeclaredSummary> listDeclarations();

        /** Runs {@code step} on the latest entry, under a pin. Rounds continue, but no sweep deletes what the step has written. */
        <T> T runBesideRounds(Function<TableEntry, T> step);

        /** Like {@link #runBesideRounds}, while the task commits nothing else. */
        <T> T runOnHead(Function<TableEntry, T> step);
    }

    public SummaryMaintainer(
            Archive archive,
            ArchiveReader reader,
            WriterPool pool,
            ArchiveCommitter committer,
            ObjectLocations locations,
            TableAccess access,
            SummaryLimits limits) {
        this.archive = archive;
        this.committer = committer;
        this.access = access;
        this.limits = limits;
        writerFactory = cellTable -> new DataFileWriter(
                archive.getStore(), locations, cellTable, ArchiveFile.ANY_SHARD, pool.getBufferBytes());
        aggregator = new CellAggregator(reader, pool, pool.getBufferBytes());
        compactor = new GrainCompactor(
                new CellMerger(reader, writerFactory, limits.maxBytes()), archive.getSummaryStore(), locations, limits);
        chooser = new SummaryChooser(aggregator, limits.maxCellFraction());
    }

    /** Thread-safe. */
    public void addDemand(SummaryDemand demand) {
        chooser.addDemand(demand);
    }

    /** Returns {@code round} with the cells of its rows. After a failure it has none, so its commit makes their days invalid. */
    public SnapshotChange.Tiering summarizeRound(TableEntry head, SnapshotChange.Tiering round) {
        SummaryIndex index = archive.loadSummaries(head);
        if (index.summaries().isEmpty()) {
            return round;
        }
        try {
            return round.withSummaries(
                    addRows(head.definition(), index, Transforms.mapList(round.addedFiles(), WrittenFile::file)));
        } catch (RuntimeException e) {
            Futures.checkInterrupted();
            LOGGER.warn(
                    "Table {} is tiered without the cells of its summaries",
                    head.definition().name(),
                    e);
            return round;
        }
    }

    public void dropSummary(SummaryDefinition definition) {
        updateSummaries((_, summaries) -> summaries.stream()
                .filter(summary -> !summary.definition().equals(definition))
                .toList());
    }

    /** Runs steps until no work is left. One thread calls it. */
    public void maintainSummaries() {
        boolean hasWorked = true;
        while (hasWorked && !access.getCachedHead().tieringPaused()) {
            hasWorked = runStep();
        }
    }

    /** Does a bounded amount of each kind of work, and returns whether it has committed any. */
    boolean runStep() {
        boolean hasWorked = needsCleanup(access.getCachedHead()) && access.runOnHead(this::cleanUpIndex);
        if (access.getCachedHead().getSnapshotId() != compactSnapshotId) {
            hasWorked |= access.runBesideRounds(this::compactFiles);
        }
        if (chooser.hasDemands()) {
            hasWorked |= access.runBesideRounds(this::backfillDemand);
        }
        if (findDeclaredBackfill(access.getCachedHead()).isPresent()) {
            hasWorked |= access.runBesideRounds(base -> findDeclaredBackfill(base)
                    .filter(backfill -> runBackfillStep(base, backfill))
                    .isPresent());
        }
        return hasWorked;
    }

    private SummaryIndex addRows(TableDefinition table, SummaryIndex index, List<ArchiveFile> files) {
        List<Summary> summaries = index.summaries().stream()
                .filter(summary -> summary.definition().matchesTable(table))
                .toList();
        List<CellWriter> writers = new ArrayList<>();
        List<CellAggregator.Target> targets = new ArrayList<>();
        for (Summary summary : summaries) {
            writers.add(new CellWriter(table, summary, limits.maxBytes() / summaries.size(), writerFactory));
            targets.add(new CellAggregator.Target(
                    writers.getLast().getCells(), SummaryTimes.findValidTimes(index, summary)));
        }
        aggregator.addRows(table, files, targets, aggregator.pool().getThreadCount());
        return index.withSummaries(aggregator
                .pool()
                .runJobs(
                        IntStream.range(0, summaries.size()).boxed().toList(),
                        summary -> writers.get(summary).finishSummary(summaries.get(summary), TimeRanges.NONE)));
    }

    private boolean needsCleanup(TableEntry head) {
        SummaryIndex index = archive.loadSummaries(head);
        return !index.changedDays().isEmpty()
                || !index.summaries().stream().allMatch(summary -> isNeeded(head.definition(), summary));
    }

    private boolean isNeeded(TableDefinition table, Summary summary) {
        return summary.definition().matchesTable(table)
                && (!summary.declared() || access.listDeclarations().stream().anyMatch(summary::serves));
    }

    /** Removes the cells of changed days, and the summaries of dropped views and columns. */
    private boolean cleanUpIndex(TableEntry head) {
        TableDefinition table = head.definition();
        SummaryIndex index = archive.loadSummaries(head);
        TimeRanges changedDays = SummaryTimes.fromRanges(index.changedDays());
        return commitIndex(
                head,
                SummaryIndex.of(index.summaries().stream()
                        .filter(summary -> isNeeded(table, summary))
                        .flatMap(summary ->
                                readUnlessDamaged(table, () -> compactor.removeDays(table, summary, changedDays))
                                        .stream())
                        .toList()));
    }

    private boolean compactFiles(TableEntry base) {
        TableDefinition table = base.definition();
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        List<GrainCompactor.Rewrite> rewrites = new ArrayList<>();
        for (Summary summary : archive.loadSummaries(base).summaries()) {
            if (summary.definition().matchesTable(table)) {
                CellLayout layout = new CellLayout(table, summary.definition());
                readUnlessDamaged(
                                table,
                                () -> summary.grains().stream()
                                        .flatMap(grain -> compactor.writeRewrites(layout, grain, nowMicros).stream())
                                        .toList())
                        .ifPresentOrElse(rewrites::addAll, () -> dropSummary(summary.definition()));
            }
        }
        if (rewrites.isEmpty()) {
            compactSnapshotId = base.getSnapshotId();
            return false;
        }
        UnaryOperator<Summary.Grain> applyRewrites = grain -> {
            Summary.Grain rewritten = grain;
            for (GrainCompactor.Rewrite rewrite : rewrites) {
                rewritten = rewrite.applyTo(rewritten);
            }
            return rewritten;
        };
        return updateSummaries((_, summaries) -> Transforms.mapList(
                summaries,
                summary -> summary.withCells(summary.times(), Transforms.mapList(summary.grains(), applyRewrites))));
    }

    private boolean backfillDemand(TableEntry base) {
        if (needsCleanup(base)
                || !(chooser.findBackfill(archive.loadSnapshot(base), archive.loadSummaries(base))
                                .orElse(null)
                        instanceof SummaryChooser.Backfill backfill)) {
            return false;
        }
        try {
            return runBackfillStep(base, backfill);
        } catch (SonmarException e) {
            if (e.getState() == SqlState.OUT_OF_MEMORY || ObjectStore.isDamage(e)) {
                chooser.rejectSummary(backfill.summary());
            }
            throw e;
        }
    }

    /** Returns the declaration with the latest missing time, so that all views gain their recent times first. */
    private Optional<SummaryChooser.Backfill> findDeclaredBackfill(TableEntry base) {
        if (base.archive() == null || needsCleanup(base)) {
            return Optional.empty();
        }
        SummaryIndex index = archive.loadSummaries(base);
        return access.listDeclarations().stream()
                .filter(declaration -> declaration.definition().matchesTable(base.definition()))
                .map(declaration -> {
                    Summary summary = SummaryTimes.findDeclaredSummary(index, declaration);
                    return new SummaryChooser.Backfill(
                            summary, SummaryTimes.findMissingTimes(index, summary, declaration));
                })
                .filter(backfill -> !backfill.times().isEmpty())
                .max(Comparator.comparingLong((SummaryChooser.Backfill backfill) ->
                                backfill.times().getEnd(backfill.times().getRangeCount() - 1))
                        .thenComparingInt(backfill ->
                                backfill.summary().definition().dimensions().size()));
    }

    /** Scans on half of the threads. */
    private boolean runBackfillStep(TableEntry base, SummaryChooser.Backfill backfill) {
        ArchiveSnapshot snapshot = archive.loadSnapshot(base);
        TimeRanges times = BackfillSteps.findStep(snapshot, backfill.times(), limits.stepRowCount());
        CellWriter writer = new CellWriter(base.definition(), backfill.summary(), limits.maxBytes(), writerFactory);
        List<ArchiveFile> files = ArchivedTimes.planFiles(snapshot, times).files();
        aggregator.addRows(
                base.definition(),
                files,
                List.of(new CellAggregator.Target(writer.getCells(), times)),
                Math.max(1, aggregator.pool().getThreadCount() / 2));
        return updateSummaries((head, summaries) ->
                addBackfill(head, summaries, backfill.summary(), writer, times, Set.copyOf(files)));
    }

    /**
     * Files are immutable, so the cells are those of {@code head} once its other files are added, provided that it has all
     * {@code scannedFiles}. Otherwise, as after a compaction, an import or a TRUNCATE, the step is repeated later.
     */
    private List<Summary> addBackfill(
            TableEntry head,
            List<Summary> summaries,
            Summary planned,
            CellWriter writer,
            TimeRanges times,
            Set<ArchiveFile> scannedFiles) {
        Set<ArchiveFile> files = Set.copyOf(
                ArchivedTimes.planFiles(archive.loadSnapshot(head), times).files());
        Summary current = summaries.stream()
                .filter(planned::hasSameShape)
                .findFirst()
                .orElseGet(() -> Summary.createEmpty(
                        planned.definition(),
                        planned.declared(),
                        planned.grains().stream().map(Summary.Grain::bucketMicros)));
        if (head.archive() == null
                || needsCleanup(head)
                || !files.containsAll(scannedFiles)
                || !planned.definition().matchesTable(head.definition())) {
            return summaries;
        }
        List<Summary> others = new ArrayList<>(summaries);
        others.remove(current);
        current = new Summary(
                current.definition(), current.declared() || planned.declared(), current.times(), current.grains());
        // A view may declare a summary that queries had demanded.
        if (SummaryTimes.fromRanges(current.times()).intersect(times).isEmpty()) {
            aggregator.addRows(
                    writer.getCells().getLayout().table(),
                    List.copyOf(Sets.difference(files, scannedFiles)),
                    List.of(new CellAggregator.Target(writer.getCells(), times)),
                    aggregator.pool().getThreadCount());
            current = writer.finishSummary(current, times);
        }
        if (!current.declared() && !SummaryChooser.hasRoom(others)) {
            chooser.findIdleSummary(others).ifPresent(others::remove);
        }
        others.add(current);
        return others;
    }

    private boolean updateSummaries(BiFunction<TableEntry, List<Summary>, List<Summary>> update) {
        return access.runOnHead(head -> {
            SummaryIndex index = archive.loadSummaries(head);
            return commitIndex(head, index.withSummaries(update.apply(head, index.summaries())));
        });
    }

    /** Returns whether the index has changed. It has not if an import or a TRUNCATE came first. */
    private boolean commitIndex(TableEntry head, SummaryIndex index) {
        if (index.equals(archive.loadSummaries(head))) {
            return false;
        }
        try {
            committer.commitChange(head, new SnapshotChange.Summaries(index));
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            return false;
        }
    }

    /** Returns nothing if {@code reader} meets a damaged file of a summary, which the caller then drops. */
    private static <T> Optional<T> readUnlessDamaged(TableDefinition table, Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.warn("Dropping a damaged summary of table {}: {}", table.name(), e.getMessage());
            return Optional.empty();
        }
    }
}
