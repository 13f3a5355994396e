package com.sonmar.benchmark.metadata;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.metadata.TaskLease;
import com.sonmar.tiering.CompactionPlanner;
import com.sonmar.tiering.CompactionSelector;
import com.sonmar.tiering.ObjectCollector;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Replaces a table's tiering task. It commits, compacts and expires with the real code, and writes no data file. */
final class SyntheticTiering implements AutoCloseable {
    private static final int FILES_PER_IMPORT = 100_000;
    private static final int WRITER_COUNT = 8;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final MetadataClient metadata;
    private final Archive archive;
    private final Measurements measurements;
    private final TaskLease lease;
    private final ArchiveModel model;
    private final ArchiveCommitter committer;
    private final ObjectCollector collector;
    private final CompactionSelector selector = new CompactionSelector(CompactionPlanner.INCREMENTAL, WRITER_COUNT);
    private final SplittableRandom random;
    private TableEntry head;
    private int commitCount;

    SyntheticTiering(
            MetadataClient metadata,
            ObjectStore store,
            TableEntry table,
            MetadataBenchmark.Options options,
            Measurements measurements) {
        this.metadata = metadata;
        this.measurements = measurements;
        head = table;
        long tableId = table.definition().id();
        archive = new Archive(store);
        lease = metadata.getTaskLeases()
                .tryAcquire(TaskNames.getTieringTask(tableId))
                .orElseThrow();
        ObjectLocations locations = new ObjectLocations(
                ObjectLocations.getTableLocation(
                        store, metadata.getClusterInfo().getObjectPrefix(), tableId),
                lease.getId());
        model = new ArchiveModel(table.definition(), locations, options.fileCount(), options.seed());
        committer =
                new ArchiveCommitter(archive, metadata.getCatalogStore(), metadata.getTaskLeases(), lease, locations);
        collector = new ObjectCollector(
                metadata, archive, metadata.getCatalogStore()::readHistory, tableId, Optional::empty);
        random = new SplittableRandom(options.seed());
    }

    ArchiveModel getModel() {
        return model;
    }

    TableEntry getHead() {
        return head;
    }

    /** Returns the number of commits since the history. */
    int getCommitCount() {
        return commitCount;
    }

    void commitHistory(Console console) {
        int fileCount = model.getHistoryFileCount();
        for (int start = 0; start < fileCount; start += FILES_PER_IMPORT) {
            if (start % (10 * FILES_PER_IMPORT) == 0) {
                console.printProgress("Writing the history's manifests: %,d of %,d files", start, fileCount);
            }
            commitChange(new SnapshotChange.Import(
                    List.of(),
                    IntStream.range(start, Math.min(fileCount, start + FILES_PER_IMPORT))
                            .parallel()
                            .mapToObj(model::getHistoryFile)
                            .map(model::addStatistics)
                            .toList()));
        }
        commitCount = 0;
    }

    /** Commits a round that deletes from {@code changedFileCount} random history files, and then the compactions that are due. */
    void runRound(int changedFileCount) {
        Map<String, ArchiveFile> changedFiles = random.ints(changedFileCount, 0, model.getHistoryFileCount())
                .distinct()
                .mapToObj(model::getHistoryFile)
                .collect(Collectors.toMap(ArchiveFile::path, file -> file));
        ScanBounds keyBounds = createBounds(
                0, changedFiles.values().stream().map(ArchiveFile::sortRange).toList());
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (ArchiveFile file : measurements.timeCall(
                "plan for changed keys", () -> archive.loadSnapshot(head).planFiles(keyBounds))) {
            ArchiveFile historyFile = changedFiles.get(file.path());
            if (historyFile != null) {
                deletedRows.put(file, model.deleteRow(historyFile));
            }
        }
        measurements.checkEqual("planned files of changed keys", changedFiles.size(), deletedRows.size());
        LogCoverage coverage = archive.loadCoverage(head);
        SnapshotChange round = new SnapshotChange.Tiering(coverage, coverage, model.addRound(), deletedRows);
        measurements.timeRun(Measurements.COMMIT, () -> commitChange(round));
        for (List<List<ArchiveFile>> jobs = selectJobs(); !jobs.isEmpty(); jobs = selectJobs()) {
            SnapshotChange compaction = new SnapshotChange.Compaction(
                    jobs.stream().flatMap(List::stream).toList(),
                    jobs.stream()
                            .flatMap(job -> model.rewriteFiles(job).stream())
                            .toList());
            measurements.timeRun(Measurements.COMMIT, () -> commitChange(compaction));
        }
    }

    /** Deletes the objects of expired snapshots. It may run beside {@link #runRound}, which reads only the head. */
    void expireSnapshots() {
        metadata.getPinRegistry().advanceHorizon();
        measurements.timeRun("expiry after a round", collector::deleteExpiredObjects);
    }

    /** Waits for the gateway's pin to reach the head, and returns the number of snapshots that expiry has left. */
    int expireAllSnapshots() {
        long deadline = Micros.readClock() + 2 * Micros.MINUTE;
        while (true) {
            metadata.getPinRegistry().advanceHorizon();
            collector.deleteExpiredObjects();
            TableHistory history = metadata.getCatalogStore().readHistory().getFirst();
            int snapshotCount = history.expired().size() + history.retained().size();
            if (snapshotCount == 1 || Micros.readClock() > deadline) {
                return snapshotCount;
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    /** Ends the lease, and returns the number of unreferenced objects that expiry has left. */
    long sweepObjects() {
        lease.close();
        while (metadata.getTaskLeases().readLeaseIds().contains(lease.getId())) {
            Futures.sleep(POLL_INTERVAL);
        }
        return measurements.timeCall("sweep", collector::sweepObjects);
    }

    /** Returns the bounds of the disjoint or equal {@code ranges} in {@code column}. */
    ScanBounds createBounds(int column, List<IntegerRange> ranges) {
        DataType type = head.definition().getColumnType(column);
        return new ScanBounds(Map.of(
                column,
                ranges.stream()
                        .distinct()
                        .sorted(Comparator.comparingLong(IntegerRange::min))
                        .map(range -> new ValueRange(new Value(type, range.min()), new Value(type, range.max())))
                        .toList()));
    }

    @Override
    public void close() {
        lease.close();
    }

    private List<List<ArchiveFile>> selectJobs() {
        return measurements.timeCall(
                "compaction plan", () -> selector.selectJobs(archive.loadSnapshot(head), _ -> true));
    }

    private void commitChange(SnapshotChange change) {
        head = committer.commitChange(head, change).getTable(head.definition().id());
        commitCount++;
    }
}
