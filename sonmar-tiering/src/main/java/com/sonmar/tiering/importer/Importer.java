package com.sonmar.tiering.importer;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.log.LogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadingLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.tiering.TableRetention;
import com.sonmar.tiering.WriterPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

    /**
     * Imports files and directories, and returns when every later query sees their rows. If retention has removed rows of
     * a file and still excludes them, it throws SQLSTATE 55000 after it has imported the other files.
     */
    public ImportResult importFiles(String tableName, List<Path> paths, ChangedFilePolicy policy) {
        return importFiles(tableName, paths, policy, false);
    }

    /** With {@code allowsErasedRows}, a changed file replaces its earlier version even if rows of that one were erased. */
    public ImportResult importFiles(
            String tableName, List<Path> paths, ChangedFilePolicy policy, boolean allowsErasedRows) {
        TableDefinition table =
                metadata.getCatalogStore().readLatest().getTable(tableName).definition();
        try (WriterPool pool = new WriterPool(MAX_THREAD_COUNT)) {
            List<Path> filePaths = SourcePaths.findFiles(paths, progress);
            progress.accept("Checking %,d files".formatted(filePaths.size()));
            List<SourceFile> files = pool.runJobs(filePaths, path -> new SourceFile(path, table));
            try (TaskLease lease = acquireLease(table)) {
                ImportLedger ledger;
                ImportPlan plan;
                Set<ImportLedger.Source> unerasedSources;
                long truncateVersion;
                try (Pin pin = LatestPins.pinLatestVersion(metadata)) {
                    Catalog catalog = metadata.getCatalogStore().getVersion(pin.getVersion());
                    // An earlier import may have crashed between a commit and its barrier.
                    Futures.getResult(log.writeBarrier(catalog.getContentVersion()));
                    TableEntry entry = catalog.getTable(table.id());
                    truncateVersion = entry.definition().truncateVersion();
                    ledger = archive.loadLedger(entry);
                    ImportedRows rows = new ImportedRows(archive, entry, pool);
                    ImportPlanner planner = new ImportPlanner(table, ledger, files, policy, progress);
                    planner.planIncompleteFiles(
                            rows,
                            TableRetention.findFirstRetainedTime(
                                    entry.definition(), metadata.getClock().instant()),
                            !table.isKeyed() || !archive.loadCoverage(entry).hasRows());
                    plan = planner.getPlan();
                    unerasedSources = allowsErasedRows ? plan.reloadedSources() : plan.replacedSources();
                    rows.checkNoErasedRows(unerasedSources);
                    if (table.isKeyed() && plan.changesTable()) {
                        UnwrittenTableGuard.checkNoLoggedWrite(archive, log, entry);
                        progress.accept("Checking that primary keys are unique");
                        new DuplicateKeyCheck(table, listKeySources(table, rows, plan), pool).checkKeys();
                    }
                }
                long rowCount = new ImportWriter(
                                metadata, log, archive, table, truncateVersion, unerasedSources, lease, progress)
                        .writeFiles(plan, ledger.findNextImportRow(), pool);
                checkNoExpiredFile(table, plan, rowCount);
                return new ImportResult(
                        plan.files().size(),
                        rowCount,
                        files.size() - plan.files().size());
            }
        }
    }

    private static void checkNoExpiredFile(TableDefinition table, ImportPlan plan, long importedRowCount) {
        if (!plan.expiredFiles().isEmpty()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "table \"%s\" lacks rows of %d files, such as %s, because they are older than its retention of '%s'; raise the retention or omit those files. The other files are complete: %d rows were imported from %d files",
                    table.name(),
                    plan.expiredFiles().size(),
                    plan.expiredFiles().getFirst().getPath(),
                    table.options().get(TableOption.RETENTION),
                    importedRowCount,
                    plan.files().size());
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

    private static List<DuplicateKeyCheck.KeySource> listKeySources(
            TableDefinition table, ImportedRows rows, ImportPlan plan) {
        List<DuplicateKeyCheck.KeySource> sources = new ArrayList<>(rows.listKeySources(plan.replacedSources()));
        for (SourceFile file : plan.files()) {
            file.getRowGroups()
                    .forEach(rowGroup -> sources.add(new DuplicateKeyCheck.KeySource(
                            rowGroup.rowCount(),
                            consumer -> file.readRowGroup(rowGroup, table.primaryKey(), consumer),
                            file::describeRow)));
        }
        return sources;
    }
}
