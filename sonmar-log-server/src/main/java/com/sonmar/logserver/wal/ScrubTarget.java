package com.sonmar.logserver.wal;

import java.util.Iterator;

/** Repairs what a {@link SegmentScrubber} finds. It is called on the event loop. */
public interface ScrubTarget {
    /** Removes the dependence of {@code positions} on a segment, from which a restart would not get them. */
    void rewriteEntries(LogId log, int segmentId, Iterator<Long> positions, Runnable onCompletion);
}
