package com.sonmar.log;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated log. Payloads are opaque. Writers stage parts in the data shards, and one commit shard gives the parts of each
 * commit their positions. Each data shard has dense positions from 0, and every end is exclusive.
 *
 * <p>Methods are thread-safe and do not block. They find the shard's leader and retry until a timeout. Futures may
 * complete on the client's own thread, so callbacks must not block.
 */
public interface LogClient extends LogReader {
    /** The largest payload of one entry. */
    int MAX_PAYLOAD_BYTES = 16 << 20;

    /** Stores a part on two replicas, where no reader sees it. After a failure, which is a {@code SonmarException}, it can be staged again. */
    CompletableFuture<StagedPart> stagePart(LogPart part);

    /** Is like {@link #stagePart} for each part, but the parts for one node share a call. */
    default List<CompletableFuture<StagedPart>> stageParts(List<LogPart> parts) {
        return parts.stream().map(this::stagePart).toList();
    }

    /** Restarts the staging timeout of {@code part} and of its shard's later parts, unless it has ended. It reports no failure. */
    void retainPart(StagedPart part);

    /**
     * Commits a request at most once. The future never fails: the result tells the outcomes apart. Concurrent requests may commit
     * in any order.
     */
    CompletableFuture<CommitResult> commit(CommitRequest request);

    /** Returns the outcomes of those {@code idempotencyKeys} that have committed, and writes nothing. A deposed leader may miss one. */
    CompletableFuture<Map<String, byte[]>> findOutcomes(List<String> idempotencyKeys);

    /** Commits a barrier of {@code catalogVersion} unless the last one has that version or a higher one, and returns the last one. */
    CompletableFuture<Barrier> writeBarrier(long catalogVersion);

    /** Runs a cut round that also returns all registers. */
    CompletableFuture<LogState> readState();

    /** Returns a register as of a fresh cut. */
    CompletableFuture<Optional<LogRegister>> readRegister(String name);

    /**
     * Returns the first untrimmed commit record that reaches {@code minPositions} in every shard. Those positions are at most a
     * fresh cut's.
     */
    CompletableFuture<CutPositions> findCut(List<Long> minPositions);

    /** Discards the entries and commit records before the cut with {@code cutPositions}, and the parts that no later record can list. */
    CompletableFuture<Void> trim(List<Long> cutPositions);

    /** Returns what the last cut round has reported, without a remote call. */
    LogSpace getSpace();

    /** Returns whether the data shards may still have idempotency keys of a release without a commit shard. It does not block. */
    boolean mayHaveLegacyKeys();

    /** Returns what a release without a commit shard has registered for {@code idempotencyKey}. */
    CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey);

    /** Returns the row count of {@code part} if a release without a commit shard has committed it. */
    CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part);

    /** Returns the first position of {@code shard} that is not trimmed. */
    CompletableFuture<Long> readTrimPosition(int shard);

    /**
     * Lists the tables of a bounded number of entries, without reading those. It fails with SQLSTATE 72000 if {@code fromPosition},
     * which is before a committed end, has been trimmed.
     */
    CompletableFuture<TableListing> listTables(int shard, long fromPosition);
}
