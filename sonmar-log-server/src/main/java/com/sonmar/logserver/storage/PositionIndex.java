package com.sonmar.logserver.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.ReplayTarget.VerifiedEntry;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The WAL locations and tables of one epoch's durable entries, at about 5 bytes each. Positions may be missing anywhere. */
final class PositionIndex {
    private static final int CHUNK_POSITIONS = 256;
    private static final int SEGMENT_ID = 0;
    private static final int OFFSET = 1;

    /** A size of 0 marks a missing position. */
    private static final int SIZE = 2;

    private static final int TABLE_HASH = 3;
    private static final int FIELD_COUNT = 4;
    private static final int MAP_ENTRY_BYTES = 64;

    /** A chunk is in one of the two maps. It is packed once all its positions have locations. */
    private final NavigableMap<Long, int[]> mutableChunks = new TreeMap<>();

    private final NavigableMap<Long, PackedRows> packedChunks = new TreeMap<>();

    /** The unverified segments whose summaries list a position. A repaired entry is in more than one. */
    private final RangeMap<Long, Set<Integer>> unverifiedSegments = TreeRangeMap.create();

    private long packedBytes;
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
        int size = position < firstPosition ? 0 : getField(position, SIZE);
        return size == 0 ? null : new EntryLocation(getField(position, SEGMENT_ID), getField(position, OFFSET), size);
    }

    boolean hasPosition(long position) {
        return findLocation(position) != null || findUnverifiedSegment(position) != null;
    }

    @Nullable
    Integer findUnverifiedSegment(long position) {
        Set<Integer> segmentIds = unverifiedSegments.get(position);
        return segmentIds == null ? null : Collections.min(segmentIds);
    }

    void addUnverifiedPositions(int segmentId, RangeSet<Long> positions) {
        for (Range<Long> range : positions.asRanges()) {
            unverifiedSegments.merge(
                    range,
                    Set.of(segmentId),
                    (ids, _) -> Sets.union(ids, Set.of(segmentId)).immutableCopy());
        }
        advanceContiguousEnd();
    }

    /** Ignores the positions that were discarded, or never added because the epoch was discarded and created again. */
    void finishVerification(int segmentId, RangeSet<Long> positions, List<VerifiedEntry> intactEntries) {
        for (VerifiedEntry entry : intactEntries) {
            if (unverifiedSegments.get(entry.position()) != null) {
                putLocation(entry.position(), entry.location(), entry.tableId());
            }
        }
        for (Range<Long> range : positions.asRanges()) {
            unverifiedSegments.merge(
                    range,
                    null,
                    (ids, _) -> ids.size() == 1
                            ? null
                            : Sets.difference(ids, Set.of(segmentId)).immutableCopy());
            LongStream.range(
                            Math.max(firstPosition, range.lowerEndpoint()),
                            Math.min(contiguousEnd, range.upperEndpoint()))
                    .filter(position -> !hasPosition(position))
                    .findFirst()
                    .ifPresent(position -> contiguousEnd = position);
        }
    }

    /** Returns true only if the entry at {@code position} is present and does not belong to {@code tableId}. */
    boolean hasOtherTable(long position, long tableId) {
        return position >= firstPosition
                && getField(position, TABLE_HASH) != Long.hashCode(tableId)
                && getField(position, SIZE) != 0;
    }

    /** Returns {@link Long#hashCode(long)} of the table ID of the entry at {@code position}, which is present. */
    int getTableHash(long position) {
        return getField(position, TABLE_HASH);
    }

    long getHeapBytes() {
        return packedBytes
                + (long) packedChunks.size() * MAP_ENTRY_BYTES
                + (long) mutableChunks.size() * CHUNK_POSITIONS * FIELD_COUNT * Integer.BYTES;
    }

    void putLocation(long position, EntryLocation location, long tableId) {
        if (position >= firstPosition) {
            setFields(position, location, tableId);
            packIfComplete(position / CHUNK_POSITIONS);
            advanceContiguousEnd();
        }
    }

    void removeLocation(long position) {
        setFields(position, new EntryLocation(0, 0, 0), 0);
        if (!hasPosition(position)) {
            contiguousEnd = Math.min(contiguousEnd, position);
        }
    }

    void discardBefore(long position) {
        if (position > firstPosition) {
            firstPosition = position;
            unverifiedSegments.remove(Range.lessThan(position));
            mutableChunks.headMap(position / CHUNK_POSITIONS).clear();
            Map<Long, PackedRows> discardedChunks = packedChunks.headMap(position / CHUNK_POSITIONS);
            discardedChunks.values().forEach(chunk -> packedBytes -= chunk.getHeapBytes());
            discardedChunks.clear();
            contiguousEnd = Math.max(contiguousEnd, position);
            advanceContiguousEnd();
        }
    }

    private int getField(long position, int field) {
        int[] chunk = mutableChunks.get(position / CHUNK_POSITIONS);
        if (chunk != null) {
            return chunk[getFieldIndex(position) + field];
        }
        PackedRows packed = packedChunks.get(position / CHUNK_POSITIONS);
        return packed == null ? 0 : packed.getValue((int) (position % CHUNK_POSITIONS), field);
    }

    private void setFields(long position, EntryLocation location, long tableId) {
        int[] chunk = mutableChunks.computeIfAbsent(position / CHUNK_POSITIONS, this::unpackChunk);
        int index = getFieldIndex(position);
        chunk[index + SEGMENT_ID] = location.segmentId();
        chunk[index + OFFSET] = location.offset();
        chunk[index + SIZE] = location.entryBytes();
        chunk[index + TABLE_HASH] = Long.hashCode(tableId);
    }

    private int[] unpackChunk(long chunkIndex) {
        int[] chunk = new int[CHUNK_POSITIONS * FIELD_COUNT];
        PackedRows packed = packedChunks.remove(chunkIndex);
        if (packed != null) {
            packedBytes -= packed.getHeapBytes();
            Arrays.setAll(chunk, index -> packed.getValue(index / FIELD_COUNT, index % FIELD_COUNT));
        }
        return chunk;
    }

    private void packIfComplete(long chunkIndex) {
        int[] chunk = requireNonNull(mutableChunks.get(chunkIndex));
        long startPosition = Math.max(firstPosition, chunkIndex * CHUNK_POSITIONS);
        // From the end, where appends leave the gap.
        for (long position = (chunkIndex + 1) * CHUNK_POSITIONS - 1; position >= startPosition; position--) {
            if (chunk[getFieldIndex(position) + SIZE] == 0) {
                return;
            }
        }
        PackedRows packed = new PackedRows(chunk, FIELD_COUNT);
        mutableChunks.remove(chunkIndex);
        packedChunks.put(chunkIndex, packed);
        packedBytes += packed.getHeapBytes();
    }

    private void advanceContiguousEnd() {
        while (true) {
            if (getField(contiguousEnd, SIZE) != 0) {
                contiguousEnd++;
            } else if (unverifiedSegments.getEntry(contiguousEnd) instanceof Map.Entry<Range<Long>, ?> unverified) {
                contiguousEnd = unverified.getKey().upperEndpoint();
            } else {
                return;
            }
        }
    }

    private static int getFieldIndex(long position) {
        return (int) (position % CHUNK_POSITIONS) * FIELD_COUNT;
    }
}
