package com.sonmar.ingest;

import java.util.List;

/**
 * Writes that are validated when they are added and appended, in order, when they are committed. Consecutive inserts
 * into one table share log entries. One thread uses it at a time; after an error or a commit it can only be closed.
 */
public interface WriteTransaction extends AutoCloseable {
    /**
     * Evaluates and validates a write, and returns its provisional row count. UPDATE, DELETE and ON CONFLICT see the
     * buffered rows of their target; any other read of a table with buffered writes is SQLSTATE 0A000.
     */
    long add(WriteCommand command, WriteOptions options);

    boolean hasWrites(long tableId);

    /** Returns a marker of the writes so far, for {@link #rollBackTo}. The marker of no writes is 0. */
    int createSavepoint();

    /** Discards the writes after {@code savepoint}, also one whose {@link #add} failed, and accepts writes again. */
    void rollBackTo(int savepoint);

    /** Registers the idempotency keys, which a commit otherwise does. A reused key is SQLSTATE 22023. */
    void registerKeys();

    /**
     * Appends the writes and returns the final row count of each, which differs from the provisional one if a
     * concurrent write changed whether a row matches.
     */
    List<Long> commit();

    /**
     * Commits writes whose provisional row counts the client has already received. If a count no longer holds, the
     * error is SQLSTATE 40001, or 40003 once a part of the transaction is written.
     */
    void commitReportedCounts();

    /** Discards what is not committed and releases its memory. */
    @Override
    void close();
}
