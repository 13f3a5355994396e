package com.sonmar.logserver.commit;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogRegister;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.Proposal;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects a leader's accepted commits in an open record, and appends that when the loop's current tasks have ended. */
final class RecordWriter {
    /** With this many records uncommitted, the open one collects further commits until the oldest has committed. */
    private static final int MAX_UNCOMMITTED_COUNT = 4;

    private static final int MAX_RECORD_BYTES = 256 << 10;

    private final EventLoop loop;
    private final Leader leader;

    /** It includes the open record. */
    private final CommitState state;

    private final TableEnds tableEnds;

    /** Those of the last committed record and all appended ones after it. */
    private final Deque<CutPositions> cuts = new ArrayDeque<>();

    private @Nullable OpenRecord openRecord;

    private static final class OpenRecord {
        final List<CommitRecord.Part> parts = new ArrayList<>();
        final Map<WriteId.Keyed, CommitRecord.KeyOutcome> outcomes = new LinkedHashMap<>();
        final List<WriteId.Sequenced> writeIds = new ArrayList<>();
        final List<LogRegister> registers = new ArrayList<>();
        final List<Barrier> barriers = new ArrayList<>();
        CommitRecord.Retention retention = CommitRecord.Retention.NONE;
        long byteCount;
    }

    /** {@code state} is that of all entries of {@code leader}, which are committed. */
    RecordWriter(EventLoop loop, Leader leader, CommitState state) {
        this.loop = loop;
        this.leader = leader;
        this.state = state;
        tableEnds = new TableEnds(leader.getAppendedEnd());
        cuts.add(state.getCut());
    }

    CommitState getState() {
        return state;
    }

    /** Returns the index after the last record, including the open one. */
    long getRecordEnd() {
        return leader.getAppendedEnd() + (openRecord == null ? 0 : 1);
    }

    CutPositions getCommittedCut() {
        while (cuts.size() > leader.getAppendedEnd() - leader.getCommits().getCommittedEnd() + 1) {
            cuts.removeFirst();
        }
        return cuts.getFirst();
    }

    long findChangedSlots(long recordIndex) {
        return tableEnds.findChangedSlots(recordIndex);
    }

    /** Completes once every cut includes all that {@link #getState} shows now. */
    CompletableFuture<Void> awaitCommit() {
        return leader.isServing()
                ? leader.getCommits().awaitCommit(getRecordEnd())
                : CompletableFuture.failedFuture(SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                        "epoch %d of the commit shard was sealed before the request completed",
                        leader.getRecord().epoch().number()));
    }

    /** Searches the open record and the keys that are not in key runs. */
    CommitRecord.@Nullable KeyOutcome findRecentOutcome(WriteId.Keyed key) {
        if (leader.getHistory().findRecord(key) instanceof WriteRecord stored) {
            return new CommitRecord.KeyOutcome(key, stored.registration());
        }
        return openRecord == null ? null : openRecord.outcomes.get(key);
    }

    void addCommit(WriteId.Sequenced id, Proposal proposal, int byteCount) {
        OpenRecord record = ensureOpenRecord();
        if (proposal.barrier() != null) {
            record.barriers.add(proposal.barrier());
            state.setLastBarrier(proposal.barrier());
        }
        long catalogVersion = getPartVersion(proposal);
        for (StagedPart part : proposal.parts()) {
            record.parts.add(new CommitRecord.Part(part, catalogVersion));
            state.addPart(part);
            tableEnds.addPart(leader.getAppendedEnd(), part.tableId());
        }
        proposal.outcomes().forEach(outcome -> record.outcomes.put(outcome.key(), outcome));
        record.writeIds.add(id);
        state.getProducers().addCommit(id, loop.getNanos());
        proposal.registers().forEach(register -> putRegister(record, register));
        addBytes(record, byteCount);
    }

    private static long getPartVersion(Proposal proposal) {
        return proposal.barrier() == null
                ? proposal.contentVersion()
                : proposal.barrier().version();
    }

    void addBarrier(Barrier barrier) {
        OpenRecord record = ensureOpenRecord();
        record.barriers.add(barrier);
        state.setLastBarrier(barrier);
        addBytes(record, barrier.payload().length);
    }

    void repeatRegister(LogRegister register) {
        OpenRecord record = ensureOpenRecord();
        putRegister(record, register);
        addBytes(record, register.name().length() + requireNonNull(register.value()).length);
    }

    /** Ends the open record, which may be empty, with {@code retention}. */
    void appendRetention(CommitRecord.Retention retention) {
        OpenRecord record = ensureOpenRecord();
        record.retention = retention;
        state.applyRetention(retention, loop.getNanos());
        appendRecord(record);
    }

    void closeRecord() {
        if (openRecord != null) {
            appendRecord(openRecord);
        }
    }

    private void putRegister(OpenRecord record, LogRegister register) {
        record.registers.add(register);
        state.putRegister(register, leader.getAppendedEnd());
    }

    private void addBytes(OpenRecord record, long byteCount) {
        record.byteCount += byteCount;
        if (record.byteCount >= MAX_RECORD_BYTES) {
            appendRecord(record);
        }
    }

    private OpenRecord ensureOpenRecord() {
        if (openRecord != null) {
            return openRecord;
        }
        OpenRecord record = new OpenRecord();
        openRecord = record;
        loop.handleResult(
                leader.getCommits().awaitCommit(leader.getAppendedEnd() - MAX_UNCOMMITTED_COUNT + 1),
                _ -> appendRecord(record),
                _ -> {});
        return record;
    }

    private void appendRecord(OpenRecord record) {
        if (record != openRecord || !leader.isServing()) {
            return;
        }
        openRecord = null;
        CutPositions cut = state.getCut();
        cuts.add(cut);
        var _ = leader.appendEntry(CommitRecordCodec.encodeEntry(new CommitRecord(
                cut.positions(),
                state.getLastBarrier(),
                record.parts,
                List.copyOf(record.outcomes.values()),
                record.writeIds,
                record.registers,
                record.barriers,
                record.retention)));
    }
}
