package com.sonmar.tiering.summary;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryDefinition;
import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.WriterPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one table's summaries: it adds each round's cells, creates and backfills demanded summaries, and merges their files. */
public final class SummaryMaintainer {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryMaintainer.class);

    /** The index is one object that each commit writes, so a summary with more files is dropped. */
    private static final int MAX_FILE_COUNT = 20_000;

    /** About the size of a cell in a table. */
    private static final int CELL_BYTES = 256;

    private final Archive archive;
    private final ArchiveCommitter committer;
    private final TableAccess access;
    private final CellAggregator aggregator;
    private final SummaryWriter writer;
    private final SummaryChooser chooser;
    private final long stepRowCount;

    /** The table's entries, as its tiering task reads them. */
    public interface TableAccess {
        TableEntry getCachedHead();

        /** Runs {@code step} on the latest entry, under a pin. */
        <T> T runPinned(Function<TableEntry, T> step);

        /** Like {@link #runPinned}, while the task commits and sweeps nothing else. Only such a step may write objects. */
        <T> T runOnHead(Function<TableEntry, T> step);
    }

    public SummaryMaintainer(
            Archive archive,
            ArchiveReader reader,
            WriterPool pool,
            ArchiveCommitter committer,
            TableAccess access,
            Function<TableDefinition, DataFileWriter> writerFactory,
            double maxCellFraction) {
        this.archive = archive;
        this.committer = committer;
        this.access = access;
        aggregator = new CellAggregator(reader, pool, pool.getBufferBytes());
        writer = new SummaryWriter(aggregator, writerFactory);
        chooser = new SummaryChooser(aggregator, maxCellFraction);
        stepRowCount = (long) (pool.getBufferBytes() / CELL_BYTES / Math.max(maxCellFraction, Double.MIN_NORMAL));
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
            return round.withSummaries(writer.addRows(
                    head.definition(),
                    index,
                    round.addedFiles().stream().map(WrittenFile::file).toList()));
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
        access.runOnHead(head -> {
            SummaryIndex index = archive.loadSummaries(head);
            return commitIndex(
                    head,
                    index.withSummaries(index.summaries().stream()
                            .filter(summary -> !summary.definition().equals(definition))
                            .toList()));
        });
    }

    /** Runs steps of bounded size until no work is left. One thread calls it. */
    public void maintainSummaries() {
        boolean hasWorked = true;
        while (hasWorked && !access.getCachedHead().tieringPaused()) {
            hasWorked = (needsCleanup(access.getCachedHead()) && access.runOnHead(this::cleanUpIndex))
                    | (chooser.hasDemands() && access.runPinned(this::runBackfillStep));
        }
    }

    private boolean needsCleanup(TableEntry head) {
        SummaryIndex index = archive.loadSummaries(head);
        return !index.changedDays().isEmpty()
                || index.summaries().stream()
                        .anyMatch(summary -> !summary.definition().matchesTable(head.definition())
                                || summary.listFiles().count() > MAX_FILE_COUNT
                                || writer.needsMerge(head.definition(), summary));
    }

    /** Removes the cells of changed days and the summaries that cannot be kept, and merges small files. */
    private boolean cleanUpIndex(TableEntry head) {
        TableDefinition table = head.definition();
        SummaryIndex index = archive.loadSummaries(head);
        List<Summary> summaries = new ArrayList<>();
        for (Summary summary : index.summaries()) {
            try {
                if (summary.definition().matchesTable(table)
                        && summary.listFiles().count() <= MAX_FILE_COUNT) {
                    summaries.add(writer.mergeFiles(
                            table, writer.removeDays(table, summary, SummaryTimes.fromRanges(index.changedDays()))));
                }
            } catch (SonmarException e) {
                if (!ObjectStore.isDamage(e) && e.getState() != SqlState.OUT_OF_MEMORY) {
                    throw e;
                }
                LOGGER.warn("Dropping a summary of table {}: {}", table.name(), e.getMessage());
            }
        }
        return commitIndex(head, SummaryIndex.of(summaries));
    }

    /** Scans without the write lock, on half of the threads, so that rounds continue. */
    private boolean runBackfillStep(TableEntry base) {
        SummaryIndex index = archive.loadSummaries(base);
        ArchiveSnapshot snapshot = archive.loadSnapshot(base);
        if (!index.changedDays().isEmpty()
                || !index.summaries().stream()
                        .allMatch(summary -> summary.definition().matchesTable(base.definition()))
                || !(chooser.findBackfill(snapshot, index).orElse(null) instanceof SummaryChooser.Backfill backfill)) {
            return false;
        }
        TimeRanges times = BackfillSteps.findStep(snapshot, backfill.times(), stepRowCount);
        CellAggregator.Target target =
                new CellAggregator.Target(writer.createTable(base.definition(), backfill.summary()), times);
        List<ArchiveFile> files = ArchivedTimes.planFiles(snapshot, times).files();
        try {
            aggregator.addRows(
                    base.definition(),
                    files,
                    List.of(target),
                    Math.max(1, aggregator.pool().getThreadCount() / 2));
            return access.runOnHead(head -> commitBackfill(head, backfill.summary(), target, Set.copyOf(files)));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY && !ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.warn(
                    "Cannot backfill a summary of table {}: {}",
                    base.definition().name(),
                    e.getMessage());
            chooser.rejectSummary(backfill.summary());
            return false;
        }
    }

    /**
     * Files are immutable, so the cells are those of {@code head} once its other files are added, provided that it has all
     * {@code scannedFiles}. Otherwise, as after a compaction, an import or a TRUNCATE, the step is repeated later.
     */
    private boolean commitBackfill(
            TableEntry head, Summary planned, CellAggregator.Target target, Set<ArchiveFile> scannedFiles) {
        SummaryIndex index = archive.loadSummaries(head);
        Set<ArchiveFile> files = Set.copyOf(ArchivedTimes.planFiles(archive.loadSnapshot(head), target.times())
                .files());
        if (head.archive() == null
                || !index.changedDays().isEmpty()
                || !files.containsAll(scannedFiles)
                || !planned.definition().matchesTable(head.definition())) {
            return false;
        }
        aggregator.addRows(
                target.cells().getLayout().table(),
                List.copyOf(Sets.difference(files, scannedFiles)),
                List.of(target),
                aggregator.pool().getThreadCount());
        List<Summary> summaries = new ArrayList<>(index.summaries());
        Summary current = summaries.stream()
                .filter(summary -> summary.definition().equals(planned.definition())
                        && summary.grains().size() == planned.grains().size())
                .findFirst()
                .orElse(planned);
        if (!summaries.remove(current) && !current.times().isEmpty()) {
            return false;
        }
        if (summaries.size() >= SummaryChooser.MAX_SUMMARY_COUNT) {
            chooser.findIdleSummary(index).ifPresent(summaries::remove);
        }
        checkState(
                SummaryTimes.fromRanges(current.times())
                        .intersect(target.times())
                        .isEmpty(),
                "the summary already has some of the backfilled times %s",
                target.times());
        Summary extended = aggregator.pool().runJob(() -> writer.addCells(current, target.cells(), target.times()));
        summaries.add(extended);
        return commitIndex(head, index.withSummaries(summaries));
    }

    /** Returns whether the index has changed. */
    private boolean commitIndex(TableEntry head, SummaryIndex index) {
        if (index.equals(archive.loadSummaries(head))) {
            return false;
        }
        committer.commitChange(head, new SnapshotChange.Summaries(index));
        return true;
    }
}
