package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.TableSource;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cubes of one table, with their feed and row blocks. It decides which definitions get a cube. Thread-safe. */
public final class TableCubes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCubes.class);
    private static final int MAX_DEFINITION_COUNT = 100_000;
    private static final Duration ADMISSION_PERIOD = Duration.ofMinutes(10);
    /** A node keeps every later version in memory, so none stays at an older one. */
    private static final long MAX_NODE_AGE_NANOS = Duration.ofSeconds(3).toNanos();
    /** The nodes that receive the arriving rows are refreshed sooner, so that a rare query finds little to catch up. */
    private static final long MAX_HEAD_NODE_AGE_NANOS = Duration.ofMillis(400).toNanos();

    private final TableDefinition table;
    private final ShapeHistory shapes = new ShapeHistory();
    private final ConcurrentMap<CubeDefinition, Cube> cubes = new ConcurrentHashMap<>();
    private final Cache<CubeDefinition, Boolean> seenDefinitions = createDefinitionSet();
    private final Cache<CubeDefinition, Boolean> rejectedDefinitions = createDefinitionSet();
    private volatile RowBlocks blocks;
    private volatile @Nullable CompletableFuture<TableFeed> feed;

    public TableCubes(TableDefinition table) {
        this.table = table;
        blocks = new RowBlocks(
                table, Slice.findTimeColumn(table).stream().boxed().toList());
    }

    /** An entry of the cache, for eviction. */
    public record Entry(long lastUseNanos, long sizeInBytes, Runnable evict) {}

    /** Returns the plan of a fragment whose cube is worth keeping: its definition has been seen before, and has not failed. */
    public @Nullable CubePlan admitFragment(FlatFragment flat) {
        CubePlan plan = CubePlanner.planCube(flat, shapes.recordFragment(flat));
        if (plan == null || isRejected(plan)) {
            plan = CubePlanner.planCube(flat, Set.of());
        }
        if (plan == null || isRejected(plan)) {
            return null;
        }
        return cubes.containsKey(plan.cube()) || seenDefinitions.asMap().putIfAbsent(plan.cube(), true) != null
                ? plan
                : null;
    }

    /** Returns the fragment's partial states at {@code positions}, or null if they are before every version. */
    public @Nullable Batch runPlan(
            CubePlan plan,
            Fragment fragment,
            TableSource source,
            List<Long> positions,
            Supplier<TableFeed> feedFactory,
            long memoryLimitBytes) {

        TableFeed currentFeed = Futures.getResult(obtainFeed(feedFactory));
        Version version = currentFeed.advanceTo(positions);
        if (version == null) {
            return null;
        }
        Cube cube = cubes.computeIfAbsent(plan.cube(), definition -> new Cube(table, definition));
        try {
            return new CubeQuery(
                            cube,
                            plan,
                            ReadContext.create(
                                    source,
                                    currentFeed,
                                    version,
                                    fragment.context().nowMicros()))
                    .run(fragment, positions, obtainBlocks(plan.cube()), memoryLimitBytes);
        } catch (SonmarException e) {
            // A cube evaluates rows that the query excludes, so only a run without it tells whether the query fails.
            if (e.getState().getCode().startsWith("2") || e.getState() == SqlState.OUT_OF_MEMORY) {
                rejectCube(plan.cube(), e.getMessage());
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
        Slice arrivals = new Slice(currentFeed.getHeadTime(), currentFeed.getHeadTime() + SliceLevels.SECOND);
        try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors() / 4 + 1)) {
            tasks.submit(() -> maintainNodes(blocks.getNodes(), version, Slice.NULLS));
            cubes.forEach((definition, cube) -> tasks.submit(() -> {
                long sizeInBytes = maintainNodes(cube.getNodes(), version, arrivals);
                if (sizeInBytes > maxCubeBytes) {
                    rejectCube(definition, "its " + sizeInBytes + " bytes exceed the limit of " + maxCubeBytes);
                } else if (cube.getNodes().isEmpty()) {
                    cubes.remove(definition, cube);
                }
            }));
            tasks.awaitCompletion();
        }
    }

    public List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        addEntries(blocks.getNodes(), entries);
        cubes.values().forEach(cube -> addEntries(cube.getNodes(), entries));
        return entries;
    }

    private static <L> void addEntries(Map<Slice, SliceNode<L>> nodes, List<Entry> entries) {
        nodes.forEach((slice, node) ->
                entries.add(new Entry(node.getLastUseNanos(), node.getSizeInBytes(), () -> nodes.remove(slice, node))));
    }

    /** Returns the size of the nodes that remain. */
    private static <L> long maintainNodes(Map<Slice, SliceNode<L>> nodes, Version version, Slice arrivals) {
        nodes.values().removeIf(SliceNode::isExpired);
        long sizeInBytes = 0;
        for (SliceNode<L> node : nodes.values()) {
            boolean isHead = node.getSlice().start() < arrivals.end()
                    && node.getSlice().end() + SliceLevels.SECOND > arrivals.start();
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

    private void rejectCube(CubeDefinition definition, String reason) {
        rejectedDefinitions.put(definition, true);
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

    /** Replaces the blocks if they lack a column of {@code definition}. */
    private RowBlocks obtainBlocks(CubeDefinition definition) {
        RowBlocks current = blocks;
        if (current.getColumns().containsAll(definition.columns())) {
            return current;
        }
        synchronized (this) {
            List<Integer> columns = Stream.concat(blocks.getColumns().stream(), definition.columns().stream())
                    .distinct()
                    .toList();
            if (columns.size() > blocks.getColumns().size()) {
                blocks = new RowBlocks(table, columns);
            }
            return blocks;
        }
    }

    private static Cache<CubeDefinition, Boolean> createDefinitionSet() {
        return Caffeine.newBuilder()
                .maximumSize(MAX_DEFINITION_COUNT)
                .expireAfterWrite(ADMISSION_PERIOD)
                .build();
    }
}
