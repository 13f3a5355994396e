package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.TableScanner;
import com.sonmar.coordinator.protocol.WorkerProtocol.CacheRequest;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.incremental.FragmentCache;
import com.sonmar.incremental.TableSource;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import com.sonmar.union.SplitReceipt;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one request from the worker's cache, which reads the table through the request's snapshot. */
record CacheScan(
        CacheRequest request,
        CatalogStore catalogStore,
        TableScanner scanner,
        SplitReader reader,
        ScanScheduler scheduler,

        ReadCounter counter,
        boolean mayWait)
        implements TableSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheScan.class);
    private static final int MAX_CONCURRENT_SPLITS = 4;

    /** The result has no receipt if the cache does not answer. */
    ScanResult run(FragmentCache cache) {
        Fragment fragment = request.fragment();
        List<Batch> batches = fragment.output() instanceof FragmentOutput.PartialAggregate
                ? cache.runAggregate(fragment, this, request.positions())
                : cache.runOnSmallTable(fragment, this, request.positions());
        if (batches != null && fragment.output() instanceof FragmentOutput.PartialAggregate) {
            scheduler.recordCacheHit();
        }
        return batches == null
                ? new ScanResult(BatchStream.of(List.of()), List.of())
                : ScanResult.of(BatchStream.of(batches), List.of(new SplitReceipt.WholeTable(request.positions())))
                        .withReadCounts(counter.getCounts());
    }

    @Override
    public TableDefinition getDefinition() {
        return request.table().definition();
    }

    @Override
    public String getContentId() {
        return request.contentId();
    }

    @Override
    public List<Long> getCoveredPositions() {
        return request.coveredPositions();
    }

    @Override
    public TableSource renewSnapshot() {
        try {
            CacheRequest renewed = scanner.createCacheRequest(
                    catalogStore.getCached().getTable(getDefinition().id()),
                    request.positions(),
                    request.fragment(),
                    0);
            return renewed.table().definition().equals(getDefinition())
                            && renewed.contentId().equals(getContentId())
                    ? new CacheScan(renewed, catalogStore, scanner, reader, scheduler, counter, mayWait)
                    : this;
        } catch (SonmarException e) {
            LOGGER.debug(
                    "Cannot load the newest snapshot of table {}: {}",
                    getDefinition().name(),
                    e.getMessage());
            return this;
        }
    }

    @Override
    public long getArchivedRowCount() {
        return request.archivedRowCount();
    }

    @Override
    public List<Batch> runFragment(Fragment fragment, List<Long> positions) {
        return scanner.runFragment(request.table(), positions, fragment, counter::addCounts);
    }

    @Override
    public void readShard(int shard, List<Long> positions, Consumer<Batch> consumer) {
        List<Integer> columns =
                IntStream.range(0, getDefinition().columns().size()).boxed().toList();
        Object lock = new Object();
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_SPLITS)) {
            for (Split split : scanner.planSplits(request.table(), positions, ScanBounds.ALL)) {
                LogRange range = switch (split) {
                    case Split.Tail tail -> tail.range();
                    case Split.File file -> requireNonNull(file.supersedingRange());
                };
                if (range.shard() == shard) {
                    tasks.submit(() -> reader.open(request.table(), split, ScanBounds.ALL)
                            .runs()
                            .forEach(run -> run.readRows(columns, rows -> {
                                counter.addRows(split, rows.rowCount());
                                synchronized (lock) {
                                    consumer.accept(rows);
                                }
                            })));
                }
            }
            tasks.awaitCompletion();
        }
    }

    @Override
    public void runBackgroundStep(Runnable step) {
        scheduler.runCacheStep(step);
    }

    @Override
    public int getRunningQueryCount() {
        return request.runningQueryCount();
    }
}
