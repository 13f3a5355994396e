package com.sonmar.gateway.session;

import com.google.common.hash.HashCode;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteOptions.PrecedingDelete;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What a session keeps of its earlier transactions, so that the retry of a job with several of them fails where it would lose rows. */
final class RetryHistory {
    private final Map<Long, PrecedingDelete> deletesByTableId = new HashMap<>();

    /** By the ID of each source table of a transaction of this message that was a duplicate, its idempotency key. */
    private final Map<Long, String> duplicateKeysBySourceId = new HashMap<>();

    /** Records a DELETE that may have committed. */
    void recordDelete(long tableId, HashCode digest) {
        deletesByTableId.put(
                tableId, new PrecedingDelete(digest, ThreadLocalRandom.current().nextLong()));
    }

    @Nullable
    PrecedingDelete findDelete(long tableId) {
        return deletesByTableId.get(tableId);
    }

    void recordDuplicate(String idempotencyKey, List<Long> sourceTableIds) {
        sourceTableIds.forEach(tableId -> duplicateKeysBySourceId.put(tableId, idempotencyKey));
    }

    /** Call it before a change of a table's existing rows, which a duplicate has not copied again. */
    void checkRowsCopied(long tableId) {
        if (duplicateKeysBySourceId.get(tableId) instanceof String key) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "an earlier attempt with idempotency key \"%s\" has read the table that this statement changes, so its newer rows are not copied; copy them with a new key, in the transaction of this statement",
                    key);
        }
    }

    void endMessage() {
        duplicateKeysBySourceId.clear();
    }
}
