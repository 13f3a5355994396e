package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Maps;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.debezium.apply.ColumnHistory;
import com.sonmar.log.IdempotentPart;
import com.sonmar.metadata.RegisterStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a task's progress from the metadata service, where a release up to 0.3.0 or a restore has stored it. */
record MetadataRegisters(TaskId task, TaskServices services) {
    static final String LAYOUT_INFIX = "-layout-";

    /** Release 0.3.0 appended a wide batch of format version 0 or 1 in slices of rows of this size. */
    private static final int SLICE_BYTES = 4 << 20;

    /** The fields of format versions 0 to 2 that are still needed. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record LegacyProgress(
            int formatVersion,
            long sequence,
            Map<Integer, Long> offsets,
            Map<Integer, Integer> leaderEpochs,
            @Nullable PendingBatch pendingBatch,
            long recordCount,
            long rejectedCount,
            @Nullable Long unreadSinceMillis,
            @Nullable String layoutName,
            @Nullable String stopReason,
            boolean needsStaleRowCheck,
            @Nullable String duplicateKeyError,
            @Nullable SnapshotCheck snapshotCheck,
            @Nullable LegacyColumns columns) {}

    /** The IDs of the columns that Debezium's snapshot events and its streamed events have had. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record LegacyColumns(
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> snapshotIds,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Integer> streamedIds) {}

    /** The last three components are the layout in format version 0. */
    record PendingBatch(
            Map<Integer, Long> startOffsets,
            int recordCount,
            @Nullable TableDefinition table,
            @Nullable TableDefinition errorTable,
            boolean ignoresUnknownFields) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    record SnapshotCheck(@Nullable String error) {}

    Optional<TaskProgress> readProgress() {
        LegacyProgress first =
                readRegister(task.getName(), LegacyProgress.class).orElse(null);
        if (first == null || first.formatVersion() >= TaskProgress.MIN_FORMAT_VERSION) {
            return first == null ? Optional.empty() : readRegister(task.getName(), TaskProgress.class);
        }
        TaskProgress.Builder progress = TaskProgress.EMPTY.toBuilder()
                .setUnreadSince(first.unreadSinceMillis())
                .setStaleRowCheck(first.needsStaleRowCheck());
        for (TaskId source : task.listStoredTasks()) {
            // An earlier release may have moved another task's partitions to the first.
            if (source.equals(task) || !first.offsets().containsKey(source.index())) {
                readRegister(source.getName(), LegacyProgress.class)
                        .ifPresent(stored -> addProgress(progress, source, stored));
            }
        }
        return Optional.of(progress.buildProgress());
    }

    void deleteRegisters() {
        for (TaskId source : task.listStoredTasks()) {
            readRegister(source.getName(), LegacyProgress.class).ifPresent(stored -> {
                services.registers().deleteRegister(source.getName());
                Optional.ofNullable(stored.layoutName()).ifPresent(services.registers()::deleteRegister);
            });
        }
    }

    private void addProgress(TaskProgress.Builder progress, TaskId source, LegacyProgress stored) {
        progress.addCounts(stored.recordCount(), stored.rejectedCount())
                .addStopReason(stored.stopReason())
                .addStopReason(stored.duplicateKeyError())
                .addStopReason(
                        stored.snapshotCheck() == null
                                ? null
                                : stored.snapshotCheck().error());
        if (stored.columns() instanceof LegacyColumns columns
                && !columns.snapshotIds().isEmpty()) {
            progress.setColumns(new ColumnHistory(
                    services.readFreshCatalog().getTable(task.source().tableId()).definition().columns().stream()
                            .filter(column -> columns.snapshotIds().contains(column.id())
                                    && !columns.streamedIds().contains(column.id()))
                            .collect(Collectors.toMap(Column::name, Column::id)),
                    null));
        }
        if (stored.pendingBatch() instanceof PendingBatch pending) {
            var startOffsets = Maps.asMap(
                    stored.offsets().keySet(),
                    partition -> pending.startOffsets().getOrDefault(partition, 0L));
            progress.putPositions(TaskProgress.toPositions(startOffsets, stored.leaderEpochs()))
                    .addCounts(-pending.recordCount(), 0);
            addPartialBatch(progress, source.getName(), stored, pending);
        } else {
            progress.putPositions(TaskProgress.toPositions(stored.offsets(), stored.leaderEpochs()));
        }
    }

    private void addPartialBatch(
            TaskProgress.Builder progress, String streamName, LegacyProgress stored, PendingBatch pending) {
        BatchLayout layout = pending.table() != null
                ? new BatchLayout(pending.table(), requireNonNull(pending.errorTable()), pending.ignoresUnknownFields())
                : Optional.ofNullable(stored.layoutName())
                        .flatMap(name -> readRegister(name, BatchLayout.class))
                        .orElseGet(() -> BatchLayout.create(services.readFreshCatalog(), task.source()));
        Set<Integer> batchShards = findShards(streamName, stored.sequence());
        long sliceLength = SLICE_BYTES / layout.getFixedRowBytes();
        List<PartialBatch.WrittenRange> ranges = new ArrayList<>();
        AtomicLong lateErrorCount = new AtomicLong(countLateErrors(streamName, stored.sequence()));
        stored.offsets().forEach((partition, endOffset) -> {
            long startOffset = pending.startOffsets().getOrDefault(partition, 0L);
            ranges.add(new PartialBatch.WrittenRange(partition, startOffset, endOffset, batchShards));
            for (long slice = startOffset / sliceLength;
                    stored.formatVersion() < 2 && slice * sliceLength < endOffset;
                    slice++) {
                if ((slice + 1) * sliceLength > startOffset) {
                    lateErrorCount.addAndGet(countLateErrors(streamName + "-slices-" + partition, slice + 1));
                }
                ranges.add(new PartialBatch.WrittenRange(
                        partition,
                        slice * sliceLength,
                        (slice + 1) * sliceLength,
                        findShards(streamName + "-slices-" + partition, slice + 1)));
            }
        });
        ranges.removeIf(range -> range.shards().isEmpty());
        Set<Integer> allShards =
                IntStream.range(0, services.log().getShardCount()).boxed().collect(Collectors.toSet());
        for (ErrorTable.Entry entry : readLastErrors(pending.startOffsets(), stored.offsets(), lateErrorCount.get())) {
            ranges.add(new PartialBatch.WrittenRange(entry.partition(), entry.offset(), entry.offset() + 1, allShards));
            progress.addCounts(0, 1);
        }
        progress.addPartialBatch(new PartialBatch(
                stored.offsets(),
                stored.leaderEpochs(),
                layout,
                services.log().getShardCount(),
                !findShards(streamName + "-errors", stored.sequence()).isEmpty(),
                ranges));
    }

    /** Returns the number of error rows that release 0.3.0 has stored when it decoded the batch again, after a column was replaced. */
    private long countLateErrors(String streamName, long sequence) {
        IdempotentPart part = IdempotentPart.ofStream(streamName + "-altered-errors", sequence);
        return IntStream.range(0, services.log().getShardCount())
                .mapToLong(shard -> Futures.getResult(services.log().findPartRowCount(shard, part))
                        .orElse(0L))
                .sum();
    }

    /** Returns the last {@code count} rejections within a range. The error table may also have those of an earlier source. */
    private List<ErrorTable.Entry> readLastErrors(
            Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, long count) {
        if (count == 0) {
            return List.of();
        }
        return ErrorTable.readEntries(
                        services,
                        task.source().errorTableId(),
                        entry -> entry.offset() >= startOffsets.getOrDefault(entry.partition(), 0L)
                                && entry.offset() < endOffsets.getOrDefault(entry.partition(), 0L))
                .stream()
                .sorted(Comparator.comparingLong(ErrorTable.Entry::timeMicros).reversed())
                .limit(count)
                .toList();
    }

    /** Returns the shards that have applied {@code sequence} of the stream, or a later one. */
    private Set<Integer> findShards(String streamName, long sequence) {
        IdempotentPart part = IdempotentPart.ofStream(streamName, sequence);
        return IntStream.range(0, services.log().getShardCount())
                .filter(shard -> Futures.getResult(services.log().findPartRowCount(shard, part))
                        .isPresent())
                .boxed()
                .collect(Collectors.toSet());
    }

    private <T> Optional<T> readRegister(String name, Class<T> type) {
        return services.registers().readRegister(name, type).map(RegisterStore.Versioned::value);
    }
}
