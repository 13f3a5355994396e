package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.CheckpointCodec;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Trims a leader's shard in two steps: commit checkpoint entries that repeat the write records and the barrier version
 * of what is trimmed, then record the trim position. The untrimmed entries thus always determine a leader's state.
 */
final class Trimmer {
    private final ReplicationContext context;
    private final Leader leader;
    private final TreeSet<Long> checkpointPositions = new TreeSet<>();
    /** This leader's last checkpoint allows a trim up to here. */
    private long coveredPosition;

    private boolean isWritingCheckpoint;

    Trimmer(ReplicationContext context, Leader leader) {
        this.context = context;
        this.leader = leader;
    }

    CompletableFuture<ClientProtocol.TrimReply> trim(long position) {
        ShardRecord record = leader.getRecord();
        long committedEnd = leader.getCommits().getCommittedEnd();
        if (position > committedEnd) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "trim position %d is past the committed end %d", position, committedEnd);
        }
        checkpointPositions.headSet(record.trimPosition()).clear();
        // Trimming nothing but checkpoints would write new ones, and an idle log would never stop growing.
        if (position - record.trimPosition()
                <= checkpointPositions.headSet(position).size()) {
            return CompletableFuture.completedFuture(new ClientProtocol.TrimReply(record.trimPosition()));
        }
        if (isWritingCheckpoint) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("shard %d is writing a checkpoint", record.shard());
        }
        CompletableFuture<ClientProtocol.TrimReply> reply = new CompletableFuture<>();
        if (position <= coveredPosition) {
            proposeTrim(position, reply);
        } else {
            writeCheckpoint(position, reply);
        }
        return reply;
    }

    /** An hour of idempotency keys can be millions of records, so they are sorted and encoded off the event loop. */
    private void writeCheckpoint(long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        isWritingCheckpoint = true;
        Stream<WriteRecord> records = leader.getHistory().copyRecords(position);
        long nowNanos = context.loop().getNanos();
        context.loop()
                .handleResult(
                        CompletableFuture.supplyAsync(
                                () -> CheckpointCodec.encodePayloads(removeDuplicates(records), nowNanos),
                                context.backgroundExecutor()),
                        payloads -> appendPayloads(payloads.iterator(), position, reply),
                        failure -> {
                            throw failure;
                        });
    }

    private static List<WriteRecord> removeDuplicates(Stream<WriteRecord> records) {
        Map<Long, WriteRecord> recordsByPosition = new TreeMap<>();
        records.forEach(record -> recordsByPosition.put(record.position(), record));
        return List.copyOf(recordsByPosition.values());
    }

    /** Commits one payload at a time, so that clients' appends pass between them. */
    private void appendPayloads(
            Iterator<byte[]> payloads, long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        if (!leader.isServing()) {
            reply.completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                    "the epoch was sealed during the checkpoint for position %d", position));
        } else if (payloads.hasNext()) {
            long barrierVersion = leader.getHistory().getBarrierVersion(leader.getAppendedEnd());
            EntryHeader header = new EntryHeader(EntryHeader.Kind.CHECKPOINT, 0, barrierVersion, 0, null);
            checkpointPositions.add(leader.getAppendedEnd());
            leader.appendEntry(EntryCodec.encode(header, payloads.next()));
            context.loop()
                    .handleResult(
                            leader.getCommits().awaitCommit(leader.getAppendedEnd()),
                            _ -> appendPayloads(payloads, position, reply),
                            reply::completeExceptionally);
        } else {
            isWritingCheckpoint = false;
            coveredPosition = position;
            proposeTrim(position, reply);
        }
    }

    /** The leader's record has no claim, so the compare-and-set fails once a seal has begun. */
    private void proposeTrim(long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        ShardRecord record = leader.getRecord();
        context.directory().propose(record.withTrimPosition(Math.max(position, record.trimPosition())), () -> {
            if (leader.getRecord().trimPosition() >= position) {
                reply.complete(new ClientProtocol.TrimReply(leader.getRecord().trimPosition()));
            } else {
                reply.completeExceptionally(
                        SqlState.CANNOT_CONNECT_NOW.toException("trim position %d could not be recorded", position));
            }
        });
    }
}
