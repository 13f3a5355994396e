package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.CheckpointCodec;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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
            return CompletableFuture.completedFuture(new ClientProtocol.TrimReply());
        }
        if (position > coveredPosition) {
            appendCheckpoint(position);
        }
        CompletableFuture<ClientProtocol.TrimReply> reply = new CompletableFuture<>();
        context.loop()
                .handleResult(
                        leader.getCommits().awaitCommit(checkpointPositions.last() + 1),
                        _ -> proposeTrim(position, reply),
                        reply::completeExceptionally);
        return reply;
    }

    private void appendCheckpoint(long position) {
        ChainHistory history = leader.getHistory();
        long barrierVersion = history.getBarrierVersion(leader.getAppendedEnd());
        EntryHeader header = new EntryHeader(EntryHeader.Kind.CHECKPOINT, 0, barrierVersion, 0, null);
        for (byte[] payload : CheckpointCodec.encodePayloads(
                history.listRecords(position), context.loop().getNanos())) {
            checkpointPositions.add(leader.getAppendedEnd());
            leader.appendEntry(EntryCodec.encode(header, payload));
        }
        coveredPosition = position;
    }

    /** The leader's record has no claim, so the compare-and-set fails once a seal has begun. */
    private void proposeTrim(long position, CompletableFuture<ClientProtocol.TrimReply> reply) {
        ShardRecord record = leader.getRecord();
        context.directory().propose(record.withTrimPosition(Math.max(position, record.trimPosition())), () -> {
            if (leader.getRecord().trimPosition() >= position) {
                reply.complete(new ClientProtocol.TrimReply());
            } else {
                reply.completeExceptionally(
                        SqlState.CANNOT_CONNECT_NOW.toException("trim position %d could not be recorded", position));
            }
        });
    }
}
