package com.sonmar.tiering;

import com.google.common.collect.Maps;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.log.CutPositions;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableLogReader;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.rpc.RpcMethod;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the needed entries up to a cut to the object store, with all tiering nodes. Any number of nodes may run it at once. */
final class LogOffloader {
    static final RpcMethod<CopyRequest, Boolean> COPY_SHARDS =
            new RpcMethod<>("tiering.copy-shards", CopyRequest.class, Boolean.class);

    static final int SHARD_PARALLELISM = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogOffloader.class);
    static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_SEGMENT_BYTES = 16 << 20;
    private static final int COMPARED_END_ENTRY_COUNT = 16;

    /** A segment is in memory three times while it is encoded. */
    private static final long SEGMENT_BYTES =
            Math.min(MAX_SEGMENT_BYTES, HeapLimit.OFFLOADED_SEGMENTS.getBytes() / (3 * SHARD_PARALLELISM));

    private final LogClient walClient;
    private final OffloadStore store;
    private final TieringPeers peers;
    private final Duration spreadPeriod;
    private final Counter offloadedBytes;

    /** The untrimmed segments that this process has written from the log or compared with it. */
    private final Set<SegmentRange> matchingSegments = ConcurrentHashMap.newKeySet();

    /** @param repairsSegments whether stored segments are checked too, as they must be before the log is trimmed */
    record CopyRequest(
            List<Integer> shards, List<Long> endPositions, LogRetention retention, boolean repairsSegments) {}

    /** It copies one shard at a time, unless that would take longer than {@code spreadPeriod}. */
    LogOffloader(
            LogClient walClient,
            OffloadStore store,
            TieringPeers peers,
            Duration spreadPeriod,
            MeterRegistry meterRegistry) {
        this.spreadPeriod = spreadPeriod;
        this.walClient = walClient;
        this.store = store;
        this.peers = peers;
        offloadedBytes = meterRegistry.counter("sonmar.log.offloaded.bytes");
    }

    /** Returns once the store has every entry before {@code cut} that {@code retention} needs. It trims nothing. */
    void copyLog(CutPositions cut, LogRetention retention, boolean repairsSegments) {
        peers.runRequests(
                COPY_SHARDS,
                Maps.transformValues(
                        peers.assignShards(cut.positions().size(), 0),
                        shards -> new CopyRequest(shards, cut.positions(), retention, repairsSegments)),
                _ -> COPY_TIMEOUT,
                this::copyShards);
        store.getCuts().writeCut(cut);
    }

    /** Runs one request at a time, which bounds the memory of the segments. */
    synchronized boolean copyShards(CopyRequest request) {
        try (TaskGroup tasks = new TaskGroup(SHARD_PARALLELISM)) {
            tasks.submitSpread(
                    Transforms.mapList(request.shards(), shard -> () -> copyShard(shard, request)), spreadPeriod);
            tasks.awaitCompletion();
        }
        return true;
    }

    private void copyShard(int shard, CopyRequest request) {
        LogRetention retention = request.retention();
        long trimPosition = Futures.getResult(walClient.readTrimPosition(shard));
        matchingSegments.removeIf(segment -> segment.shard() == shard && segment.end() <= trimPosition);
        long start = retention.findFirstNeededPosition(shard, trimPosition);
        long end = request.endPositions().get(shard);
        if (start >= end) {
            return;
        }
        try {
            if (request.repairsSegments()) {
                repairSegments(new SegmentRange(shard, start, end), retention);
            }
            List<SegmentRange> segments = store.listRanges(shard);
            for (long position = SegmentRange.findFirstGap(segments, start); position < end; ) {
                position = SegmentRange.findFirstGap(
                        segments, writeSegment(new SegmentRange(shard, position, end), SEGMENT_BYTES, retention));
            }
        } catch (SonmarException e) {
            if ((e.getState() != SqlState.SNAPSHOT_TOO_OLD && e.getState() != SqlState.UNDEFINED_FILE)
                    || Futures.getResult(walClient.readTrimPosition(shard)) == trimPosition) {
                throw e;
            }
            // Another job has trimmed the entries, so they are stored or unneeded, and may have deleted their segment.
            copyShard(shard, request);
        }
    }

    /** Compares both ends of the segments that overlap {@code range} with the log, which is trimmed on their word. */
    private void repairSegments(SegmentRange range, LogRetention retention) {

        List<SegmentRange> segments = listSegments(range);
        // The deletion of an index can uncover a shorter segment with the same start.
        while (deleteWrongIndexes(segments, range.start())) {
            segments = listSegments(range);
        }
        for (SegmentRange segment :
                store.findMissingObjects(range.shard(), segments, retention).keySet()) {
            writeSegment(
                    new SegmentRange(range.shard(), Math.max(range.start(), segment.start()), segment.end()),
                    Long.MAX_VALUE,
                    retention);
        }
    }

    private List<SegmentRange> listSegments(SegmentRange range) {
        return store.listRanges(range.shard()).stream().filter(range::overlaps).toList();
    }

    /** Deletes the indexes that are corrupt or lack an entry from {@code fromPosition} on, and returns whether there was one. */
    private boolean deleteWrongIndexes(List<SegmentRange> segments, long fromPosition) {
        Collection<SegmentRange> corruptSegments =
                store.findCorruptIndexes(segments.stream()).values();
        List<SegmentRange> wrongSegments = segments.stream()
                .filter(segment -> corruptSegments.contains(segment) || !matchesLog(segment, fromPosition))
                .toList();
        for (SegmentRange segment : wrongSegments) {
            LOGGER.error("Replacing the offloaded {}, whose index does not match this log", segment);
            store.deleteIndex(segment);
        }
        return !wrongSegments.isEmpty();
    }

    /**
     * An index has a checksum, so only another log can have written a wrong one, and two logs that differ do so up to their ends.
     * Comparing every entry would keep a restarted node from trimming for minutes.
     */
    private boolean matchesLog(SegmentRange segment, long fromPosition) {
        if (matchingSegments.contains(segment)) {
            return true;
        }
        for (long position = Math.max(fromPosition, segment.start()); position < segment.end(); ) {
            ReadResult result;
            try {
                result = readEntries(segment.shard(), position);
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                // After a trim, or a restore from damaged disks, the segment is the only copy.
                break;
            }
            if (result.nextPosition() == position) {
                // Every segment of this log ends at a committed position.
                if (Futures.getResult(walClient.runCutRound()).positions().get(segment.shard()) < segment.end()) {
                    return false;
                }
            } else if (!store.isIndexed(segment, result.entries())) {
                return false;
            } else {
                position = Math.max(result.nextPosition(), segment.end() - COMPARED_END_ENTRY_COUNT);
            }
        }
        matchingSegments.add(segment);
        return true;
    }

    private ReadResult readEntries(int shard, long position) {
        return Futures.getResult(walClient.read(
                new ReadRequest(shard, position, null, TableLogReader.BACKGROUND_READ_BYTES, Duration.ofSeconds(1))));
    }

    /** Stores a prefix of {@code maxRange} with about {@code maxBytes} at most, and returns its end. */
    private long writeSegment(SegmentRange maxRange, long maxBytes, LogRetention retention) {
        List<DataEntry> entries = new ArrayList<>();
        long byteCount = 0;
        long position = maxRange.start();
        while (position < maxRange.end() && byteCount < maxBytes) {
            ReadResult result = readEntries(maxRange.shard(), position);
            for (DataEntry entry : result.entries()) {
                if (entry.position() < maxRange.end()) {
                    entries.add(entry);
                    byteCount += OffloadStore.getSizeInBytes(entry);
                }
            }
            position = Math.min(maxRange.end(), result.nextPosition());
        }
        SegmentRange segment = new SegmentRange(maxRange.shard(), maxRange.start(), position);
        store.writeSegment(segment, entries, retention);
        matchingSegments.add(segment);
        offloadedBytes.increment((double) byteCount);
        return position;
    }
}
