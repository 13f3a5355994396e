package com.sonmar.logserver.commit;

import com.google.common.primitives.Longs;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.replication.CommitTracker;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.storage.PositionMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node knows from the committed records that its {@link CommitFollower} has read. It is confined to the event loop. */
public final class CommitIndex {
    /** A search for a cut reads at most this many records. */
    private static final int SAMPLE_INTERVAL = 256;

    private final EventLoop loop;
    private final CommitTracker recordTracker;
    private final List<CommitTracker> positionTrackers;
    private final NavigableMap<Long, long[]> sampledPositionsByIndex = new TreeMap<>();
    private List<PositionMap> positionMaps = List.of();
    private @Nullable CommitState state;
    private long recordEnd;
    private long lastEpoch;
    private boolean isCurrent;

    public CommitIndex(EventLoop loop, int dataShardCount) {
        this.loop = loop;
        recordTracker = new CommitTracker(loop, 0);
        positionTrackers = Stream.generate(() -> new CommitTracker(loop, 0))
                .limit(dataShardCount)
                .toList();
    }

    /** Returns null before the first record has been read. */
    public @Nullable CommitState findState() {
        return state;
    }

    /** It needs a state. */
    public PositionMap getPositionMap(int shard) {
        return positionMaps.get(shard);
    }

    /** Returns whether this node has reached the last committed record, and has been getting new ones since. */
    public boolean isCurrent() {
        return isCurrent;
    }

    long getRecordEnd() {
        return recordEnd;
    }

    /** Returns the epoch of the last record. */
    long getLastEpoch() {
        return lastEpoch;
    }

    /** Completes once {@code position} has a part, or after {@code maxWait}. It fails with SQLSTATE 57P03 unless the index is current. */
    public CompletableFuture<Void> awaitPosition(int shard, long position, Duration maxWait) {
        return awaitEntry(positionTrackers.get(shard), position, maxWait);
    }

    /** Is like {@link #awaitPosition}, for a record. */
    CompletableFuture<Void> awaitRecord(long recordIndex, Duration maxWait) {
        return awaitEntry(recordTracker, recordIndex, maxWait);
    }

    private CompletableFuture<Void> awaitEntry(CommitTracker tracker, long position, Duration maxWait) {
        return isCurrent || position < tracker.getCommittedEnd()
                ? tracker.awaitCommitOrTimeout(position + 1, maxWait)
                : CompletableFuture.failedFuture(createStaleError());
    }

    /** Makes waiting readers try another node. */
    void markStale() {
        if (isCurrent) {
            isCurrent = false;
            recordTracker.failWaiters(createStaleError());
            positionTrackers.forEach(tracker -> tracker.failWaiters(createStaleError()));
        }
    }

    public SonmarException createStaleError() {
        return SqlState.CANNOT_CONNECT_NOW.toException(
                "this log node lacks the commit records from index %d on", recordEnd);
    }

    /** Takes the commit shard's first untrimmed index. If this node has not reached it, it starts over there, and returns true. */
    boolean applyTrim(long firstIndex) {
        sampledPositionsByIndex.headMap(firstIndex).clear();
        if (recordEnd >= firstIndex) {
            return false;
        }
        recordEnd = firstIndex;
        state = null;
        positionMaps = List.of();
        markStale();
        return true;
    }

    /** Applies the records from {@link #getRecordEnd} on. */
    void applyRecords(PeerProtocol.FollowReply reply) {
        for (byte[] entry : reply.entries()) {
            applyRecord(CommitRecordCodec.decodeEntry(entry));
            lastEpoch = reply.epoch();
        }
        if (state != null) {
            isCurrent |= reply.isCurrent();
            for (int shard = 0; shard < positionMaps.size(); shard++) {
                positionTrackers.get(shard).advanceTo(positionMaps.get(shard).getEndPosition());
            }
            recordTracker.advanceTo(recordEnd);
        }
    }

    private void applyRecord(CommitRecord record) {
        if (state == null) {
            state = CommitState.ofAnchor(record, recordEnd, loop.getNanos());
            positionMaps = record.positions().stream().map(PositionMap::new).toList();
        } else {
            state.applyRecord(record, recordEnd, loop.getNanos());
            record.parts()
                    .forEach(part -> positionMaps.get(part.staged().shard()).addPart(part));
        }
        for (int shard : record.retention().floorsByShard().keySet()) {
            positionMaps.get(shard).discardBefore(state.getTrimPosition(shard), state.getFloor(shard));
        }
        if (recordEnd % SAMPLE_INTERVAL == 0) {
            sampledPositionsByIndex.put(recordEnd, Longs.toArray(record.positions()));
        }
        recordEnd++;
    }

    /** Returns an index before which no record satisfies {@code isReached}, which holds for all records from some one on. */
    long findSearchStart(Predicate<List<Long>> isReached) {
        long start = 0;
        long end = recordEnd;
        while (start < end) {
            long middle = start + (end - start) / 2;
            Map.Entry<Long, long[]> sample = sampledPositionsByIndex.floorEntry(middle);
            if (sample != null && isReached.test(Longs.asList(sample.getValue()))) {
                end = sample.getKey();
            } else {
                start = middle + 1;
            }
        }
        return Objects.requireNonNullElse(sampledPositionsByIndex.lowerKey(end), 0L);
    }
}
