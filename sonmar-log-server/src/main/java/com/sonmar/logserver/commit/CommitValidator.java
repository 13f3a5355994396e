package com.sonmar.logserver.commit;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.LogRegister;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ClientProtocol.Refusal;
import com.sonmar.log.protocol.ClientProtocol.Rejection;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.replication.KeyOptions;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.ReplicationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Accepts or rejects the commits of one epoch. It tests, in this order: the write ID, the idempotency keys, the content version, the
 * registers, the floors, the conditions and the capacity. All tests see the commits that are accepted but not yet replicated.
 */
final class CommitValidator {
    private final ReplicationContext context;
    private final Leader leader;
    private final RecordWriter writer;
    private final CommitState state;
    private final OutcomeFinder outcomeFinder;
    private final ConflictWindow conflicts;
    private final KeyQueue keyQueue;

    /** A refusal's reason may cease to hold before a delayed attempt of the same sequence arrives. */
    private final Map<Long, NavigableMap<Long, Refusal>> refusalsByProducer = new HashMap<>();

    private @Nullable Refusal newKeyRefusal;

    /** The state of one call. */
    private static final class Call {

        final @Nullable SonmarException capacityFailure;
        final Map<Long, Rejection> rejectionsBySequence = new HashMap<>();

        /** Whether the reply depends on records that may be uncommitted. */
        boolean mustAwaitCommit;

        Call(@Nullable SonmarException capacityFailure) {
            this.capacityFailure = capacityFailure;
        }
    }

    private record Candidate(Call call, ClientProtocol.Attempt attempt, WriteId.Sequenced id, Proposal proposal) {}

    CommitValidator(ReplicationContext context, Leader leader, RecordWriter writer) {
        this.context = context;
        this.leader = leader;
        this.writer = writer;
        state = writer.getState();
        outcomeFinder = new OutcomeFinder(leader, writer);
        conflicts = new ConflictWindow(state.getPositionSum(), context.options().maxConflictHashCount());
        keyQueue = new KeyQueue(context.loop());
    }

    void runTick() {
        newKeyRefusal = findNewKeyRefusal();
    }

    /** {@code proposals} are the decoded ones of {@code request}. */
    CompletableFuture<ClientProtocol.CommitReply> commit(ClientProtocol.Commit request, List<Proposal> proposals) {
        forgetAbandonedSequences(request.producerId(), request.firstPendingSequence());
        int byteCount = 0;
        for (ClientProtocol.Attempt attempt : request.attempts()) {
            byteCount += attempt.proposal().length;
        }
        Call call = new Call(leader.findCapacityFailure(byteCount));
        List<CompletableFuture<?>> pendingDecisions = new ArrayList<>();
        for (int index = 0; index < proposals.size(); index++) {
            ClientProtocol.Attempt attempt = request.attempts().get(index);
            var id = new WriteId.Sequenced(request.producerId(), attempt.sequence(), request.firstPendingSequence());
            Candidate candidate = new Candidate(call, attempt, id, proposals.get(index));
            if (keyQueue.tryPass(candidate.proposal())) {
                pendingDecisions.add(searchKeysAndDecide(candidate, true));
            } else if (proposals.size() == 1) {
                pendingDecisions.add(keyQueue.runInOrder(
                        id.producerId(),
                        candidate.proposal(),
                        mayReserve -> searchKeysAndDecide(candidate, mayReserve)));
            } else {
                call.rejectionsBySequence.put(id.sequence(), new ClientProtocol.ReservedKeys());
            }
        }
        pendingDecisions.removeIf(CompletableFuture::isDone);
        return CompletableFuture.allOf(pendingDecisions.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ ->
                        call.mustAwaitCommit ? writer.awaitCommit() : CompletableFuture.<Void>completedFuture(null))
                .thenApply(_ -> new ClientProtocol.CommitReply(
                        call.rejectionsBySequence,
                        writer.getCommittedCut().positions(),
                        leader.getCommits().getCommittedEnd()
                                > leader.getRecord().epoch().startPosition()));
    }

    private void forgetAbandonedSequences(long producerId, long firstPendingSequence) {
        state.getProducers()
                .abandonSequences(
                        producerId, firstPendingSequence, context.loop().getNanos());
        refusalsByProducer.computeIfPresent(producerId, (_, refusals) -> {
            refusals.headMap(firstPendingSequence).clear();
            return refusals.isEmpty() ? null : refusals;
        });
    }

    /** The future never fails. */
    private CompletableFuture<Void> searchKeysAndDecide(Candidate candidate, boolean mayReserve) {
        List<WriteId.Keyed> keys = Lists.transform(candidate.proposal().outcomes(), CommitRecord.KeyOutcome::key);
        return outcomeFinder
                .findOutcomes(keys, knownOutcomes -> decideCommit(candidate, knownOutcomes, mayReserve))
                .exceptionally(failure -> Optional.of(toPostponement(failure)))
                .thenAccept(decision -> decision.ifPresent(rejection -> rejectCommit(candidate, rejection)));
    }

    /** Only an unreadable key block fails a search. Any other failure is a broken invariant, which stops the node. */
    private Rejection toPostponement(Throwable failure) {
        SonmarException cause = SonmarException.from(failure);
        if (cause.getState() != SqlState.CANNOT_CONNECT_NOW) {
            context.loop().execute(() -> {
                throw cause;
            });
        }
        return new ClientProtocol.Postponement(cause.getMessage());
    }

    private Optional<Rejection> decideCommit(
            Candidate candidate, List<CommitRecord.KeyOutcome> knownOutcomes, boolean mayReserve) {
        WriteId.Sequenced id = candidate.id();
        Proposal proposal = candidate.proposal();
        if (!leader.isServing()) {
            return Optional.of(new ClientProtocol.Postponement("the epoch was sealed while the commit waited"));
        }
        if (state.getProducers().isAbandoned(id)) {
            return Optional.of(new ClientProtocol.Postponement("the producer has abandoned " + id));
        }
        if (state.getProducers().isCommitted(id)) {
            candidate.call().mustAwaitCommit = true;
            return Optional.empty();
        }
        Rejection rejection = findEarlierRefusal(id);
        if (rejection == null) {
            rejection = knownOutcomes.isEmpty()
                    ? findRejection(candidate, mayReserve)
                    : new ClientProtocol.KnownKeys(knownOutcomes);
        }
        if (rejection instanceof Refusal refusal) {
            refusalsByProducer
                    .computeIfAbsent(id.producerId(), _ -> new TreeMap<>())
                    .put(id.sequence(), refusal);
        } else if (rejection == null) {
            writer.addCommit(id, proposal, candidate.attempt().proposal().length);
            proposal.writtenKeys().forEach(keys -> conflicts.addWrite(keys, state.getPositionSum()));
            candidate.call().mustAwaitCommit = true;
        }
        return Optional.ofNullable(rejection);
    }

    private @Nullable Refusal findEarlierRefusal(WriteId.Sequenced id) {
        return refusalsByProducer
                .getOrDefault(id.producerId(), Collections.emptyNavigableMap())
                .get(id.sequence());
    }

    private void rejectCommit(Candidate candidate, Rejection rejection) {
        Call call = candidate.call();
        call.rejectionsBySequence.put(candidate.id().sequence(), rejection);
        call.mustAwaitCommit |= dependsOnRecords(rejection);
        if (rejection instanceof Refusal
                && candidate.attempt().hasEarlierEpochAttempt()
                && leader.isServing()
                && leader.hasWritableQuorum(_ -> true)) {
            // The epoch's first record shows on two disks that the earlier attempt is void.
            if (writer.getRecordEnd() == leader.getRecord().epoch().startPosition()) {
                writer.appendRetention(CommitRecord.Retention.NONE);
            }
            call.mustAwaitCommit = true;
        }
    }

    /** The caller then continues on a fresh cut, which has to include the cause. */
    private static boolean dependsOnRecords(Rejection rejection) {
        return rejection instanceof ClientProtocol.KnownKeys
                || (rejection instanceof Refusal refusal && refusal.reason() != RefusalReason.DISK_FULL);
    }

    private @Nullable Rejection findRejection(Candidate candidate, boolean mayReserve) {
        Proposal proposal = candidate.proposal();
        if (hasStaleVersion(proposal)) {
            return new Refusal(
                    RefusalReason.STALE_CATALOG,
                    "catalog version " + proposal.contentVersion() + " precedes the barrier of version "
                            + state.getLastBarrier().version());
        }
        if (precedesItsBarrier(proposal)) {
            return new Refusal(
                    RefusalReason.STALE_CATALOG,
                    "the barrier of catalog version " + proposal.contentVersion() + " is not in the log");
        }
        for (LogRegister register : proposal.registers()) {
            if (isStale(register)) {
                return new Refusal(
                        RefusalReason.STALE_REGISTER,
                        "register " + register.name() + " does not have version " + (register.version() - 1));
            }
        }
        for (StagedPart part : proposal.parts()) {
            if (isExpired(part)) {
                return new Refusal(
                        RefusalReason.EXPIRED_PARTS, part + " is below the floor " + state.getFloor(part.shard()));
            }
        }
        for (Proposal.Condition condition : proposal.conditions()) {
            if (conflicts.hasConflict(condition)) {
                if (mayReserve && proposal.reservation() != null) {
                    keyQueue.reserveKeys(
                            candidate.id().producerId(),
                            Lists.transform(proposal.conditions(), Proposal.Condition::keys),
                            proposal.reservation());
                }
                return new Refusal(
                        RefusalReason.CONFLICT,
                        "a key of table " + condition.keys().tableId() + " may have changed since the commit's cut");
            }
        }
        return findCapacityRejection(candidate);
    }

    private boolean hasStaleVersion(Proposal proposal) {
        long barrierVersion = state.getLastBarrier().version();
        return proposal.contentVersion() < barrierVersion
                || (proposal.barrier() != null && proposal.barrier().version() <= barrierVersion);
    }

    /** Until that barrier, other gateways still read and commit under the last barrier's version. */
    private boolean precedesItsBarrier(Proposal proposal) {
        return proposal.contentVersion() > state.getLastBarrier().version();
    }

    private boolean isStale(LogRegister register) {
        return state.findRegister(register.name()).map(LogRegister::version).orElse(0L) != register.version() - 1;
    }

    private boolean isExpired(StagedPart part) {
        return part.index() < state.getFloor(part.shard());
    }

    /** A barrier is exempt, because dropping or truncating a table is a way to free a full disk. */
    private @Nullable Rejection findCapacityRejection(Candidate candidate) {
        SonmarException failure = candidate.call().capacityFailure;
        if (candidate.proposal().barrier() != null) {
            return null;
        }
        if (failure != null) {
            return failure.getState() == SqlState.DISK_FULL
                    ? new Refusal(RefusalReason.DISK_FULL, failure.getMessage())
                    : new ClientProtocol.Postponement(failure.getMessage());
        }
        return candidate.proposal().outcomes().isEmpty() ? null : newKeyRefusal;
    }

    /** No trim frees a key before it expires, so keys have limits that leave room for the writes without one. */
    private @Nullable Refusal findNewKeyRefusal() {
        KeyOptions options = context.options().keys();
        if (context.store().getHeapBytes() >= options.maxHeapBytes()) {
            return new Refusal(
                    RefusalReason.UNAVAILABLE,
                    "idempotency keys and untrimmed entries fill their limit of " + options.maxHeapBytes()
                            + " bytes of heap");
        }
        if (leader.hasWritableQuorum(_ -> true) && !leader.hasWritableQuorum(context.peers()::mayHaveRoomForKeys)) {
            return new Refusal(
                    RefusalReason.DISK_FULL,
                    "idempotency keys fill their limit, half of the log's disks; writes with a new key fail until"
                            + " old keys expire after log.idempotency-retention");
        }
        return null;
    }
}
