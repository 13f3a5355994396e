package com.sonmar.logoffload;

/** Says which offloaded entries somebody can still ask for. */
public interface SegmentRetention {
    /** Returns whether any table needs a position of {@code range}. */
    boolean isNeeded(SegmentRange range);

    boolean isNeeded(SegmentRange range, long tableId);
}
