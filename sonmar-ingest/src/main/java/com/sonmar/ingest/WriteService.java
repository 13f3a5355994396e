package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.union.Cut;
import java.util.Optional;

/**
 * The write path of one gateway. Calls block, and interrupting the thread cancels them. SQLSTATE 40003 means that the
 * outcome is unknown; after any other error nothing was written.
 */
public interface WriteService extends AutoCloseable {
    /** Starts an empty buffer of writes, for a transaction or for the statements of one pipelined batch. */
    WriteTransaction beginTransaction();

    /** Returns whether the calling thread has begun the one transaction beyond {@code ingest.memory}, for which other writes may wait. */
    boolean ownsLargeRequest();

    /** Returns the catalog version with which the first attempt of {@code idempotencyKey} was planned, if one is registered. */
    Optional<Long> findPlannedCatalogVersion(TableDefinition table, String idempotencyKey);

    /** Returns the cut of the first attempt of {@code idempotencyKey}, if one is registered and its rows depend on a cut. */
    Optional<Cut> findRegisteredCut(TableDefinition table, String idempotencyKey);

    /** Returns whether all parts of the write with {@code idempotencyKey} are known to be stored. */
    boolean isWriteComplete(TableDefinition table, String idempotencyKey);

    /** Validates and appends one write, and returns its row count once every row is acknowledged. */
    default long execute(WriteCommand command, WriteOptions options) {
        try (WriteTransaction transaction = beginTransaction()) {
            transaction.add(command, options);
            return transaction.commit().getFirst();
        }
    }

    @Override
    void close();
}
