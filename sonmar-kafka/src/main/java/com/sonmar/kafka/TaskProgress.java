package com.sonmar.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.check.StaleRowCheck;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A task's stored state.
 *
 * @param formatVersion 0 if the stored value lacks it
 * @param sequence the number of the last batch
 * @param offsets the exclusive end of the last batch, by partition
 * @param leaderEpochs the Kafka leader epoch at each of {@code offsets}, with which a broker detects a truncated log
 * @param pendingBatch null if the last batch is known to be in the log
 * @param lag the number of offsets after {@code offsets}; null until the brokers have reported it
 * @param unreadSinceMillis the time from which Kafka must retain tombstones for the task; null if it needs none yet
 * @param layoutName the register with the {@link BatchLayout} of the last batch
 * @param stopReason why the task must never continue at {@code offsets}, even if Kafka has them again; otherwise null
 * @param needsStaleRowCheck whether the first load of a compacted topic has begun, and the {@link StaleRowCheck} at its end is due
 * @param snapshots empty if the stored value lacks it
 */
@JsonIgnoreProperties({"columns", "duplicateKeyError", "snapshotCheck"})
public record TaskProgress(
        int formatVersion,
        long sequence,
        Map<Integer, Long> offsets,
        Map<Integer, Integer> leaderEpochs,
        @Nullable PendingBatch pendingBatch,
        long recordCount,
        long rejectedCount,
        @Nullable Long lag,
        @Nullable String error,
        @Nullable Long unreadSinceMillis,
        @Nullable String layoutName,
        @Nullable String stopReason,
        boolean needsStaleRowCheck,
        SnapshotState snapshots) {
    private static final int FORMAT_VERSION = 3;
    private static final int MAX_ERROR_LENGTH = 1000;

    /** The range of the last batch. The last three components are its layout in format version 0, and otherwise unused. */
    public record PendingBatch(
            Map<Integer, Long> startOffsets,
            int recordCount,
            @Nullable TableDefinition table,
            @Nullable TableDefinition errorTable,
            boolean ignoresUnknownFields) {
        PendingBatch(Map<Integer, Long> startOffsets, int recordCount) {
            this(startOffsets, recordCount, null, null, false);
        }
    }

    public TaskProgress {
        checkArgument(
                formatVersion <= FORMAT_VERSION,
                "formatVersion is %s; expected at most %s",
                formatVersion,
                FORMAT_VERSION);
        snapshots = Objects.requireNonNullElse(snapshots, SnapshotState.EMPTY);
    }

    static TaskProgress startAt(Map<Integer, OffsetAndMetadata> positions) {
        return new TaskProgress(
                FORMAT_VERSION,
                0,
                toOffsets(positions),
                toLeaderEpochs(positions),
                null,
                0,
                0,
                null,
                null,
                null,
                null,
                null,
                false,
                SnapshotState.EMPTY);
    }

    /** Before format version 2, only its size in Kafka limited a batch. */
    boolean hasBoundedBatch() {
        return formatVersion >= 2;
    }

    /** Returns the lag including the pending batch, so that 0 means that queries see every record that was fetched. */
    public @Nullable Long computeTotalLag() {
        return lag == null ? null : lag + (pendingBatch == null ? 0 : pendingBatch.recordCount());
    }

    /** Returns {@code snapshot}, {@code streaming} or {@code needs reload}. */
    public String getState() {
        return stopReason != null ? "needs reload" : snapshots.generation() != null ? "snapshot" : "streaming";
    }

    boolean coversOffsets(Map<Integer, Long> endOffsets) {
        return endOffsets.entrySet().stream().allMatch(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    TaskProgress withBatch(
            PendingBatch batch,
            int batchRejectedCount,
            Map<Integer, OffsetAndMetadata> endPositions,
            @Nullable Long newLag) {
        return new TaskProgress(
                FORMAT_VERSION,
                sequence + 1,
                toOffsets(endPositions),
                toLeaderEpochs(endPositions),
                batch,
                recordCount + batch.recordCount(),
                rejectedCount + batchRejectedCount,
                newLag,
                null,
                unreadSinceMillis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withoutBatch(Map<Integer, OffsetAndMetadata> positions, @Nullable Long newLag) {
        return new TaskProgress(
                FORMAT_VERSION,
                sequence,
                toOffsets(positions),
                toLeaderEpochs(positions),
                null,
                recordCount,
                rejectedCount,
                newLag,
                null,
                unreadSinceMillis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withError(String message) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                null,
                Ascii.truncate(message, MAX_ERROR_LENGTH, "..."),
                unreadSinceMillis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withStopReason(String reason) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                lag,
                error,
                unreadSinceMillis,
                layoutName,
                Ascii.truncate(reason, MAX_ERROR_LENGTH, "..."),
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withUnreadSince(@Nullable Long millis) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                lag,
                error,
                millis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withLayoutName(@Nullable String name) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                lag,
                error,
                unreadSinceMillis,
                name,
                stopReason,
                needsStaleRowCheck,
                snapshots);
    }

    TaskProgress withStaleRowCheck(boolean isNeeded) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                lag,
                error,
                unreadSinceMillis,
                layoutName,
                stopReason,
                isNeeded,
                snapshots);
    }

    TaskProgress withSnapshots(SnapshotState state) {
        return new TaskProgress(
                formatVersion,
                sequence,
                offsets,
                leaderEpochs,
                pendingBatch,
                recordCount,
                rejectedCount,
                lag,
                error,
                unreadSinceMillis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                state);
    }

    /** Adds the partitions and counts of {@code other}. The pending batches of both must be in the log. */
    TaskProgress withPartitionsOf(TaskProgress other) {
        Map<Integer, OffsetAndMetadata> positions = new TreeMap<>(getPositions());
        positions.putAll(other.getPositions());
        return new TaskProgress(
                FORMAT_VERSION,
                sequence,
                toOffsets(positions),
                toLeaderEpochs(positions),
                null,
                recordCount + other.recordCount,
                rejectedCount + other.rejectedCount,
                null,
                null,
                unreadSinceMillis,
                layoutName,
                stopReason,
                needsStaleRowCheck,
                snapshots);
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
