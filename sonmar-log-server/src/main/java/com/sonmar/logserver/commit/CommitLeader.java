package com.sonmar.logserver.commit;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogSpace;
import com.sonmar.log.LogState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.LeaderRole;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.ReplicationContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The leader of the commit shard in one epoch. A reply that shows a record waits until that record has committed. */
public final class CommitLeader implements LeaderRole {
    private final ReplicationContext context;
    private final Leader leader;
    private final RecordReader reader;
    private final CommitState state;
    private final RecordWriter writer;
    private final CommitValidator validator;
    private final RecordTrimmer trimmer;
    private LogSpace space;

    CommitLeader(ReplicationContext context, Leader leader, RecordReader reader, CommitState state) {
        this.context = context;
        this.leader = leader;
        this.reader = reader;
        this.state = state;
        writer = new RecordWriter(context.loop(), leader, state);
        validator = new CommitValidator(context, leader, writer);
        trimmer = new RecordTrimmer(context.loop(), leader, writer, reader);
        space = estimateSpace();
    }

    private LogSpace estimateSpace() {
        return context.peers().estimateSpace(leader.getRecord().epoch().replicas());
    }

    /** Makes the trim positions at least {@code positions}. */
    void raiseTrimPositions(List<Long> positions) {
        if (!isAtLeast(state.getTrimPositions(), positions)) {
            writer.appendRetention(new CommitRecord.Retention(false, positions, Map.of(), List.of()));
        }
    }

    static boolean isAtLeast(List<Long> positions, List<Long> minPositions) {
        return IntStream.range(0, positions.size()).allMatch(shard -> positions.get(shard) >= minPositions.get(shard));
    }

    @Override
    public void runTick() {
        state.getProducers()
                .expireProducers(context.loop().getNanos()
                        - context.options().keys().retention().toNanos());
        validator.runTick();
        trimmer.runTick();
        space = estimateSpace();
    }

    /** {@code proposals} are the decoded ones of {@code request}. */
    public CompletableFuture<ClientProtocol.CommitReply> commit(
            ClientProtocol.Commit request, List<Proposal> proposals) {
        return validator.commit(request, proposals);
    }

    public ClientProtocol.LeaderConfirmation confirmCut(ClientProtocol.CutRequest request, long latestClientMicros) {
        return new ClientProtocol.LeaderConfirmation(
                leader.getRecord().epoch().number(),
                leader.getCommits().getCommittedEnd(),
                writer.getCommittedCut(),
                writer.findChangedSlots(request.previousRecordEnd()),
                space,
                latestClientMicros);
    }

    public CompletableFuture<Barrier> writeBarrier(Barrier barrier) {
        if (barrier.version() > state.getLastBarrier().version()) {
            writer.addBarrier(barrier);
        }
        return replyAfterCommit(state.getLastBarrier());
    }

    public CompletableFuture<ClientProtocol.KnownKeys> findOutcomes(ClientProtocol.FindOutcomes request) {
        return new OutcomeFinder(leader, writer)
                .findOutcomes(request.keys(), ClientProtocol.KnownKeys::new)
                .thenCompose(known -> known.outcomes().isEmpty()
                        ? CompletableFuture.completedFuture(known)
                        : replyAfterCommit(known));
    }

    public CompletableFuture<LogState> readState(ClientProtocol.ReadState request) {
        if (leader.getCommits().getCommittedEnd() < request.minRecordEnd()) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "this leader has not committed the records before index %d", request.minRecordEnd());
        }
        String name = request.registerName();
        // A further commit in the open record would make these positions no cut.
        writer.closeRecord();
        return replyAfterCommit(new LogState(
                state.getCut(),
                name == null
                        ? state.listRegisters(Long.MAX_VALUE)
                        : state.findRegister(name).stream().toList()));
    }

    public CompletableFuture<CutPositions> findCut(List<Long> minPositions) {
        List<Long> trimPositions = state.getTrimPositions();
        return writer.awaitCommit()
                .thenCompose(_ -> reader.findFirstRecord(
                        positions -> isAtLeast(positions, minPositions) && isAtLeast(positions, trimPositions)))
                .thenApply(RecordReader.IndexedCut::cut);
    }

    public CompletableFuture<ClientProtocol.Positions> trim(List<Long> positions) {
        List<Long> committedEnds = writer.getCommittedCut().positions();
        if (!isAtLeast(committedEnds, positions)) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "trim positions %s are past the committed ends %s", positions, committedEnds);
        }
        if (Proposal.sumPositions(positions) == 0) {
            // A mere read of the trim positions also works while no record can commit.
            return CompletableFuture.completedFuture(new ClientProtocol.Positions(state.getTrimPositions()));
        }
        raiseTrimPositions(positions);
        return replyAfterCommit(new ClientProtocol.Positions(state.getTrimPositions()));
    }

    public CompletableFuture<Boolean> raiseFloor(PeerProtocol.RaiseFloor request) {
        if (request.index() > state.getFloor(request.shard())) {
            writer.appendRetention(
                    new CommitRecord.Retention(false, List.of(), Map.of(request.shard(), request.index()), List.of()));
        }
        return replyAfterCommit(true);
    }

    private <T> CompletableFuture<T> replyAfterCommit(T reply) {
        return writer.awaitCommit().thenApply(_ -> reply);
    }
}
