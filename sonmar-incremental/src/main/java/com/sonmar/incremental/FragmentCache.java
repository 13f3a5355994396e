package com.sonmar.incremental;

import com.google.common.collect.Sets;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.ExecutionSettings;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.cube.CubeContext;
import com.sonmar.incremental.cube.Cubes;
import com.sonmar.incremental.cube.HistoryScanner;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.incremental.segment.RowScheduler;
import com.sonmar.incremental.segment.SegmentStores;
import com.sonmar.incremental.segment.StoreContext;
import com.sonmar.incremental.view.CheckpointStore;
import com.sonmar.incremental.view.ViewRecovery;
import com.sonmar.incremental.view.Views;
import com.sonmar.log.LogReader;
import com.sonmar.metadata.Member;
import com.sonmar.union.tail.TailStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's part in answering repeated fragments, so that a refresh costs what changed and not what it covers. An
 * answer is exactly that of a scan at the same cut. Thread-safe.
 *
 * <pre>
 * gateway --Refresh--> view owner --Delta--> each shard owner of its serving group: segment store
 *                        |   \--CubeRead--> cube owner --scans--> scan pool
 *                        \--Checkpoint--> the view's owner in each other group
 * </pre>
 */
public final class FragmentCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FragmentCache.class);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(15);
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(25);
    private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(2);
    private static final Duration PRELOAD_INTERVAL = Duration.ofSeconds(2);
    private static final Duration IDLE_STEP_INTERVAL = Duration.ofSeconds(5);
    private static final Duration CUBE_UPDATE_INTERVAL = Duration.ofSeconds(30);

    // Parts of the budget. Views get what the others leave.
    private static final double RUNNING_FRACTION = 0.3;
    private static final double MAX_CUBE_FRACTION = 0.25;
    private static final double SMALL_TABLE_FRACTION = 0.05;
    private static final double MAX_VIEW_FRACTION = 0.1;

    private final long budgetBytes;
    private final MemoryPool runningMemory;
    private final RowScheduler scheduler;
    private final Supplier<Positions> committedPositions;
    private final SegmentStores stores;
    private final Views views;
    private final Cubes cubes;
    private final SmallTables smallTables;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final TableSnapshots snapshots;
    private final AtomicReference<@Nullable Thread> restoreThread = new AtomicReference<>();
    private volatile CompletableFuture<Boolean> restoreEnd = CompletableFuture.completedFuture(true);
    private volatile CompletableFuture<?> reloadEnd = CompletableFuture.completedFuture(true);
    private volatile long stateBytes;

    public FragmentCache(
            StoreContext context,
            LogReader log,
            TailStore tails,
            CachePeers peers,
            HistoryScanner scanner,
            Settings settings) {
        committedPositions =
                () -> Positions.of(Futures.getResult(log.runCutRound()).positions());
        budgetBytes = HeapLimit.getConfiguredBytes(settings, IncrementalSettings.HEAP_FRACTION);
        runningMemory = new MemoryPool(
                MemoryTree.PROCESS,
                (long) (RUNNING_FRACTION * budgetBytes),
                settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT),
                null);
        scheduler = context.scheduler();
        snapshots = context.snapshots();
        stores = new SegmentStores(context, committedPositions);
        views = new Views(
                peers,
                context.snapshots(),
                committedPositions,
                runningMemory,
                (long) (MAX_VIEW_FRACTION * budgetBytes),
                threads);
        cubes = new Cubes(new CubeContext(
                context.snapshots(),
                committedPositions,
                scanner,
                peers,
                scheduler,
                context.memory(),
                runningMemory,
                threads));
        smallTables = new SmallTables(context, tails, (long) (SMALL_TABLE_FRACTION * budgetBytes));
        evictOverBudget();
        repeatUntilClosed(EVICTION_INTERVAL, this::evictOverBudget);
        repeatUntilClosed(PRELOAD_INTERVAL, smallTables::preloadFiles);
        repeatUntilClosed(IDLE_STEP_INTERVAL, () -> views.stepIdleViews(committedPositions));
        repeatUntilClosed(CUBE_UPDATE_INTERVAL, cubes::addLateRows);
    }

    /** Returns a budget for the result of a request from another node. */
    public MemoryBudget createBudget() {
        return runningMemory.createBudget();
    }

    /**
     * Returns a result whose batches are reserved in {@code resultMemory}. A failure of the cache is a result without
     * output: a scan then gives the answer, or the query's own error.
     */
    public CacheResult handleRequest(CacheRequest request, MemoryBudget resultMemory) {
        Futures.getResult(restoreEnd);
        return CacheResult.catchFailure(() -> switch (request) {
            case CacheRequest.PanelRefresh refresh -> views.refreshPanel(refresh, resultMemory);
            case CacheRequest.Refresh refresh
            when refresh.fragment().output() instanceof FragmentOutput.PartialAggregate ->
                views.refreshView(refresh, resultMemory);
            case CacheRequest.Refresh refresh ->
                computeResult(
                        resultMemory, memory -> smallTables.runFragment(refresh.cut(), refresh.fragment(), memory));
            case CacheRequest.Checkpoint checkpoint -> views.storeCheckpoint(checkpoint);
            case CacheRequest.Delta delta -> computeResult(resultMemory, memory -> stores.computeDelta(delta, memory));
            case CacheRequest.CubeRead read -> computeResult(resultMemory, memory -> cubes.readCube(read, memory));
        });
    }

    /** See {@link SegmentStores#setOwnedShards}. */
    public void setOwnedShards(Set<Integer> shards) {
        stores.setOwnedShards(shards);
    }

    /** See {@link SegmentStores#hasRoomForShards}. */
    public boolean hasRoomForShards(Set<Integer> addedShards) {
        return stores.hasRoomForShards(addedShards);
    }

    /** See {@link SegmentStores#describeRows}. */
    public List<ResidentRows> describeRows() {
        return stores.describeRows();
    }

    /** See {@link SegmentStores#copyPartitions}. */
    public PartitionPeers.Reply copyPartitions(PartitionPeers.Request request) {
        return stores.copyPartitions(request);
    }

    /** See {@link SegmentStores#loadRows}. */
    public boolean loadRows(ResidentRows rows, Set<Integer> shards, boolean overflowsToDisk) {
        return stores.loadRows(rows, shards, overflowsToDisk);
    }

    /**
     * Saves this worker's views in {@code store} from now on. Until {@link #restoreViews} or {@link #skipRestore}, requests wait for up to
     * {@link #RESTORE_TIMEOUT}, since the first one would fix where the retained changes start. They wait only for
     * {@link #LISTING_TIMEOUT} if the object store is silent.
     */
    public ViewRecovery enableRecovery(CheckpointStore store, Duration cutRetention) {
        ViewRecovery recovery =
                new ViewRecovery(views, stores::describeRows, snapshots, runningMemory, store, cutRetention);
        restoreEnd = new CompletableFuture<Boolean>()
                .completeOnTimeout(false, RESTORE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture.delayedExecutor(LISTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {
                    if (!store.hasListedObjects()) {
                        skipRestore();
                    }
                });
        repeatUntilClosed(SAVE_INTERVAL, recovery::saveViews);
        return recovery;
    }

    /**
     * Returns once the saved views that {@code isOwned} accepts can be refreshed, or at the timeout. Their rows load in the background.
     * The owners change while workers start, so it cancels the previous call, and omits the {@code shards} that are no longer owned.
     */
    public void restoreViews(ViewRecovery recovery, Set<Integer> shards, IntPredicate isOwned) {
        threads.execute(() -> {
            if (restoreThread.getAndSet(Thread.currentThread()) instanceof Thread previous) {
                previous.interrupt();
            }
            BooleanSupplier isCurrent = () -> Thread.currentThread().equals(restoreThread.get());
            try {
                ViewRecovery.SavedViews saved = recovery.readViews(isOwned);
                Set<Integer> ownedShards = Set.copyOf(Sets.intersection(shards, stores.getOwnedShards()));
                saved.listOldestCuts().forEach(cut -> stores.openStoresAtCut(cut, ownedShards));
                reloadEnd = CompletableFuture.allOf(saved.listRows().stream()
                        .map(rows -> CompletableFuture.runAsync(() -> reloadRows(rows, ownedShards), threads))
                        .toArray(CompletableFuture<?>[]::new));
                ViewRecovery.RestoredViews restored = saved.restoreViews();
                skipRestore();
                threads.execute(() -> preloadCells(restored));
                awaitReload();
                restored.warmViews(committedPositions);
            } catch (SonmarException e) {
                if (isCurrent.getAsBoolean()) {
                    LOGGER.warn("Some saved views are not restored: {}", e.getMessage());
                }
            } finally {
                if (isCurrent.getAsBoolean()) {
                    skipRestore();
                }
            }
        });
        Futures.getResult(restoreEnd);
    }

    /** A failure, such as the interrupt of a stop, only leaves the files uncached. */
    private void preloadCells(ViewRecovery.RestoredViews restored) {
        try {
            restored.preloadCells(committedPositions);
        } catch (SonmarException e) {
            LOGGER.debug("The cells of some restored views are not preloaded: {}", e.getMessage());
        }
    }

    /** Returns whether the saved views or their rows are still loading. */
    public boolean isReloading() {
        return !restoreEnd.isDone() || !reloadEnd.isDone();
    }

    /** Returns once the rows of the restored views have loaded, or have failed to. */
    public void awaitReload() {
        Futures.getResult(reloadEnd.handle((_, _) -> true));
    }

    /** Ends the wait of requests for a restore. */
    public void skipRestore() {
        restoreEnd.complete(true);
    }

    /** See {@link Views#runWithStandbySteps}. */
    public void runWithStandbySteps(Runnable action) {
        views.runWithStandbySteps(action);
    }

    /** See {@link Views#sendViews}. */
    public int sendViews(Member recipient, IntPredicate isSelected) {
        return views.sendViews(recipient, isSelected, committedPositions);
    }

    /** See {@link SegmentStores#findRequiredTailStart}. It waits for the restore like a request, since the saved states decide that position. */
    public long findRequiredTailStart(long tableId, int shard) {
        Futures.getResult(restoreEnd);
        return stores.findRequiredTailStart(tableId, shard);
    }

    /** Returns the size of the views and the cubes. */
    public long getStateBytes() {
        return stateBytes;
    }

    public long getSegmentBytes() {
        return stores.getSizeInBytes(Medium.MEMORY);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        setStateBytes(0);
        stores.close();
        scheduler.close();
    }

    /** Requests load the rows again that do not fit, or fail to load. */
    private void reloadRows(ResidentRows rows, Set<Integer> shards) {
        try {
            stores.loadRows(rows, shards, false);
        } catch (SonmarException e) {
            LOGGER.warn(
                    "Some rows of table {} are not restored: {}",
                    rows.cut().getDefinition().name(),
                    e.getMessage());
        }
    }

    private CacheResult computeResult(MemoryBudget resultMemory, Function<MemoryBudget, CacheResult> work) {
        CacheResult result;
        try (MemoryBudget memory = createBudget()) {
            result = work.apply(memory);
        }
        return result.reserveBatches(resultMemory);
    }

    private void evictOverBudget() {
        stores.evictPartitions();
        long cubeBytes = cubes.evictSlices((long) (MAX_CUBE_FRACTION * budgetBytes));
        setStateBytes(cubeBytes
                + views.evictViews((long) ((1 - RUNNING_FRACTION - SMALL_TABLE_FRACTION) * budgetBytes) - cubeBytes));
    }

    /** Other requests give way to the views and cubes, which do not shrink for them. */
    private synchronized void setStateBytes(long newStateBytes) {
        long countedBytes = threads.isShutdown() ? 0 : newStateBytes;
        MemoryTree.PROCESS.getAccount(MemoryUse.VIEWS).addBytes(countedBytes - stateBytes);
        stateBytes = countedBytes;
    }

    private void repeatUntilClosed(Duration interval, Runnable action) {
        threads.execute(() -> {
            LockSupport.parkNanos(interval.toNanos());
            Loops.repeatUntilInterrupted("The cache's upkeep", interval, action);
        });
    }
}
