package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.ShardRecord;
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

    /** The oldest such epoch. */
    private long firstUnknownOutcomeEpoch = Long.MAX_VALUE;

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
        var request = new ClientProtocol.Append(
                shard,
                epoch.number(),
                entry,
                minPosition,
                keyHashes,
                unchangedSincePosition,
                reservation,
                hasEarlierEpochAttempt());
        return context.rpc().call(epoch.getLeader().address(), ClientProtocol.APPEND, request, ATTEMPT_TIMEOUT);
    }

    @Override
    void onReply(ClientProtocol.AppendReply reply) {
        if (reply instanceof ClientProtocol.AppendRefused refusal && !isFinal(refusal)) {
            failAsUnknown(refusal.message());
        } else {
            result.complete(reply);
        }
    }

    /**
     * A leader refuses only what is not in its log. An attempt in an earlier epoch may still be on a disk, from which a restore
     * commits it unless the disks show the seal. A delayed attempt in the same epoch is ruled out only by a reason that cannot
     * cease to hold.
     */
    private boolean isFinal(ClientProtocol.AppendRefused refusal) {
        return (!hasEarlierEpochAttempt() || refusal.isEpochStored())
                && (unknownOutcomeEpoch < getAttemptEpoch()
                        || refusal.reason() == RefusalReason.STALE_CATALOG
                        || refusal.reason() == RefusalReason.CONFLICT);
    }

    private boolean hasEarlierEpochAttempt() {
        return firstUnknownOutcomeEpoch < getAttemptEpoch();
    }

    @Override
    void onUnknownOutcome() {
        unknownOutcomeEpoch = getAttemptEpoch();
        firstUnknownOutcomeEpoch = Math.min(firstUnknownOutcomeEpoch, unknownOutcomeEpoch);
    }

    @Override
    void onAbort(String message) {
        if (unknownOutcomeEpoch == 0) {
            result.complete(new ClientProtocol.AppendRefused(RefusalReason.UNAVAILABLE, message, false));
        } else {
            failAsUnknown(message);
        }
    }

    private void failAsUnknown(String message) {
        result.completeExceptionally(new SonmarException(SqlState.STATEMENT_COMPLETION_UNKNOWN, message));
    }
}
