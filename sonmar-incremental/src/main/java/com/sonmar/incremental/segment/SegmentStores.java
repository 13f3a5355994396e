package com.sonmar.incremental.segment;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableKey;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segment stores of one worker: it creates them on demand, maintains them, and keeps them within one budget. Thread-safe. */
public final class SegmentStores implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStores.class);

    /** Of the off-heap budget. The rest is for tails, key indexes and segments that await collection. */
    private static final double MEMORY_FRACTION = 0.62;

    /** Of the segments' budget, for each table's changes. */
    private static final double CHANGES_FRACTION = 0.12;

    private static final Duration MERGE_INTERVAL = Duration.ofMillis(200);
    private static final Duration FOLD_INTERVAL = Duration.ofSeconds(2);
    private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(30);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(12);
    private static final Duration STATISTICS_PERIOD = Duration.ofMinutes(5);

    private final StoreContext context;
    private final Supplier<Positions> committedPositions;
    private final SegmentBudget budget;
    private final ConcurrentMap<Key, SegmentStore> stores = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private record Key(TableKey table, List<Integer> shards) {}

    public SegmentStores(StoreContext context, Supplier<Positions> committedPositions) {
        this.context = context;
        this.committedPositions = committedPositions;
        budget = new SegmentBudget(
                (long) (MEMORY_FRACTION * context.memory().getBudgetBytes()),
                context.maxDiskBytes(),
                this::countActiveBytes);
    }

    /** Returns the delta of the request's shards. */
    public CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget memory) {
        Key key = new Key(request.cut().createKey(), request.shards());
        return Optional.ofNullable(stores.get(key))
                .or(() -> context.snapshots().findNewest(request.cut()).map(cut -> getOrCreateStore(cut, key.shards)))
                .map(store -> new DeltaEvaluator(store, request, memory).computeDelta())
                .orElseGet(() -> CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE));
    }

    public long getSizeInBytes(Medium medium) {
        return countChangeBytes(medium)
                + listPartitions(medium).mapToLong(Partition::getSizeInBytes).sum();
    }

    /** Frees idle partitions, and those beyond the budget that were used longest ago. */
    public void evictPartitions() {
        Arrays.stream(Medium.values()).forEach(this::evictPartitions);
    }

    private void evictPartitions(Medium medium) {
        record Usage(long idleNanos, long sizeInBytes) {}
        long nowNanos = System.nanoTime();
        long byteCount = countChangeBytes(medium);
        long maxIdleNanos = IDLE_TIMEOUT.toNanos();
        for (Usage usage : listPartitions(medium)
                .map(partition -> new Usage(nowNanos - partition.lastUseNanos().get(), partition.getSizeInBytes()))
                .sorted(Comparator.comparingLong(Usage::idleNanos))
                .toList()) {
            byteCount += usage.sizeInBytes;
            if (byteCount > budget.getLimitBytes(medium)) {
                maxIdleNanos = Math.min(maxIdleNanos, usage.idleNanos);
                break;
            }
        }
        evictOldest(medium, nowNanos - maxIdleNanos);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    /** One request uses many partitions at the same instant, so of those only as many go as the budget requires. */
    private void evictOldest(Medium medium, long lastUseNanos) {
        stores.values()
                .forEach(store -> store.getPartitions()
                        .removePartitions(partition -> partition.medium() == medium
                                && partition.lastUseNanos().get() - lastUseNanos < 0));
        AtomicLong excessBytes = new AtomicLong(getSizeInBytes(medium) - budget.getLimitBytes(medium));
        stores.values()
                .forEach(store -> store.getPartitions()
                        .removePartitions(partition -> partition.medium() == medium
                                && partition.lastUseNanos().get() == lastUseNanos
                                && excessBytes.getAndAdd(-partition.getSizeInBytes()) > 0));
    }

    private SegmentStore getOrCreateStore(TableCut cut, List<Integer> shards) {
        Optional<SegmentStore> predecessor = stores.values().stream()
                .filter(store -> store.getSource().getShards().equals(shards)
                        && store.getSource().getCut().isPredecessorOf(cut))
                .max(Comparator.comparingLong(
                        store -> store.getSource().getCut().catalogVersion()));
        predecessor.ifPresent(store -> store.getChanges().readUpTo(cut.positions()));
        return stores.computeIfAbsent(new Key(cut.createKey(), shards), key -> {
            SegmentStore store = new SegmentStore(new StoreSource(context, cut, shards), budget);
            predecessor.ifPresent(store::inheritRows);
            threads.execute(() -> maintainStore(key, store));
            return store;
        });
    }

    /** Runs until the store falls idle, its table's key changes, or a step keeps failing. */
    private void maintainStore(Key key, SegmentStore store) {
        StoreMaintenance maintenance = new StoreMaintenance(store);
        try (store;
                TaskGroup loops = new TaskGroup(Integer.MAX_VALUE)) {
            loops.submit(() -> repeatStep(MERGE_INTERVAL, store.getChanges()::mergeSets));
            loops.submit(() -> repeatStep(STATISTICS_PERIOD, store.getSource().getFilters()::startPeriod));
            loops.submit(() -> repeatStep(FOLD_INTERVAL, () -> {
                store.getChanges().trimSets((long) (CHANGES_FRACTION * budget.getLimitBytes(Medium.MEMORY)));
                maintenance.foldChanges(committedPositions.get());
            }));
            loops.submit(() -> repeatStep(FOLD_INTERVAL, () -> {
                Optional<TableCut> newest = context.snapshots()
                        .findNewestContent(store.getSource().getCut())
                        .filter(_ -> System.nanoTime() - store.getLastUseNanos() <= IDLE_TIMEOUT.toNanos());
                if (newest.isPresent() && newest.get().createKey().equals(key.table)) {
                    maintenance.offerSnapshot(newest.get());
                } else {
                    newest.ifPresent(cut -> getOrCreateStore(cut, key.shards));
                    loops.close();
                }
            }));
            loops.awaitCompletion();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.QUERY_CANCELED) {
                LOGGER.warn(
                        "Dropped the cached rows of table {}",
                        store.getSource().getTable().name(),
                        e);
            }
        } finally {
            stores.remove(key, store);
        }
    }

    private static void repeatStep(Duration interval, Runnable step) {
        long lastSuccessNanos = System.nanoTime();
        while (true) {
            Futures.sleep(interval);
            try {
                step.run();
                lastSuccessNanos = System.nanoTime();
            } catch (SonmarException e) {
                Duration retryPeriod = switch (e.getState()) {
                    // Dropped rows could not be loaded again during an outage of the object store or the log.
                    case IO_ERROR, CANNOT_CONNECT_NOW -> IDLE_TIMEOUT;
                    case SYSTEM_ERROR -> ACTIVE_PERIOD;
                    default -> Duration.ZERO;
                };
                if (System.nanoTime() - lastSuccessNanos > retryPeriod.toNanos()) {
                    throw e;
                }
            }
        }
    }

    private long countActiveBytes(Medium medium) {
        long nowNanos = System.nanoTime();
        return countChangeBytes(medium)
                + stores.values().stream()
                        .mapToLong(store -> store.getLoader().getPendingBytes(medium))
                        .sum()
                + listPartitions(medium)
                        .filter(partition -> nowNanos - partition.lastUseNanos().get() < ACTIVE_PERIOD.toNanos())
                        .mapToLong(Partition::getSizeInBytes)
                        .sum();
    }

    private long countChangeBytes(Medium medium) {
        return medium == Medium.DISK
                ? 0
                : stores.values().stream()
                        .mapToLong(store -> store.getChanges().getSizeInBytes())
                        .sum();
    }

    private Stream<Partition> listPartitions(Medium medium) {
        return stores.values().stream()
                .flatMap(store -> store.getPartitions().getPartitions().stream())
                .filter(partition -> partition.medium() == medium);
    }
}
