package com.sonmar.dispatch;

import com.sonmar.dispatch.WorkerClient.Attempt;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.metadata.Member;
import java.util.function.BiFunction;

/** Calls the cache of the worker {@code self}, or of another one. Results are reserved in {@code resultMemory}. Thread-safe. */
record CacheCaller(
        WorkerClient workers,
        Member self,
        MemoryPool memory,
        BiFunction<CacheRequest, MemoryBudget, CacheResult> localCache) {
    CacheResult callWorker(Member worker, CacheRequest request, Attempt attempt, MemoryBudget resultMemory) {
        return isSelf(worker)
                ? localCache.apply(request, resultMemory)
                : readResult(workers.startCacheCall(worker, request, attempt), resultMemory);
    }

    CacheResult readResult(WorkerClient.CacheCall call, MemoryBudget resultMemory) {
        try (MemoryBudget budget = memory.createRefreshBudget()) {
            return call.awaitResult(budget).reserveBatches(resultMemory);
        }
    }

    boolean isSelf(Member worker) {
        return worker.name().equals(self.name());
    }
}
