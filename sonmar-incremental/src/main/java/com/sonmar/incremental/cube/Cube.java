package com.sonmar.incremental.cube;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The nodes of one cube definition, by time slice. A missing node is computed once, in the background. Thread-safe. */
final class Cube {
    /** The number of slices after the head whose nodes are created while they are still empty. */
    static final int FUTURE_SLICE_COUNT = 3;

    private static final long REPLACED_LIFETIME_NANOS = Duration.ofSeconds(15).toNanos();

    private final CubeAggregator aggregator;
    private final SliceLoader loader;
    private final ConcurrentMap<Slice, SliceNode<StateRun>> nodes = new ConcurrentHashMap<>();
    private volatile @Nullable Long replacementNanos;

    Cube(TableDefinition table, CubePlan plan, SliceLoader loader) {
        this.loader = loader;
        aggregator = new CubeAggregator(table, plan.cube(), plan.lookup());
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

    /** Returns a slice's node, which is scanned unless it exists or an empty node includes it. */
    SliceNode<StateRun> loadNode(Slice slice, long windowStart, ReadContext context, SliceLoader.Urgency urgency) {
        SliceNode<StateRun> node = obtainNode(slice, windowStart, () -> {
            SliceNode.State<StateRun> empty = findEmptyFuture(slice, context);
            return empty != null
                    ? new SliceNode<>(slice, aggregator, empty.version(), empty.base())
                    : loader.loadSlice(aggregator, slice, context, urgency);
        });
        if (urgency == SliceLoader.Urgency.NEEDED && node.findBase() == null) {
            loader.expediteNode(node);
        }
        return node;
    }

    /** Returns a slice's node, which is computed from {@code content} unless it exists. */
    SliceNode<StateRun> computeNode(Slice slice, long windowStart, NodeContent content) {
        return obtainNode(
                slice,
                windowStart,
                () -> new SliceNode<>(
                        slice,
                        aggregator,
                        content.getVersion(),
                        CompletableFuture.supplyAsync(
                                () -> aggregator.mergeLayers(content.awaitRuns(), content.awaitRows()),
                                Thread::startVirtualThread)));
    }

    /** Returns whether a slice costs less from its children, or theirs, than from a scan. */
    boolean hasChildren(Slice slice) {
        if (aggregator.getSizeLimits().isOversized(slice)) {
            return true;
        }
        List<Slice> children = SliceLevels.listChildren(slice);
        return !children.isEmpty()
                && 2
                                * children.stream()
                                        .filter(child -> nodes.containsKey(child) || hasEnds(child))
                                        .count()
                        >= children.size();
    }

    /** Starts to merge a slice's node from its children, if all of them are ready and small enough. */
    void mergeChildren(Slice slice, long windowStart, Version version) {
        List<SliceNode<StateRun>> children = new ArrayList<>();
        long childrenBytes = 0;
        for (Slice child : SliceLevels.listChildren(slice)) {
            SliceNode<StateRun> node = findNode(child);
            StateRun base = node == null ? null : node.findBase();
            if (base == null) {
                return;
            }
            children.add(node);
            childrenBytes += base.getSizeInBytes();
        }
        NodeContent content = new NodeContent(version, null);
        if (aggregator.getSizeLimits().isWorthMerging(childrenBytes)
                && children.stream().allMatch(child -> content.addCubeNode(child) != null)) {
            long inputBytes = childrenBytes;
            computeNode(slice, windowStart, content)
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

    /** Returns an empty state of a node that starts at or before {@code slice} and has no end. */
    private SliceNode.@Nullable State<StateRun> findEmptyFuture(Slice slice, ReadContext context) {
        Slice head = context.getHeadSlice();
        for (int step = FUTURE_SLICE_COUNT + 1; step >= 1; step--) {
            long start = head.start() + step * SliceLevels.HEAD_LENGTH;
            SliceNode<StateRun> future = start <= slice.start() ? findNode(new Slice(start, Slice.MAX_TIME)) : null;
            SliceNode.State<StateRun> state =
                    future == null ? null : future.findStateBefore(context.version(), Slice.MIN_TIME);
            if (state != null) {
                return state;
            }
        }
        return null;
    }
}
