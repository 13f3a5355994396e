package com.sonmar.kafka;

import com.google.common.collect.Maps;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.format.ArraySizes;
import com.sonmar.kafka.client.BoundedConsumer;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.debezium.apply.ColumnHistory;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.check.CompactionGuard;
import com.sonmar.kafka.debezium.check.StaleRowCheck;
import com.sonmar.kafka.debezium.check.TableIdentity;
import com.sonmar.kafka.debezium.check.UpstreamMonitor;
import com.sonmar.metadata.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Copies a task's partitions into the log, exactly once: a batch's rows, its error rows and the progress after it are one commit. The next
 * batch is read and decoded during that commit. After a failure it can only be closed.
 */
final class RecordCopier implements AutoCloseable {
    private static final Duration IDLE_WRITE_INTERVAL = Duration.ofMinutes(1);

    /** Decoded rows are copied to route them, and again to split them by shard. */
    private static final int ROW_COPY_COUNT = 3;

    private final TaskId task;
    private final TaskServices services;
    private final TaskReaders readers;
    private final PartitionReader reader;
    private final CompactionGuard guard;
    private final ProgressRegister register;
    private final DebeziumStage debezium;
    private final @Nullable SchemaRegistry registry;
    private final UpstreamMonitor monitor;
    private final LostDeleteMonitor lostDeletes;
    private final BatchBisector bisector;
    private final ExecutorService commitThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kafka-commit").daemon().factory());

    /** Where the {@link StaleRowCheck} after the first load is due. */
    private final Map<Integer, Long> firstLoadEnds;

    /** Includes the batch of {@link #lastCommit}. */
    private TaskProgress progress;

    private Future<?> lastCommit = CompletableFuture.completedFuture(true);
    private int fixedRowBytes;
    private long checkedCatalogVersion;
    private long timeUpdateNanos = System.nanoTime();

    /** {@code register} must have read the progress. */
    RecordCopier(
            TaskId task,
            TaskServices services,
            TaskReaders readers,
            ProgressRegister register,
            UpstreamMonitor monitor,
            LostDeleteMonitor lostDeletes,
            BatchBisector bisector) {
        this.bisector = bisector;
        this.monitor = monitor;
        this.lostDeletes = lostDeletes;
        this.task = task;
        this.services = services;
        this.readers = readers;
        this.register = register;
        reader = readers.partitions();
        guard = readers.guard();
        debezium = new DebeziumStage(task, services, readers);
        registry = readers.options()
                .findValue("schema_registry")
                .map(url -> new SchemaRegistry(url, readers.options(), services.secrets()))
                .orElse(null);
        progress = register.findProgress().orElseThrow();
        fixedRowBytes = resolveLayout().getFixedRowBytes();
        // Detects a truncated log, which may have other records where the written ones were.
        progress.partialBatches()
                .forEach(batch ->
                        reader.seekPositions(TaskProgress.toPositions(batch.endOffsets(), batch.leaderEpochs())));
        reader.seekPositions(progress.getPositions());
        if (guard.getUnreadSinceMillis() == null && progress.recordCount() == 0 && guard.isCompacted()) {
            checkStaleRows(true);
        }
        firstLoadEnds = progress.needsStaleRowCheck()
                ? readers.inspector().readOffsets(reader.getPartitionCount(), OffsetSpec.latest())
                : Map.of();
    }

    /** Starts the commit of the next records, or stores the lag if there are none. */
    void copyBatch() {
        if (progress.needsStaleRowCheck() && progress.coversOffsets(firstLoadEnds)) {
            // A tombstone that the first check counted on may have expired before the load reached it.
            checkStaleRows(false);
        }
        if (progress.snapshots().generation() instanceof SnapshotState.Generation generation
                && generation.endOffsets() != null
                && progress.coversOffsets(generation.endOffsets())) {
            finishGeneration(generation);
        }
        List<ConsumerRecord<byte[], byte[]>> records = reader.readBatch(fixedRowBytes);
        if (records.isEmpty()) {
            commitIdleProgress();
            return;
        }
        reader.truncateBatch(records, Math.min(records.size(), bisector.getMaxRecordCount()));
        BatchLayout layout = resolveLayout();
        if (layout.getFixedRowBytes() > fixedRowBytes) {
            reader.truncateBatch(records, 0);
            fixedRowBytes = layout.getFixedRowBytes();
            return;
        }
        LongSummaryStatistics sizes =
                records.stream().mapToLong(BoundedConsumer::getSizeInBytes).summaryStatistics();
        long byteCount = ROW_COPY_COUNT * (sizes.getSum() + sizes.getCount() * layout.getFixedRowBytes())
                + ArraySizes.estimateForDocuments(layout.table(), sizes.getSum(), sizes.getMax())
                + ROW_COPY_COUNT * ExponentSizes.estimateBytes(layout.table(), records);
        LogWriteService.MemoryReservation memory = services.writer().reserveMemory(byteCount, this::waitForCommit);
        try {
            startCommit(records, layout, memory);
        } catch (RuntimeException e) {
            memory.close();
            throw e;
        }
    }

    /** Throws if a monitor has found a problem, and stores what {@link #monitor} has seen of the source table. */
    void checkUpstream() {
        long catalogVersion = services.catalogs().getCached().getVersion();
        if (catalogVersion != checkedCatalogVersion && readers.options().isDebezium()) {
            progress.columns().checkTable(resolveLayout().table());
            checkedCatalogVersion = catalogVersion;
        }
        lostDeletes.pollCheck(
                register.findProgress().orElseThrow(),
                () -> readers.inspector()
                        .readOffsets(readers.inspector().describeTopic().partitionCount(), OffsetSpec.latest()));
        TableIdentity identity = monitor.pollCheck(() -> resolveLayout().table(), progress.sourceTable());
        if (!Objects.equals(identity, progress.sourceTable())) {
            waitForCommit();
            commitProgress(progress.toBuilder().setSourceTable(identity));
        }
    }

    /** Waits for the last commit. */
    @Override
    public void close() {
        commitThread.close();
    }

    /** Moves the last of {@code records} back to the reader, until the others form a batch. */
    private void startCommit(
            List<ConsumerRecord<byte[], byte[]>> records,
            BatchLayout layout,
            LogWriteService.MemoryReservation memory) {
        SourceOptions options = readers.options();
        Supplier<DebeziumStage.Selection> selectRecords = options.isDebezium()
                ? debezium.createSelector(records, progress, layout.table(), this::waitForCommit)
                : () -> new DebeziumStage.Selection(
                        records, SnapshotState.EMPTY, new ColumnHistory.Step(ColumnHistory.EMPTY, Map.of()));
        UnaryOperator<byte[]> toJson = createJsonConverter(records);
        var commitRefusals = bisector.takeRefusals(records);
        while (true) {
            DebeziumStage.Selection selection = selectRecords.get();
            var remainder = PartialBatch.findRemainder(progress.partialBatches(), selection.records(), options);
            var refusals = new HashMap<>(selection.columns().refusals());
            refusals.putAll(commitRefusals);
            DecodedBatch batch = DecodedBatch.tryDecodeRecords(remainder.records(), layout, options, toJson, refusals);
            int acceptedCount = batch == null ? records.size() / 2 : debezium.countAcceptedRecords(records, batch);
            if (batch == null || acceptedCount < records.size()) {
                readers.filter().clearHistory();
                reader.truncateBatch(records, acceptedCount);
                continue;
            }
            TaskProgress.Builder advanced = advanceProgress(records)
                    .setUnreadSince(guard.getUnreadSinceMillis())
                    .setMinRetention(guard.getRetentionMillis())
                    .setSnapshots(selection.snapshots())
                    .setColumns(selection.columns().history())
                    .addCounts(records.size(), batch.getRejectedCount() - remainder.countedRejectionCount());
            waitForCommit(advanced);
            TaskProgress next = advanced.buildProgress();
            BatchCommit commit = new BatchCommit(remainder.records(), layout, options, toJson, refusals);
            lastCommit = commitThread.submit(() -> {
                try (memory) {
                    commit.commitBatch(batch, next, register, memory);
                    bisector.recordCommit(records.size());
                } catch (SonmarException e) {
                    bisector.recordFailure(records, !batch.rows().isEmpty(), e);
                    throw e;
                }
            });
            progress = next;
            timeUpdateNanos = System.nanoTime();
            return;
        }
    }

    /** A failure of the registry fails the task here, and so rejects no record. */
    private UnaryOperator<byte[]> createJsonConverter(List<ConsumerRecord<byte[], byte[]>> records) {
        if (registry == null) {
            return UnaryOperator.identity();
        }
        var schemasById = registry.loadSchemas(records);
        return value -> AvroConverter.convertRecord(value, schemasById);
    }

    private void commitIdleProgress() {
        TaskProgress.Builder next =
                advanceProgress(List.of()).setSnapshots(debezium.endIdleSnapshot(progress.snapshots()));
        waitForCommit(next);
        if (reader.getLag() == null && !reader.getEnds().isStale()) {
            return;
        }
        if (System.nanoTime() - timeUpdateNanos > IDLE_WRITE_INTERVAL.toNanos()) {
            next.setUnreadSince(guard.getUnreadSinceMillis()).setMinRetention(guard.getRetentionMillis());
            timeUpdateNanos = System.nanoTime();
        }
        commitProgress(next);
    }

    /** Checks the range of {@code records}, which starts at the offsets of {@link #progress}, and returns the progress at its end. */
    private TaskProgress.Builder advanceProgress(List<ConsumerRecord<byte[], byte[]>> records) {
        Map<Integer, OffsetAndMetadata> positions = reader.getPositions();
        guard.checkRange(progress.offsets(), Maps.transformValues(positions, OffsetAndMetadata::offset), records);
        guard.advanceTime(records, reader.getEnds().findReadMillis(positions));
        TaskProgress.Builder next = progress.toBuilder().putPositions(positions);
        if (monitor.getError() instanceof String error) {
            return next.setError(error);
        }
        if (lostDeletes.getError() instanceof String error) {
            return next.setError(error);
        }
        return reader.getEnds().hasFailed()
                ? next.setError("a partition of the task has no leader that this gateway can reach")
                : next.setLag(reader.getLag());
    }

    private void checkStaleRows(boolean isDueAgain) {
        waitForCommit();
        new StaleRowCheck(readers.inspector(), readers.ranges(), resolveLayout().table())
                .checkTopic(guard.getRetentionMillis());
        commitProgress(progress.toBuilder().setStaleRowCheck(isDueAgain));
    }

    /** The deletes are several commits. After a failure among them, the next attempt scans the table again. */
    private void finishGeneration(SnapshotState.Generation generation) {
        waitForCommit();
        debezium.deleteEarlierRows(
                generation,
                (table, deletes) ->
                        register.commitRows(progress, List.of(new WriteCommand.Rows(table, List.of(deletes)))));
        commitProgress(progress.toBuilder().setSnapshots(progress.snapshots().withGeneration(null)));
    }

    private void commitProgress(TaskProgress.Builder next) {
        progress = next.buildProgress();
        register.commitProgress(progress);
    }

    /** Adds the commit's own rejections also to {@code next}, which derives from {@link #progress}. */
    private void waitForCommit(TaskProgress.Builder next) {
        long knownRejectedCount = progress.rejectedCount();
        waitForCommit();
        next.addCounts(0, progress.rejectedCount() - knownRejectedCount);
    }

    /** The commit may have rejected further records. */
    private void waitForCommit() {
        Futures.getResult(lastCommit);
        progress = register.findProgress().orElseThrow();
    }

    /** The cut shows all DDL that was acknowledged before the fetched records were produced. */
    private BatchLayout resolveLayout() {
        Catalog catalog = services.readFreshCatalog();
        task.checkUnchanged(catalog);
        return BatchLayout.create(catalog, task.source());
    }
}
