package com.sonmar.ingest;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are validated when they are added and appended, in order, when they are committed. Consecutive inserts
 * into one table share log entries. One thread uses it at a time; after an error or a commit it can only be closed.
 */
public interface WriteTransaction extends AutoCloseable {
    /**
     * Evaluates and validates a write, and returns its provisional row count. UPDATE, DELETE and ON CONFLICT see the
     * buffered rows of their target; any other read of a table with buffered writes is SQLSTATE 0A000.
     */
    default long add(WriteCommand command, WriteOptions options) {
        return add(command, options, null);
    }

    /** @param transactionCut if not null, returns the cut that replaces a fresh one, and which stays pinned until {@link #close} */
    long add(WriteCommand command, WriteOptions options, @Nullable Supplier<PinnedCut> transactionCut);

    /**
     * Like {@link #add}, for a write whose scans all see the buffered rows.
     * A conflict could change those rows, so the write must be rolled back before the commit.
     */
    long addPreview(WriteCommand command, WriteOptions options);

    /** Returns a form of {@code command} that can be added twice. It counts towards the transaction's memory until the end. */
    RetainedCommand retainCommand(WriteCommand command);

    /** Adds an UPDATE or DELETE that {@link #skipAppliedWrites} had selected before it was rolled back. */
    void addSkipped(WriteCommand command, WriteOptions options, long rowCount);

    /**
     * Skips the writes that an earlier attempt has applied, as a commit otherwise does, and returns the savepoint before each. Throws
     * SQLSTATE 0A000 if the others cannot be applied safely.
     *
     * @param losesRows whether the transaction's DDL removes rows or values from the table with an ID
     */
    Set<Integer> skipAppliedWrites(LongPredicate losesRows);

    /** Returns the row count that an earlier attempt has recorded for a write that {@link #skipAppliedWrites} has returned. */
    Optional<Long> findOriginalRowCount(int savepoint);

    /** Commits the writes since the last stage, and returns their row counts. Further writes may follow, and read their rows. */
    List<Long> commitStage(boolean hasReportedCounts);

    /** Treats the retried writes of {@code previous}, a closed write group of the same message, as preceding. Call it before any write. */
    void inheritRetriedWrites(WriteTransaction previous);

    /** Declares the tables whose names or column names the transaction's own DDL changes. For others a reused name fails the commit with SQLSTATE 40001. */
    void allowRenames(Set<Long> tableIds);

    /** Releases the pins of the statements' cuts, for a transaction that becomes idle. The commit takes them again. */
    void releaseCuts();

    /** Returns the cut at which the last write, which must scan a table, read it. For a retry that is the first attempt's cut. */
    Cut getLastReadCut();

    /** Returns the number of the last write's rows that earlier attempts have stored, or nothing unless it is a retry. */
    OptionalLong findRetriedRowCount();

    /** Returns the last write, or null if it has no idempotency key. It retains its rows. */
    @Nullable
    IdempotentWrite findLastIdempotentWrite();

    /** Returns whether a write that an earlier attempt has applied, and this one skips, would use rows of the table. */
    boolean hasSkippedReader(long tableId);

    boolean hasWrites(long tableId);

    /** Returns whether an UPDATE or DELETE reads hidden columns of its target's buffered rows, which only a preview has. */
    boolean readsBufferedHiddenColumns(WriteCommand command, WriteOptions options);

    /** Returns the number of rows that the commit has so far appended to the log for the table. */
    long getAppendedRowCount(long tableId);

    /** Returns a marker of the writes so far, for {@link #rollBackTo}. The marker of no writes is 0. */
    int createSavepoint();

    /** Discards the writes after {@code savepoint}, also one whose {@link #add} failed, and accepts writes again. */
    void rollBackTo(int savepoint);

    /**
     * Like {@link #rollBackTo}, for writes that will be added again in later stages. Until then no write is appended to a table for
     * which another attempt has begun to store one of them; the error is SQLSTATE 40003.
     */
    void deferWritesAfter(int savepoint);

    /**
     * Appends the writes and returns the final row count of each, which differs from the provisional one if a
     * concurrent write changed whether a row matches.
     */
    List<Long> commit();

    /**
     * Commits writes whose provisional row counts the client has already received. If a count no longer holds, the
     * error is SQLSTATE 40001, or 40003 once a part of the transaction is written.
     */
    List<Long> commitReportedCounts();

    /** Commits the writes before {@code savepoint} like {@link #commitReportedCounts}. It registers all idempotency keys. Only a further commit may follow. */
    void commitUpTo(int savepoint);

    /** Discards what is not committed and releases its memory. */
    @Override
    void close();
}
