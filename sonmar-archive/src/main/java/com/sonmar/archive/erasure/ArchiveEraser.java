package com.sonmar.archive.erasure;

import com.google.common.collect.Comparators;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.time.Duration;

/** What a gateway needs to delete rows from the archives of append-only tables. Thread-safe. */
public record ArchiveEraser(
        MetadataClient metadata, Archive archive, ArchiveReader reader, MaintenanceClient maintenance) {
    private static final Duration MAX_LEASE_POLL_INTERVAL = Duration.ofMillis(100);

    public static ArchiveEraser create(MetadataClient metadata, Archive archive, MaintenanceClient maintenance) {
        return new ArchiveEraser(
                metadata,
                archive,
                new ArchiveReader(archive.getStore(), HeapLimit.ERASED_CHUNKS.getBytes()),
                maintenance);
    }

    /** Returns once the archive has the rows of {@code request}, or throws SQLSTATE 55000 if that needs a paused table's round. */
    public void archiveRows(ErasureRequest request) {
        TableEntry cached = metadata.getCatalogStore()
                .getCached()
                .findTable(request.getTableId())
                .orElse(request.readEntry());
        if (!request.rows().isArchived(archive.loadCoverage(cached))) {
            maintenance.tier(request.getTableId(), request.readPositions());
        }
    }

    /** Waits for the lease that keeps a transaction's objects until its commit, and that queues the table's other erasures. */
    public TaskLease acquireLease(TableDefinition table, Duration timeout) {
        long startNanos = System.nanoTime();
        while (true) {
            if (metadata.getTaskLeases()
                            .tryAcquire(TaskNames.getErasureTask(table.id()))
                            .orElse(null)
                    instanceof TaskLease lease) {
                return lease;
            }
            Duration waitedTime = Duration.ofNanos(System.nanoTime() - startNanos);
            if (waitedTime.compareTo(timeout) > 0) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "could not serialize access to table \"%s\": other transactions kept deleting from it for %d ms",
                        table.name(), timeout.toMillis());
            }
            Futures.sleep(Comparators.min(waitedTime.dividedBy(2), MAX_LEASE_POLL_INTERVAL));
        }
    }
}
