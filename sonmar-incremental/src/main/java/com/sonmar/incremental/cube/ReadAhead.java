package com.sonmar.incremental.cube;

import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts the nodes and row blocks that a query's segments will need next, on the assumption that their edges move with the clock. */
final class ReadAhead {
    private static final long HEAD_LENGTH = SliceLevels.HEAD_LENGTH;
    private static final long MIN_LEAD_TIME = 15 * SliceLevels.SECOND;
    private static final long MAX_LEAD_TIME = 300 * SliceLevels.SECOND;
    private static final long SECONDS_LEAD_TIME = 7 * SliceLevels.SECOND;
    private static final long MAX_JUMP = 86_400 * SliceLevels.SECOND;

    private final Cube cube;
    private final RowBlocks blocks;
    private final ReadContext context;
    private final @Nullable Lookup rowLookup;
    private final Slice head;
    private final List<Runnable> actions = new ArrayList<>();

    ReadAhead(Cube cube, RowBlocks blocks, ReadContext context, @Nullable Lookup rowLookup) {
        this.cube = cube;
        this.blocks = blocks;
        this.context = context;
        this.rowLookup = rowLookup;
        head = context.getHeadSlice();
    }

    /** Returns how long before its first use a node of {@code length} is loaded. */
    static long getLeadTime(long length) {
        return Math.clamp(length, MIN_LEAD_TIME, MAX_LEAD_TIME);
    }

    /** @param lastSlice the last slice of the segment's cover */
    void addSegment(Slice segment, Slice lastSlice, long windowStart) {
        if (segment.start() == Slice.NULL_TIME) {
            return;
        }
        if (segment.start() > Slice.MIN_TIME) {
            actions.add(() -> prepareStart(segment));
        }
        if (context.isLive(segment)) {
            actions.add(() -> prepareHead(segment, windowStart));
        } else if (lastSlice.isBounded() && segment.start() < head.end()) {
            actions.add(() -> prepareEnd(lastSlice, windowStart));
        }
    }

    /**
     * Records that {@code edge} was read from a row block.
     *
     * @param usesNodes whether its whole seconds were read from nodes, which a start needs all at once when it enters a block
     */
    void addEdge(Slice edge, boolean usesNodes) {
        actions.add(() -> {
            Slice whole = Slice.enclose(edge.start(), HEAD_LENGTH);
            SliceNode<List<TimeRows>> next = prepareBlock(whole.shift(HEAD_LENGTH), whole.start());
            if (usesNodes && edge.end() == whole.end()) {
                if (edge.getLength() < HEAD_LENGTH / 2) {
                    prepareBlock(whole.shift(2 * HEAD_LENGTH), whole.start());
                }
                prepareSeconds(next, edge.start());
            }
        });
    }

    /** Call it after the query has asked for everything that it needs now. */
    void start() {
        if (context.scanVersion() != null) {
            actions.forEach(Runnable::run);
        }
        actions.clear();
    }

    private SliceNode<List<TimeRows>> prepareBlock(Slice slice, long edgeTime) {
        SliceNode<List<TimeRows>> block =
                blocks.prepareBlock(slice, cube.getAggregator().getDefinition().columns(), rowLookup, context);
        block.retainFor(Lifetimes.getBlockLifetime(slice, edgeTime));
        return block;
    }

    private void prepareSeconds(SliceNode<List<TimeRows>> block, long start) {
        for (Slice second : block.getSlice().divide(SliceLevels.SECOND)) {
            if (second.start() > block.getSlice().start()
                    && second.start() < start + SECONDS_LEAD_TIME
                    && block.findBase() != null
                    && cube.findNode(second) == null) {
                NodeContent content = new NodeContent(context.version(), null);
                if (content.addBlockRange(block, second)) {
                    cube.computeNode(second, start, content, BackgroundSteps.createExecutor(context.source()));
                }
            }
        }
    }

    /**
     * A start that enters a slice needs that slice's children at once. They are loaded one after the other during the
     * preceding slice, so that the cost is even.
     */
    private void prepareStart(Slice segment) {
        long start = segment.start();
        for (long length = HEAD_LENGTH; length < MAX_JUMP; length = SliceLevels.getParentLength(length)) {
            long parentLength = SliceLevels.getParentLength(length);
            long end = Math.min(start + parentLength + getLeadTime(length), Math.min(segment.end(), head.start()));
            if (start % parentLength != 0) {
                for (Slice child = Slice.enclose(start, length).shift(length);
                        child.end() <= end;
                        child = child.shift(length)) {
                    if (child.start() % parentLength != 0) {
                        prepareNode(child, start);
                    }
                }
            }
        }
    }

    /** An end moves through the slices after it, or jumps over the next one, as a comparison by hour does. */
    private void prepareEnd(Slice lastSlice, long windowStart) {
        long end = lastSlice.end();
        long length = lastSlice.getLength();
        if (length <= HEAD_LENGTH) {
            Slice current = Slice.enclose(end, HEAD_LENGTH);
            prepareNode(current, windowStart);
            prepareNode(current.shift(HEAD_LENGTH), windowStart);
        } else if (length <= MAX_JUMP && end + length <= head.start()) {
            prepareNode(lastSlice.shift(length), windowStart);
        }
    }

    /** A segment reaches beyond the next slices only if the table has too many {@link FutureRows}. */
    private void prepareHead(Slice segment, long windowStart) {
        cube.recordLiveWindow(windowStart);
        for (int step = 0; step <= FutureRows.LEAD_SLICE_COUNT; step++) {
            prepareNode(head.shift(step * HEAD_LENGTH), windowStart);
        }
        if (segment.end() > head.end() + (FutureRows.LEAD_SLICE_COUNT + 1) * HEAD_LENGTH) {
            SliceLevels.coverSegment(new Slice(head.end(), segment.end()), HEAD_LENGTH, head.end()).stream()
                    .filter(slice -> slice.getLength() >= HEAD_LENGTH)
                    .forEach(slice -> prepareNode(slice, windowStart));
        }
    }

    private void prepareNode(Slice slice, long windowStart) {
        if (cube.findNode(slice) != null || !cube.hasChildren(slice)) {
            cube.loadNode(slice, windowStart, context, SliceLoader.Urgency.READ_AHEAD);
        }
    }
}
