package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.FlatFragment;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cubes of one table, with their feed and row blocks. It decides which definitions get a cube. Thread-safe. */
public final class TableCubes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCubes.class);
    /** Other queries may have held the memory that a scan lacked. */
    private static final Duration MEMORY_RETRY_DELAY = Duration.ofSeconds(20);

    /** A node keeps every later version in memory, so none stays at an older one. */
    private static final long MAX_NODE_AGE_NANOS = Duration.ofSeconds(3).toNanos();
    /** The nodes that receive the arriving rows are refreshed sooner, so that a rare query finds little to catch up. */
    private static final long MAX_HEAD_NODE_AGE_NANOS = Duration.ofMillis(400).toNanos();

    private static final int MAX_WARM_PENDING_COUNT = 3;
    /** Queries that wait for scans do not use their other nodes, but will need them. */
    private static final long EXPIRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long MAX_SHORT_SLICE_LENGTH = 300 * SliceLevels.SECOND;

    private final TableDefinition table;
    private final ConcurrentMap<CubeDefinition, Cube> cubes = new ConcurrentHashMap<>();
    private final CubeAdmission admission = new CubeAdmission(cubes);
    private final SliceLoader shortSliceLoader = new SliceLoader();
    private final SliceLoader longSliceLoader = new SliceLoader();
    private final RowBlocks blocks;
    private final FutureRows futureRows;
    private volatile @Nullable CompletableFuture<TableFeed> feed;
    /** The last query's now(), less the monotonic clock. */
    private volatile long clockOffsetMicros;

    private long expiryResumptionNanos = System.nanoTime();

    public TableCubes(TableDefinition table) {
        this.table = table;
        blocks = new RowBlocks(table);
        futureRows = new FutureRows(table);
    }

    /** An entry of the cache, for eviction. */
    public record Entry(long lastUseNanos, long sizeInBytes, Runnable evict) {}

    /** Returns null if the fragment has to be scanned. */
    public @Nullable CubePlan admitFragment(FlatFragment flat, TableSource source) {
        return admission.admitFragment(flat, source, this::isLoading);
    }

    /** Returns null if the source may not wait and the cube is cold, or else the fragment's partial states at {@code positions}. */
    public @Nullable Batch runPlan(
            CubePlan plan,
            Fragment fragment,
            TableSource source,
            List<Long> positions,
            Supplier<TableFeed> feedFactory,
            MemoryBudget queryBudget) {

        CompletableFuture<TableFeed> started = obtainFeed(feedFactory);
        if (!started.isDone() && !source.mayWait()) {
            return null;
        }
        TableFeed currentFeed = Futures.getResult(started);
        Version version = currentFeed.advanceTo(positions);
        if (version == null) {
            throw OutdatedCuts.createError("every retained version is later");
        }
        Cube cube = cubes.computeIfAbsent(plan.cube(), _ -> new Cube(table, plan, this::getLoader));
        cube.recordUse();
        clockOffsetMicros = fragment.context().nowMicros() - TimeUnit.NANOSECONDS.toMicros(System.nanoTime());

        try {
            ReadContext context = ReadContext.create(
                    source, currentFeed, version, fragment.context().nowMicros());
            Supplier<SegmentReader> readers =
                    () -> new SegmentReader(cube, blocks, futureRows, context, plan.getRowLookup());
            SegmentReader reader = readers.get();
            List<CompletableFuture<StateRun>> pendingBases = reader.addNodes(plan.segments());
            if (!pendingBases.isEmpty()) {
                if (!source.mayWait() && (pendingBases.size() > MAX_WARM_PENDING_COUNT || cube.hasScanBacklog())) {
                    return null;
                }
                // A waiting reader would keep its versions' rows in memory. Waiting for all bases makes the query
                // restart at most once.
                reader = readers.get();
                Futures.getResult(CompletableFuture.allOf(pendingBases.toArray(CompletableFuture<?>[]::new)));
                reader.addNodes(plan.segments());
            }
            return new CubeQuery(cube, plan).run(fragment, reader.addRows(plan.segments(), positions), queryBudget);
        } catch (SonmarException e) {
            if (Cube.isCausedByDefinition(e)) {
                rejectCube(
                        plan.cube(),
                        e.getMessage(),
                        e.getState() == SqlState.OUT_OF_MEMORY ? MEMORY_RETRY_DELAY : CubeAdmission.ADMISSION_PERIOD);
            } else if (e.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                // The extreme values that the cube kept have been removed from the table. A new cube finds the next
                // ones.
                cubes.remove(plan.cube(), cube);
            }
            throw e;
        }
    }

    /** Follows the log, brings old nodes to the newest version, and drops expired nodes and oversized cubes. Throws if the feed has failed. */
    public void maintain(long maxCubeBytes) {
        CompletableFuture<TableFeed> started = feed;
        if (started == null || !started.isDone()) {
            return;
        }
        TableFeed currentFeed = Futures.getResult(started);
        Version version = currentFeed.followLog();

        Slice arrivals = new Slice(currentFeed.getArrivalTime(), currentFeed.getArrivalTime() + SliceLevels.SECOND);
        long headTime = currentFeed.getHeadTime(clockOffsetMicros + TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
        futureRows.advanceTo(
                Slice.enclose(headTime, SliceLevels.HEAD_LENGTH),
                version,
                (future, range) ->
                        cubes.values().forEach(cube -> cube.extendHead(future, range, future.getOldestVersion())));
        if (isLoading()) {
            expiryResumptionNanos = System.nanoTime() + EXPIRY_DELAY_NANOS;
        }
        boolean expires = System.nanoTime() - expiryResumptionNanos > 0;
        try (TaskGroup tasks = new TaskGroup(BackgroundSteps.MAX_THREAD_COUNT)) {
            tasks.submit(() -> maintainNodes(blocks.listNodes(), blocks::removeNode, version, Slice.NULLS, true));
            cubes.forEach((definition, cube) -> tasks.submit(() -> {
                cube.getTopCandidates().cleanUp();
                long sizeInBytes =
                        maintainNodes(cube.getNodes().values(), cube::removeNode, version, arrivals, expires);
                if (sizeInBytes > maxCubeBytes) {
                    rejectCube(
                            definition,
                            "its " + sizeInBytes + " bytes exceed the limit of " + maxCubeBytes,
                            CubeAdmission.ADMISSION_PERIOD);
                } else if (cube.isUnused()) {
                    cubes.remove(definition, cube);
                }
            }));
            tasks.awaitCompletion();
        }
    }

    public long estimateFeedBytes() {
        return feed instanceof CompletableFuture<TableFeed> started && started.state() == Future.State.SUCCESS
                ? started.resultNow().estimateSizeInBytes()
                : 0;
    }

    public List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        addEntries(blocks.listNodes(), blocks::removeNode, entries);
        cubes.values().forEach(cube -> addEntries(cube.getNodes().values(), cube::removeNode, entries));
        return entries;
    }

    private static <L> void addEntries(
            Collection<SliceNode<L>> nodes, Consumer<SliceNode<L>> remover, List<Entry> entries) {
        nodes.forEach(node ->
                entries.add(new Entry(node.getLastUseNanos(), node.getSizeInBytes(), () -> remover.accept(node))));
    }

    /** Returns the size of the nodes that remain. */
    private static <L> long maintainNodes(
            Collection<SliceNode<L>> nodes,
            Consumer<SliceNode<L>> remover,
            Version version,
            Slice arrivals,
            boolean expires) {
        long sizeInBytes = 0;
        for (SliceNode<L> node : nodes) {
            Slice slice = node.getSlice();
            boolean isFuture = slice.end() == Slice.MAX_TIME && slice.start() > Slice.MIN_TIME;
            if ((expires ? node.isExpired() : node.hasFailed())
                    || (isFuture && slice.start() + SliceLevels.SECOND < arrivals.start())) {
                remover.accept(node);
                continue;
            }
            boolean isHead =
                    !isFuture && slice.start() < arrivals.end() && slice.end() + SliceLevels.SECOND > arrivals.start();
            if (node.getNewestVersion().getAgeNanos() > (isHead ? MAX_HEAD_NODE_AGE_NANOS : MAX_NODE_AGE_NANOS)) {
                node.refresh(version);
            }
            sizeInBytes += node.getSizeInBytes();
        }
        return sizeInBytes;
    }

    private boolean isLoading() {
        return (feed instanceof CompletableFuture<TableFeed> started && !started.isDone())
                || shortSliceLoader.hasBacklog()
                || longSliceLoader.hasBacklog();
    }

    /** A scan of years of history must not delay the slices at a window's edge. */
    private SliceLoader getLoader(Slice slice) {
        return slice.getLength() > MAX_SHORT_SLICE_LENGTH ? longSliceLoader : shortSliceLoader;
    }

    private void rejectCube(CubeDefinition definition, String reason, Duration period) {
        admission.rejectDefinition(definition, period);
        if (cubes.remove(definition) != null) {
            LOGGER.info(
                    "Dropped a shared aggregate of table {} with dimensions {}: {}",
                    table.name(),
                    definition.dimensions(),
                    reason);
        }
    }

    private CompletableFuture<TableFeed> obtainFeed(Supplier<TableFeed> factory) {
        CompletableFuture<TableFeed> current = feed;
        if (current != null) {
            return current;
        }
        synchronized (this) {
            current = feed;
            if (current == null) {
                current = CompletableFuture.supplyAsync(factory, Thread::startVirtualThread);
                feed = current;
            }
            return current;
        }
    }
}
