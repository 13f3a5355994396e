package com.sonmar.logserver.staging;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.commit.CommitIndex;
import com.sonmar.logserver.commit.CommitState;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.storage.CheckpointCodec;
import com.sonmar.logserver.storage.WriteRecord;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Trims a leader's data shard. It has the commit shard raise the shard's floor, waits until this node has indexed that record, and then
 * trims up to the floor, but not past a part of an untrimmed position. The floor passes a part that no record lists only after the
 * staging timeout, or on a full disk.
 */
public final class PartTrimmer {
    /** How often the floor is recomputed while the trim position stays the same. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private static final EntryHeader CHECKPOINT_HEADER = new EntryHeader(EntryHeader.Kind.CHECKPOINT, 0, 0, 0, null);

    private final ReplicationContext context;
    private final CommitIndex index;
    private final Leader leader;
    private final int shard;
    private final PartAges partAges;

    /** By staging index, when a commit that is still running has last asked to keep the parts from there on. */
    private final NavigableMap<Long, Long> retentionNanosByIndex = new TreeMap<>();

    private long checkedTrimPosition = -1;
    private long checkNanos;
    private long targetFloor;
    private boolean isRaisingFloor;
    private boolean isDiskFull;

    /** The staging indexes of this leader's last checkpoint. */
    private long checkpointStart = -1;

    private long checkpointEnd = -1;

    PartTrimmer(ReplicationContext context, CommitIndex index, Leader leader, PartAges partAges) {
        this.partAges = partAges;
        this.context = context;
        this.index = index;
        this.leader = leader;
        shard = leader.getRecord().shard();
    }

    void onDiskFull() {
        isDiskFull = true;
    }

    /** Keeps the floor at or below {@code stagingIndex} for another staging timeout.  */
    public void retainIndex(long stagingIndex) {
        retentionNanosByIndex.put(stagingIndex, context.loop().getNanos());
    }

    void runTick() {
        CommitState state = index.findState();
        if (state == null) {
            return;
        }
        if (state.getTrimPosition(shard) != checkedTrimPosition
                || isDiskFull
                || context.loop().hasElapsed(checkNanos, CHECK_INTERVAL)) {
            updateTargetFloor(state);
        }
        long floor = getIndexedFloor(state);
        long firstIndex = leader.getRecord().trimPosition();
        if (targetFloor > Math.max(state.getFloor(shard), firstIndex)) {
            raiseFloor();
        }
        if (floor > firstIndex) {
            trimTo(Math.min(floor, findFirstRetainedIndex(state)));
        }
    }

    private long getIndexedFloor(CommitState state) {
        return state.getFloor(shard);
    }

    private long findFirstRetainedIndex(CommitState state) {
        return Math.min(
                index.getPositionMap(shard).findMinIndex(state.getTrimPosition(shard)),
                leader.getCommits().getCommittedEnd());
    }

    private void updateTargetFloor(CommitState state) {
        long committedEnd = leader.getCommits().getCommittedEnd();
        checkedTrimPosition = state.getTrimPosition(shard);
        checkNanos = context.loop().getNanos();

        // Trimming nothing but a checkpoint would write another, and an idle log would never stop growing.
        long endIndex =
                Math.min(findFirstRetainedIndex(state), checkpointEnd == committedEnd ? checkpointStart : committedEnd);
        long fromIndex = Longs.max(
                partAges.advanceExpiredEnd(committedEnd),
                state.getFloor(shard),
                leader.getRecord().trimPosition(),
                requireNonNull(leader.getRecord().origin()).position());
        retentionNanosByIndex
                .values()
                .removeIf(nanos ->
                        context.loop().hasElapsed(nanos, context.options().stagingTimeout()));
        long retainedIndex = retentionNanosByIndex.isEmpty() ? Long.MAX_VALUE : retentionNanosByIndex.firstKey();
        targetFloor = isDiskFull || !leader.hasWritableQuorum(_ -> true)
                ? endIndex
                : Math.min(retainedIndex, index.getPositionMap(shard).findUnlistedIndex(fromIndex, endIndex));
        isDiskFull = false;
    }

    private void raiseFloor() {
        ShardRecord commitShard = context.directory()
                .findRecord(CommitRecord.getCommitShard(context.minPositions().size()));
        if (isRaisingFloor || commitShard == null) {
            return;
        }
        isRaisingFloor = true;
        var request = new PeerProtocol.RaiseFloor(shard, targetFloor, false);
        // Another replica forwards it, if this node cannot reach the leader.
        Replica receiver = commitShard.epoch().replicas().stream()
                .filter(context.peers().getLiveReplicas()::contains)
                .findFirst()
                .orElse(commitShard.epoch().getLeader());
        context.loop()
                .handleResult(
                        context.rpc()
                                .call(
                                        receiver.address(),
                                        PeerProtocol.RAISE_FLOOR,
                                        request,
                                        context.options().failureTimeout()),
                        _ -> isRaisingFloor = false,
                        _ -> isRaisingFloor = false);
    }

    /** The streams of releases before 0.4.0 never expire, so a checkpoint repeats their sequences first. */
    private void trimTo(long firstIndex) {
        if (firstIndex <= leader.getRecord().trimPosition()) {
            return;
        }
        List<WriteRecord> records = leader.getHistory().listSequenceRecords();
        if (!records.isEmpty() && checkpointStart < firstIndex) {
            checkpointStart = leader.getAppendedEnd();
            for (byte[] payload :
                    CheckpointCodec.encodePayloads(records, context.loop().getNanos())) {
                var _ = leader.appendEntry(EntryCodec.encode(CHECKPOINT_HEADER, payload));
            }
            checkpointEnd = leader.getAppendedEnd();
        }
        if (leader.getCommits().getCommittedEnd() >= checkpointEnd) {
            leader.advanceTrim(firstIndex);
        }
    }
}
