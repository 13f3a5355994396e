package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Orders the entries of one epoch. An entry goes to the followers and to the local WAL at the same time, and is
 * committed once any two of the replicas have fsynced it, with or without the leader.
 */
final class Leader {
    private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;
    private static final byte[] NO_REGISTRATION = new byte[0];

    private final ReplicationContext context;
    private final EpochLog log;
    private final CommitTracker commits;
    private final ConflictWindow conflicts;
    private final KeyQueue keyQueue;
    private final TableEnds tableEnds;
    private final List<FollowerLink> links = new ArrayList<>();
    private ShardRecord record;
    private boolean hasSealedHistory;
    private boolean isFlushScheduled;
    private boolean isStopped;

    Leader(ReplicationContext context, ShardRecord record) {
        this.context = context;
        this.record = record;
        Epoch epoch = record.epoch();
        log = context.store().getLog(record.shard(), epoch.number());
        commits = new CommitTracker(context.loop(), epoch.startPosition());
        conflicts = new ConflictWindow(epoch.startPosition(), context.options().maxConflictHashCount());
        keyQueue = new KeyQueue(context.loop());
        tableEnds = new TableEnds(epoch.startPosition());
        for (Replica follower : epoch.getFollowers()) {
            links.add(new FollowerLink(context, record.shard(), log, follower, this::advanceCommit));
        }
    }

    /** Takes a newer, unclaimed record of the same epoch. */
    void setRecord(ShardRecord newRecord) {
        record = newRecord;
    }

    ShardRecord getRecord() {
        return record;
    }

    CommitTracker getCommits() {
        return commits;
    }

    ChainHistory getHistory() {
        return new ChainHistory(context.store(), record);
    }

    long getAppendedEnd() {
        return log.getHighestEnd();
    }

    /** Returns whether the leader knows all earlier writes and barriers, without which it serves no request. */
    boolean isServing() {
        hasSealedHistory = hasSealedHistory || context.store().countMissingEntries(record) == 0;
        return hasSealedHistory && !isStopped;
    }

    void stop() {
        isStopped = true;
        links.forEach(FollowerLink::stop);
        commits.failWaiters(SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                "epoch %d of shard %d was sealed before the request completed", log.getEpoch(), record.shard()));
    }

    ClientProtocol.LeaderConfirmation confirmCut(ClientProtocol.CutRequest request) {
        long committedEnd = commits.getCommittedEnd();
        return new ClientProtocol.LeaderConfirmation(
                record.shard(),
                log.getEpoch(),
                committedEnd,
                getHistory().getBarrierVersion(committedEnd),
                tableEnds.findChangedSlots(request.previousPositions().get(record.shard())));
    }

    CompletableFuture<ClientProtocol.AppendReply> append(ClientProtocol.Append request) {
        EntryCodec.verifyChecksum(request.entry());
        EntryHeader header = EntryCodec.decodeHeader(request.entry());
        return keyQueue.runInOrder(header.tableId(), request, () -> appendNow(request, header));
    }

    private CompletableFuture<ClientProtocol.AppendReply> appendNow(ClientProtocol.Append request, EntryHeader header) {
        if (isStopped) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "epoch %d of shard %d was sealed while the append waited for a reserved key",
                    log.getEpoch(), record.shard());
        }
        ChainHistory history = getHistory();
        WriteId id = header.writeId();
        WriteRecord original = id == null ? null : history.findRecord(id);
        if (original != null) {
            return replyAfterCommit(original.position(), original.rowCount(), original.registration());
        }
        if (id != null && history.isAbandoned(id)) {
            throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException("the producer has abandoned %s", id);
        }
        long position = getAppendedEnd();
        if (header.kind() == EntryHeader.Kind.BARRIER
                && header.catalogVersion() <= history.getBarrierVersion(position)) {
            return replyAfterCommit(position - 1, 0, NO_REGISTRATION);
        }
        ClientProtocol.AppendRefused refusal = findRefusal(request, header, history);
        if (refusal != null) {
            if (refusal.reason() == RefusalReason.CONFLICT && request.reservation() != null) {
                keyQueue.reserveKeys(header.tableId(), request.keyHashes(), request.reservation());
            }
            // The caller retries on a fresh cut, which has to include the entry that it conflicts with.
            long awaitedEnd = refusal.reason() == RefusalReason.CONFLICT ? position : 0;
            return commits.awaitCommit(awaitedEnd).thenApply(_ -> refusal);
        }
        if (commits.getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES
                || context.wal().isQueueFull()) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("the append queue of shard %d is full", record.shard());
        }
        conflicts.addChange(position, header.tableId(), request.keyHashes());
        tableEnds.addEntry(position, header.tableId());
        appendEntry(request.entry());
        boolean isRegistration = header.kind() == EntryHeader.Kind.REGISTRATION;
        return replyAfterCommit(
                position,
                header.rowCount(),
                isRegistration ? EntryCodec.copyPayload(request.entry()) : NO_REGISTRATION);
    }

    private ClientProtocol.@Nullable AppendRefused findRefusal(
            ClientProtocol.Append request, EntryHeader header, ChainHistory history) {
        if (header.kind() == EntryHeader.Kind.BARRIER) {
            return null;
        }
        long barrierVersion = history.getBarrierVersion(getAppendedEnd());
        if (header.kind() == EntryHeader.Kind.DATA && header.catalogVersion() < barrierVersion) {
            return createRefusal(
                    RefusalReason.STALE_CATALOG,
                    "catalog version " + header.catalogVersion() + " is below barrier version " + barrierVersion);
        }
        Long sincePosition = request.unchangedSincePosition();
        if (sincePosition != null && conflicts.hasConflict(header.tableId(), request.keyHashes(), sincePosition)) {
            return createRefusal(RefusalReason.CONFLICT, "a key may have changed since position " + sincePosition);
        }
        // Two followers commit without this node's disk, until one of them takes over.
        long writableCount = record.epoch().getFollowers().stream()
                        .filter(context.peers()::mayBeWritable)
                        .count()
                + (context.wal().isWritable() ? 1 : 0);
        if (writableCount < 2) {
            return createRefusal(RefusalReason.DISK_FULL, "the log's disks are full or failing");
        }
        long maxBytes = context.options().maxKeyedRecordBytes();
        if (header.writeId() instanceof WriteId.Keyed && history.getKeyedRecordBytes() >= maxBytes) {
            return createRefusal(
                    RefusalReason.UNAVAILABLE, "idempotency keys fill their limit of " + maxBytes + " bytes of heap");
        }
        return null;
    }

    double getIdempotencyUsage() {
        return (double) getHistory().getKeyedRecordBytes() / context.options().maxKeyedRecordBytes();
    }

    private ClientProtocol.AppendRefused createRefusal(RefusalReason reason, String message) {
        return new ClientProtocol.AppendRefused(reason, "log shard " + record.shard() + ": " + message);
    }

    private CompletableFuture<ClientProtocol.AppendReply> replyAfterCommit(
            long position, long rowCount, byte[] registration) {
        return commits.awaitCommit(position + 1)
                .thenApply(_ -> new ClientProtocol.Appended(position, rowCount, registration));
    }

    void appendEntry(byte[] entry) {
        log.appendEntry(entry);
        commits.addEntry(entry.length);
        context.meters().counter("sonmar.log.appended.bytes").increment(entry.length);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().execute(() -> {
                isFlushScheduled = false;
                links.forEach(FollowerLink::sendEntries);
                context.wal().runAfterSync(this::advanceCommit);
            });
        }
    }

    void advanceCommit() {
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
}
