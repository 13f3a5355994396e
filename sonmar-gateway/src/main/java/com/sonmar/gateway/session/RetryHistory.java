package com.sonmar.gateway.session;

import com.google.common.hash.HashCode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteOptions.PrecedingDelete;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a session keeps of its earlier transactions, so that the retry of a job with several of them fails where it would lose rows. A
 * duplicate keeps its first attempt's rows, while the job's transactions without a key use the current ones.
 */
final class RetryHistory {
    private final Map<Long, PrecedingDelete> deletesByTableId = new HashMap<>();

    /** By the ID of each table that a duplicate of this message has read as a source, its idempotency key. */
    private final Map<Long, String> duplicateKeysBySourceId = new HashMap<>();

    /** The same for the tables that a duplicate has written. */
    private final Map<Long, String> duplicateKeysByTargetId = new HashMap<>();

    /** The source tables of the transactions without a key that this message has committed. */
    private final Set<Long> repeatedSourceIds = new HashSet<>();

    /**
     * The tables of one transaction.
     *
     * @param changedIds those whose existing rows or definitions it changes
     */
    record Tables(Set<Long> sourceIds, Set<Long> targetIds, Set<Long> changedIds) {}

    /** Records a DELETE that may have committed. A repetition that has removed no row changes nothing. */
    void recordDelete(long tableId, HashCode digest, boolean mayHaveRemovedRows) {
        PrecedingDelete previous = deletesByTableId.get(tableId);
        if (mayHaveRemovedRows || previous == null || !previous.digest().equals(digest)) {
            deletesByTableId.put(
                    tableId,
                    new PrecedingDelete(digest, ThreadLocalRandom.current().nextLong()));
        }
    }

    @Nullable
    PrecedingDelete findDelete(long tableId) {
        return deletesByTableId.get(tableId);
    }

    /** Call it before a commit. It refuses to read or change rows that a duplicate has not copied or written again. */
    void checkCommit(Tables tables, boolean hasKey) {
        for (long tableId : tables.sourceIds()) {
            if (!hasKey && duplicateKeysBySourceId.get(tableId) instanceof String key) {
                throw createRetryError(key, "a later transaction of this message reads its source again");
            }
        }
        for (long tableId : tables.changedIds()) {
            String key = duplicateKeysBySourceId.get(tableId);
            if (key == null && !hasKey) {
                key = duplicateKeysByTargetId.get(tableId);
            }
            if (key != null) {
                throw createRetryError(key, "a later transaction of this message changes one of its tables");
            }
        }
    }

    void recordCommitWithoutKey(Tables tables) {
        repeatedSourceIds.addAll(tables.sourceIds());
    }

    /** Throws if an earlier transaction of this message has copied what the duplicate's first attempt had changed. */
    void recordDuplicate(String key, Tables tables) {
        if (!Collections.disjoint(repeatedSourceIds, tables.changedIds())) {
            throw createRetryError(key, "an earlier transaction of this message has run again, and read its result");
        }
        tables.sourceIds().forEach(tableId -> duplicateKeysBySourceId.put(tableId, key));
        tables.targetIds().forEach(tableId -> duplicateKeysByTargetId.put(tableId, key));
    }

    void endMessage() {
        duplicateKeysBySourceId.clear();
        duplicateKeysByTargetId.clear();
        repeatedSourceIds.clear();
    }

    static SonmarException createRetryError(String key, String problem) {
        return SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "the first attempt with idempotency key \"%s\" was applied, but %s; check the tables, and run the job as one transaction with a new key",
                key, problem);
    }
}
