package com.sonmar.log;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated log. Payloads are opaque. Each shard has dense positions from 0, and every end is exclusive.
 *
 * <p>Methods are thread-safe and do not block. They find the shard's leader and retry until a timeout. Futures may
 * complete on the client's own thread, so callbacks must not block.
 */
public interface LogClient extends LogReader {
    /** The largest payload of one entry. */
    int MAX_PAYLOAD_BYTES = 16 << 20;

    /**
     * Appends one entry at most once. The future never fails: the result tells the three outcomes apart. Concurrent
     * appends may commit in any order, so a caller that needs an order waits for each result.
     */
    CompletableFuture<AppendResult> append(AppendRequest request);

    /**
     * Commits {@code registration} under {@code idempotencyKey} unless the key has one already, and returns the first
     * registration. It is remembered for at least an hour.
     */
    CompletableFuture<RequestRegistration> registerRequest(String idempotencyKey, RequestRegistration registration);

    /** Returns the committed registration of {@code idempotencyKey}, and writes nothing. A deposed leader may miss it. */
    CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey);

    /** Returns the row count of {@code part} if it is committed, and writes nothing. A deposed leader may miss it. */
    CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part);

    /** Completes when every shard has committed a barrier of {@code catalogVersion} or higher. It is idempotent. */
    CompletableFuture<Void> writeBarrier(long catalogVersion);

    /**
     * Discards the data entries of {@code shard} before {@code position}, which is at most the shard's committed end.
     * It may append control entries, which keep the deduplication state of the discarded ones.
     */
    CompletableFuture<Void> trim(int shard, long position);

    /** Returns the first position of {@code shard} that is not trimmed. */
    CompletableFuture<Long> readTrimPosition(int shard);

    /**
     * Lists the tables of a bounded number of entries, without reading those. It fails with SQLSTATE 72000 if {@code fromPosition},
     * which is before a committed end, has been trimmed.
     */
    CompletableFuture<TableListing> listTables(int shard, long fromPosition);
}
