package com.sonmar.tiering.importer;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.WriteLocks;
import com.sonmar.tiering.WriterPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Writes checked source files in parallel, and commits the completed ones every few seconds. An import that replaces rows commits only once. */
final class ImportWriter {
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(10);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_COMMIT_ATTEMPT_COUNT = 10;
    private static final long UNIT_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT / 2;

    private final MetadataClient metadata;
    private final LogClient log;
    private final Archive archive;
    private final TableDefinition table;
    private final long plannedTruncateVersion;
    private final ObjectLocations locations;
    private final ArchiveCommitter committer;
    private final Consumer<String> progress;
    private final List<WrittenFile> pendingFiles = new ArrayList<>();
    private final List<ImportLedger.Source> pendingSources = new ArrayList<>();
    private final List<WriteLock> ownLocks = new ArrayList<>();

    /** {@code table} without the dropped columns that a commit has checked. */
    private TableDefinition uncheckedTable;

    private long writtenRowCount;
    private int committedSourceCount;
    private long lastCommitNanos = System.nanoTime();
    private long lastProgressNanos = System.nanoTime();

    private record WrittenUnit(ImportUnit unit, List<WrittenFile> files) {}

    ImportWriter(
            MetadataClient metadata,
            LogClient log,
            Archive archive,
            TableDefinition table,
            long plannedTruncateVersion,
            TaskLease lease,
            Consumer<String> progress) {
        this.metadata = metadata;
        this.log = log;
        this.archive = archive;
        this.table = table;
        uncheckedTable = table;
        this.plannedTruncateVersion = plannedTruncateVersion;
        this.progress = progress;
        locations = new ObjectLocations(
                ObjectLocations.getTableLocation(
                        archive.getStore(), metadata.getClusterInfo().getObjectPrefix(), table.id()),
                lease.getId());
        committer = new ArchiveCommitter(archive, metadata.getCatalogStore(), lease, locations);
    }

    /** Throws if the table has a row in the log. The caller holds a pin on the version of {@code entry}. */
    static void checkNoLoggedWrite(Archive archive, LogClient log, TableEntry entry) {
        LogCoverage coverage = archive.loadCoverage(entry);
        List<Long> endPositions = Futures.getResult(log.runCutRound()).positions();
        boolean hasWrite = coverage.hasRows();
        for (int shard = 0; shard < endPositions.size(); shard++) {
            long position = coverage.positions().get(shard);
            while (!hasWrite && position < endPositions.get(shard)) {
                ReadResult result = Futures.getResult(log.read(new ReadRequest(
                        shard, position, entry.definition().id(), LogClient.MAX_PAYLOAD_BYTES, PROGRESS_INTERVAL)));
                hasWrite = result.entries().stream().anyMatch(logged -> logged.rowCount() > 0);
                position = result.nextPosition();
            }
        }
        if (hasWrite) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "table \"%s\" has a primary key and has been written to; a keyed table takes imports only before its first logged write",
                    entry.definition().name());
        }
    }

    /** Writes and commits the files of {@code plan}, and returns their row count. */
    long writeFiles(ImportPlan plan, long firstImportRow, WriterPool pool) {
        List<SourceFile> files = plan.files();
        long totalRowCount = files.stream().mapToLong(SourceFile::getRowCount).sum();
        int shardCount = metadata.getClusterInfo().shardCount();
        int writerCount = table.isKeyed() ? BucketRouter.getUsedShardCount(table, shardCount) : 1;
        IntFunction<DataFileWriter> writerFactory = shard ->
                new DataFileWriter(archive.getStore(), locations, table, shard, pool.getBufferBytes() / writerCount);
        pool.runJobs(
                ImportUnit.planUnits(files, firstImportRow, UNIT_ROW_COUNT),
                unit -> new WrittenUnit(unit, unit.writeFiles(table, shardCount, writerFactory)),
                written -> {
                    addUnit(written);
                    if (plan.replacedSources().isEmpty()
                            && !written.unit().completedSources().isEmpty()
                            && System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL.toNanos()) {
                        commitPendingSources(Set.of(), ImportLedger.Copies.NONE, pool);
                    }
                    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
                        lastProgressNanos = System.nanoTime();
                        progress.accept("Wrote %,d of %,d rows; committed %,d of %,d files"
                                .formatted(writtenRowCount, totalRowCount, committedSourceCount, files.size()));
                    }
                });
        if (!pendingSources.isEmpty()
                || !plan.replacedSources().isEmpty()
                || !plan.copies().equals(ImportLedger.Copies.NONE)) {
            commitPendingSources(plan.replacedSources(), plan.copies(), pool);
        }
        return totalRowCount;
    }

    private void addUnit(WrittenUnit written) {
        pendingFiles.addAll(written.files());
        pendingSources.addAll(written.unit().completedSources());
        writtenRowCount += written.unit().getRowCount();
    }

    private void commitPendingSources(
            Set<ImportLedger.Source> replacedSources, ImportLedger.Copies copies, WriterPool pool) {
        Catalog catalog = commitChange(replacedSources, copies, pool);
        Futures.getResult(log.writeBarrier(catalog.getContentVersion()));
        committedSourceCount += pendingSources.size();
        pendingSources.clear();
        pendingFiles.clear();
        lastCommitNanos = System.nanoTime();
    }

    /** Compaction or retention may rewrite a file with replaced rows first. The change is then derived from the new head. */
    private Catalog commitChange(
            Set<ImportLedger.Source> replacedSources, ImportLedger.Copies copies, WriterPool pool) {
        for (int attempt = 1; ; attempt++) {
            TableDefinition headDefinition = table;
            try (Pin pin = LatestPins.pinLatestVersion(metadata)) {
                Catalog catalog = metadata.getCatalogStore().getVersion(pin.getVersion());
                TableEntry head = catalog.getTable(table.id());
                headDefinition = head.definition();
                checkNoColumnCopied(catalog);
                checkNoNameReused(catalog);
                if (head.definition().truncateVersion() != plannedTruncateVersion) {
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "table \"%s\" was truncated during the import; run the import again", table.name());
                }
                ImportedRows rows = new ImportedRows(archive, head, pool);
                List<ArchiveFile> removedFiles = rows.findFiles(replacedSources);
                List<WrittenFile> addedFiles = new ArrayList<>(pendingFiles);
                addedFiles.addAll(rows.rewriteFiles(removedFiles, replacedSources, locations));
                SnapshotChange.Import change = new SnapshotChange.Import(
                        List.copyOf(pendingSources), addedFiles, replacedSources, removedFiles, copies);
                return table.isKeyed() && change.changesRows()
                        ? commitWithoutLoggedWrite(head, change)
                        : committer.commitChange(head, change);
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SERIALIZATION_FAILURE
                        || (replacedSources.isEmpty() && readLatestDefinition().equals(headDefinition))
                        || attempt == MAX_COMMIT_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private TableDefinition readLatestDefinition() {
        return metadata.getCatalogStore().readLatest().getTable(table.id()).definition();
    }

    /** The session that has reused a name may have copied the former table or column. */
    private void checkNoNameReused(Catalog catalog) {
        if (catalog.isNameReused(table) || !catalog.listReplacedColumns(table).isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "table \"%s\" or one of its columns was replaced during the import; run the import again",
                    table.name());
        }
    }

    private void checkNoColumnCopied(Catalog catalog) {
        List<Column> copiedColumns = new WriteLocks(metadata.getCatalogStore())
                .listCopiedColumns(uncheckedTable, catalog, ownLocks::contains);
        if (!copiedColumns.isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "column \"%s\" of table \"%s\" was dropped during the import; run the import again",
                    copiedColumns.getFirst().name(), table.name());
        }
        List<Integer> columnIds = catalog.getTable(table.id()).definition().columns().stream()
                .map(Column::id)
                .toList();
        uncheckedTable = table.withColumns(table.columns().stream()
                .filter(column -> columnIds.contains(column.id()))
                .toList());
    }

    /** The lock holds back a write that would land between the check and the barrier, and hide an imported row that it has not read. */
    private Catalog commitWithoutLoggedWrite(TableEntry head, SnapshotChange change) {
        WriteLocks locks = new WriteLocks(metadata.getCatalogStore());
        Catalog locked = locks.addLocks(List.of(table.id()));
        WriteLock lock = locked.getWriteLocks().getLast();
        ownLocks.add(lock);
        try {
            Futures.getResult(log.writeBarrier(locked.getContentVersion()));
            checkNoLoggedWrite(archive, log, head);
            return committer.commitChange(head, change, List.of(lock));
        } finally {
            Futures.getResult(log.writeBarrier(locks.removeLocks(List.of(lock)).getContentVersion()));
        }
    }
}
