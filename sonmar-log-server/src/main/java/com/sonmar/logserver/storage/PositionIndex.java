package com.sonmar.logserver.storage;

import com.sonmar.logserver.wal.EntryLocation;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The WAL locations of one epoch's durable entries, at 12 bytes each. Positions may be missing anywhere. */
final class PositionIndex {
    private static final int CHUNK_POSITIONS = 256;
    private static final int FIELD_COUNT = 3;

    /** Segment ID, offset and size of each position; a size of 0 marks a missing one. */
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

    void putLocation(long position, EntryLocation location) {
        if (position >= firstPosition) {
            setFields(position, location);
            advanceContiguousEnd();
        }
    }

    void removeLocation(long position) {
        setFields(position, new EntryLocation(0, 0, 0));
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

    private void setFields(long position, EntryLocation location) {
        int[] chunk = chunks.computeIfAbsent(position / CHUNK_POSITIONS, _ -> new int[CHUNK_POSITIONS * FIELD_COUNT]);
        int index = getFieldIndex(position);
        chunk[index] = location.segmentId();
        chunk[index + 1] = location.offset();
        chunk[index + 2] = location.entryBytes();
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
