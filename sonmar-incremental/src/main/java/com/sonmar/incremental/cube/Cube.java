package com.sonmar.incremental.cube;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The nodes of one cube definition, by time slice. A missing node is computed once, in the background. Thread-safe. */
final class Cube {
    private static final long REPLACED_LIFETIME_NANOS = Duration.ofSeconds(15).toNanos();

    private static final long LIVE_WINDOW_LIFETIME_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long MAX_HEAD_EXTENSION = 60 * SliceLevels.SECOND;

    private static final int MAX_TOP_QUERY_COUNT = 1024;
    private static final Duration TOP_QUERY_LIFETIME = Duration.ofSeconds(35);

    private final CubeAggregator aggregator;
    private final Function<Slice, SliceLoader> loaders;
    private final ConcurrentMap<Slice, SliceNode<StateRun>> nodes = new ConcurrentHashMap<>();
    private final Cache<TopQuery, TopCandidates> topCandidates = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_TOP_QUERY_COUNT)
            .expireAfterAccess(TOP_QUERY_LIFETIME)
            .build();
    private volatile @Nullable Long replacementNanos;
    private volatile @Nullable LiveWindow liveWindow;

    /** Identifies the top-N queries that have about the same answer. */
    record TopQuery(TopCandidates.Ranking ranking, long lookupHash, long roundedWindowLength) {}

    private record LiveWindow(long start, long lastUseNanos) {}

    Cube(TableDefinition table, CubePlan plan, Function<Slice, SliceLoader> loaders) {
        this.loaders = loaders;
        aggregator = new CubeAggregator(table, plan);
    }

    /** A cube evaluates rows that a query excludes, and keeps more groups, so it can fail where the query does not. */
    static boolean isCausedByDefinition(SonmarException failure) {
        return failure.getState().getCode().startsWith("2")
                || failure.getState() == SqlState.OUT_OF_MEMORY
                || failure.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
    }

    /** Records that a shape has moved to another cube. Other shapes may still use this one. */
    void markReplaced() {
        replacementNanos = System.nanoTime();
    }

    void recordUse() {
        replacementNanos = null;
    }

    boolean isUnused() {
        Long replaced = replacementNanos;
        return nodes.isEmpty() || (replaced != null && System.nanoTime() - replaced > REPLACED_LIFETIME_NANOS);
    }

    Cache<TopQuery, TopCandidates> getTopCandidates() {
        return topCandidates;
    }

    boolean hasScanBacklog() {
        return nodes.values().stream()
                .anyMatch(node -> node.findBase() == null
                        && loaders.apply(node.getSlice()).hasBacklog());
    }

    CubeAggregator getAggregator() {
        return aggregator;
    }

    Map<Slice, SliceNode<StateRun>> getNodes() {
        return nodes;
    }

    void removeNode(SliceNode<StateRun> node) {
        nodes.remove(node.getSlice(), node);
    }

    @Nullable
    SliceNode<StateRun> findNode(Slice slice) {
        SliceNode<StateRun> node = nodes.get(slice);
        return node == null || node.hasFailed() ? null : node;
    }

    /** Returns a slice's node, which is scanned unless it exists. */
    SliceNode<StateRun> loadNode(Slice slice, long windowStart, ReadContext context, SliceLoader.Urgency urgency) {
        SliceNode<StateRun> node =
                obtainNode(slice, windowStart, () -> loaders.apply(slice).loadSlice(aggregator, slice, context));
        if (urgency == SliceLoader.Urgency.NEEDED && node.findBase() == null) {
            loaders.apply(slice).expediteSlice(slice);
        }
        return node;
    }

    /** Returns a slice's node, which is computed from {@code content} unless it exists. */
    SliceNode<StateRun> computeNode(Slice slice, long windowStart, NodeContent content, Executor executor) {
        return obtainNode(
                slice,
                windowStart,
                () -> new SliceNode<>(
                        slice,
                        aggregator,
                        content.getVersion(),
                        CompletableFuture.supplyAsync(
                                () -> aggregator.mergeLayers(content.awaitRuns(), content.awaitRows()), executor)));
    }

    /** Records that a query's window, which now starts at {@code windowStart}, includes the arriving rows. */
    void recordLiveWindow(long windowStart) {
        liveWindow = new LiveWindow(windowStart, System.nanoTime());
    }

    /** Creates the nodes of {@code range} from the few rows of {@code future}, also between refreshes that are far apart or wait for scans. */
    void extendHead(SliceNode<List<TimeRows>> future, Slice range, Version version) {
        LiveWindow window = liveWindow;
        if (window == null || System.nanoTime() - window.lastUseNanos() > LIVE_WINDOW_LIFETIME_NANOS) {
            return;
        }
        long windowStart = window.start() <= Slice.MIN_TIME
                ? window.start()
                : window.start() + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - window.lastUseNanos());
        for (Slice slice : new Slice(Math.max(range.start(), range.end() - MAX_HEAD_EXTENSION), range.end())
                .divide(SliceLevels.HEAD_LENGTH)) {
            NodeContent content = new NodeContent(version, null);
            if (content.addBlockRange(future, slice)) {
                computeNode(slice, windowStart, content, Runnable::run);
            }
        }
    }

    /** Returns whether a slice costs less from its children, or theirs, than from a scan. */
    boolean hasChildren(Slice slice) {
        List<Slice> children = SliceLevels.listChildren(slice);
        int count = 0;
        for (Slice child : children) {
            if ((nodes.containsKey(child) || hasEnds(child)) && 2 * ++count >= children.size()) {
                return true;
            }
        }
        return aggregator.getSizeLimits().isOversized(slice);
    }

    /** Starts to merge a slice's node from its children, if all of them are ready and small enough. */
    void mergeChildren(Slice slice, long windowStart, ReadContext context) {
        List<SliceNode<StateRun>> children = new ArrayList<>();
        long childrenBytes = 0;
        for (Slice child : SliceLevels.listChildren(slice)) {
            SliceNode<StateRun> node = findNode(child);
            if (node == null || node.findBase() == null) {
                return;
            }
            children.add(node);
            childrenBytes += node.getSizeInBytes();
        }
        NodeContent content = new NodeContent(context.version(), null);
        if (aggregator.getSizeLimits().isWorthMerging(childrenBytes)
                && children.stream().allMatch(child -> content.addCubeNode(child) != null)) {
            long inputBytes = childrenBytes;
            computeNode(slice, windowStart, content, BackgroundSteps.createExecutor(context.source()))
                    .whenLoaded(parent -> aggregator.getSizeLimits().recordMerge(inputBytes, parent.getSizeInBytes()));
        }
    }

    /** Returns whether the first and the last child of a slice have nodes. */
    private boolean hasEnds(Slice slice) {
        long length = SliceLevels.getChildLength(slice.getLength());
        return length >= SliceLevels.HEAD_LENGTH
                && nodes.containsKey(new Slice(slice.start(), slice.start() + length))
                && nodes.containsKey(new Slice(slice.end() - length, slice.end()));
    }

    /** Keeps the node until a window that now starts at {@code windowStart} has passed it. */
    private SliceNode<StateRun> obtainNode(Slice slice, long windowStart, Supplier<SliceNode<StateRun>> factory) {
        long lifetime = Lifetimes.getNodeLifetime(slice, windowStart);
        SliceNode<StateRun> node = findNode(slice);
        if (node == null) {
            synchronized (this) {
                node = findNode(slice);
                if (node == null) {
                    node = factory.get();
                    node.retainFor(lifetime);
                    nodes.put(slice, node);
                }
            }
        }
        node.retainFor(lifetime);
        return node;
    }
}
