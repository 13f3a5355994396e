package com.sonmar.coordinator;

import com.sonmar.archive.Archive;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcClient;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.List;

/** Scans both tiers of a table across the workers, without any cache of results. Thread-safe. */
public final class TableScanner {
    private final Archive archive;
    private final WorkerClient workers;

    public TableScanner(Archive archive, RpcClient rpc, Membership membership, Settings settings) {
        this(archive, new WorkerClient(rpc, membership, settings));
    }

    TableScanner(Archive archive, WorkerClient workers) {
        this.archive = archive;
        this.workers = workers;
    }

    /** Returns the splits of the table's snapshot, and of the log from there to {@code positions}. */
    public List<Split> planSplits(TableEntry table, List<Long> positions, ScanBounds bounds) {
        return SplitPlanner.planSplits(
                table.definition(), archive.loadSnapshot(table), archive.loadCoverage(table), positions, bounds);
    }

    public List<Batch> runFragment(TableEntry table, List<Long> positions, Fragment fragment) {
        return workers.scan(table, fragment, planSplits(table, positions, fragment.bounds()));
    }
}
