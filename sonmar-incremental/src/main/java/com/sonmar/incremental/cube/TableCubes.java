package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.CubePlanner;
import com.sonmar.incremental.plan.FlatFragment;
import com.sonmar.incremental.plan.ShapeHistory;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cubes of one table, with their feed and row blocks. It decides which definitions get a cube. Thread-safe. */
public final class TableCubes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCubes.class);
    private static final int MAX_DEFINITION_COUNT = 100_000;
    /** Other queries may have held the memory that a scan lacked. */
    private static final Duration MEMORY_RETRY_DELAY = Duration.ofSeconds(20);

    private static final int BURST_DEFINITION_COUNT = 4;
    private static final int BURST_QUERY_COUNT = 200;
    private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();
    private static final long BURST_WAIT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final Duration BURST_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration ADMISSION_PERIOD = Duration.ofMinutes(10);
    /** A node keeps every later version in memory, so none stays at an older one. */
    private static final long MAX_NODE_AGE_NANOS = Duration.ofSeconds(3).toNanos();
    /** The nodes that receive the arriving rows are refreshed sooner, so that a rare query finds little to catch up. */
    private static final long MAX_HEAD_NODE_AGE_NANOS = Duration.ofMillis(400).toNanos();

    private final TableDefinition table;
    private final ShapeHistory shapes = new ShapeHistory();
    private final ConcurrentMap<CubeDefinition, Cube> cubes = new ConcurrentHashMap<>();
    private final Cache<CubeDefinition, Duration> seenDefinitions = createDefinitionSet();
    private final Cache<CubeDefinition, Duration> rejectedDefinitions = createDefinitionSet();
    private final SliceLoader loader = new SliceLoader();
    private final RowBlocks blocks;
    private final AtomicInteger runningQueryCount = new AtomicInteger();

    /** The times of the last few first sightings of a definition, oldest first. */
    private final Deque<Long> sightingNanos = new ArrayDeque<>();

    private volatile @Nullable CompletableFuture<TableFeed> feed;

    public TableCubes(TableDefinition table) {
        this.table = table;
        blocks = new RowBlocks(table);
    }

    /** An entry of the cache, for eviction. */
    public record Entry(long lastUseNanos, long sizeInBytes, Runnable evict) {}

    /**
     * Returns the plan of a fragment whose cube is worth keeping: it has not failed, and its definition has been seen before.
     * When many dashboards start at once, their first refresh is admitted too, because cubes share their scans. It first
     * waits for the other panels of its shape, whose literals show what to lift.
     *
     * @param isBusy tells whether several scans are running
     */
    public @Nullable CubePlan admitFragment(FlatFragment flat, BooleanSupplier isBusy) {
        boolean isCold = runningQueryCount.get() > BURST_QUERY_COUNT;
        CubePlan plan = planCube(flat, false);
        if (plan == null || cubes.containsKey(plan.cube())) {
            return plan;
        }
        if (isCold) {
            return planCube(flat, true);
        }
        if (seenDefinitions.asMap().putIfAbsent(plan.cube(), ADMISSION_PERIOD) != null) {
            return plan;
        }
        if (recordSighting()) {
            long startNanos = System.nanoTime();
            while (isBusy.getAsBoolean()) {
                if (System.nanoTime() - startNanos > BURST_WAIT_NANOS) {
                    return planCube(flat, true);
                }
                Futures.sleep(BURST_POLL_INTERVAL);
            }
        }
        return null;
    }

    private @Nullable CubePlan planCube(FlatFragment flat, boolean guessesVariation) {
        ShapeHistory.Sighting sighting = shapes.recordFragment(flat, guessesVariation);
        CubePlan plan = CubePlanner.planCube(flat, sighting.liftedOperands());
        if (plan == null || isRejected(plan)) {
            plan = CubePlanner.planCube(flat, Map.of());
        }
        if (plan == null || isRejected(plan)) {
            return null;
        }
        CubeDefinition previous = sighting.lastDefinition().getAndSet(plan.cube());
        Cube replaced = previous == null
                        || previous.dimensions().size()
                                >= plan.cube().dimensions().size()
                ? null
                : cubes.get(previous);
        if (replaced != null) {
            replaced.markReplaced();
        }
        return plan;
    }

    /** Returns the fragment's partial states at {@code positions}. */
    public Batch runPlan(
            CubePlan plan,
            Fragment fragment,
            TableSource source,
            List<Long> positions,
            Supplier<TableFeed> feedFactory,
            long memoryLimitBytes) {

        TableFeed currentFeed = Futures.getResult(obtainFeed(feedFactory));
        Version version = currentFeed.advanceTo(positions);
        if (version == null) {
            throw OutdatedCuts.createError("every retained version is later");
        }
        Cube cube = cubes.computeIfAbsent(plan.cube(), _ -> new Cube(table, plan, loader));
        cube.recordUse();
        runningQueryCount.incrementAndGet();
        try {
            ReadContext context = ReadContext.create(
                    source, currentFeed, version, fragment.context().nowMicros());
            List<NodeContent> contents = new SegmentReader(cube, blocks, context, plan.getRowLookup())
                    .readSegments(plan.segments(), positions);
            return new CubeQuery(cube, plan).run(fragment, contents, memoryLimitBytes);
        } catch (SonmarException e) {
            if (Cube.isCausedByDefinition(e)) {
                rejectCube(
                        plan.cube(),
                        e.getMessage(),
                        e.getState() == SqlState.OUT_OF_MEMORY ? MEMORY_RETRY_DELAY : ADMISSION_PERIOD);
            } else if (e.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                // The extreme values that the cube kept have been removed from the table. A new cube finds the next
                // ones.
                cubes.remove(plan.cube(), cube);
            }
            throw e;
        } finally {
            runningQueryCount.decrementAndGet();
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

        Slice arrivals = new Slice(currentFeed.getHeadTime(), currentFeed.getHeadTime() + SliceLevels.SECOND);
        try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors() / 4 + 1)) {
            tasks.submit(() -> maintainNodes(blocks.listNodes(), blocks::removeNode, version, Slice.NULLS));
            cubes.forEach((definition, cube) -> tasks.submit(() -> {
                long sizeInBytes = maintainNodes(cube.getNodes().values(), cube::removeNode, version, arrivals);
                if (sizeInBytes > maxCubeBytes) {
                    rejectCube(
                            definition,
                            "its " + sizeInBytes + " bytes exceed the limit of " + maxCubeBytes,
                            ADMISSION_PERIOD);
                } else if (cube.isUnused()) {
                    cubes.remove(definition, cube);
                }
            }));
            tasks.awaitCompletion();
        }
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
            Collection<SliceNode<L>> nodes, Consumer<SliceNode<L>> remover, Version version, Slice arrivals) {
        long sizeInBytes = 0;
        for (SliceNode<L> node : nodes) {
            Slice slice = node.getSlice();
            boolean isFuture = slice.end() == Slice.MAX_TIME && slice.start() > Slice.MIN_TIME;
            if (node.isExpired() || (isFuture && slice.start() + SliceLevels.SECOND < arrivals.start())) {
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

    private boolean isRejected(CubePlan plan) {
        return rejectedDefinitions.getIfPresent(plan.cube()) != null;
    }

    private void rejectCube(CubeDefinition definition, String reason, Duration period) {
        rejectedDefinitions.put(definition, period);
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

    /** Records a first sighting, and returns whether there have been many just before it. */
    private synchronized boolean recordSighting() {
        long nowNanos = System.nanoTime();
        sightingNanos.addLast(nowNanos);
        return sightingNanos.size() > BURST_DEFINITION_COUNT && nowNanos - sightingNanos.removeFirst() < BURST_NANOS;
    }

    private static Cache<CubeDefinition, Duration> createDefinitionSet() {
        return Caffeine.newBuilder()
                .maximumSize(MAX_DEFINITION_COUNT)
                .expireAfter(Expiry.<CubeDefinition, Duration>writing((_, lifetime) -> lifetime))
                .build();
    }
}
