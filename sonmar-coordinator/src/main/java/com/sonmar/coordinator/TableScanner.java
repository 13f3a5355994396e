package com.sonmar.coordinator;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.protocol.WorkerProtocol;
import com.sonmar.coordinator.protocol.WorkerProtocol.CacheRequest;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Scans both tiers of a table across the workers, without any cache of results. Thread-safe. */
public final class TableScanner {
    private final Archive archive;
    private final WorkerClient workers;
    private final MemoryPool memory;

    public TableScanner(Archive archive, RpcClient rpc, Membership membership, MemoryPool memory, Settings settings) {
        this(archive, new WorkerClient(rpc, membership, settings), memory);
    }

    TableScanner(Archive archive, WorkerClient workers, MemoryPool memory) {
        this.archive = archive;
        this.workers = workers;
        this.memory = memory;
    }

    /** Returns the splits of the table's snapshot, and of the log from there to {@code positions}. */
    public List<Split> planSplits(TableEntry table, List<Long> positions, ScanBounds bounds) {
        return SplitPlanner.planSplits(
                table.definition(), archive.loadSnapshot(table), archive.loadCoverage(table), positions, bounds);
    }

    public CacheRequest createCacheRequest(
            TableEntry table, List<Long> positions, Fragment fragment, int runningQueryCount) {
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        return new CacheRequest(
                WorkerClient.createScanId(),
                table,
                snapshot.findLedgerLocation().orElse(""),
                archive.loadCoverage(table).positions(),
                snapshot.getRowCount(),
                positions,
                fragment,
                runningQueryCount);
    }

    /** Returns the output of a scan for the cache, which has to fit in memory. */
    public List<Batch> runFragment(
            TableEntry table, List<Long> positions, Fragment fragment, Consumer<ReadCounts> readListener) {
        try (MemoryBudget budget = memory.createBudget()) {
            MemoryBudget.Reservation reservation = budget.createReservation();
            List<Batch> batches = new ArrayList<>();
            FragmentRunner.TracedOutput output = workers.scan(
                    table,
                    fragment,
                    planSplits(table, positions, fragment.bounds()),
                    WorkerProtocol.ScanPurpose.CACHE_FILL,
                    budget);
            readListener.accept(output.readCounts());
            output.batches().forEach(batch -> {
                reservation.grow(batch.getSizeInBytes());
                batches.add(batch);
            });
            return batches;
        }
    }
}
