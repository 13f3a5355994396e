package com.sonmar.kafka;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Halves a task's batches while their commits fail because of their content, and refuses a record whose commit fails alone. The size of
 * a record does not bound its write, since a partial update takes the other values from the stored row. It is thread-safe.
 */
final class BatchBisector {
    private int maxRecordCount = Integer.MAX_VALUE;

    /** The records of the last failed batch that are not committed yet. The limit grows only after them. */
    private int suspectRecordCount;

    private @Nullable Refusal refusal;
    private boolean hasChangedBatch;

    private record Refusal(int partition, long offset, SonmarException reason) {}

    synchronized int getMaxRecordCount() {
        return maxRecordCount;
    }

    /** Returns the reason for the one of {@code records} whose commit has failed alone. It applies once, since the stored row may change. */
    synchronized Map<ConsumerRecord<byte[], byte[]>, SonmarException> takeRefusals(
            List<ConsumerRecord<byte[], byte[]>> records) {
        if (refusal instanceof Refusal(int partition, long offset, SonmarException reason)) {
            for (var record : records) {
                if (record.partition() == partition && record.offset() == offset) {
                    refusal = null;
                    return Map.of(record, reason);
                }
            }
        }
        return Map.of();
    }

    synchronized void recordCommit(int recordCount) {
        suspectRecordCount = Math.max(0, suspectRecordCount - recordCount);
        if (suspectRecordCount == 0 && recordCount >= maxRecordCount) {
            maxRecordCount *= 2;
        }
    }

    /** @param hasRows whether {@code records} have a row for the source's table */
    synchronized void recordFailure(
            List<ConsumerRecord<byte[], byte[]>> records, boolean hasRows, SonmarException failure) {
        String code = failure.getState().getCode();
        boolean isPermanent =
                failure.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED || code.startsWith("22") || code.startsWith("23");
        if (records.size() > 1 && (isPermanent || failure.getState() == SqlState.OUT_OF_MEMORY)) {
            maxRecordCount = records.size() / 2;
        } else if (isPermanent && hasRows) {
            refusal = new Refusal(
                    records.getFirst().partition(), records.getFirst().offset(), failure);
        } else {
            return;
        }
        suspectRecordCount = records.size();
        hasChangedBatch = isPermanent;
    }

    /** Returns whether the next attempt avoids a permanent failure that was recorded since the last call. */
    synchronized boolean pollChangedBatch() {
        boolean result = hasChangedBatch;
        hasChangedBatch = false;
        return result;
    }
}
