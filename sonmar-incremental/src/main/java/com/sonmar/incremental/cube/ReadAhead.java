package com.sonmar.incremental.cube;

import com.sonmar.incremental.rows.Lookup;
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

    /** Returns whether the start of {@code window} appears to follow the clock. */
    static boolean isMoving(Slice window, ReadContext context) {
        return context.isLive(window) && window.start() > Slice.MIN_TIME && window.start() % HEAD_LENGTH != 0;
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

    /** Records that an edge was read from the rows of {@code slice}. */
    void addEdge(Slice slice) {
        actions.add(() -> {
            Slice next = slice.shift(HEAD_LENGTH);
            blocks.prepareBlock(next, cube.getAggregator().getDefinition().columns(), rowLookup, context)
                    .retainFor(Lifetimes.getBlockLifetime(next, slice.start()));
        });
    }

    /** Call it after the query has asked for everything that it needs now. */
    void start() {
        if (context.scanVersion() != null) {
            actions.forEach(Runnable::run);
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

    /** The next slices are still empty, so their nodes cost nothing; the log then fills them. */
    private void prepareHead(Slice segment, long windowStart) {
        for (int step = 0; step <= Cube.FUTURE_SLICE_COUNT; step++) {
            Slice next = head.shift(step * HEAD_LENGTH);
            prepareNode(next, windowStart);
            prepareNode(new Slice(next.end(), Slice.MAX_TIME), windowStart);
            if (next.end() < segment.end() && segment.end() < Slice.MAX_TIME) {
                SliceLevels.coverRange(new Slice(next.end(), segment.end()), HEAD_LENGTH).stream()
                        .filter(slice -> slice.getLength() >= HEAD_LENGTH)
                        .forEach(slice -> prepareNode(slice, windowStart));
            }
        }
    }

    private void prepareNode(Slice slice, long windowStart) {
        if (cube.findNode(slice) != null || !cube.hasChildren(slice)) {
            cube.loadNode(slice, windowStart, context, SliceLoader.Urgency.READ_AHEAD);
        }
    }
}
