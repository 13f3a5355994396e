package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** The nodes of one cube definition, by time slice. A missing node is computed once, in the background. Thread-safe. */
final class Cube {
    private final CubeDefinition definition;
    private final CubeAggregator aggregator;
    private final List<DataType> stateTypes;
    private final ConcurrentMap<Slice, SliceNode<StateRun>> nodes = new ConcurrentHashMap<>();

    Cube(TableDefinition table, CubeDefinition definition) {
        this.definition = definition;
        aggregator = new CubeAggregator(table, definition);
        stateTypes = aggregator.getStateTypes();
    }

    CubeAggregator getAggregator() {
        return aggregator;
    }

    List<DataType> getStateTypes() {
        return stateTypes;
    }

    Map<Slice, SliceNode<StateRun>> getNodes() {
        return nodes;
    }

    @Nullable
    SliceNode<StateRun> findNode(Slice slice) {
        SliceNode<StateRun> node = nodes.get(slice);
        return node == null || node.hasFailed() ? null : node;
    }

    /** Creates the missing nodes of one query. Closing it starts their scans, together. */
    final class NodeFactory implements AutoCloseable {
        private final ReadContext context;
        private final RowBlocks blocks;
        /** The slices of one scan are disjoint: they have one level, or there is only one. */
        private final Map<Object, TreeMap<Slice, CompletableFuture<StateRun>>> scans = new HashMap<>();

        NodeFactory(ReadContext context, RowBlocks blocks) {
            this.context = context;
            this.blocks = blocks;
        }

        /** Returns a slice's node, and keeps it until a window that now starts at {@code windowStart} has passed it. */
        SliceNode<StateRun> obtainNode(Slice slice, long windowStart) {
            SliceNode<StateRun> node = findNode(slice);
            if (node == null) {
                synchronized (Cube.this) {
                    node = findNode(slice);
                    if (node == null) {
                        node = createNode(slice, windowStart);
                        node.retainFor(Lifetimes.getNodeLifetime(slice, windowStart));
                        nodes.put(slice, node);
                    }
                }
            }
            node.retainFor(Lifetimes.getNodeLifetime(slice, windowStart));
            return node;
        }

        SliceNode<List<TimeRows>> obtainBlock(long time, long edgeTime) {
            SliceNode<List<TimeRows>> block = blocks.obtainBlock(time, context);
            block.retainFor(Lifetimes.getBlockLifetime(time, edgeTime));
            return block;
        }

        /** Adds a slice from its rows or from its children, and returns false if one of those is too new for {@code content}. */
        boolean addParts(Slice slice, long windowStart, NodeContent content) {
            if (slice.getLength() <= SliceLevels.SECOND) {
                return content.addBlockRange(obtainBlock(slice.start(), slice.start()), slice);
            }
            return slice.divide(SliceLevels.getChildLength(slice.getLength())).stream()
                    .allMatch(child -> content.addCubeNode(obtainNode(child, windowStart)) != null);
        }

        /** Returns whether computing a slice from its parts costs less than a scan. */
        boolean hasParts(Slice slice) {
            long length = slice.getLength();
            if (length <= SliceLevels.SECOND) {
                return length < SliceLevels.SECOND || blocks.containsTime(slice.start());
            }
            long childLength = SliceLevels.getChildLength(length);
            return childLength > 0
                    && 2
                                    * slice.divide(childLength).stream()
                                            .filter(nodes::containsKey)
                                            .count()
                            >= length / childLength;
        }

        @Override
        public void close() {
            scans.values()
                    .forEach(bases -> Thread.startVirtualThread(() -> {
                        try {
                            scanSlices(bases);
                        } catch (RuntimeException | Error e) {
                            bases.values().forEach(base -> base.completeExceptionally(e));
                        }
                    }));
        }

        private SliceNode<StateRun> createNode(Slice slice, long windowStart) {
            NodeContent content = new NodeContent(context.version(), null);
            if (hasParts(slice) && addParts(slice, windowStart, content)) {
                return new SliceNode<>(
                        slice,
                        aggregator,
                        context.version(),
                        CompletableFuture.supplyAsync(
                                () -> aggregator.mergeLayers(content.awaitRuns(), content.awaitRows()),
                                Thread::startVirtualThread));
            }
            CompletableFuture<StateRun> base = new CompletableFuture<>();
            SliceNode<StateRun> node = new SliceNode<>(slice, aggregator, context.getScanVersion(), base);
            scans.computeIfAbsent(
                            slice.isBounded() ? slice.getLength() : slice,
                            _ -> new TreeMap<>(Comparator.comparingLong(Slice::start)))
                    .put(slice, base);
            return node;
        }

        private void scanSlices(TreeMap<Slice, CompletableFuture<StateRun>> bases) {
            TableSource source = context.source();
            Fragment fragment =
                    SliceScans.createCubeFragment(source.getDefinition(), definition, List.copyOf(bases.keySet()));
            Map<Long, List<StateRun>> runsByStart = new HashMap<>();
            for (Batch batch :
                    source.runFragment(fragment, context.getScanVersion().getPositions())) {
                long[] starts = ((LongVector) batch.getColumn(0)).values();
                Batch states =
                        new Batch(batch.columns().subList(1, batch.columns().size()), batch.rowCount());
                int[] order = RowSorter.sortRows(batch, RowSorter.createAscendingKeys(1));
                for (int first = 0; first < order.length; ) {
                    int end = first + 1;
                    while (end < order.length && starts[order[end]] == starts[order[first]]) {
                        end++;
                    }
                    runsByStart
                            .computeIfAbsent(starts[order[first]], _ -> new ArrayList<>())
                            .add(new StateRun(states.select(Arrays.copyOfRange(order, first, end), end - first)));
                    first = end;
                }
            }
            bases.forEach((slice, base) -> base.complete(
                    aggregator.mergeLayers(runsByStart.getOrDefault(slice.start(), List.of()), List.of())));
        }
    }
}
