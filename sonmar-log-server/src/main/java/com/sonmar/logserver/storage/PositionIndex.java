package com.sonmar.logserver.storage;

import com.sonmar.logserver.wal.EntryLocation;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The WAL locations and tables of one epoch's durable entries, at 16 bytes each. Positions may be missing anywhere. */
final class PositionIndex {
    private static final int CHUNK_POSITIONS = 256;
    private static final int FIELD_COUNT = 4;

    /** Segment ID, offset, size and table hash of each position; a size of 0 marks a missing one. */
    private final NavigableMap<Long, int[]> chunks = new TreeMap<>();

    private long firstPosition;
    private long contiguousEnd;

    long getFirstPosition() {
        return firstPosition;
    }

    /** Returns the first missing position from {@link #getFirstPosition} on. */
    long getContiguousEnd() {
        return contiguousEnd;
    }

    @Nullable
    EntryLocation findLocation(long position) {
        int[] chunk = chunks.get(position / CHUNK_POSITIONS);
        int index = getFieldIndex(position);
        return position < firstPosition || chunk == null || chunk[index + 2] == 0
                ? null
                : new EntryLocation(chunk[index], chunk[index + 1], chunk[index + 2]);
    }

    /** Returns true only if the entry at {@code position} is present and does not belong to {@code tableId}. */
    boolean hasOtherTable(long position, long tableId) {
        int[] chunk = chunks.get(position / CHUNK_POSITIONS);
        return chunk != null
                && chunk[getFieldIndex(position) + 3] != Long.hashCode(tableId)
                && findLocation(position) != null;
    }

    void putLocation(long position, EntryLocation location, long tableId) {
        if (position >= firstPosition) {
            setFields(position, location, tableId);
            advanceContiguousEnd();
        }
    }

    void removeLocation(long position) {
        setFields(position, new EntryLocation(0, 0, 0), 0);
        contiguousEnd = Math.min(contiguousEnd, position);
    }

    void discardBefore(long position) {
        if (position > firstPosition) {
            firstPosition = position;
            chunks.headMap(position / CHUNK_POSITIONS).clear();
            contiguousEnd = Math.max(contiguousEnd, position);
            advanceContiguousEnd();
        }
    }

    private void setFields(long position, EntryLocation location, long tableId) {
        int[] chunk = chunks.computeIfAbsent(position / CHUNK_POSITIONS, _ -> new int[CHUNK_POSITIONS * FIELD_COUNT]);
        int index = getFieldIndex(position);
        chunk[index] = location.segmentId();
        chunk[index + 1] = location.offset();
        chunk[index + 2] = location.entryBytes();
        chunk[index + 3] = Long.hashCode(tableId);
    }

    private void advanceContiguousEnd() {
        while (findLocation(contiguousEnd) != null) {
            contiguousEnd++;
        }
    }

    private static int getFieldIndex(long position) {
        return (int) (position % CHUNK_POSITIONS) * FIELD_COUNT;
    }
}
