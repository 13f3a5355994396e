package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.protocol.WorkerProtocol;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.List;

/**
 * Runs the fragments of one query. Every table's snapshot and tail come from the one cut that it is given.
 *
 * @param tailRowCounts recent estimates by table ID, shared by all queries
 */
record CutFragmentRunner(PinnedCut cut, Archive archive, WorkerClient workers, AsyncCache<Long, Long> tailRowCounts)
        implements FragmentRunner {
    @Override
    public BatchStream run(Fragment fragment) {
        TableEntry table = cut.getCatalog().getTable(fragment.table().id());
        List<Split> splits = SplitPlanner.planSplits(
                table.definition(),
                archive.loadSnapshot(table),
                archive.loadCoverage(table),
                cut.getCut(),
                fragment.bounds());
        return BatchStream.of(workers.scan(table, fragment, splits));
    }

    @Override
    public long estimateRowCount(TableDefinition definition, ScanBounds bounds) {
        TableEntry table = cut.getCatalog().getTable(definition.id());
        long archivedRowCount = archive.loadSnapshot(table).planFiles(bounds).stream()
                .mapToLong(ArchiveFile::getLiveRowCount)
                .sum();
        return archivedRowCount
                + Futures.getResult(tailRowCounts.get(definition.id(), _ -> estimateTailRowCount(table)));
    }

    private long estimateTailRowCount(TableEntry table) {
        return SplitPlanner.getTailRanges(table.definition(), archive.loadCoverage(table), cut.getCut()).stream()
                .filter(range -> !range.isEmpty())
                .mapToLong(range -> workers.callShardOwner(WorkerProtocol.ESTIMATE_ROWS, table, range))
                .sum();
    }
}
