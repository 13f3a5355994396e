package com.sonmar.logserver.replication;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.rpc.ReplyReservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads this node's entries for other nodes and clients, and bounds the memory of the reads that wait for the disk. */
public final class EntryReader {
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int MAX_FETCH_BYTES = 1 << 20;
    private static final int MAX_PENDING_READ_COUNT = 64;

    /** Concurrent reads get shorter, so that together they stay near this size. */
    private static final int TARGET_PENDING_BYTES = 4 * MAX_READ_BYTES;

    private static final int MIN_READ_BYTES = 128 << 10;

    private final EventLoop loop;
    private final EntryStore store;
    private int pendingBytes;
    private int pendingReadCount;

    public EntryReader(EventLoop loop, EntryStore store) {
        this.loop = loop;
        this.store = store;
    }

    /** Returns whatever this node has, committed or not, for a node that knows the end up to which it counts. */
    public CompletableFuture<PeerProtocol.FetchReply> fetch(PeerProtocol.Fetch request) {
        EntryKey firstKey = new EntryKey(request.kind(), request.shard(), request.epoch(), request.fromPosition());
        // The caller's FetchQueue bounds these replies, so that backfills and seals never wait for readers.
        return readEntries(
                        firstKey,
                        EpochLog.Selection.ofRange(request.fromPosition(), request.endPosition()),
                        MAX_FETCH_BYTES,
                        ReplyReservation.UNLIMITED)
                .thenApply(PeerProtocol.FetchReply::new);
    }

    /** Returns at least the first entry of {@code selection}, which has the key {@code firstKey}, or fails with SQLSTATE 57P03. */
    public CompletableFuture<List<byte[]>> readCommitted(
            EntryKey firstKey, EpochLog.Selection selection, int maxBytes, ReplyReservation reservation) {
        return readEntries(firstKey, selection, Math.clamp(maxBytes, 1, MAX_READ_BYTES), reservation)
                .thenApply(entries -> {
                    if (entries.isEmpty()) {
                        throw SqlState.CANNOT_CONNECT_NOW.toException("this node has no copy of %s", firstKey);
                    }
                    return entries;
                });
    }

    /** Is like {@link #readCommitted}, for the commit records from {@code firstKey} to {@code endPosition}. */
    public CompletableFuture<List<byte[]>> readRecords(EntryKey firstKey, long endPosition, int maxBytes) {
        CompletableFuture<List<byte[]>> copies = new CompletableFuture<>();
        if (store.findLog(firstKey) instanceof EpochLog log) {
            log.readSummaryCopies(firstKey.position(), endPosition, maxBytes, copies::complete);
        } else {
            copies.complete(List.of());
        }
        return copies.thenCompose(entries -> entries.isEmpty()
                ? readCommitted(
                        firstKey,
                        EpochLog.Selection.ofRange(firstKey.position(), endPosition),
                        maxBytes,
                        ReplyReservation.UNLIMITED)
                : copies);
    }

    private CompletableFuture<List<byte[]>> readEntries(
            EntryKey firstKey, EpochLog.Selection selection, int maxBytes, ReplyReservation reservation) {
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
        log.readEntries(selection, readBytes, admission, entries -> {
            pendingBytes -= readBytes;
            pendingReadCount--;
            result.complete(entries);
        });
        // A waiting read holds no entries and is not pending. It starts again, because the log may change meanwhile.
        return result.thenCompose(entries -> pendingGrant.get() instanceof CompletableFuture<?> grant
                ? grant.thenComposeAsync(_ -> readEntries(firstKey, selection, readBytes, reservation), loop)
                : result);
    }
}
