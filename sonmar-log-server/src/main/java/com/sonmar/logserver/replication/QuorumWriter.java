package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.wal.LogKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends to one log of a leader's epoch. An entry goes to the followers and to the local WAL at the same time, and is
 * committed once any two of the replicas have fsynced it, with or without the leader.
 *
 * <p>While a follower cannot write, the leader fsyncs each entry before it sends it, and reports that. If the leader is lost too,
 * the other follower then knows that all its entries are on two disks, and {@link Recovery} needs no further copy.
 */
final class QuorumWriter {
    private final ReplicationContext context;
    private final int shard;
    private final List<Replica> followers;
    private final EpochLog log;
    private final CommitTracker commits;
    private final List<FollowerLink> links = new ArrayList<>();
    private boolean isFlushScheduled;
    private boolean isStopped;

    /** Creates the writer of a log that is still empty. */
    QuorumWriter(ReplicationContext context, ShardRecord record, LogKind kind) {
        this.context = context;
        shard = record.shard();
        log = context.store().getEpoch(shard, record.epoch().number()).getLog(kind);
        commits = new CommitTracker(context.loop(), log.getFirstPosition());
        followers = record.epoch().getFollowers();
        for (Replica follower : followers) {
            links.add(new FollowerLink(context, shard, log, follower, this::mustSyncFirst, this::advanceCommit));
        }
    }

    CommitTracker getCommits() {
        return commits;
    }

    long getAppendedEnd() {
        return log.getHighestEnd();
    }

    void appendEntry(byte[] entry) {
        log.appendEntry(entry);

        context.meters().counter("sonmar.log.appended.bytes").increment(entry.length);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().execute(() -> {
                isFlushScheduled = false;
                links.forEach(FollowerLink::sendEntries);
                context.wal().runAfterSync(() -> {
                    advanceCommit();
                    if (mustSyncFirst()) {
                        links.forEach(FollowerLink::sendEntries);
                    }
                });
            });
        }
    }

    private boolean mustSyncFirst() {
        return !followers.stream().allMatch(context.peers()::mayBeWritable)
                && context.wal().isWritable();
    }

    /** Reacts to what no append or reply signals: a corrupt entry was replaced, or a disk has changed its state. */
    void runTick() {
        advanceCommit();
        links.forEach(FollowerLink::sendEntries);
    }

    /** Returns whether this node's copy of an uncommitted entry has turned out corrupt. */
    boolean hasLostEntry() {
        long missingPosition = log.getFirstMissingPosition();
        return commits.getCommittedEnd() <= missingPosition && missingPosition < log.getHighestEnd();
    }

    private void advanceCommit() {
        if (isStopped) {
            return;
        }
        long highestEnd = log.getDurableEnd();
        long secondHighestEnd = 0;
        for (FollowerLink link : links) {
            secondHighestEnd = Math.max(secondHighestEnd, Math.min(highestEnd, link.getDurableEnd()));
            highestEnd = Math.max(highestEnd, link.getDurableEnd());
        }
        commits.advanceTo(secondHighestEnd);
    }

    void stop() {
        isStopped = true;
        links.forEach(FollowerLink::stop);
        commits.failWaiters(SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                "epoch %d of shard %d was sealed before the request completed", log.getEpoch(), shard));
    }
}
