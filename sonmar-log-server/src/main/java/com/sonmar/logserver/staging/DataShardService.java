package com.sonmar.logserver.staging;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.commit.CommitIndex;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.ReplicationContext;
import com.sonmar.logserver.replication.RollbackReporter;
import com.sonmar.logserver.replication.ShardService;
import org.jspecify.annotations.Nullable;

/** Starts the leaders of one data shard, and migrates it from a release before 0.4.0. */
public final class DataShardService implements ShardService<StagingLeader> {
    private final ReplicationContext context;
    private final CommitIndex index;
    private final PartAges partAges;
    private final RollbackReporter rollbackReporter = new RollbackReporter();

    public DataShardService(ReplicationContext context, CommitIndex index) {
        this.context = context;
        this.index = index;
        partAges = new PartAges(context.loop(), context.options().stagingTimeout());
    }

    /** Each start seals the epochs of the earlier processes, and nothing is appended without an origin, so the epoch's start is final. */
    @Override
    public @Nullable StagingLeader tryCreateRole(Leader leader) {
        ShardRecord record = leader.getRecord();
        if (record.origin() != null) {
            return new StagingLeader(leader, new PartTrimmer(context, index, leader, partAges));
        }
        long endPosition = record.epoch().startPosition();
        if (leader.moveKeysToRuns(endPosition)) {
            leader.proposeRecord(record.withOrigin(
                    new ShardRecord.Origin(endPosition, leader.getHistory().getBarrierVersion(endPosition))));
        }
        return null;
    }

    @Override
    public boolean isCurrent() {
        return index.isCurrent();
    }

    /** The shard has to keep the parts of all positions that the archive covers. */
    @Override
    public boolean mayEndAt(ShardRecord record, long endPosition, Replica holder) {
        long minPosition = context.minPositions().get(record.shard());
        long minEnd = minPosition;
        if (record.origin() != null && minPosition > record.origin().position()) {
            if (index.findState() == null
                    || index.getPositionMap(record.shard()).getEndPosition() < minPosition) {
                return false;
            }
            minEnd = Math.max(minPosition, index.getPositionMap(record.shard()).getIndexEnd());
        }
        if (endPosition < minEnd) {
            rollbackReporter.reportRollback(record.shard(), endPosition, minEnd);
        }
        return endPosition >= minEnd;
    }
}
