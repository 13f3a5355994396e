package com.sonmar.dispatch;

import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.metadata.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Collects the preloads for each worker, and sends them as one message. See journal/prepared-deltas.md. Thread-safe. */
final class PreloadBatcher {
    static final int MAX_BATCH_SIZE = 32;

    private final BiConsumer<Member, List<CacheRequest.Delta>> sender;
    private final Executor delayedExecutor;
    private final Map<Member, List<CacheRequest.Delta>> batchesByWorker = new HashMap<>();

    /** {@code delayedExecutor} runs a task once a batch has waited long enough. */
    PreloadBatcher(BiConsumer<Member, List<CacheRequest.Delta>> sender, Executor delayedExecutor) {
        this.sender = sender;
        this.delayedExecutor = delayedExecutor;
    }

    void addPreload(Member worker, CacheRequest.Delta preload) {
        List<CacheRequest.Delta> batch;
        int batchSize;
        synchronized (this) {
            batch = batchesByWorker.computeIfAbsent(worker, _ -> new ArrayList<>());
            batch.add(preload);
            batchSize = batch.size();
            if (batchSize == MAX_BATCH_SIZE) {
                batchesByWorker.remove(worker);
            }
        }
        if (batchSize == MAX_BATCH_SIZE) {
            sender.accept(worker, batch);
        } else if (batchSize == 1) {
            delayedExecutor.execute(() -> sendBatch(worker));
        }
    }

    private void sendBatch(Member worker) {
        List<CacheRequest.Delta> batch;
        synchronized (this) {
            batch = batchesByWorker.remove(worker);
        }
        if (batch != null) {
            sender.accept(worker, batch);
        }
    }
}
