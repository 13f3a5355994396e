package com.sonmar.incremental.cube;

import com.sonmar.common.error.SonmarException;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds what covers the time segments of one query: a cube's nodes, the rows at the edges, and the changes up to the cut.
 *
 */
final class SegmentReader {
    /** A node is refreshed when a query has to visit more versions, or aggregate more changed rows, than this. */
    private static final int MAX_PENDING_VERSION_COUNT = 10;

    private static final int MAX_PENDING_ROW_COUNT = 8192;

    /** An edge is read from rows if its lookup selects less than this part of them. Otherwise shared nodes cost less. */
    private static final int MIN_UNSHARED_SELECTIVITY = 16;

    private final Cube cube;
    private final RowBlocks blocks;
    private final FutureRows futureRows;
    private final ReadContext context;
    private final @Nullable Lookup rowLookup;
    private final ReadAhead readAhead;
    private final List<SliceNode<StateRun>> outdatedNodes = new ArrayList<>();

    private final List<Runnable> edges = new ArrayList<>();
    private final List<NodeContent> contents = new ArrayList<>();
    private final List<CompletableFuture<StateRun>> pendingBases = new ArrayList<>();
    /** The adjacent segments that include the current one. */
    private Slice window = Slice.NULLS;

    SegmentReader(Cube cube, RowBlocks blocks, FutureRows futureRows, ReadContext context, @Nullable Lookup rowLookup) {
        this.futureRows = futureRows;
        this.cube = cube;
        this.blocks = blocks;
        this.context = context;
        this.rowLookup = rowLookup;
        readAhead = new ReadAhead(cube, blocks, context, rowLookup);
    }

    /** Takes the states of the nodes that cover {@code segments}, and returns the bases that are not ready. */
    List<CompletableFuture<StateRun>> addNodes(List<Slice> segments) {
        for (int index = 0; index < segments.size(); index++) {
            Slice segment = segments.get(index);
            if (index == 0 || segment.start() > window.end() || window.start() == Slice.NULL_TIME) {
                window = findWindow(segments.subList(index, segments.size()));
            }
            NodeContent content = new NodeContent(context.version(), rowLookup);
            contents.add(content);
            Slice remainder = addFutureRows(segment, content);
            if (remainder.start() < remainder.end()) {
                List<Slice> slices = SliceLevels.coverSegment(remainder, SliceLevels.HEAD_LENGTH, context.headTime());
                slices.forEach(slice -> addSlice(slice, content));
                readAhead.addSegment(remainder, slices.getLast(), window.start());
            }
        }
        readAhead.start();
        return pendingBases;
    }

    /** Returns the content of the segments of {@link #addNodes} at {@code positions}, which are not before the context's version. */
    List<NodeContent> addRows(List<Slice> segments, List<Long> positions) {
        edges.forEach(Runnable::run);
        List<TimeRows> laterChanges = context.version().getChangesUpTo(positions);
        for (int index = 0; index < segments.size(); index++) {
            contents.get(index).addLaterChanges(laterChanges, segments.get(index));
        }
        readAhead.start();
        if (!outdatedNodes.isEmpty()) {
            Thread.startVirtualThread(() -> outdatedNodes.forEach(node -> node.refresh(context.version())));
        }
        return contents;
    }

    private static Slice findWindow(List<Slice> segments) {
        Slice first = segments.getFirst();
        long end = first.end();
        for (int index = 1;
                first.start() != Slice.NULL_TIME
                        && index < segments.size()
                        && segments.get(index).start() == end;
                index++) {
            end = segments.get(index).end();
        }
        return new Slice(first.start(), end);
    }

    /** Returns the part of {@code segment} that remains. */
    private Slice addFutureRows(Slice segment, NodeContent content) {
        SliceNode<List<TimeRows>> future = segment.start() == Slice.NULL_TIME
                        || segment.end() < context.getHeadSlice().start() - SliceLevels.HEAD_LENGTH
                ? null
                : futureRows.awaitNode(context);
        if (future == null || segment.end() <= future.getSlice().start()) {
            return segment;
        }
        long start = Math.max(segment.start(), future.getSlice().start());
        return content.addBlockRange(future, new Slice(start, segment.end()))
                ? new Slice(segment.start(), start)
                : segment;
    }

    private void addSlice(Slice slice, NodeContent content) {
        if (slice.getLength() < SliceLevels.HEAD_LENGTH
                && (context.isLive(window)
                        || blocks.admitEdge(
                                slice, cube.getAggregator().getDefinition().columns()))) {
            edges.add(() -> addEdge(slice, content));
            return;
        }
        SliceNode<StateRun> node = cube.findNode(slice);
        boolean usesChildren = (node == null || node.findBase() == null)
                && (cube.hasChildren(slice) || (node == null && willNeedChildren(slice)));
        if (!usesChildren
                && addNode(cube.loadNode(slice, window.start(), context, SliceLoader.Urgency.NEEDED), content)) {
            return;
        }
        if (!usesChildren && !cube.hasChildren(slice)) {
            throw createLaterCutError(slice);
        }
        SliceLevels.listChildren(slice).forEach(child -> addSlice(child, content));
        if (node == null) {
            cube.mergeChildren(slice, window.start(), context);
        }
    }

    /** Returns whether the window's start appears to follow the clock, and will enter {@code slice} while its children are kept. */
    private boolean willNeedChildren(Slice slice) {
        if (slice.getLength() <= SliceLevels.HEAD_LENGTH
                || !slice.isBounded()
                || !context.isLive(window)
                || window.start() <= Slice.MIN_TIME) {
            return false;
        }
        return (context.headTime() - window.start() < Lifetimes.MAX_RETAINED_WINDOW
                        && slice.end() <= context.headTime())
                || (window.start() % SliceLevels.HEAD_LENGTH != 0
                        && slice.start() - window.start()
                                < ReadAhead.getLeadTime(SliceLevels.getChildLength(slice.getLength())));
    }

    /** Returns false if a query with a later cut created the node. */
    private boolean addNode(SliceNode<StateRun> node, NodeContent content) {
        if (rowLookup == null && node.countChangesUpTo(context.version()) > MAX_PENDING_ROW_COUNT) {
            // This query would have to aggregate all of those rows itself.
            node.refreshIfCheap(context.version());
        }
        int firstChange = content.getChanges().size();
        SliceNode.State<StateRun> state = content.addCubeNode(node);
        if (state != null) {
            if (!state.base().isDone()) {
                pendingBases.add(state.base());
            }
            checkAge(node, state, content, firstChange);
        }
        return state != null;
    }

    private void checkAge(
            SliceNode<StateRun> node, SliceNode.State<StateRun> state, NodeContent content, int firstChange) {
        List<RowSelection> changes = content.getChanges();
        if (context.version().getNumber() - state.version().getNumber() > MAX_PENDING_VERSION_COUNT
                || RowSelection.countRows(changes.subList(firstChange, changes.size())) > MAX_PENDING_ROW_COUNT) {
            outdatedNodes.add(node);
        }
    }

    /** Adds a part of one of the shortest slices that are scanned. */
    private void addEdge(Slice edge, NodeContent content) {
        Slice whole = Slice.enclose(edge.start(), SliceLevels.HEAD_LENGTH);
        // A window that ends at the client's clock usually ends after every row that its last node held a moment ago.
        SliceNode<StateRun> node = edge.start() == whole.start() ? cube.findNode(whole) : null;
        SliceNode.State<StateRun> state = node == null ? null : node.findStateBefore(context.version(), edge.end());
        if (node != null && state != null) {
            int firstChange = content.getChanges().size();
            content.addCubeState(state, edge);
            checkAge(node, state, content, firstChange);
            return;
        }
        SliceNode<List<TimeRows>> block =
                blocks.obtainBlock(whole, cube.getAggregator().getDefinition().columns(), context);
        block.retainFor(Lifetimes.getBlockLifetime(whole, edge.start() == whole.start() ? edge.end() : edge.start()));
        boolean usesNodes = isWorthSharing(block);
        readAhead.addEdge(edge, usesNodes);
        if (!usesNodes) {
            addBlockRange(block, edge, content);
            return;
        }
        long minLength = rowLookup == null ? SliceLevels.getFinestLength() : SliceLevels.SECOND;
        for (Slice part : SliceLevels.coverRange(edge, minLength)) {
            if (part.getLength() < minLength || !addNode(obtainEdgeNode(block, part), content)) {
                addBlockRange(block, part, content);
            }
        }
    }

    private boolean isWorthSharing(SliceNode<List<TimeRows>> block) {
        List<TimeRows> base = block.findBase();
        if (base == null || base.isEmpty()) {
            return false;
        }
        TimeRows sample = base.get(base.size() / 2);
        List<RowSelection> selected = new ArrayList<>();
        sample.selectRows(Slice.ALL, rowLookup, selected);
        long rowCount = RowSelection.countRows(selected);
        return rowCount * base.size() > 2L * MAX_PENDING_ROW_COUNT
                && rowCount * MIN_UNSHARED_SELECTIVITY > sample.selectAll().getRowCount();
    }

    private SliceNode<StateRun> obtainEdgeNode(SliceNode<List<TimeRows>> block, Slice slice) {
        NodeContent content = new NodeContent(context.version(), null);
        addBlockRange(block, slice, content);
        return cube.computeNode(slice, window.start(), content, Thread::startVirtualThread);
    }

    private static void addBlockRange(SliceNode<List<TimeRows>> block, Slice slice, NodeContent content) {
        if (!content.addBlockRange(block, slice)) {
            throw createLaterCutError(slice);
        }
    }

    private static SonmarException createLaterCutError(Slice slice) {
        return OutdatedCuts.createError("it holds " + slice + " only at later cuts");
    }
}
