package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The write path of one gateway. Calls block, and interrupting the thread cancels them. After SQLSTATE 40003 a transaction is
 * stored whole or not at all; after any other error it has written nothing.
 */
public interface WriteService extends AutoCloseable {
    WriteTransaction beginTransaction();

    /** Returns whether the calling thread has begun the one transaction beyond {@code ingest.memory}, for which other writes may wait. */
    boolean ownsLargeRequest();

    /** Returns a catalog version whose names the write with {@code idempotencyKey} has used, if it has committed. */
    OptionalLong findCommittedVersion(TableDefinition table, String idempotencyKey);

    /**
     * Records {@code outcome} for a request that has no rows, for at least an hour. Returns false if {@code key} has one already.
     *
     * @param overridesFullDisk whether a full log disk makes it add a catalog version, whose barrier the log accepts, instead of failing
     */
    boolean commitOutcome(String key, byte[] outcome, boolean overridesFullDisk);

    /** Returns what {@link #commitOutcome} has recorded. */
    Optional<byte[]> findOutcome(String key);

    /** Commits one write as a transaction. */
    default CommitOutcome execute(WriteCommand command, WriteOptions options) {
        try (WriteTransaction transaction = beginTransaction()) {
            transaction.add(command, options);
            return transaction.commit(0);
        }
    }

    @Override
    void close();
}
