package com.sonmar.incremental.cube;

import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
import java.util.List;

/** Starts the nodes and row blocks that a segment will need next, on the assumption that its edges move with the clock. */
final class ReadAhead {
    private static final long SECOND = SliceLevels.SECOND;
    private static final long HEAD_LENGTH = SliceLevels.HEAD_LENGTH;
    private static final long MAX_JUMP = 86_400 * SECOND;

    private final Cube.NodeFactory factory;
    private final Slice head;

    ReadAhead(Cube.NodeFactory factory, long headTime) {
        this.factory = factory;
        head = Slice.enclose(headTime, HEAD_LENGTH);
    }

    /** @param lastSlice the last slice of the segment's cover */
    void prepareSegment(Slice segment, Slice lastSlice, long windowStart) {
        if (segment.start() == Slice.NULL_TIME) {
            return;
        }
        if (segment.start() > Slice.MIN_TIME) {
            prepareStart(segment);
        }
        if (segment.start() < head.end() && segment.end() > head.end()) {
            prepareHead(segment, windowStart);
        } else if (lastSlice.isBounded() && segment.start() < head.end()) {
            prepareEnd(lastSlice, windowStart);
        }
    }

    /** A start that is about to enter the next slice of a level will need that slice's children. */
    private void prepareStart(Slice segment) {
        long start = segment.start();
        prepareBlocks(start);
        for (long length = HEAD_LENGTH; length > 0; length = SliceLevels.getParentLength(length)) {
            Slice current = Slice.enclose(start, length);
            if (start > current.start() && current.end() - start <= Math.max(HEAD_LENGTH, length / 4)) {
                List<Slice> children = current.shift(length).divide(SliceLevels.getChildLength(length));
                for (Slice child : children.subList(1, children.size())) {
                    if (child.end() <= Math.min(segment.end(), head.start())) {
                        factory.obtainNode(child, start);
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
            prepareBlocks(end);
            Slice current = Slice.enclose(end, HEAD_LENGTH);
            new Slice(Slice.enclose(end, SECOND).start(), current.end() + HEAD_LENGTH)
                    .divide(SECOND)
                    .forEach(second -> factory.obtainNode(second, windowStart));
        } else if (length <= MAX_JUMP && end + length <= head.start()) {
            factory.obtainNode(lastSlice.shift(length), windowStart);
        }
    }

    /** Scanning the next slices while they are still empty is nearly free; the log then fills them. */
    private void prepareHead(Slice segment, long windowStart) {
        for (int step = 1; step <= 2 && head.shift(step * HEAD_LENGTH).start() < segment.end(); step++) {
            Slice nextHead = head.shift(step * HEAD_LENGTH);
            for (Slice slice :
                    SliceLevels.coverSegment(new Slice(nextHead.start(), segment.end()), SECOND, nextHead.start())) {
                if (slice.getLength() >= SECOND) {
                    factory.obtainNode(slice, windowStart);
                }
            }
        }
    }

    private void prepareBlocks(long edgeTime) {
        if (Math.floorMod(edgeTime, SECOND) != 0) {
            long end = Slice.enclose(edgeTime, HEAD_LENGTH).end() + HEAD_LENGTH;
            for (long time = Slice.enclose(edgeTime, SECOND).end(); time < end; time += SECOND) {
                factory.obtainBlock(time, edgeTime);
            }
        }
    }
}
