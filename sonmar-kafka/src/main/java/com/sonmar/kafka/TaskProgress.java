package com.sonmar.kafka;

import com.sonmar.common.schema.TableDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A task's stored state.
 *
 * @param sequence the number of the last batch
 * @param offsets the exclusive end of the last batch, by partition
 * @param pendingBatch null if the last batch is known to be in the log
 * @param lag the number of offsets after {@code offsets}; null until the brokers have reported it
 */
public record TaskProgress(
        long sequence,
        Map<Integer, Long> offsets,
        @Nullable PendingBatch pendingBatch,
        long recordCount,
        long rejectedCount,
        @Nullable Long lag,
        @Nullable String error) {
    /** What another gateway needs to build the same rows again. */
    public record PendingBatch(
            Map<Integer, Long> startOffsets,
            int recordCount,
            TableDefinition table,
            TableDefinition errorTable,
            boolean ignoresUnknownFields) {}

    static TaskProgress startAt(Map<Integer, Long> offsets) {
        return new TaskProgress(0, offsets, null, 0, 0, null, null);
    }

    /** Returns the lag including the pending batch, so that 0 means that queries see every record that was fetched. */
    public @Nullable Long computeTotalLag() {
        return lag == null ? null : lag + (pendingBatch == null ? 0 : pendingBatch.recordCount());
    }

    TaskProgress withBatch(
            PendingBatch batch, int batchRejectedCount, Map<Integer, Long> endOffsets, @Nullable Long newLag) {
        return new TaskProgress(
                sequence + 1,
                endOffsets,
                batch,
                recordCount + batch.recordCount(),
                rejectedCount + batchRejectedCount,
                newLag,
                null);
    }

    TaskProgress withoutBatch(Map<Integer, Long> newOffsets, @Nullable Long newLag) {
        return new TaskProgress(sequence, newOffsets, null, recordCount, rejectedCount, newLag, null);
    }

    TaskProgress withError(String message) {
        return new TaskProgress(sequence, offsets, pendingBatch, recordCount, rejectedCount, null, message);
    }
}
