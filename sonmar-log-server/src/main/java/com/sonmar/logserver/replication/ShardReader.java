package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.rpc.ReplyReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Serves reads of committed entries: of sealed epochs on any node that has them, of the open one on its leader. */
public final class ShardReader {
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int MAX_FETCH_BYTES = 1 << 20;
    /** Bounds the memory of reads that wait for the disk. */
    private static final int MAX_PENDING_READ_COUNT = 64;

    /** Concurrent reads get shorter, so that together they stay near this size. */
    private static final int TARGET_PENDING_BYTES = 4 * MAX_READ_BYTES;

    private static final int MIN_READ_BYTES = 128 << 10;

    /** Bounds the time of a listing on the loop. */
    private static final int MAX_LISTED_ENTRY_COUNT = 4096;

    private final EventLoop loop;
    private final EntryStore store;
    private int pendingBytes;
    private int pendingReadCount;

    public ShardReader(EventLoop loop, EntryStore store) {
        this.loop = loop;
        this.store = store;
    }

    public CompletableFuture<ClientProtocol.ReadReply> read(
            Shard shard, ReadRequest request, ReplyReservation reservation) {
        ShardRecord record = shard.getRecord();
        long fromPosition = request.fromPosition();
        checkNotTrimmed(record, fromPosition);
        Optional<SealedEpoch> past = record.findSealedEpoch(fromPosition);
        if (past.isPresent()) {
            return readRange(request, past.get().number(), past.get().endPosition(), reservation);
        }
        CommitTracker commits = shard.getLeader().getCommits();
        return commits.awaitCommit(fromPosition + 1, request.maxWait())
                .thenCompose(_ -> fromPosition < commits.getCommittedEnd()
                        ? readRange(request, record.epoch().number(), commits.getCommittedEnd(), reservation)
                        : CompletableFuture.completedFuture(new ClientProtocol.ReadReply(List.of(), fromPosition)));
    }

    public CompletableFuture<TableListing> listTables(Shard shard, long fromPosition) {
        ShardRecord record = shard.getRecord();
        checkNotTrimmed(record, fromPosition);
        Optional<SealedEpoch> past = record.findSealedEpoch(fromPosition);
        long endPosition = past.map(SealedEpoch::endPosition)
                .orElseGet(() -> shard.getLeader().getCommits().getCommittedEnd());
        EntryKey firstKey = new EntryKey(
                LogKind.ENTRIES,
                record.shard(),
                past.map(SealedEpoch::number).orElse(record.epoch().number()),
                fromPosition);
        EpochLog log = store.findLog(firstKey);
        CompletableFuture<TableListing> result = new CompletableFuture<>();
        if (log == null) {
            result.complete(new TableListing(Map.of(), fromPosition));
        } else {
            log.listTables(
                    fromPosition, Math.min(endPosition, fromPosition + MAX_LISTED_ENTRY_COUNT), result::complete);
        }
        return result.thenApply(listing -> {
            if (listing.nextPosition() == fromPosition) {
                throw SqlState.CANNOT_CONNECT_NOW.toException("this node has no committed copy of %s", firstKey);
            }
            return listing;
        });
    }

    private static void checkNotTrimmed(ShardRecord record, long position) {
        if (position < record.trimPosition()) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException(
                    "position %d of log shard %d is trimmed; the log starts at %d",
                    position, record.shard(), record.trimPosition());
        }
    }

    /** Returns whatever this node has, committed or not, for a node that knows the end up to which it counts. */
    public CompletableFuture<PeerProtocol.FetchReply> fetch(PeerProtocol.Fetch request) {
        EntryKey firstKey = new EntryKey(request.kind(), request.shard(), request.epoch(), request.fromPosition());
        // The caller's FetchQueue bounds these replies, so that backfills and seals never wait for readers.
        return readEntries(firstKey, request.endPosition(), MAX_FETCH_BYTES, null, ReplyReservation.UNLIMITED)
                .thenApply(PeerProtocol.FetchReply::new);
    }

    private CompletableFuture<ClientProtocol.ReadReply> readRange(
            ReadRequest request, long epoch, long endPosition, ReplyReservation reservation) {
        EntryKey firstKey = new EntryKey(LogKind.ENTRIES, request.shard(), epoch, request.fromPosition());
        return readEntries(
                        firstKey,
                        endPosition,
                        Math.clamp(request.maxBytes(), 1, MAX_READ_BYTES),
                        request.tableId(),
                        reservation)
                .thenApply(entries -> {
                    if (entries.isEmpty()) {
                        throw SqlState.CANNOT_CONNECT_NOW.toException("this node has no copy of %s", firstKey);
                    }
                    return selectEntries(request, entries);
                });
    }

    private static ClientProtocol.ReadReply selectEntries(ReadRequest request, List<byte[]> entries) {
        List<ClientProtocol.PositionedEntry> selectedEntries = new ArrayList<>();
        Long tableId = request.tableId();
        long position = request.fromPosition();
        for (byte[] entry : entries) {
            EntryHeader header = entry.length == 0 ? null : EntryCodec.decodeHeader(entry);
            if (header != null
                    && header.kind() == EntryHeader.Kind.DATA
                    && (tableId == null || tableId == header.tableId())) {
                selectedEntries.add(new ClientProtocol.PositionedEntry(position, entry));
            }
            position++;
        }
        return new ClientProtocol.ReadReply(selectedEntries, position);
    }

    private CompletableFuture<List<byte[]>> readEntries(
            EntryKey firstKey, long endPosition, int maxBytes, @Nullable Long tableId, ReplyReservation reservation) {
        EpochLog log = store.findLog(firstKey);
        if (log == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (pendingReadCount >= MAX_PENDING_READ_COUNT && !log.isInMemory(firstKey.position())) {
            throw SqlState.CANNOT_CONNECT_NOW.toException("%d log reads are waiting for the disk", pendingReadCount);
        }
        int readBytes = Math.min(maxBytes, Math.max(MIN_READ_BYTES, (TARGET_PENDING_BYTES - pendingBytes) / 4));
        pendingBytes += readBytes;
        pendingReadCount++;
        CompletableFuture<List<byte[]>> result = new CompletableFuture<>();
        AtomicReference<@Nullable CompletableFuture<?>> pendingGrant = new AtomicReference<>();
        LongPredicate admission = byteCount -> {
            CompletableFuture<?> grant = reservation.reserveBytes(byteCount);
            boolean isGranted = grant.state() == Future.State.SUCCESS;
            pendingGrant.set(isGranted ? null : grant);
            return isGranted;
        };
        log.readEntries(firstKey.position(), endPosition, readBytes, tableId, admission, entries -> {
            pendingBytes -= readBytes;
            pendingReadCount--;
            result.complete(entries);
        });
        // A waiting read holds no entries and is not pending. It starts again, because the log may change meanwhile.
        return result.thenCompose(entries -> pendingGrant.get() instanceof CompletableFuture<?> grant
                ? grant.thenComposeAsync(_ -> readEntries(firstKey, endPosition, readBytes, tableId, reservation), loop)
                : result);
    }
}
