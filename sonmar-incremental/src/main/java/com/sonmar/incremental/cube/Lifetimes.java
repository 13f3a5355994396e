package com.sonmar.incremental.cube;

import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;

/** How long an unused node is kept, in microseconds. A window's start moves as fast as the clock. */
final class Lifetimes {
    private static final long MIN_SLACK = 3 * SliceLevels.SECOND;
    private static final long MAX_SLACK = 600 * SliceLevels.SECOND;
    private static final long SLACK_PER_LENGTH = 20;
    /** A level is kept across a window only if that takes at most this many nodes; otherwise it is scanned again. */
    private static final long MAX_NODES_PER_WINDOW = 750;

    private static final long MAX_WAIT = 2 * 86_400 * SliceLevels.SECOND;
    private static final long BLOCK_SLACK = 6 * SliceLevels.SECOND;
    private static final long OPEN_SLICE_LIFETIME = 30 * SliceLevels.SECOND;

    private Lifetimes() {}

    /** Keeps a node until the window's start has passed it, because the start will then need it in place of its parent. */
    static long getNodeLifetime(Slice slice, long windowStart) {
        if (!slice.isBounded()) {
            return slice.start() > Slice.MIN_TIME ? OPEN_SLICE_LIFETIME : MAX_SLACK;
        }
        long length = slice.getLength();
        long slack = Math.clamp(SLACK_PER_LENGTH * length, MIN_SLACK, MAX_SLACK);
        long wait = windowStart <= Slice.MIN_TIME ? Long.MAX_VALUE : slice.end() - windowStart;
        return length >= SliceLevels.HEAD_LENGTH && wait <= Math.min(MAX_WAIT, MAX_NODES_PER_WINDOW * length)
                ? wait + slack
                : slack;
    }

    static long getBlockLifetime(long time, long edgeTime) {
        return Math.max(0, time - edgeTime) + BLOCK_SLACK;
    }
}
