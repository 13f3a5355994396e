package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.rpc.NodeAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Commits requests at most once, with one call for all that are waiting. Each has a sequence, by which leaders detect its retries. */
final class CommitSender {
    private final ClientContext context;
    private final long producerId;
    private final CallBatcher<Destination, ClientProtocol.Attempt, ClientProtocol.CommitReply> batcher;

    /** In ascending order. */
    private final LinkedHashSet<Long> pendingSequences = new LinkedHashSet<>();

    private long nextSequence;

    private record Destination(NodeAddress address, long epoch) {}

    CommitSender(ClientContext context, long producerId) {
        this.context = context;
        this.producerId = producerId;
        batcher = new CallBatcher<>(context.loop(), this::sendAttempts);
    }

    /** It is thread-safe. */
    CompletableFuture<CommitResult> commit(CommitRequest request) {
        request.parts().forEach(part -> Objects.checkIndex(part.shard(), context.getCommitShard()));
        byte[] proposal = Proposal.ofRequest(request).encodeWithin(LogClient.MAX_PAYLOAD_BYTES);
        if (proposal.length > LogClient.MAX_PAYLOAD_BYTES) {
            return CompletableFuture.completedFuture(new CommitResult.Refused(
                    RefusalReason.TOO_LARGE,
                    "a commit request of " + proposal.length + " bytes exceeds the limit of "
                            + LogClient.MAX_PAYLOAD_BYTES));
        }
        return new CommitCall(request.outcomesByKey().keySet(), proposal).start(context.requestTimeout());
    }

    /** Returns the outcomes of those {@code idempotencyKeys} that {@code knownKeys} has. */
    static Map<String, byte[]> selectOutcomes(Collection<String> idempotencyKeys, ClientProtocol.KnownKeys knownKeys) {
        Map<WriteId.Keyed, byte[]> outcomesById = new HashMap<>();
        knownKeys.outcomes().forEach(known -> outcomesById.put(known.key(), known.outcome()));
        Map<String, byte[]> outcomesByKey = new LinkedHashMap<>();
        for (String key : idempotencyKeys) {
            if (outcomesById.get(WriteId.Keyed.ofKey(key)) instanceof byte[] outcome) {
                outcomesByKey.put(key, outcome);
            }
        }
        return outcomesByKey;
    }

    private CompletableFuture<List<ClientProtocol.CommitReply>> sendAttempts(
            Destination destination, List<ClientProtocol.Attempt> attempts) {
        long firstPendingSequence = pendingSequences.isEmpty() ? nextSequence : pendingSequences.getFirst();
        var request = new ClientProtocol.Commit(
                destination.epoch(), producerId, firstPendingSequence, context.getTimeMicros(), attempts);
        return context.rpc()
                .call(destination.address(), ClientProtocol.COMMIT, request, ShardCall.ATTEMPT_TIMEOUT)
                .thenApply(reply -> Collections.nCopies(attempts.size(), reply));
    }

    private final class CommitCall extends ShardCall<ClientProtocol.CommitReply, CommitResult> {
        private final Set<String> idempotencyKeys;
        private final byte[] proposal;
        private long sequence;
        private boolean needsOwnCall;

        /** The oldest epoch in which an attempt may have been written. */
        private long firstUnknownOutcomeEpoch = Long.MAX_VALUE;

        CommitCall(Set<String> idempotencyKeys, byte[] proposal) {
            super(CommitSender.this.context, CommitSender.this.context.getCommitShard());
            this.idempotencyKeys = idempotencyKeys;
            this.proposal = proposal;
        }

        @Override
        void startOnLoop(Duration timeout) {
            sequence = nextSequence++;
            pendingSequences.add(sequence);
            super.startOnLoop(timeout);
        }

        @Override
        void onCompletion() {
            pendingSequences.remove(sequence);
        }

        @Override
        CompletableFuture<ClientProtocol.CommitReply> sendAttempt(ShardRecord record) {
            Destination destination = new Destination(
                    record.epoch().getLeader().address(), record.epoch().number());
            var attempt = new ClientProtocol.Attempt(sequence, hasEarlierEpochAttempt(), proposal);
            return needsOwnCall
                    ? batcher.sendAlone(destination, attempt)
                    : batcher.submitItem(destination, attempt, proposal.length);
        }

        @Override
        void onReply(ClientProtocol.CommitReply reply) {
            switch (reply.rejectionsBySequence().get(sequence)) {
                case null -> {
                    context.raiseCommittedEnds(reply.positions());
                    result.complete(new CommitResult.Committed(reply.positions()));
                }
                case ClientProtocol.KnownKeys knownKeys ->
                    result.complete(new CommitResult.Duplicate(selectOutcomes(idempotencyKeys, knownKeys)));
                // An attempt in an earlier epoch may be on a disk, from which a restore commits it unless the disks
                // show the seal.
                case ClientProtocol.Refusal refusal ->
                    result.complete(
                            hasEarlierEpochAttempt() && !reply.isEpochStored()
                                    ? new CommitResult.Unknown(refusal.message())
                                    : new CommitResult.Refused(refusal.reason(), refusal.message()));
                case ClientProtocol.Postponement postponement ->
                    onFailure(new SonmarException(SqlState.CANNOT_CONNECT_NOW, postponement.message()));
                case ClientProtocol.ReservedKeys _ -> {
                    needsOwnCall = true;
                    startAttempt();
                }
            }
        }

        private boolean hasEarlierEpochAttempt() {
            return firstUnknownOutcomeEpoch < getAttemptEpoch();
        }

        @Override
        void onUnknownOutcome() {
            firstUnknownOutcomeEpoch = Math.min(firstUnknownOutcomeEpoch, getAttemptEpoch());
        }

        @Override
        void onAbort(String message) {
            result.complete(
                    firstUnknownOutcomeEpoch == Long.MAX_VALUE
                            ? new CommitResult.Refused(RefusalReason.UNAVAILABLE, message)
                            : new CommitResult.Unknown(message));
        }
    }
}
