package com.sonmar.logserver.wal;

import com.google.common.collect.RangeSet;
import java.io.IOException;
import java.util.List;

/**
 * Receives what was on the disk at start: the entries of the segments that have no summary, and the summaries of the
 * others, which are verified later.
 */
public interface ReplayTarget extends WriteAheadLog.ReplayVisitor {
    /** Reads the result of {@link StateBuilder#encodeKeys}. */
    interface KeyReader {
        byte[] readKeys() throws IOException;
    }

    record VerifiedEntry(long position, EntryLocation location, long tableId) {}

    /** Takes the result of {@link StateBuilder#encodeState}. If it throws, the segment's entries are visited instead. */
    void restoreState(LogId log, byte[] state, KeyReader keyReader) throws IOException;

    void addUnverifiedEntries(LogId log, int segmentId, RangeSet<Long> positions);

    /** Follows {@link #addUnverifiedEntries}, on the loop. The positions that {@code intactEntries} lacks are corrupt. */
    void finishVerification(LogId log, int segmentId, RangeSet<Long> positions, List<VerifiedEntry> intactEntries);
}
