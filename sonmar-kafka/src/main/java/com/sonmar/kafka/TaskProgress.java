package com.sonmar.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.sonmar.kafka.debezium.apply.ColumnHistory;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.check.StaleRowCheck;
import com.sonmar.kafka.debezium.check.TableIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A task's stored state, which each commit of the task replaces.
 *
 * @param offsets the exclusive end of the committed records, by partition
 * @param leaderEpochs the Kafka leader epoch at each of {@code offsets}, with which a broker detects a truncated log
 * @param lag the number of offsets after {@code offsets}; null until the brokers have reported it
 * @param unreadSinceMillis the time from which Kafka must retain tombstones for the task; null if it needs none yet
 * @param minRetentionMillis the lowest {@code delete.retention.ms} that the task has seen since that time; null if it has seen none
 * @param stopReason why the task must never continue at {@code offsets}, even if Kafka has them again; otherwise null
 * @param needsStaleRowCheck whether the first load of a compacted topic has begun, and the {@link StaleRowCheck} at its end is due
 * @param sourceTable null until a Debezium source has been checked
 * @param columns empty unless the source reads Debezium events
 * @param partialBatches what an earlier release has written of the records after {@code offsets}
 */
public record TaskProgress(
        int formatVersion,
        Map<Integer, Long> offsets,
        Map<Integer, Integer> leaderEpochs,
        long recordCount,
        long rejectedCount,
        @Nullable Long lag,
        @Nullable String error,
        @Nullable Long unreadSinceMillis,
        @Nullable Long minRetentionMillis,
        @Nullable String stopReason,
        boolean needsStaleRowCheck,
        SnapshotState snapshots,
        @Nullable TableIdentity sourceTable,
        ColumnHistory columns,
        List<PartialBatch> partialBatches) {
    static final int FORMAT_VERSION = 4;

    /** It lacks {@code minRetentionMillis}, {@code columns}, and some components of {@code sourceTable}. */
    static final int MIN_FORMAT_VERSION = 3;

    static final TaskProgress EMPTY = new TaskProgress(
            FORMAT_VERSION,
            Map.of(),
            Map.of(),
            0,
            0,
            null,
            null,
            null,
            null,
            null,
            false,
            SnapshotState.EMPTY,
            null,
            ColumnHistory.EMPTY,
            List.of());
    private static final int MAX_ERROR_LENGTH = 1000;

    public TaskProgress {
        checkArgument(
                formatVersion >= MIN_FORMAT_VERSION && formatVersion <= FORMAT_VERSION,
                "formatVersion is %s; expected %s to %s",
                formatVersion,
                MIN_FORMAT_VERSION,
                FORMAT_VERSION);
        columns = formatVersion < FORMAT_VERSION ? ColumnHistory.EMPTY : columns;
    }

    /** Returns {@code snapshot}, {@code streaming} or {@code needs reload}. */
    public String getState() {
        return stopReason != null ? "needs reload" : snapshots.generation() != null ? "snapshot" : "streaming";
    }

    boolean coversOffsets(Map<Integer, Long> endOffsets) {
        return endOffsets.entrySet().stream().allMatch(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
    }

    Map<Integer, OffsetAndMetadata> getPositions() {
        return toPositions(offsets, leaderEpochs);
    }

    static Map<Integer, OffsetAndMetadata> toPositions(Map<Integer, Long> offsets, Map<Integer, Integer> leaderEpochs) {
        return Maps.transformEntries(
                offsets,
                (partition, offset) ->
                        new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpochs.get(partition)), ""));
    }

    Builder toBuilder() {
        return new Builder(this);
    }

    /** Derives one progress from another. */
    static final class Builder {
        private Map<Integer, OffsetAndMetadata> positions;
        private long recordCount;
        private long rejectedCount;
        private @Nullable Long lag;
        private @Nullable String error;
        private @Nullable Long unreadSinceMillis;
        private @Nullable Long minRetentionMillis;
        private @Nullable String stopReason;
        private boolean needsStaleRowCheck;
        private SnapshotState snapshots;
        private @Nullable TableIdentity sourceTable;
        private ColumnHistory columns;
        private final List<PartialBatch> partialBatches;

        private Builder(TaskProgress start) {
            positions = start.getPositions();
            recordCount = start.recordCount;
            rejectedCount = start.rejectedCount;
            lag = start.lag;
            error = start.error;
            unreadSinceMillis = start.unreadSinceMillis;
            minRetentionMillis = start.minRetentionMillis;
            stopReason = start.stopReason;
            needsStaleRowCheck = start.needsStaleRowCheck;
            snapshots = start.snapshots;
            sourceTable = start.sourceTable;
            columns = start.columns;
            partialBatches = new ArrayList<>(start.partialBatches);
        }

        /** Keeps the positions of the other partitions. */
        Builder putPositions(Map<Integer, OffsetAndMetadata> newPositions) {
            positions = new TreeMap<>(positions);
            positions.putAll(newPositions);
            return this;
        }

        Builder addCounts(long addedRecordCount, long addedRejectedCount) {
            recordCount += addedRecordCount;
            rejectedCount += addedRejectedCount;
            return this;
        }

        /** Also clears the error. */
        Builder setLag(@Nullable Long newLag) {
            lag = newLag;
            error = null;
            return this;
        }

        /** Also clears the lag. */
        Builder setError(String message) {
            lag = null;
            error = Ascii.truncate(message, MAX_ERROR_LENGTH, "...");
            return this;
        }

        /** Keeps an earlier reason. */
        Builder addStopReason(@Nullable String reason) {
            if (stopReason == null && reason != null) {
                stopReason = Ascii.truncate(reason, MAX_ERROR_LENGTH, "...");
            }
            return this;
        }

        Builder setUnreadSince(@Nullable Long millis) {
            unreadSinceMillis = millis;
            return this;
        }

        Builder setMinRetention(long millis) {
            minRetentionMillis = millis;
            return this;
        }

        Builder setStaleRowCheck(boolean isNeeded) {
            needsStaleRowCheck = isNeeded;
            return this;
        }

        Builder setSnapshots(SnapshotState state) {
            snapshots = state;
            return this;
        }

        Builder setSourceTable(@Nullable TableIdentity identity) {
            sourceTable = identity;
            return this;
        }

        Builder setColumns(ColumnHistory history) {
            columns = history;
            return this;
        }

        Builder addPartialBatch(PartialBatch batch) {
            partialBatches.add(batch);
            return this;
        }

        TaskProgress buildProgress() {
            Map<Integer, Long> offsets = new TreeMap<>(Maps.transformValues(positions, OffsetAndMetadata::offset));
            Map<Integer, Integer> epochs = new TreeMap<>();
            positions.forEach(
                    (partition, position) -> position.leaderEpoch().ifPresent(epoch -> epochs.put(partition, epoch)));
            return new TaskProgress(
                    FORMAT_VERSION,
                    offsets,
                    epochs,
                    recordCount,
                    rejectedCount,
                    lag,
                    error,
                    unreadSinceMillis,
                    minRetentionMillis,
                    stopReason,
                    needsStaleRowCheck,
                    snapshots,
                    sourceTable,
                    columns,
                    partialBatches.stream()
                            .filter(batch -> batch.endsAfter(offsets))
                            .toList());
        }
    }
}
