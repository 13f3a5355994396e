package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends one encoded entry. It fails with SQLSTATE 40003 if the outcome is unknown. */
final class AppendCall extends ShardCall<ClientProtocol.AppendReply, ClientProtocol.AppendReply> {
    private final byte[] entry;
    private final long minPosition;
    private final long[] keyHashes;
    private final @Nullable Long unchangedSincePosition;
    private final @Nullable KeyReservation reservation;

    /** The newest epoch in which an attempt may have been written, or 0. */
    private long unknownOutcomeEpoch;

    /** The leaders of those attempts. */
    private final List<Replica> unknownOutcomeLeaders = new ArrayList<>(0);

    private List<Replica> attemptReplicas = List.of();

    AppendCall(
            ClientContext context,
            int shard,
            byte[] entry,
            long minPosition,
            long[] keyHashes,
            @Nullable Long unchangedSincePosition,
            @Nullable KeyReservation reservation) {
        super(context, shard);
        this.reservation = reservation;
        this.entry = entry;
        this.minPosition = minPosition;
        this.keyHashes = keyHashes;
        this.unchangedSincePosition = unchangedSincePosition;
    }

    @Override
    CompletableFuture<ClientProtocol.AppendReply> sendAttempt(ShardRecord record) {
        Epoch epoch = record.epoch();
        attemptReplicas = epoch.replicas();
        var request = new ClientProtocol.Append(
                shard, epoch.number(), entry, minPosition, keyHashes, unchangedSincePosition, reservation);
        return context.rpc().call(epoch.getLeader().address(), ClientProtocol.APPEND, request, ATTEMPT_TIMEOUT);
    }

    @Override
    void onReply(ClientProtocol.AppendReply reply) {
        if (reply instanceof ClientProtocol.AppendRefused refusal && !isFinal(refusal.reason())) {
            failAsUnknown(refusal.message());
        } else {
            result.complete(reply);
        }
    }

    /**
     * A leader refuses only what is not in its log, which rules out an attempt in an earlier epoch if that epoch's leader took
     * part in the seal. Otherwise the entry may be on that leader's disk, from which a restore commits it if no disk records
     * the seal. Such an attempt, and a delayed one in the same epoch, is ruled out only by a reason that cannot cease to hold.
     */
    private boolean isFinal(RefusalReason reason) {
        return (unknownOutcomeEpoch < getAttemptEpoch() && attemptReplicas.containsAll(unknownOutcomeLeaders))
                || reason == RefusalReason.STALE_CATALOG
                || reason == RefusalReason.CONFLICT;
    }

    @Override
    void onUnknownOutcome() {
        unknownOutcomeEpoch = getAttemptEpoch();
        unknownOutcomeLeaders.add(attemptReplicas.getFirst());
    }

    @Override
    void onAbort(String message) {
        if (unknownOutcomeEpoch == 0) {
            result.complete(new ClientProtocol.AppendRefused(RefusalReason.UNAVAILABLE, message));
        } else {
            failAsUnknown(message);
        }
    }

    private void failAsUnknown(String message) {
        result.completeExceptionally(new SonmarException(SqlState.STATEMENT_COMPLETION_UNKNOWN, message));
    }
}
