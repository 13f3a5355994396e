package com.sonmar.incremental;

import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.metadata.Member;
import java.util.List;

/** A cache that is a serving group by itself. */
public final class LocalWorker implements CachePeers, AutoCloseable {
    private final FragmentCache cache;

    public LocalWorker(TableFixture tables) {
        cache = tables.createCache(this, Settings.DEFAULTS);
    }

    public FragmentCache getCache() {
        return cache;
    }

    public CacheResult handleRequest(CacheRequest request) {
        return cache.handleRequest(request, new MemoryBudget(Long.MAX_VALUE));
    }

    @Override
    public CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget memory) {
        return cache.handleRequest(request, memory);
    }

    @Override
    public CacheResult readCube(CacheRequest.CubeRead request, MemoryBudget memory) {
        return cache.handleRequest(request, memory);
    }

    @Override
    public CacheResult runScan(SplitScan scan, MemoryBudget memory) {
        throw new AssertionError("table %s has no summary to scan"
                .formatted(scan.table().definition().name()));
    }

    @Override
    public List<Member> listStandbys(int placementKey) {
        return List.of();
    }

    @Override
    public void reportDamagedSummary(long tableId, SummaryDefinition definition) {
        throw new AssertionError("a summary of table %d was reported as damaged".formatted(tableId));
    }

    @Override
    public void sendCheckpoint(Member standby, CacheRequest.Checkpoint checkpoint) {
        throw new AssertionError("a checkpoint was sent to %s, which is no standby".formatted(standby));
    }

    @Override
    public void close() {
        cache.close();
    }
}
