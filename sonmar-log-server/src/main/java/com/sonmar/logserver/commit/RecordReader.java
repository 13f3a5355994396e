package com.sonmar.logserver.commit;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.CutPositions;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.replication.EntryReader;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Serves committed records: of a sealed epoch from any node that has them, and of the open one from its leader or a current replica. */
public record RecordReader(EntryReader reader, CommitIndex index, Supplier<Shard<CommitLeader>> commitShard) {
    /** Bounds the time for which a reply occupies the receiver's event loop. */
    private static final int MAX_READ_BYTES = 256 << 10;

    public CompletableFuture<PeerProtocol.FollowReply> readRecords(PeerProtocol.Follow request) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(this::waitForRecords)
                .thenCompose(_ -> readCommitted(request.fromIndex()));
    }

    private CompletableFuture<Void> waitForRecords(PeerProtocol.Follow request) {
        Shard<CommitLeader> shard = commitShard.get();
        if (request.fromIndex() < shard.getRecord().epoch().startPosition()) {
            return CompletableFuture.completedFuture(null);
        }
        return shard.findLeader() instanceof Leader leader
                ? leader.getCommits().awaitCommitOrTimeout(request.fromIndex() + 1, request.maxWait())
                : index.awaitRecord(request.fromIndex(), request.maxWait());
    }

    private CompletableFuture<PeerProtocol.FollowReply> readCommitted(long fromIndex) {
        Shard<CommitLeader> shard = commitShard.get();
        ShardRecord record = shard.getRecord();
        if (fromIndex < record.trimPosition()) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("commit record %d is trimmed", fromIndex);
        }
        if (record.findSealedEpoch(fromIndex).orElse(null) instanceof SealedEpoch past) {
            return readRange(record, past.number(), fromIndex, past.endPosition());
        }
        long epoch = record.epoch().number();
        long endIndex = getCommittedEnd(shard);
        return fromIndex < endIndex
                ? readRange(record, epoch, fromIndex, endIndex)
                : CompletableFuture.completedFuture(new PeerProtocol.FollowReply(epoch, List.of(), true));
    }

    /** Returns an end up to which the entries of the epoch that this node takes for open are committed. */
    private long getCommittedEnd(Shard<CommitLeader> shard) {
        if (shard.findLeader() instanceof Leader leader) {
            return leader.getCommits().getCommittedEnd();
        }
        if (index.getLastEpoch() > shard.getRecord().epoch().number()) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "this node has no record of epoch %d of the commit shard", index.getLastEpoch());
        }
        return index.getRecordEnd();
    }

    private CompletableFuture<PeerProtocol.FollowReply> readRange(
            ShardRecord record, long epoch, long fromIndex, long endIndex) {
        EntryKey firstKey = new EntryKey(LogKind.ENTRIES, record.shard(), epoch, fromIndex);
        return reader.readRecords(firstKey, endIndex, MAX_READ_BYTES)
                .thenApply(entries -> new PeerProtocol.FollowReply(
                        epoch, entries, epoch == record.epoch().number() && fromIndex + entries.size() == endIndex));
    }

    /** A record's index and cut. */
    record IndexedCut(long recordIndex, CutPositions cut) {}

    /** Finds the first untrimmed, committed record that satisfies {@code isReached}, as all later ones do, on a node that has them all. */
    CompletableFuture<IndexedCut> findFirstRecord(Predicate<List<Long>> isReached) {
        return scanRecords(
                Math.max(
                        index.findSearchStart(isReached),
                        commitShard.get().getRecord().trimPosition()),
                isReached);
    }

    private CompletableFuture<IndexedCut> scanRecords(long fromIndex, Predicate<List<Long>> isReached) {
        return readRecords(new PeerProtocol.Follow(fromIndex, Duration.ZERO)).thenCompose(reply -> {
            if (reply.entries().isEmpty()) {
                throw SqlState.CANNOT_CONNECT_NOW.toException(
                        "no commit record before index %d reaches the requested positions", fromIndex);
            }
            long recordIndex = fromIndex;
            for (byte[] entry : reply.entries()) {
                CommitRecord record = CommitRecordCodec.decodeEntry(entry);
                if (isReached.test(record.positions())) {
                    return CompletableFuture.completedFuture(new IndexedCut(recordIndex, record.getCut()));
                }
                recordIndex++;
            }
            return scanRecords(recordIndex, isReached);
        });
    }
}
