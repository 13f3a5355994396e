package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.CheckpointCodec;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Trims a leader's shard in three steps: move the idempotency keys of what is trimmed to a key run, commit checkpoint
 * entries that repeat its sequence numbers and barrier version, and record the trim position. The space for the run was
 * reserved with each key and a checkpoint is small, so a full disk can be trimmed.
 */
final class Trimmer {
    private final ReplicationContext context;
    private final Leader leader;
    private final KeyRunWriter keyRunWriter;
    private final TreeSet<Long> checkpointPositions = new TreeSet<>();
    /** This leader's last checkpoint allows a trim up to here. */
    private long coveredPosition;

    private boolean isWritingCheckpoint;

    Trimmer(ReplicationContext context, Leader leader, KeyRunWriter keyRunWriter) {
        this.context = context;
        this.leader = leader;
        this.keyRunWriter = keyRunWriter;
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
        if (leader.getHistory().streamKeyedPositions(position).findAny().isPresent()) {
            keyRunWriter.startRun();
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "shard %d is writing the idempotency keys before position %d", record.shard(), position);
        }
        CompletableFuture<ClientProtocol.TrimReply> reply = new CompletableFuture<>();
        if (position <= coveredPosition) {
            proposeTrim(position, reply);
        } else {
            writeCheckpoint(position, reply);
        }
        return reply;
    }

    private void writeCheckpoint(long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        isWritingCheckpoint = true;
        List<WriteRecord> records = leader.getHistory().listSequenceRecords(position);
        appendPayloads(
                CheckpointCodec.encodePayloads(records, context.loop().getNanos())
                        .iterator(),
                position,
                reply);
    }

    /** Commits one payload at a time, so that clients' appends pass between them. */
    private void appendPayloads(
            Iterator<byte[]> payloads, long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        if (!leader.isServing()) {
            reply.completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                    "the epoch was sealed during the checkpoint for position %d", position));
        } else if (payloads.hasNext()) {
            checkpointPositions.add(leader.getAppendedEnd());
            leader.appendCheckpoint(payloads.next());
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
