package com.sonmar.kafka;

import com.google.common.collect.Maps;
import com.sonmar.common.schema.TableDefinition;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A task's stored state.
 *
 * @param sequence the number of the last batch
 * @param offsets the exclusive end of the last batch, by partition
 * @param leaderEpochs the Kafka leader epoch at each of {@code offsets}, with which a broker detects a truncated log
 * @param pendingBatch null if the last batch is known to be in the log
 * @param lag the number of offsets after {@code offsets}; null until the brokers have reported it
 */
public record TaskProgress(
        long sequence,
        Map<Integer, Long> offsets,
        Map<Integer, Integer> leaderEpochs,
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
        return new TaskProgress(0, offsets, Map.of(), null, 0, 0, null, null);
    }

    /** Returns the lag including the pending batch, so that 0 means that queries see every record that was fetched. */
    public @Nullable Long computeTotalLag() {
        return lag == null ? null : lag + (pendingBatch == null ? 0 : pendingBatch.recordCount());
    }

    TaskProgress withBatch(
            PendingBatch batch,
            int batchRejectedCount,
            Map<Integer, OffsetAndMetadata> endPositions,
            @Nullable Long newLag) {
        return new TaskProgress(
                sequence + 1,
                toOffsets(endPositions),
                toLeaderEpochs(endPositions),
                batch,
                recordCount + batch.recordCount(),
                rejectedCount + batchRejectedCount,
                newLag,
                null);
    }

    TaskProgress withoutBatch(Map<Integer, OffsetAndMetadata> positions, @Nullable Long newLag) {
        return new TaskProgress(
                sequence,
                toOffsets(positions),
                toLeaderEpochs(positions),
                null,
                recordCount,
                rejectedCount,
                newLag,
                null);
    }

    TaskProgress withError(String message) {
        return new TaskProgress(
                sequence, offsets, leaderEpochs, pendingBatch, recordCount, rejectedCount, null, message);
    }

    Map<Integer, OffsetAndMetadata> getPositions() {
        return Maps.transformEntries(
                offsets,
                (partition, offset) ->
                        new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpochs.get(partition)), ""));
    }

    private static Map<Integer, Long> toOffsets(Map<Integer, OffsetAndMetadata> positions) {
        return new TreeMap<>(Maps.transformValues(positions, OffsetAndMetadata::offset));
    }

    private static Map<Integer, Integer> toLeaderEpochs(Map<Integer, OffsetAndMetadata> positions) {
        Map<Integer, Integer> epochs = new TreeMap<>();
        positions.forEach(
                (partition, position) -> position.leaderEpoch().ifPresent(epoch -> epochs.put(partition, epoch)));
        return epochs;
    }
}
