package com.sonmar.incremental.cube;

import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;

/** How long an unused node is kept, in microseconds. A window's start moves as fast as the clock. */
final class Lifetimes {
    /** A shorter window keeps every level, so its rows are aggregated only when they arrive. */
    static final long MAX_RETAINED_WINDOW = 16 * 60 * SliceLevels.SECOND;

    private static final long EDGE_NODE_LIFETIME = 6 * SliceLevels.SECOND;
    private static final long MAX_SLACK = 600 * SliceLevels.SECOND;
    private static final long SLACK_PER_LENGTH = 4;
    /** A level is kept across a window only if that takes at most this many nodes; otherwise it is scanned again. */
    private static final long MAX_NODES_PER_WINDOW = 32;

    private static final long MAX_WAIT = 2 * 86_400 * SliceLevels.SECOND;
    private static final long BLOCK_SLACK = 4 * SliceLevels.SECOND;
    private static final long OPEN_SLICE_LIFETIME = 30 * SliceLevels.SECOND;

    private Lifetimes() {}

    /** Keeps a node until the window's start has passed it, because the start will then need it in place of its parent. */
    static long getNodeLifetime(Slice slice, long windowStart) {
        if (!slice.isBounded()) {
            return slice.start() > Slice.MIN_TIME ? OPEN_SLICE_LIFETIME : MAX_SLACK;
        }
        long length = slice.getLength();
        if (length < SliceLevels.HEAD_LENGTH) {
            return EDGE_NODE_LIFETIME;
        }
        long slack = Math.min(SLACK_PER_LENGTH * length, MAX_SLACK);
        long wait = windowStart <= Slice.MIN_TIME ? Long.MAX_VALUE : slice.end() - windowStart;
        return wait <= Math.clamp(MAX_NODES_PER_WINDOW * length, MAX_RETAINED_WINDOW, MAX_WAIT) ? wait + slack : slack;
    }

    /** Keeps a block until an edge that is now at {@code edgeTime} has passed it. */
    static long getBlockLifetime(Slice block, long edgeTime) {
        return block.end() - edgeTime + BLOCK_SLACK;
    }
}
