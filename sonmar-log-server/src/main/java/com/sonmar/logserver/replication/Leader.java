package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.CheckpointCodec;
import com.sonmar.logserver.storage.WriteRecord;
import com.sonmar.logserver.wal.LogKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Orders the entries of one epoch: answers a duplicate with its original, and refuses or appends any other entry. */
final class Leader {
    private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;
    private static final byte[] NO_REGISTRATION = new byte[0];

    private record Refusal(RefusalReason reason, String message) {}

    private final ReplicationContext context;
    private final QuorumWriter writer;
    private final CommitTracker commits;
    private final ConflictWindow conflicts;
    private final KeyQueue keyQueue;
    private final TableEnds tableEnds;
    private ShardRecord record;
    private boolean hasSealedHistory;
    private boolean isStopped;

    Leader(ReplicationContext context, ShardRecord record) {
        this.context = context;
        this.record = record;
        Epoch epoch = record.epoch();
        writer = new QuorumWriter(context, record, LogKind.ENTRIES);
        commits = writer.getCommits();
        conflicts = new ConflictWindow(epoch.startPosition(), context.options().maxConflictHashCount());
        keyQueue = new KeyQueue(context.loop());
        tableEnds = new TableEnds(epoch.startPosition());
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
        return writer.getAppendedEnd();
    }

    /** Returns whether the leader knows all earlier writes and barriers, without which it serves no request. */
    boolean isServing() {
        hasSealedHistory = hasSealedHistory || context.store().countMissingEntries(record) == 0;
        return hasSealedHistory && !isStopped;
    }

    void stop() {
        isStopped = true;
        writer.stop();
    }

    ClientProtocol.LeaderConfirmation confirmCut(ClientProtocol.CutRequest request) {
        long committedEnd = commits.getCommittedEnd();
        return new ClientProtocol.LeaderConfirmation(
                record.shard(),
                record.epoch().number(),
                committedEnd,
                getHistory().getBarrierVersion(committedEnd),
                tableEnds.findChangedSlots(request.previousPositions().get(record.shard())));
    }

    CompletableFuture<ClientProtocol.AppendReply> append(ClientProtocol.Append request) {
        EntryCodec.verifyChecksum(request.entry());
        EntryHeader header = EntryCodec.decodeHeader(request.entry());
        return keyQueue.runInOrder(header.tableId(), request, () -> appendNow(request, header, request.minPosition()));
    }

    /** No earlier attempt of {@code request} is before {@code searchedEnd}. */
    private CompletableFuture<ClientProtocol.AppendReply> appendNow(
            ClientProtocol.Append request, EntryHeader header, long searchedEnd) {
        if (isStopped) {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "epoch %d of shard %d was sealed while the append waited for a reserved key or a key block",
                    record.epoch().number(), record.shard());
        }
        ChainHistory history = getHistory();
        WriteId id = header.writeId();
        WriteRecord original = id == null ? null : history.findRecord(id);
        if (original != null && original.position() >= request.minPosition()) {
            return replyToDuplicate(original);
        }
        boolean isRegistration = header.kind() == EntryHeader.Kind.REGISTRATION;
        if (id instanceof WriteId.Keyed keyedId) {
            KeyRunReader reader = new KeyRunReader(context, record);
            List<KeyRun> runs = reader.listCandidateRuns(keyedId, isRegistration, searchedEnd);
            if (!runs.isEmpty()) {
                // During the search, another attempt may be appended and even move to a newer run.
                long manifestEnd = record.keys().endPosition();
                return reader.searchRuns(runs, keyedId, request.minPosition())
                        .thenCompose(found -> found.map(this::replyToDuplicate)
                                .orElseGet(() -> appendNow(request, header, manifestEnd)));
            }
        }
        if (header.isLookup()) {
            return CompletableFuture.completedFuture(new ClientProtocol.Appended(-1, 0, NO_REGISTRATION));
        }
        if (id != null && history.isAbandoned(id)) {
            throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException("the producer has abandoned %s", id);
        }
        long position = getAppendedEnd();
        if (header.kind() == EntryHeader.Kind.BARRIER
                && header.catalogVersion() <= history.getBarrierVersion(position)) {
            return replyAfterCommit(position - 1, 0, NO_REGISTRATION);
        }
        Refusal refusal = findRefusal(request, header, history);
        if (refusal != null) {
            if (refusal.reason() == RefusalReason.CONFLICT && request.reservation() != null) {
                keyQueue.reserveKeys(header.tableId(), request.keyHashes(), request.reservation());
            }
            // The caller retries on a fresh cut, which has to include the entry that it conflicts with.
            long awaitedEnd = refusal.reason() == RefusalReason.CONFLICT ? position : 0;
            if (request.hasEarlierEpochAttempt() && hasWritableQuorum(_ -> true)) {
                awaitedEnd = Math.max(awaitedEnd, ensureFirstEntry());
            }
            return commits.awaitCommit(awaitedEnd).thenApply(_ -> createRefusal(refusal));
        }
        if (commits.getUncommittedBytes() >= MAX_UNCOMMITTED_BYTES
                || context.wal().isQueueFull()) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("the append queue of shard %d is full", record.shard());
        }
        DiskBudget budget = context.peers().getDiskBudget();
        int entryBytes = request.entry().length;
        if (header.kind() != EntryHeader.Kind.BARRIER
                && !hasWritableQuorum(replica -> budget.fitsInRemainingShare(replica, entryBytes))) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("the disks of shard %d are nearly full", record.shard());
        }
        conflicts.addChange(position, header.tableId(), request.keyHashes());
        tableEnds.addEntry(position, header.tableId());
        budget.startAppend(entryBytes);
        writer.appendEntry(request.entry());
        return replyAfterCommit(
                        position,
                        header.rowCount(),
                        isRegistration ? EntryCodec.copyPayload(request.entry()) : NO_REGISTRATION)
                .whenComplete((_, _) -> budget.completeAppend(entryBytes));
    }

    /** Returns the end of the epoch's first entry, which is an empty checkpoint if there was none. */
    private long ensureFirstEntry() {
        long startPosition = record.epoch().startPosition();
        if (getAppendedEnd() == startPosition) {
            appendCheckpoint(CheckpointCodec.encodePayloads(List.of(), 0).getFirst());
        }
        return startPosition + 1;
    }

    private @Nullable Refusal findRefusal(ClientProtocol.Append request, EntryHeader header, ChainHistory history) {
        if (header.kind() == EntryHeader.Kind.BARRIER) {
            return null;
        }
        long barrierVersion = history.getBarrierVersion(getAppendedEnd());
        if (header.kind() == EntryHeader.Kind.DATA && header.catalogVersion() < barrierVersion) {
            return new Refusal(
                    RefusalReason.STALE_CATALOG,
                    "catalog version " + header.catalogVersion() + " is below barrier version " + barrierVersion);
        }
        if (request.minPosition() > getAppendedEnd()) {
            // A retry would not find the entry.
            return new Refusal(
                    RefusalReason.UNAVAILABLE,
                    "the idempotency key was registered at position " + request.minPosition()
                            + ", which a restore has lost");
        }
        Long sincePosition = request.unchangedSincePosition();
        if (sincePosition != null && conflicts.hasConflict(header.tableId(), request.keyHashes(), sincePosition)) {
            return new Refusal(RefusalReason.CONFLICT, "a key may have changed since position " + sincePosition);
        }
        DiskBudget budget = context.peers().getDiskBudget();
        if (!hasWritableQuorum(replica -> budget.fitsInShare(replica, request.entry().length))) {
            return new Refusal(RefusalReason.DISK_FULL, "the log's disks are full or failing");
        }
        if (header.writeId() instanceof WriteId.Keyed && getIdempotencyUsage() >= 1) {
            return new Refusal(
                    RefusalReason.UNAVAILABLE,
                    "idempotency keys and untrimmed entries fill their limit of "
                            + context.options().keys().maxHeapBytes() + " bytes of heap");
        }
        return null;
    }

    /** Two followers commit without this node's disk, until one of them takes over. */
    private boolean hasWritableQuorum(Predicate<Replica> hasSpace) {
        int writableCount = context.wal().isWritable() && hasSpace.test(context.self()) ? 1 : 0;
        for (Replica follower : record.epoch().getFollowers()) {
            if (context.peers().mayBeWritable(follower) && hasSpace.test(follower)) {
                writableCount++;
            }
        }
        return writableCount >= 2;
    }

    double getIdempotencyUsage() {
        return (double) context.store().getHeapBytes(record.shard())
                / context.options().keys().maxHeapBytes();
    }

    private CompletableFuture<ClientProtocol.AppendReply> replyToDuplicate(WriteRecord original) {
        return replyAfterCommit(original.position(), original.rowCount(), original.registration());
    }

    private ClientProtocol.AppendRefused createRefusal(Refusal refusal) {
        return new ClientProtocol.AppendRefused(
                refusal.reason(),
                "log shard " + record.shard() + ": " + refusal.message(),
                commits.getCommittedEnd() > record.epoch().startPosition());
    }

    private CompletableFuture<ClientProtocol.AppendReply> replyAfterCommit(
            long position, long rowCount, byte[] registration) {
        return commits.awaitCommit(position + 1)
                .thenApply(_ -> new ClientProtocol.Appended(position, rowCount, registration));
    }

    void appendCheckpoint(byte[] payload) {
        long barrierVersion = getHistory().getBarrierVersion(getAppendedEnd());
        EntryHeader header = new EntryHeader(EntryHeader.Kind.CHECKPOINT, 0, barrierVersion, 0, null);
        writer.appendEntry(EntryCodec.encode(header, payload));
    }

    void runTick() {
        writer.runTick();
    }

    boolean hasLostEntry() {
        return writer.hasLostEntry();
    }
}
