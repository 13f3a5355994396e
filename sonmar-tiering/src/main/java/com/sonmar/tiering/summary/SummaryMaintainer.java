package com.sonmar.tiering.summary;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.WriterPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one table's summaries: it creates and backfills them, and compacts their files. {@link RoundSummarizer} adds each round's cells. */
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
    private final CrashGuard crashGuard;
    private boolean isSuspended;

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
            SummaryLimits limits,
            CrashGuard crashGuard) {
        this.crashGuard = crashGuard;
        this.archive = archive;
        this.committer = committer;
        this.access = access;
        this.limits = limits;
        writerFactory = cellTable -> new DataFileWriter(
                archive.getStore(), locations, cellTable, ArchiveFile.ANY_SHARD, pool.getCellBufferBytes());
        aggregator = new CellAggregator(reader, pool);
        compactor = new GrainCompactor(
                new CellMerger(reader, writerFactory, limits, pool.getCellBufferBytes()),
                archive.getSummaryStore(),
                locations,
                limits);
        chooser = new SummaryChooser(reader, limits);
    }

    /** Thread-safe. */
    public void addDemand(SummaryDemand demand) {
        chooser.addDemand(demand);
    }

    public void dropSummary(SummaryDefinition definition) {
        updateSummaries((_, summaries) -> summaries.stream()
                .filter(summary -> !summary.definition().equals(definition))
                .toList());
    }

    /**
     * Removes the cells that count erased rows, and on a keyed table the days with cells of deleted or replaced rows, which both
     * have those rows' values. Backfills compute the days again.
     */
    public void purgeCells() {
        access.runBesideRounds(base -> {
            TableDefinition table = base.definition();
            List<IntegerRange> days = new ArrayList<>();
            for (Summary summary : archive.loadSummaries(base).summaries()) {
                if (table.isKeyed() && summary.definition().matchesTable(table)) {
                    days.addAll(SummaryTimes.toRanges(
                            readUnlessDamaged(table, () -> compactor.findRemovalDays(table, summary))
                                    .orElse(SummaryTimes.SUPPORTED)));
                }
            }
            // A TRUNCATE that commits first makes the cleanup start over.
            boolean isDone = false;
            while (!isDone) {
                isDone = access.runOnHead(head -> {
                    SummaryIndex index = createCleanIndex(head, SummaryTimes.fromRanges(days));
                    return index.equals(archive.loadSummaries(head)) || commitIndex(head, index);
                });
            }
            return base;
        });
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
        TableEntry head = access.getCachedHead();
        if (head.getSnapshotId() == compactSnapshotId
                && !chooser.hasDemands()
                && !needsCleanup(head)
                && findDeclaredBackfill(head).isEmpty()) {
            return false;
        }
        // Other views or another heap make it another job.
        String job = "summaries-%d-%x"
                .formatted(
                        head.definition().id(),
                        Objects.hash(access.listDeclarations().toString(), limits.maxBytes()));
        boolean wasSuspended = isSuspended;
        isSuspended = crashGuard.isSuspended(job);
        if (isSuspended && !wasSuspended) {
            LOGGER.warn(
                    "The summaries of table {} are not maintained for a day, or until its materialized views change, since this node exited during their last two steps",
                    head.definition().name());
        }
        return !isSuspended && crashGuard.runJob(job, this::runEachKindOfWork);
    }

    private boolean runEachKindOfWork() {
        boolean hasWorked = needsCleanup(access.getCachedHead())
                && access.runOnHead(head -> commitIndex(head, createCleanIndex(head, TimeRanges.NONE)));
        if (access.getCachedHead().getSnapshotId() != compactSnapshotId) {
            hasWorked |= dropSurplusSummary(access.getCachedHead());
            hasWorked |= access.runBesideRounds(this::compactFiles);
        }
        if (chooser.hasDemands()) {
            hasWorked |= access.runBesideRounds(this::backfillDemands);
        }
        if (findDeclaredBackfill(access.getCachedHead()).isPresent()) {
            hasWorked |= access.runBesideRounds(base -> findDeclaredBackfill(base)
                    .map(backfill -> new SummaryChooser.Backfill(
                            backfill.summary(),
                            BackfillSteps.findStep(
                                    archive.loadSnapshot(base), backfill.times(), limits.stepRowCount())))
                    .filter(step -> runBackfillStep(base, List.of(step)))
                    .isPresent());
        }
        return hasWorked;
    }

    private boolean needsCleanup(TableEntry head) {
        SummaryIndex index = archive.loadSummaries(head);
        return !index.changedDays().isEmpty()
                || !index.summaries().stream().allMatch(summary -> isNeeded(head, summary));
    }

    /** A backfill writes at most one cell for each row, but a keyed table's old pages gain cells with each change of their rows. */
    private boolean isNeeded(TableEntry head, Summary summary) {
        return summary.definition().matchesTable(head.definition())
                && (!head.definition().isKeyed()
                        || summary.grains().getFirst().computeTotals().cellCount()
                                <= 2 * archive.loadSnapshot(head).getRowCount() + limits.getMaxCellCount())
                && (!summary.declared() || access.listDeclarations().stream().anyMatch(summary::serves));
    }

    /** Removes the cells of changed days and of {@code otherDays}, and the summaries of dropped views and columns. */
    private SummaryIndex createCleanIndex(TableEntry head, TimeRanges otherDays) {
        TableDefinition table = head.definition();
        SummaryIndex index = archive.loadSummaries(head);
        TimeRanges changedDays = SummaryTimes.fromRanges(index.changedDays()).unite(otherDays);
        return SummaryIndex.of(index.summaries().stream()
                .filter(summary -> isNeeded(head, summary))
                .flatMap(summary ->
                        readUnlessDamaged(
                                table, () -> runOutsidePool(() -> compactor.removeDays(table, summary, changedDays)))
                                .stream())
                .toList());
    }

    private boolean dropSurplusSummary(TableEntry base) {
        return chooser.findSurplusSummary(
                        archive.loadSnapshot(base), archive.loadSummaries(base).summaries())
                .filter(surplus -> {
                    chooser.rejectSummary(surplus);
                    return updateSummaries((_, summaries) -> summaries.stream()
                            .filter(summary -> summary.declared() || !summary.hasSameShape(surplus))
                            .toList());
                })
                .isPresent();
    }

    private boolean compactFiles(TableEntry base) {
        TableDefinition table = base.definition();
        long nowMicros = BackfillSteps.readClockMicros();
        boolean isBackfilling =
                chooser.hasDemands() || findDeclaredBackfill(base).isPresent();
        List<Summary> compacted = archive.loadSummaries(base).summaries().stream()
                .filter(summary -> summary.definition().matchesTable(table))
                .toList();
        List<Optional<List<GrainCompactor.Rewrite>>> results = runOnHalfOfThreads(
                compacted,
                summary -> readUnlessDamaged(
                        table,
                        () -> summary.grains().stream()
                                .flatMap(grain -> compactor
                                        .writeRewrites(
                                                new CellLayout(table, summary.definition()),
                                                grain,
                                                nowMicros,
                                                isBackfilling)
                                        .stream())
                                .toList()));
        List<GrainCompactor.Rewrite> rewrites = new ArrayList<>();
        Streams.forEachPair(
                compacted.stream(),
                results.stream(),
                (summary, result) -> result.ifPresentOrElse(rewrites::addAll, () -> dropSummary(summary.definition())));
        if (rewrites.isEmpty()) {
            compactSnapshotId = isBackfilling ? 0 : base.getSnapshotId();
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

    /** A job may take many seconds, so it leaves a pool of one thread to the rounds. */
    private <T, R> List<R> runOnHalfOfThreads(List<T> inputs, Function<T, R> job) {
        WriterPool pool = aggregator.pool();
        return pool.getThreadCount() == 1
                ? Transforms.mapList(inputs, input -> runOutsidePool(() -> job.apply(input)))
                : TaskGroup.mapConcurrently(
                        inputs, pool.getThreadCount() / 2, input -> pool.runJob(() -> job.apply(input)));
    }

    /** Reserves what a thread of the pool would provide for {@code merge}: its open row groups, and its writer. */
    private <T> T runOutsidePool(Supplier<T> merge) {
        try (MemoryReservation _ = MemoryTree.PROCESS
                .getAccount(MemoryUse.SUMMARIES)
                .reserveBytes(3 * aggregator.pool().getCellBufferBytes())) {
            return merge.get();
        }
    }

    private boolean backfillDemands(TableEntry base) {
        List<SummaryChooser.Backfill> step = needsCleanup(base)
                ? List.of()
                : chooser.planStep(archive.loadSnapshot(base), archive.loadSummaries(base));
        try {
            return !step.isEmpty() && runBackfillStep(base, step);
        } catch (SonmarException e) {
            if (e.getState() == SqlState.OUT_OF_MEMORY || ObjectStore.isDamage(e)) {
                step.forEach(backfill -> chooser.rejectSummary(backfill.summary()));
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

    /** Scans once for all {@code backfills}, on half of the threads, and writes their cells before it holds up rounds. */
    private boolean runBackfillStep(TableEntry base, List<SummaryChooser.Backfill> backfills) {
        TableDefinition table = base.definition();
        TimeRanges times =
                backfills.stream().map(SummaryChooser.Backfill::times).reduce(TimeRanges.NONE, TimeRanges::unite);
        List<ArchiveFile> scannedFiles = listFiles(base, times);
        List<CellWriter> writers = Transforms.mapList(
                backfills,
                backfill ->
                        new CellWriter(table, backfill.summary(), limits.maxBytes() / backfills.size(), writerFactory));
        List<CellAggregator.Target> targets = IntStream.range(0, backfills.size())
                .mapToObj(index -> new CellAggregator.Target(
                        writers.get(index).getCells(), backfills.get(index).times()))
                .toList();
        Consumer<List<FileRows>> addInputs = inputs -> {
            aggregator.addRows(
                    table, inputs, targets, Math.max(1, aggregator.pool().getThreadCount() / 2));
            aggregator.pool().runJobs(writers, writer -> {
                writer.getCells().flushCells();
                return writer;
            });
        };
        addInputs.accept(Transforms.mapList(scannedFiles, this::selectLiveRows));
        return updateSummaries((head, summaries) -> {
            if (head.archive() == null) {
                return summaries;
            }
            List<ArchiveFile> files = listFiles(head, times);
            TimeRanges staleDays = findChangedDays(base, head)
                    .intersect(getDays(Sets.difference(Set.copyOf(scannedFiles), Set.copyOf(files)).stream()
                            .map(ArchiveFile::sortRange)))
                    .intersect(times.alignOutward(SummaryTimes.DAY));
            // After a compaction or a TRUNCATE, the step is repeated later.
            Optional<List<FileRows>> changes = times.subtract(staleDays).isEmpty()
                    ? Optional.empty()
                    : findChanges(table, scannedFiles, files, times.subtract(staleDays));
            if (changes.isEmpty()) {
                return summaries;
            }
            addInputs.accept(changes.get());
            List<Summary> updated = new ArrayList<>(summaries);
            for (int index = 0; index < backfills.size(); index++) {
                if (backfills.get(index).summary().definition().matchesTable(head.definition())) {
                    addBackfill(
                            updated,
                            backfills.get(index),
                            writers.get(index),
                            summary -> runOutsidePool(() -> compactor.removeDays(table, summary, staleDays)));
                }
            }
            return updated;
        });
    }

    /**
     * Returns what turns the cells of {@code scannedFiles} into those of {@code files} at {@code keptTimes}, unless a scanned file with such
     * times is gone. Files are immutable, and their deletion vectors only grow: on an append-only table, by erased rows, which have other times.
     */
    private Optional<List<FileRows>> findChanges(
            TableDefinition table, List<ArchiveFile> scannedFiles, List<ArchiveFile> files, TimeRanges keptTimes) {
        Map<String, ArchiveFile> filesByPath = new LinkedHashMap<>(Maps.uniqueIndex(files, ArchiveFile::path));
        List<FileRows> changes = new ArrayList<>();
        for (ArchiveFile scanned : scannedFiles) {
            ArchiveFile current = filesByPath.remove(scanned.path());
            if (current == null
                    && keptTimes.overlaps(
                            scanned.sortRange().min(), scanned.sortRange().max())) {
                return Optional.empty();
            }
            if (current != null && table.isKeyed() && !scanned.equals(current)) {
                changes.add(FileRows.ofNewDeletes(
                        aggregator.reader(), scanned, () -> aggregator.reader().loadDeletedRows(current)));
            }
        }
        SummaryTimes.selectFiles(List.copyOf(filesByPath.values()), keptTimes)
                .forEach(file -> changes.add(selectLiveRows(file)));
        return Optional.of(changes);
    }

    /** Returns days that include those of all rows that imports, erasures and retention have changed from {@code base} to {@code head}. */
    private TimeRanges findChangedDays(TableEntry base, TableEntry head) {
        return archive.loadSnapshot(head)
                .getContentVersion()
                .findChangesSince(archive.loadSnapshot(base).getContentVersion())
                .map(changes ->
                        getDays(changes.stream().map(change -> new IntegerRange(change.minTime(), change.maxTime()))))
                .orElse(SummaryTimes.SUPPORTED);
    }

    private static TimeRanges getDays(Stream<IntegerRange> ranges) {
        return SummaryTimes.fromRanges(
                        ranges.filter(range -> range.min() <= range.max()).toList())
                .intersect(SummaryTimes.SUPPORTED)
                .alignOutward(SummaryTimes.DAY);
    }

    private FileRows selectLiveRows(ArchiveFile file) {
        return FileRows.ofLiveRows(file, () -> aggregator.reader().loadDeletedRows(file));
    }

    private List<ArchiveFile> listFiles(TableEntry entry, TimeRanges times) {
        return ArchivedTimes.planFiles(archive.loadSnapshot(entry), times).files();
    }

    /** Adds the cells of {@code writer} to the one of {@code summaries} that {@code backfill} stands for, or to a new one. */
    private void addBackfill(
            List<Summary> summaries,
            SummaryChooser.Backfill backfill,
            CellWriter writer,
            UnaryOperator<Summary> removeStaleDays) {
        Summary planned = backfill.summary();
        Summary current = summaries.stream()
                .filter(planned::hasSameShape)
                .findFirst()
                .orElseGet(() -> planned.copyShape(planned.declared()));
        summaries.remove(current);
        // A view may declare a summary that queries had demanded.
        current = new Summary(
                current.definition(), current.declared() || planned.declared(), current.times(), current.grains());
        if (SummaryTimes.fromRanges(current.times()).intersect(backfill.times()).isEmpty()) {
            current = removeStaleDays.apply(writer.finishSummary(current, backfill.times()));
        }
        if (!current.declared() && !SummaryChooser.hasRoom(summaries)) {
            chooser.findIdleSummary(summaries).ifPresent(summaries::remove);
        }
        summaries.add(current);
    }

    private boolean updateSummaries(BiFunction<TableEntry, List<Summary>, List<Summary>> update) {
        return access.runOnHead(head -> {
            SummaryIndex index = archive.loadSummaries(head);
            return commitIndex(head, index.withSummaries(update.apply(head, index.summaries())));
        });
    }

    /** Returns whether the index has changed. It has not if a TRUNCATE came first. */
    private boolean commitIndex(TableEntry head, SummaryIndex index) {
        if (index.equals(archive.loadSummaries(head))) {
            return false;
        }
        try {
            committer.commitWithRebase(
                    head, new SnapshotChange.Summaries(index), later -> rebaseIndex(head, index, later));
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            return false;
        }
    }

    /** Marks the days of {@code index}, which is exact at {@code base}, that imports and erasures have changed up to {@code head}. */
    private Optional<SnapshotChange> rebaseIndex(TableEntry base, SummaryIndex index, TableEntry head) {
        SummaryIndex stored = archive.loadSummaries(head);
        if (!stored.summaries().equals(archive.loadSummaries(base).summaries())
                || !Arrays.equals(
                        archive.loadCoverage(head).offsets(),
                        archive.loadCoverage(base).offsets())) {
            return Optional.empty();
        }
        TimeRanges days = findChangedDays(base, head)
                .intersect(getDays(index.summaries().stream().flatMap(summary -> summary.times().stream())));
        // Only an index with a summary records the exact days.
        if (!stored.summaries().isEmpty()) {
            days = days.intersect(SummaryTimes.fromRanges(stored.changedDays()));
        }
        return Optional.of(new SnapshotChange.Summaries(new SummaryIndex(
                index.stateVersion(),
                index.summaries(),
                SummaryTimes.toRanges(days.unite(SummaryTimes.fromRanges(index.changedDays()))))));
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
