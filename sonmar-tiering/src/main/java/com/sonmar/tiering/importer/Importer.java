package com.sonmar.tiering.importer;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.LogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadingLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.tiering.WriterPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Loads Parquet files straight into a table's archive, under the table's import lease. A source is committed whole,
 * together with its entry in the import ledger, so a rerun after any failure loads each file exactly once.
 */
public final class Importer {
    /** A crashed import keeps its lease until its metadata session expires. */
    private static final Duration LEASE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration LEASE_RETRY_DELAY = Duration.ofMillis(250);
    private static final int MAX_THREAD_COUNT = 64;
    private static final double CHUNK_CACHE_FRACTION = 0.05;

    private final MetadataClient metadata;
    private final LogClient log;
    private final Archive archive;
    private final Consumer<String> progress;

    /** Creates an importer that passes lines of text to {@code progress}. */
    public Importer(MetadataClient metadata, LogClient log, ObjectStore store, Consumer<String> progress) {
        this.metadata = metadata;
        this.log = new OffloadingLogClient(log, new OffloadStore(store, metadata.getClusterInfo()));
        this.progress = progress;
        archive = new Archive(store);
    }

    /** Imports files and directories, and returns when every later query sees their rows. */
    public ImportResult importFiles(String tableName, List<Path> paths) {
        TableDefinition table =
                metadata.getCatalogStore().readLatest().getTable(tableName).definition();
        try (WriterPool pool = new WriterPool(MAX_THREAD_COUNT)) {
            List<Path> filePaths = SourcePaths.findFiles(paths, progress);
            progress.accept("Checking %,d files".formatted(filePaths.size()));
            List<SourceFile> files = pool.runJobs(filePaths, path -> new SourceFile(path, table));
            try (TaskLease lease = acquireLease(table)) {
                ImportLedger ledger;
                List<SourceFile> newFiles;
                try (Pin pin = LatestPins.pinLatestVersion(metadata)) {
                    Catalog catalog = metadata.getCatalogStore().getVersion(pin.getVersion());
                    // An earlier import may have crashed between a commit and its barrier.
                    Futures.getResult(log.writeBarrier(catalog.getContentVersion()));
                    TableEntry entry = catalog.getTable(table.id());
                    ledger = archive.loadLedger(entry);
                    newFiles = selectNewFiles(files, ledger);
                    if (table.isKeyed() && !newFiles.isEmpty()) {
                        ImportWriter.checkNoLoggedWrite(archive, log, entry);
                        progress.accept("Checking that primary keys are unique");
                        new DuplicateKeyCheck(table, listKeySources(entry, newFiles), pool).checkKeys();
                    }
                }
                long rowCount = new ImportWriter(metadata, log, archive, table, lease, progress)
                        .writeFiles(newFiles, ledger.findNextImportRow(), pool);
                return new ImportResult(newFiles.size(), rowCount, files.size() - newFiles.size());
            }
        }
    }

    private TaskLease acquireLease(TableDefinition table) {
        for (long attempt = 0; attempt < LEASE_TIMEOUT.dividedBy(LEASE_RETRY_DELAY); attempt++) {
            Optional<TaskLease> lease = metadata.getTaskLeases().tryAcquire(TaskNames.getImportTask(table.id()));
            if (lease.isPresent()) {
                return lease.get();
            }
            if (attempt == 0) {
                progress.accept("Waiting for another import into table \"%s\" to end".formatted(table.name()));
            }
            Futures.sleep(LEASE_RETRY_DELAY);
        }
        throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "another import into table \"%s\" is still running after %d seconds",
                table.name(), LEASE_TIMEOUT.toSeconds());
    }

    private List<SourceFile> selectNewFiles(List<SourceFile> files, ImportLedger ledger) {
        Map<String, String> pathsByDigest = new HashMap<>();
        ledger.sources().forEach(source -> pathsByDigest.put(source.digest(), source.path()));
        List<SourceFile> newFiles = new ArrayList<>();
        for (SourceFile file : files) {
            String path = file.getPath().toAbsolutePath().toString();
            String earlierPath = pathsByDigest.putIfAbsent(file.getDigest(), path);
            if (earlierPath == null) {
                newFiles.add(file);
            } else if (!earlierPath.equals(path) && file.getRowCount() > 0) {
                progress.accept("Skipping %s, which has the same content as %s".formatted(path, earlierPath));
            }
        }
        return newFiles;
    }

    private List<DuplicateKeyCheck.KeySource> listKeySources(TableEntry entry, List<SourceFile> files) {
        TableDefinition table = entry.definition();
        ArchiveReader reader = new ArchiveReader(archive.getStore(), CHUNK_CACHE_FRACTION);
        List<DuplicateKeyCheck.KeySource> sources = new ArrayList<>();
        for (ArchiveFile file : archive.loadSnapshot(entry).planFiles(ScanBounds.ALL)) {
            sources.add(new DuplicateKeyCheck.KeySource(
                    file.getLiveRowCount(),
                    consumer -> reader.readLiveRows(table, file, table.primaryKey(), keys -> consumer.accept(keys, 0)),
                    row -> "an earlier import"));
        }
        for (SourceFile file : files) {
            file.getRowGroups()
                    .forEach(rowGroup -> sources.add(new DuplicateKeyCheck.KeySource(
                            rowGroup.rowCount(),
                            consumer -> file.readRowGroup(rowGroup, table.primaryKey(), consumer),
                            file::describeRow)));
        }
        return sources;
    }
}
