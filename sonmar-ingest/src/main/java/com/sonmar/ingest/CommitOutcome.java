package com.sonmar.ingest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a transaction that is stored.
 *
 * @param rowCounts the final row count of each write that was not rolled back
 * @param duplicateKey if not null, an earlier attempt with this idempotency key has stored the transaction with its DDL, this one
 *     has changed nothing, and {@code rowCounts} are the recorded ones
 */
public record CommitOutcome(List<Long> rowCounts, @Nullable String duplicateKey) {
    public boolean isDuplicate() {
        return duplicateKey != null;
    }
}
