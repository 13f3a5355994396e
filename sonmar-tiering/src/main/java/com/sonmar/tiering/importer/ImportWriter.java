package com.sonmar.tiering.importer;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.LogClient;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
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
    /** The replaced sources of which no row may have been erased when they are replaced. */
    private final Set<ImportLedger.Source> unerasedSources;

    private final TaskLease lease;
    private final ObjectLocations locations;
    private final ArchiveCommitter committer;
    private final Consumer<String> progress;
    private final List<WrittenFile> pendingFiles = new ArrayList<>();
    private final List<ImportLedger.Source> pendingSources = new ArrayList<>();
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
            Set<ImportLedger.Source> unerasedSources,
            TaskLease lease,
            Consumer<String> progress) {
        this.metadata = metadata;
        this.log = log;
        this.archive = archive;
        this.table = table;
        this.lease = lease;
        this.plannedTruncateVersion = plannedTruncateVersion;
        this.unerasedSources = unerasedSources;
        this.progress = progress;
        locations = new ObjectLocations(
                ObjectLocations.getTableLocation(
                        archive.getStore(), metadata.getClusterInfo().getObjectPrefix(), table.id()),
                lease.getId());
        committer =
                new ArchiveCommitter(archive, metadata.getCatalogStore(), metadata.getTaskLeases(), lease, locations);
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
                checkNoColumnDropped(head.definition());
                checkNoNameReused(catalog);
                if (head.definition().truncateVersion() != plannedTruncateVersion) {
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "table \"%s\" was truncated during the import; run the import again", table.name());
                }
                ImportedRows rows = new ImportedRows(archive, head, pool);
                rows.checkNoErasedRows(unerasedSources);
                List<ArchiveFile> removedFiles = rows.findFiles(replacedSources);
                List<WrittenFile> addedFiles = new ArrayList<>(pendingFiles);
                addedFiles.addAll(rows.rewriteFiles(removedFiles, replacedSources, locations));
                SnapshotChange.Import change = new SnapshotChange.Import(
                        List.copyOf(pendingSources), addedFiles, replacedSources, removedFiles, copies);
                return table.isKeyed() && change.changesRows()
                        ? committer.commitChange(
                                head,
                                change,
                                new UnwrittenTableGuard(archive, log, metadata.getCatalogStore(), lease, head))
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

    /** The transaction that has dropped a column may have copied it, without the values of this import. */
    private void checkNoColumnDropped(TableDefinition current) {
        for (Column column : table.columns()) {
            if (current.columns().stream().noneMatch(other -> other.id() == column.id())) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "column \"%s\" of table \"%s\" was dropped during the import; run the import again",
                        column.name(), table.name());
            }
        }
    }
}
