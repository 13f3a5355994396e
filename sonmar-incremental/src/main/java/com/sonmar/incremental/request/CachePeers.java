package com.sonmar.incremental.request;

import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.metadata.Member;
import java.util.List;

/** The caches of the serving workers, this one included. A result's batches are reserved in {@code memory}. */
public interface CachePeers {
    /** Divides {@code request} among the shard owners of this worker's serving group, and adds their results. */
    CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget memory);

    /** Like {@link #computeDelta} for a request that reads no row. Other workers may get it later, or never. */
    default CacheResult schedulePreload(CacheRequest.Delta request, MemoryBudget memory) {
        return computeDelta(request, memory);
    }

    CacheResult readCube(CacheRequest.CubeRead request, MemoryBudget memory);

    /** Runs {@code scan} on the scan pool, ahead of long queries. */
    CacheResult runScan(SplitScan scan, MemoryBudget memory);

    /** Asks the table's tiering task to build a summary again, whose file of cells is missing or corrupt. It does not block. */
    void reportDamagedSummary(long tableId, SummaryDefinition definition);

    /** Returns a view's owners in the other serving groups. */
    List<Member> listStandbys(int placementKey);

    void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint);
}
