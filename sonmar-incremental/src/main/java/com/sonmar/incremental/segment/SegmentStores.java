package com.sonmar.incremental.segment;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Sets;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment stores of one worker: it creates them on demand, maintains them, and keeps them within one budget. The stores
 * of one table content have disjoint shards, so a request may read several, and only some shards of each. Thread-safe.
 */
public final class SegmentStores implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStores.class);

    /** Of the off-heap budget. The rest is for tails, key indexes and segments that await collection. */
    private static final double MEMORY_FRACTION = 0.62;

    /** Of the off-heap budget. Idle rows stay only while the segments and all indexes take less. */
    private static final double MAX_UNEVICTABLE_FRACTION = 0.7;

    private static final Duration MERGE_INTERVAL = Duration.ofMillis(200);
    private static final Duration FOLD_INTERVAL = Duration.ofSeconds(2);
    private static final Duration SYSTEM_ERROR_RETRY_PERIOD = Duration.ofSeconds(30);
    private static final Duration DESCRIBED_PERIOD = Duration.ofMinutes(1);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(12);

    /** The idle timeout of a column while the budget is too small for the windows. */
    private static final Duration SCARCE_COLUMN_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration STATISTICS_PERIOD = Duration.ofMinutes(5);

    /** The idle timeout of a store that has another worker's shards. */
    private static final Duration SUBSTITUTE_IDLE_TIMEOUT = Duration.ofSeconds(70);

    /** For this long after a change of the owned shards, a request for others is assumed to precede that change. */
    private static final Duration OWNERSHIP_PROPAGATION_DELAY = Duration.ofSeconds(3);

    private final StoreContext context;
    private final Supplier<Positions> committedPositions;
    private final SegmentBudget budget;
    private final PreparedScans preparedScans = new PreparedScans(HeapLimit.PREPARED_SCANS.getBytes());
    private final ConcurrentMap<Key, SegmentStore> stores = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicBoolean hasLostSegment = new AtomicBoolean();
    private volatile Set<Integer> ownedShards = Set.of();
    private long ownershipChangeNanos = System.nanoTime() - OWNERSHIP_PROPAGATION_DELAY.toNanos();

    private record Content(TableIdentity table, long contentId) {}

    private record Key(Content content, List<Integer> shards) {
        static Key create(TableCut cut, List<Integer> shards) {
            return new Key(
                    new Content(
                            TableIdentity.of(cut.getDefinition()), cut.content().id()),
                    shards);
        }
    }

    public SegmentStores(StoreContext context, Supplier<Positions> committedPositions) {
        this.context = context.withLossListener(() -> hasLostSegment.set(true));
        this.committedPositions = committedPositions;
        budget = new SegmentBudget(
                (long) (MEMORY_FRACTION * context.memory().getBudgetBytes()),
                context.maxDiskBytes(),
                medium -> countBytes(medium, Partition.ACTIVE_PERIOD),
                medium -> countBytes(medium, IDLE_TIMEOUT));
    }

    /**
     * Returns the delta of the request's shards. If the sender disagrees about their owners, the outcome may be
     * {@link CacheOutcome#COLD} although the request waits for rows.
     */
    public CacheResult computeDelta(CacheRequest.Delta request, MemoryBudget memory) {
        Key key = Key.create(request.cut(), request.shards());
        List<SegmentStore> found = findStores(key);
        if (found.isEmpty()
                || !found.stream()
                        .allMatch(store ->
                                DeltaEvaluator.hasColumns(store, request.input().fragment()))) {
            if (!(findNewestCut(request.cut()).orElse(null) instanceof TableCut cut)) {
                return CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE);
            }
            found = openStores(cut, key);
        }
        return found.isEmpty()
                ? CacheResult.of(CacheOutcome.COLD)
                : CacheResult.addDeltas(
                        TaskGroup.mapConcurrently(found, found.size(), store -> evaluateDelta(store, request, memory)));
    }

    /** Answers another worker's load. It creates no store, and the partitions do not count as used. */
    public PartitionPeers.Reply copyPartitions(PartitionPeers.Request request) {
        return stores.get(Key.create(request.cut(), request.shards())) instanceof SegmentStore store
                        && store.getSource()
                                .getCut()
                                .createKey()
                                .equals(request.cut().createKey())
                ? store.getLoader().answerPeer(request)
                : PartitionPeers.Reply.NONE;
    }

    /** Describes the rows in use of each store of owned shards. */
    public List<ResidentRows> describeRows() {
        return stores.values().stream()
                .filter(this::isOwned)
                .map(store -> store.describeRows(DESCRIBED_PERIOD))
                .toList();
    }

    /** Makes the table's changes in the owned {@code shards} start at {@code cut}, through its snapshot, unless a store has those shards. */
    public void openStoresAtCut(TableCut cut, Set<Integer> shards) {
        getOrCreateStores(
                cut,
                Key.create(
                        cut, cut.listShards().stream().filter(shards::contains).toList()));
    }

    /** Like {@link SegmentStore#loadRows}, in the owned {@code shards}. Throws the failure of any load. */
    public boolean loadRows(ResidentRows rows, Set<Integer> shards, boolean overflowsToDisk) {
        List<Integer> tableShards =
                rows.cut().listShards().stream().filter(shards::contains).toList();
        return tableShards.isEmpty()
                || !(context.snapshots().findNewestContent(rows.cut()).orElse(null) instanceof TableCut cut)
                || !TaskGroup.mapConcurrently(
                                openStores(cut, Key.create(cut, tableShards)),
                                tableShards.size(),
                                store -> store.loadRows(rows, overflowsToDisk, committedPositions))
                        .contains(false);
    }

    /**
     * Drops the rows of other shards than {@code shards}, and cancels the loads of the stores that had any. A worker without shards
     * keeps its stores, since it has probably only lost its registration for a moment.
     */
    public synchronized void setOwnedShards(Set<Integer> shards) {
        if (!shards.isEmpty() && !shards.equals(ownedShards)) {
            ownedShards = shards;
            ownershipChangeNanos = System.nanoTime();
            for (SegmentStore store :
                    stores.values().stream().filter(store -> !isOwned(store)).toList()) {
                List<Integer> retained = store.getSource().getShards().stream()
                        .filter(shards::contains)
                        .toList();
                if (!retained.isEmpty()) {
                    startSuccessor(store, store.getSource().getCut(), retained);
                }
                closeStore(store);
            }
        }
    }

    /**
     * Returns whether the memory would hold the windows of all owned shards, if {@code addedShards} of them became as large as the others.
     * The estimate of a load omits the changes, and may be low.
     */
    public boolean hasRoomForShards(Set<Integer> addedShards) {
        long nowNanos = System.nanoTime();
        long heldBytes = streamCountedStores()
                .filter(store -> Collections.disjoint(store.getSource().getShards(), addedShards))
                .mapToLong(store -> store.getChanges().getSizeInBytes()
                        + store.getPartitions().getPartitions().stream()
                                .filter(partition -> store.isInWindow(partition)
                                        || (partition.medium() == Medium.MEMORY
                                                && partition.isUsedWithin(Partition.ACTIVE_PERIOD, nowNanos)))
                                .mapToLong(Partition::getSizeInBytes)
                                .sum())
                .sum();
        int heldCount = Sets.difference(ownedShards, addedShards).size();
        return heldCount == 0
                || addedShards.isEmpty()
                || heldBytes * (heldCount + addedShards.size()) / heldCount
                        <= (1 - PartitionEviction.RETURN_MARGIN_FRACTION) * budget.getLimitBytes(Medium.MEMORY);
    }

    public Set<Integer> getOwnedShards() {
        return ownedShards;
    }

    /** Returns the position from which the stores read a table's tail in {@code shard}; {@link Long#MAX_VALUE} if none does. */
    public long findRequiredTailStart(long tableId, int shard) {
        return stores.values().stream()
                .map(SegmentStore::getSource)
                .filter(source ->
                        source.getTable().id() == tableId && source.getShards().contains(shard))
                .mapToLong(source -> context.snapshots()
                        .loadCoverage(source.getCut().entry())
                        .values()[shard])
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public long getSizeInBytes(Medium medium) {
        return countChangeBytes(medium)
                + listPartitions(medium).mapToLong(Partition::getSizeInBytes).sum();
    }

    /** Runs a {@link PartitionEviction}. Stores share segments, so all go after the loss of one. */
    public void evictPartitions() {
        if (hasLostSegment.getAndSet(false)) {
            LOGGER.warn("Dropped the cached rows of all tables, because a spill file has lost some");
            stores.values().forEach(this::closeStore);
        }
        preparedScans.expireScans();
        context.scheduler().getIndexes().evictIndexes();
        evictPartitions(SCARCE_COLUMN_TIMEOUT);
    }

    /** If the budget displaces rows of a window, the columns that have been idle for {@code columnTimeout} go too, so that they fit again. */
    void evictPartitions(Duration columnTimeout) {
        PartitionEviction eviction =
                new PartitionEviction(streamCountedStores().toList(), budget, this::getSizeInBytes);
        SpillableMemory memory = context.memory();
        eviction.evictIdlePartitions(
                (long) (MAX_UNEVICTABLE_FRACTION * memory.getBudgetBytes()) - memory.getOtherOwnersBytes());
        if (eviction.evictPartitions(IDLE_TIMEOUT)) {
            stores.values().forEach(store -> store.getSource().getDemand().expireColumns(columnTimeout));
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private CacheResult evaluateDelta(SegmentStore store, CacheRequest.Delta request, MemoryBudget memory) {
        try {
            return new DeltaEvaluator(store, preparedScans, request, memory).computeDelta();
        } catch (SonmarException e) {
            if (store.isClosed() && e.getState() == SqlState.SYSTEM_ERROR) {
                return CacheResult.of(CacheOutcome.COLD);
            }
            throw e;
        }
    }

    /** Returns the newest known cut of the table if it has the content of {@code cut}. Its columns may differ. */
    private Optional<TableCut> findNewestCut(TableCut cut) {
        return context.snapshots()
                .findNewestContent(cut)
                .filter(newest -> newest.content().id() == cut.content().id());
    }

    /** Like {@link #getOrCreateStores}, but first moves the rows of the table's earlier definitions and contents to {@code cut}. */
    private List<SegmentStore> openStores(TableCut cut, Key key) {
        stores.values().stream()
                .filter(store -> isOutdated(store, cut))
                .sorted(Comparator.comparingLong(
                        store -> -store.getSource().getCut().catalogVersion()))
                .forEachOrdered(predecessor -> createSuccessor(predecessor, cut));
        return getOrCreateStores(cut, key);
    }

    private static boolean isOutdated(SegmentStore store, TableCut cut) {
        TableCut storeCut = store.getSource().getCut();
        return storeCut.precedesCut(cut) && !storeCut.createKey().equals(cut.createKey());
    }

    /** Returns stores that have each shard of {@code key} exactly once, or none. */
    private List<SegmentStore> findStores(Key key) {
        if (stores.get(key) instanceof SegmentStore store) {
            return List.of(store);
        }
        List<SegmentStore> overlapping = listOverlappingStores(key);
        return ImmutableMultiset.copyOf(listShards(overlapping).stream()
                                .filter(key.shards::contains)
                                .toList())
                        .equals(ImmutableMultiset.copyOf(key.shards))
                ? overlapping
                : List.of();
    }

    /** Like {@link #findStores}, but adds a store for the missing shards. Returns none if {@code key} contradicts a recent change of the owners. */
    private synchronized List<SegmentStore> getOrCreateStores(TableCut cut, Key key) {
        List<SegmentStore> usable = new ArrayList<>(listOverlappingStores(key));
        List<Integer> missingShards = new ArrayList<>(key.shards);
        missingShards.removeAll(listShards(usable));
        if (missingShards.isEmpty()) {
            return usable;
        }
        if (!ownedShards.containsAll(missingShards)
                && System.nanoTime() - ownershipChangeNanos < OWNERSHIP_PROPAGATION_DELAY.toNanos()) {
            return List.of();
        }
        SegmentStore created = new SegmentStore(new StoreSource(context, cut, List.copyOf(missingShards)), budget);
        startStore(created);
        usable.add(created);
        return usable;
    }

    /**
     * Creates a store at {@code cut} with the shards and the valid rows of {@code predecessor}, unless another has one of those shards.
     * If only the table's columns have changed, it replaces {@code predecessor}.
     */
    private void createSuccessor(SegmentStore predecessor, TableCut cut) {
        Key key = Key.create(cut, predecessor.getSource().getShards());
        BooleanSupplier isUncontested =
                () -> listOverlappingStores(key).stream().allMatch(store -> store == predecessor);
        if (!isUncontested.getAsBoolean()) {
            return;
        }
        predecessor.getChanges().readUpTo(cut.positions());
        synchronized (this) {
            if (!predecessor.isClosed() && isUncontested.getAsBoolean()) {
                startSuccessor(predecessor, cut, key.shards);
                if (!stores.containsValue(predecessor)) {
                    predecessor.close();
                }
            }
        }
    }

    private void startSuccessor(SegmentStore predecessor, TableCut cut, List<Integer> shards) {
        SegmentStore successor = new SegmentStore(new StoreSource(context, cut, shards), budget);
        successor.inheritRows(predecessor);
        predecessor.markSuperseded();
        startStore(successor);
    }

    private void startStore(SegmentStore store) {
        Key key = Key.create(store.getSource().getCut(), store.getSource().getShards());
        stores.put(key, store);
        threads.execute(() -> maintainStore(key, store));
    }

    private void closeStore(SegmentStore store) {
        stores.values().remove(store);
        store.close();
    }

    private boolean isOwned(SegmentStore store) {
        return ownedShards.containsAll(store.getSource().getShards());
    }

    private List<SegmentStore> listOverlappingStores(Key key) {
        return stores.entrySet().stream()
                .filter(entry -> entry.getKey().content.equals(key.content)
                        && !Collections.disjoint(entry.getKey().shards, key.shards))
                .map(Map.Entry::getValue)
                .toList();
    }

    private static List<Integer> listShards(List<SegmentStore> listed) {
        return listed.stream()
                .flatMap(store -> store.getSource().getShards().stream())
                .toList();
    }

    /** Runs until the store is closed or falls idle, its table's key changes, or a step keeps failing. */
    private void maintainStore(Key key, SegmentStore store) {
        StoreMaintenance maintenance = new StoreMaintenance(store);
        ChangeFollower follower = new ChangeFollower(store, committedPositions);
        try (store;
                TaskGroup loops = new TaskGroup(Integer.MAX_VALUE)) {
            loops.submit(() -> repeatStep(MERGE_INTERVAL, store.getChanges()::mergeSets));
            loops.submit(() -> repeatStep(Duration.ZERO, () -> followLog(store, follower)));
            loops.submit(() -> repeatStep(IDLE_TIMEOUT, store.getSource().getDemand()::startPeriod));
            loops.submit(() -> repeatStep(STATISTICS_PERIOD, store.getSource().getFilters()::startPeriod));
            loops.submit(() -> repeatStep(FOLD_INTERVAL, () -> {
                store.trimChanges(computeChangeLimitBytes(key));
                maintenance.foldChanges(committedPositions.get());
            }));
            loops.submit(() -> repeatStep(FOLD_INTERVAL, () -> {
                Optional<TableCut> newest = context.snapshots()
                        .findNewestContent(store.getSource().getCut())
                        .filter(_ -> !store.isClosed() && !isIdle(store));
                if (newest.isPresent() && !isOutdated(store, newest.get())) {
                    maintenance.offerSnapshot(newest.get());
                } else {
                    newest.ifPresent(cut -> {
                        // Each definition has its own tails. The store serves until the new ones have caught up.
                        context.changes()
                                .preloadTails(
                                        cut.entry(),
                                        key.shards,
                                        store.getChanges().getEnd().toList());
                        createSuccessor(store, cut);
                    });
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

    /** The store's other steps report a lasting failure. */
    private static void followLog(SegmentStore store, ChangeFollower follower) {
        try {
            follower.followLog();
        } catch (SonmarException e) {
            LOGGER.debug(
                    "Cannot read the changes of table {}: {}",
                    store.getSource().getTable().name(),
                    e.getMessage());
            Futures.sleep(FOLD_INTERVAL);
        }
    }

    private boolean isIdle(SegmentStore store) {
        Duration timeout = isOwned(store) ? IDLE_TIMEOUT : SUBSTITUTE_IDLE_TIMEOUT;
        return store.measureIdleNanos() > timeout.toNanos();
    }

    /** A table's limit is divided among its stores by their shards. */
    private long computeChangeLimitBytes(Key key) {
        Map<Long, Long> changeBytesByTable = new HashMap<>();
        long tableId = key.content.table.tableId();
        int shardCount = 0;
        for (Map.Entry<Key, SegmentStore> entry : stores.entrySet()) {
            changeBytesByTable.merge(
                    entry.getKey().content.table.tableId(),
                    entry.getValue().getChanges().getSizeInBytes(),
                    Long::sum);
            shardCount += entry.getKey().content.equals(key.content)
                    ? entry.getKey().shards.size()
                    : 0;
        }
        changeBytesByTable.remove(tableId);
        return budget.computeChangeLimitBytes(changeBytesByTable.values())
                * key.shards.size()
                / Math.max(shardCount, key.shards.size());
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
                    case SYSTEM_ERROR -> SYSTEM_ERROR_RETRY_PERIOD;
                    default -> Duration.ZERO;
                };
                if (System.nanoTime() - lastSuccessNanos > retryPeriod.toNanos()) {
                    throw e;
                }
            }
        }
    }

    /** Returns the size of the changes, of the running loads, and of the partitions that were used within {@code period}. */
    private long countBytes(Medium medium, Duration period) {
        long nowNanos = System.nanoTime();
        return countChangeBytes(medium)
                + stores.values().stream()
                        .mapToLong(store -> store.getLoader().getPendingBytes(medium))
                        .sum()
                + listPartitions(medium)
                        .filter(partition -> partition.isUsedWithin(period, nowNanos))
                        .mapToLong(Partition::getSizeInBytes)
                        .sum();
    }

    private long countChangeBytes(Medium medium) {
        return medium == Medium.DISK
                ? 0
                : streamCountedStores()
                        .mapToLong(store -> store.getChanges().getSizeInBytes())
                        .sum();
    }

    /** A superseded store shares its rows with its successor, and closes within seconds. Counting both would evict half of a full budget. */
    private Stream<SegmentStore> streamCountedStores() {
        return stores.values().stream().filter(store -> !store.isSuperseded());
    }

    private Stream<Partition> listPartitions(Medium medium) {
        return streamCountedStores()
                .flatMap(store -> store.getPartitions().getPartitions().stream())
                .filter(partition -> partition.medium() == medium);
    }
}
