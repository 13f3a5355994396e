package com.sonmar.kafka;

import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.kafka.client.BoundedConsumer;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.log.IdempotentPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the batches of one task to the log. */
record BatchAppender(TaskId task, TaskServices services) {
    /** With one more record of the largest size, a batch still fits in one log entry. */
    static final int MAX_BATCH_BYTES = 4 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(BatchAppender.class);

    /** Decoded rows are copied to route them, and again to split them by shard. */
    private static final int ROW_COPY_COUNT = 3;

    /** The fixed row bytes above which a batch of an earlier format version is appended in slices. All attempts must agree on it. */
    private static final long MAX_UNSLICED_BYTES = 16 << 20;

    /** Waits for the memory to decode and append {@code records}. */
    LogWriteService.MemoryReservation reserveMemory(List<ConsumerRecord<byte[], byte[]>> records, BatchLayout layout) {
        long byteCount = records.stream()
                .mapToLong(record -> BoundedConsumer.getSizeInBytes(record) + layout.getFixedRowBytes())
                .sum();
        return services.writer().reserveMemory(ROW_COPY_COUNT * byteCount);
    }

    void appendBatch(long sequence, DecodedBatch batch) {
        appendErrors(sequence, batch.layout(), batch.errorRows());
        appendRows(batch.layout().table(), batch.rows(), IdempotentPart.ofStream(task.getName(), sequence), Set.of());
    }

    void appendDeletes(long sequence, TableDefinition table, InputRows deletes) {
        appendRows(table, List.of(deletes), IdempotentPart.ofStream(task.getName(), sequence), Set.of());
    }

    /** Reads the pending batch of {@code register}, if any, from Kafka again, and appends it. */
    void repeatPendingBatch(ProgressRegister register, TaskReaders readers) {
        TaskProgress progress = register.findProgress().orElseThrow();
        TaskProgress.PendingBatch pending = progress.pendingBatch();
        if (pending == null) {
            return;
        }
        // Detects a truncated log before the batch is read again, possibly with other records.
        readers.partitions().seekPositions(progress.getPositions());
        LOGGER.info(
                "Task {} of Kafka source {} repeats batch {}",
                task.index(),
                task.source().name(),
                progress.sequence());
        BatchLayout currentLayout = BatchLayout.create(services.readFreshCatalog(), task.source());
        BatchLayout layout = register.readLayout().orElse(currentLayout);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        readers.ranges().readRange(pending.startOffsets(), progress.offsets(), records::add);
        readers.guard().checkRange(pending.startOffsets(), progress.offsets(), records);
        records.sort(Comparator.comparingInt(ConsumerRecord::partition));
        var applied = readers.filterRecords(records, pending.startOffsets(), layout.table());
        if (!progress.hasBoundedBatch()
                && (long) pending.recordCount() * layout.getFixedRowBytes() > MAX_UNSLICED_BYTES) {
            appendSlices(progress.sequence(), applied, layout, readers.options());
            return;
        }
        try (var _ = reserveMemory(applied, layout)) {
            DecodedBatch batch = DecodedBatch.decodeRecords(applied, layout, readers.options());
            appendErrors(progress.sequence(), layout, batch.errorRows());
            repeatRows(batch, applied, readers.options(), task.getName(), progress.sequence(), Set.of());
        }
    }

    /**
     * Appends a batch that may not fit in memory to the shards that lack it. The slices are fixed ranges of offsets, so that compaction
     * moves no record to another one, and each partition's slices are a stream of their own.
     */
    private void appendSlices(
            long sequence, List<ConsumerRecord<byte[], byte[]>> records, BatchLayout layout, SourceOptions options) {
        Set<Integer> completeShards = services.writer()
                .findShardsWithBatch(layout.table(), IdempotentPart.ofStream(task.getName(), sequence));
        // Without a bucket key, a batch goes to one shard.
        boolean isComplete = layout.table().bucketKey().isEmpty() && !completeShards.isEmpty();
        int sliceLength = MAX_BATCH_BYTES / layout.getFixedRowBytes();
        List<InputRows> errorRows = new ArrayList<>();
        records.stream()
                .collect(Collectors.groupingBy(
                        ConsumerRecord::partition,
                        TreeMap::new,
                        Collectors.groupingBy(
                                record -> record.offset() / sliceLength, TreeMap::new, Collectors.toList())))
                .forEach((partition, slices) -> slices.forEach((index, slice) -> {
                    try (var _ = reserveMemory(slice, layout)) {
                        DecodedBatch batch = DecodedBatch.decodeRecords(slice, layout, options);
                        errorRows.addAll(batch.errorRows());
                        if (!isComplete) {
                            repeatRows(
                                    batch,
                                    slice,
                                    options,
                                    task.getName() + "-slices-" + partition,
                                    index + 1,
                                    completeShards);
                        }
                    }
                }));
        appendErrors(sequence, layout, errorRows);
    }

    /**
     * Appends the rows of {@code batch}. If a missing one has a value for a column that was replaced, or copied and dropped, its valid
     * {@code records} are decoded again, like those that arrive after that change.
     */
    private void repeatRows(
            DecodedBatch batch,
            List<ConsumerRecord<byte[], byte[]>> records,
            SourceOptions options,
            String streamName,
            long sequence,
            Set<Integer> skippedShards) {
        TableDefinition table = batch.layout().table();
        IdempotentPart identity = IdempotentPart.ofStream(streamName, sequence);
        if (tryAppendRows(batch, identity, skippedShards)) {
            return;
        }
        Set<Integer> completeShards =
                Sets.union(skippedShards, services.writer().findShardsWithBatch(table, identity));
        if (tryAppendRows(batch, identity, completeShards)) {
            return;
        }
        BatchLayout layout =
                BatchLayout.create(services.readFreshCatalog(), task.source()).withBucketKeyOf(table);
        DecodedBatch current = batch.decodeAgain(records, layout, options);
        if (current.getRejectedCount() > 0
                && !completeShards.isEmpty()
                && !table.bucketKey().isEmpty()) {
            // A record that is loaded must not be rejected too.
            var missingRecords = records.stream()
                    .filter(record ->
                            DecodedBatch.decodeRecords(List.of(record), batch.layout(), options).rows().stream()
                                    .noneMatch(rows -> completeShards.contains(
                                            services.writer().getShardOfFirstRow(table, rows))))
                    .toList();
            current = batch.decodeAgain(missingRecords, layout, options);
        }
        appendRows(
                layout.errorTable(),
                current.errorRows(),
                IdempotentPart.ofStream(streamName + "-altered-errors", sequence),
                Set.of());
        appendRows(layout.table(), current.rows(), identity, skippedShards);
    }

    private boolean tryAppendRows(DecodedBatch batch, IdempotentPart identity, Set<Integer> skippedShards) {
        try {
            appendRows(batch.layout().table(), batch.rows(), identity, skippedShards);
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            return false;
        }
    }

    private void appendErrors(long sequence, BatchLayout layout, List<InputRows> rows) {
        appendRows(layout.errorTable(), rows, IdempotentPart.ofStream(task.getName() + "-errors", sequence), Set.of());
    }

    private void appendRows(
            TableDefinition table, List<InputRows> rows, IdempotentPart identity, Set<Integer> skippedShards) {
        services.writer().appendStreamBatch(table, rows, identity, skippedShards, this::checkSourceExists);
    }

    /** Shards refuse a version from before the barrier of a DROP, so no append takes effect after it. */
    private void checkSourceExists(long catalogVersion) {
        if (services.catalogs().getVersion(catalogVersion).getKafkaSources().stream()
                .noneMatch(source -> source.id() == task.source().id())) {
            throw SqlState.UNDEFINED_OBJECT.toException(
                    "Kafka source \"%s\" was dropped", task.source().name());
        }
    }
}
