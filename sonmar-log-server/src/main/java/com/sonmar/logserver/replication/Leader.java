package com.sonmar.logserver.replication;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.wal.LogKind;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Replicates the entries of one epoch, and manages its idempotency keys. A {@link LeaderRole} decides what it appends. */
public final class Leader {
    private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

    private final ReplicationContext context;
    private final QuorumWriter writer;
    private final KeyRunWriter keyRunWriter;
    private ShardRecord record;
    private long uncommittedBytes;
    private boolean hasSealedHistory;
    private boolean isProposing;
    private boolean isStopped;

    /** {@code manifestNanos} is when this node first saw the key manifest of {@code record}. */
    Leader(ReplicationContext context, ShardRecord record, long manifestNanos) {
        this.context = context;
        this.record = record;
        writer = new QuorumWriter(context, record, LogKind.ENTRIES);
        keyRunWriter = new KeyRunWriter(context, this, manifestNanos);
    }

    /** Takes a newer, unclaimed record of the same epoch. */
    void setRecord(ShardRecord newRecord) {
        record = newRecord;
    }

    public ShardRecord getRecord() {
        return record;
    }

    public CommitTracker getCommits() {
        return writer.getCommits();
    }

    public ChainHistory getHistory() {
        return new ChainHistory(context.store(), record);
    }

    public KeyRunReader getKeyRuns() {
        return new KeyRunReader(context, record);
    }

    public long getAppendedEnd() {
        return writer.getAppendedEnd();
    }

    /** Returns whether the leader is unfenced and has all sealed entries and key blocks, without which it serves no request. */
    public boolean isServing() {
        hasSealedHistory = hasSealedHistory || context.store().countMissingEntries(record) == 0;
        return hasSealedHistory && !isStopped;
    }

    void stop() {
        isStopped = true;
        writer.stop();
        keyRunWriter.stop();
    }

    /**
     * Returns why clients may not append {@code byteCount} bytes now, with SQLSTATE 53100, or 57P03 if they should retry. The log's own
     * entries are exempt, so that a full disk can be trimmed.
     */
    public @Nullable SonmarException findCapacityFailure(int byteCount) {
        DiskBudget budget = context.peers().getDiskBudget();
        if (!hasWritableQuorum(replica -> budget.fitsInShare(replica, byteCount))) {
            return SqlState.DISK_FULL.toException("log shard %d: the log's disks are full or failing", record.shard());
        }
        if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES || context.wal().isQueueFull()) {
            return SqlState.CANNOT_CONNECT_NOW.toException("the append queue of shard %d is full", record.shard());
        }
        if (!hasWritableQuorum(replica -> budget.fitsInRemainingShare(replica, byteCount))) {
            return SqlState.CANNOT_CONNECT_NOW.toException("the disks of shard %d are nearly full", record.shard());
        }
        return null;
    }

    /** Two followers commit without this node's disk, until one of them takes over. */
    public boolean hasWritableQuorum(Predicate<Replica> hasSpace) {
        int writableCount = context.wal().isWritable() && hasSpace.test(context.self()) ? 1 : 0;
        for (Replica follower : record.epoch().getFollowers()) {
            if (context.peers().mayBeWritable(follower) && hasSpace.test(follower)) {
                writableCount++;
            }
        }
        return writableCount >= 2;
    }

    /** Returns a future that completes when two replicas have fsynced the entry, or fails with SQLSTATE 40003 at a seal. */
    public CompletableFuture<Void> appendEntry(byte[] entry) {
        checkState(!isStopped, "the leader of shard %s is fenced", record.shard());
        int byteCount = entry.length;
        DiskBudget budget = context.peers().getDiskBudget();
        budget.startAppend(byteCount);
        uncommittedBytes += byteCount;
        writer.appendEntry(entry);
        return getCommits().awaitCommit(getAppendedEnd()).whenComplete((_, _) -> {
            budget.completeAppend(byteCount);
            uncommittedBytes -= byteCount;
        });
    }

    /** Returns whether key runs hold all keys before {@code position}. If not, it starts one, whose space each key has reserved. */
    public boolean moveKeysToRuns(long position) {
        boolean isComplete =
                getHistory().streamKeyedPositions(position).findAny().isEmpty();
        if (!isComplete) {
            keyRunWriter.startRun();
        }
        return isComplete;
    }

    /** Takes a step towards the trim position {@code position}. The caller repeats it until the record shows that position. */
    public void advanceTrim(long position) {
        if (position > record.trimPosition() && moveKeysToRuns(position)) {
            proposeRecord(record.withTrimPosition(position));
        }
    }

    /** Does nothing during an earlier call's compare-and-set. The leader's record has no claim, so that fails once a seal has begun. */
    public void proposeRecord(ShardRecord nextRecord) {
        if (!isProposing) {
            isProposing = true;
            context.directory().propose(nextRecord, () -> isProposing = false);
        }
    }

    void runTick() {
        writer.runTick();
        keyRunWriter.runTick();
    }

    boolean hasLostEntry() {
        return writer.hasLostEntry() || keyRunWriter.hasLostBlock();
    }
}
