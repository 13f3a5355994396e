package com.sonmar.logserver.restore;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.logserver.wal.Disk;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.SegmentScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where a scan has found the commit records of a disk, in about 30 bytes of heap for each. */
public final class RecordLocations {
    private static final int CHUNK_RECORD_COUNT = 1024;
    private static final int MAX_READ_BYTES = 4 << 20;

    private record ChunkKey(long epoch, long number) {}

    private final Map<ChunkKey, EntryLocation[]> chunks = new HashMap<>();

    void addRecord(long epoch, long index, EntryLocation location) {
        getChunk(epoch, index)[(int) (index % CHUNK_RECORD_COUNT)] = location;
    }

    /** Serves {@link RestoreProtocol#READ_RECORDS}, blocking. */
    public List<byte[]> readRecords(Disk disk, RestoreProtocol.EntryRange range) throws IOException {
        List<byte[]> entries = new ArrayList<>();
        long byteCount = 0;
        for (long index = range.startPosition(); index < range.endPosition() && byteCount < MAX_READ_BYTES; index++) {
            EntryLocation location = getChunk(range.epoch(), index)[(int) (index % CHUNK_RECORD_COUNT)];
            if (location == null) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "no scan of this process has found commit record %d of epoch %d; repeat the restore",
                        index, range.epoch());
            }
            entries.add(SegmentScanner.readEntry(disk, location));
            byteCount += location.entryBytes();
        }
        return entries;
    }

    private EntryLocation[] getChunk(long epoch, long index) {
        return chunks.computeIfAbsent(
                new ChunkKey(epoch, index / CHUNK_RECORD_COUNT), _ -> new EntryLocation[CHUNK_RECORD_COUNT]);
    }
}
