package com.sonmar.logserver.commit;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.Barrier;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.replication.RollbackReporter;
import com.sonmar.logserver.replication.ShardService;
import com.sonmar.logserver.storage.PositionMap;
import com.sonmar.logserver.wal.LogKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts the leaders of the commit shard, and writes its first record. */
public final class CommitShardService implements ShardService<CommitLeader> {
    private final ReplicationContext context;
    private final CommitIndex index;
    private final RecordReader reader;
    private final RollbackReporter rollbackReporter = new RollbackReporter();

    /** The last record that a seal has asked for, and its positions. */
    private PeerProtocol.@Nullable Fetch lastFetch;

    private CompletableFuture<List<Long>> fetchedPositions = new CompletableFuture<>();

    public CommitShardService(ReplicationContext context, CommitIndex index, RecordReader reader) {
        this.context = context;
        this.index = index;
        this.reader = reader;
    }

    /** The role starts once this node's index has all of the leader's entries, which are then committed. */
    @Override
    public @Nullable CommitLeader tryCreateRole(Leader leader) {
        if (leader.getAppendedEnd() == leader.getRecord().trimPosition()) {
            appendFirstRecord(leader);
        }
        CommitState state = index.findState();
        if (state == null || index.getRecordEnd() != leader.getAppendedEnd()) {
            return null;
        }
        CommitLeader role = new CommitLeader(
                context, leader, reader, state.createCopy(context.loop().getNanos()));
        role.raiseTrimPositions(IntStream.range(0, leader.getRecord().shard())
                .mapToObj(this::findFirstStoredPosition)
                .toList());
        return role;
    }

    /** Returns the position after the last one whose part is gone. A restore keeps the backup's records also if no disk had their parts. */
    private long findFirstStoredPosition(int shard) {
        ShardRecord record = context.directory().findRecord(shard);
        PositionMap map = index.getPositionMap(shard);
        for (long position = map.getEndPosition(); record != null && position > map.getStartPosition(); position--) {
            if (map.getIndex(position - 1) < record.trimPosition()) {
                return position;
            }
        }
        return 0;
    }

    /** Does nothing until every data shard has an origin. A barrier that only some of them have counts, since its commit is final. */
    private void appendFirstRecord(Leader leader) {
        List<Long> positions = new ArrayList<>();
        List<Long> trimPositions = new ArrayList<>();
        long barrierVersion = 0;
        for (int shard = 0; shard < leader.getRecord().shard(); shard++) {
            ShardRecord record = context.directory().findRecord(shard);
            if (record == null || record.origin() == null) {
                return;
            }
            positions.add(record.origin().position());
            trimPositions.add(record.trimPosition());
            barrierVersion = Math.max(barrierVersion, record.origin().barrierVersion());
        }
        var retention = new CommitRecord.Retention(true, trimPositions, Map.of(), List.of());
        var _ = leader.appendEntry(CommitRecordCodec.encodeEntry(new CommitRecord(
                positions,
                Barrier.createEmpty(barrierVersion),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                retention)));
    }

    @Override
    public boolean isCurrent() {
        return index.isCurrent();
    }

    /** The last record has to reach the positions that the archive covers. */
    @Override
    public boolean mayEndAt(ShardRecord record, long endPosition, Replica holder) {
        if (IntStream.range(0, record.shard()).allMatch(this::isReachedByOrigin)) {
            return true;
        }
        List<Long> positions = findLastPositions(record, endPosition, holder);
        if (positions == null) {
            return false;
        }
        boolean isComplete = !positions.isEmpty() && CommitLeader.isAtLeast(positions, context.minPositions());
        if (!isComplete) {
            rollbackReporter.reportRollback(record.shard(), positions, context.minPositions());
        }
        return isComplete;
    }

    private boolean isReachedByOrigin(int shard) {
        ShardRecord record = context.directory().findRecord(shard);
        long minPosition = context.minPositions().get(shard);
        return minPosition == 0
                || (record != null
                        && (record.origin() == null || record.origin().position() >= minPosition));
    }

    /** Returns those of the record before {@code endPosition}, none if the shard is empty, or null while they are being read. */
    private @Nullable List<Long> findLastPositions(ShardRecord record, long endPosition, Replica holder) {
        if (endPosition == record.trimPosition()) {
            return List.of();
        }
        if (endPosition == record.epoch().startPosition()) {
            return index.getRecordEnd() == endPosition
                    ? requireNonNull(index.findState()).getPositions()
                    : null;
        }
        var fetch = new PeerProtocol.Fetch(
                LogKind.ENTRIES, record.shard(), record.epoch().number(), endPosition - 1, endPosition);
        if (!fetch.equals(lastFetch) || fetchedPositions.isCompletedExceptionally()) {
            lastFetch = fetch;
            fetchedPositions = context.rpc()
                    .call(
                            holder.address(),
                            PeerProtocol.FETCH,
                            fetch,
                            context.options().failureTimeout())
                    .thenApply(reply -> CommitRecordCodec.decodeEntry(
                                    reply.entries().getFirst())
                            .positions());
        }
        return fetchedPositions.state() == Future.State.SUCCESS ? fetchedPositions.resultNow() : null;
    }

    /** Expires the write IDs of clients that have stopped. */
    public void expireProducers(long cutoffNanos) {
        if (index.findState() instanceof CommitState state) {
            state.getProducers().expireProducers(cutoffNanos);
        }
    }
}
