package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.check.CompactionGuard;
import com.sonmar.kafka.debezium.check.StaleRowCheck;
import com.sonmar.kafka.debezium.check.UpstreamCheck;
import com.sonmar.kafka.debezium.check.UpstreamMonitor;
import com.sonmar.metadata.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a task's partitions into the log, exactly once.
 *
 * <pre>
 * fetch and decode a batch -> store its sequence and offset range by compare-and-set -> append it
 * </pre>
 *
 * The next batch is decoded during the append, but stored only after it. So only the last stored batch can be incomplete, and
 * whoever starts the task first appends that batch again. Shards that have its sequence ignore it.
 *
 * <p>An attempt reads the register first and the catalog second, and a pause changes the catalog first and the register's version
 * second. So every attempt either sees the pause or loses its next compare-and-set.
 */
final class SourceTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceTask.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration IDLE_WRITE_INTERVAL = Duration.ofMinutes(1);
    private static final int MIN_BATCH_BYTES = 64 << 10;

    /** The batch sizes of a gateway's tasks sum to this fraction of its heap. Each task buffers about 4 batches before it decodes one. */
    private static final int HEAP_FRACTION_DIVISOR = 32;

    private final TaskId id;
    private final SourceOptions options;
    private final TaskServices services;
    private final IntSupplier gatewayTaskCount;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final ProgressRegister register;
    private final BatchAppender appender;
    private final UpstreamMonitor monitor;
    private volatile long appendedSequence;
    private @Nullable String stopReason;
    private boolean waitsForAlter;

    SourceTask(TaskId id, TaskServices services, IntSupplier gatewayTaskCount) {
        this.id = id;
        this.services = services;
        this.gatewayTaskCount = gatewayTaskCount;
        register = new ProgressRegister(services.registers(), id);
        appender = new BatchAppender(id, services);
        options = new SourceOptions(id.source().options());
        monitor = new UpstreamMonitor(new UpstreamCheck(options, services.secrets()));
    }

    /** For a paused source, returns once the last batch is complete. */
    @Override
    public void run() {
        do {
            try {
                if (startAttempt()) {
                    if (options.isPaused()) {
                        completePendingBatch();
                        return;
                    }
                    runWithReaders(this::runAttempt);
                }
            } catch (RuntimeException e) {
                reportFailure(e);
            }
        } while (!waitsForAlter && !Uninterruptibles.awaitUninterruptibly(stopSignal, RETRY_DELAY));
    }

    /** Makes {@link #run} return after the batch in progress. */
    void requestStop() {
        stopSignal.countDown();
    }

    /** Stops every gateway from storing another batch of this paused task, and completes the last one. */
    void fenceTask() {
        // The options of a later ALTER may pause the source too, so they do not end the loop.
        while (register.readProgress().isPresent() && isPausedInCatalog()) {
            try {
                register.fenceWriters();
                completePendingBatch();
                return;
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SERIALIZATION_FAILURE) {
                    throw e;
                }
            }
        }
    }

    Optional<TaskProgress> findProgress() {
        return register.findProgress();
    }

    /** Returns false if the source has no register, or has been altered or dropped. */
    private boolean startAttempt() {
        return register.readProgress().isPresent()
                && services.catalogs().readLatest().getKafkaSources().contains(id.source());
    }

    private boolean isPausedInCatalog() {
        return services.catalogs().readLatest().getKafkaSources().stream()
                .anyMatch(source -> source.id() == id.source().id() && new TaskId(source, id.index()).isPaused());
    }

    private void completePendingBatch() {
        TaskProgress progress = findProgress().orElseThrow();
        if (progress.pendingBatch() != null) {
            runWithReaders(readers -> appender.repeatPendingBatch(register, readers));
            register.storeProgress(progress.withoutBatch(progress.getPositions(), null));
        }
    }

    private void runWithReaders(Consumer<TaskReaders> action) {
        TaskProgress progress = findProgress().orElseThrow();
        int maxBatchBytes = Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_FRACTION_DIVISOR / Math.max(1, gatewayTaskCount.getAsInt()),
                MIN_BATCH_BYTES,
                BatchAppender.MAX_BATCH_BYTES);
        ClientFactory.callWithClients(options, services.secrets(), clients -> {
            TaskReaders.runWithReaders(id, clients, maxBatchBytes, progress.unreadSinceMillis(), readers -> {
                String knownReason = stopReason != null ? stopReason : progress.stopReason();
                try {
                    if (knownReason != null) {
                        readers.partitions().assignPartitions();
                        throw new SourceStoppedException(knownReason);
                    }
                    action.accept(readers);
                } catch (DebeziumStage.AmbiguousSnapshotException e) {
                    waitsForAlter = true;
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", e.getMessage());
                } catch (SourceStoppedException e) {
                    stopReason = clients.redactSecrets(requireNonNull(e.getMessage()));
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", e.getMessage());
                }
            });
            return true;
        });
    }

    private void runAttempt(TaskReaders readers) {
        appender.repeatPendingBatch(register, readers);
        appendedSequence = findProgress().orElseThrow().sequence();
        TaskId.listTasks(id.source()).stream().filter(TaskId::isObsolete).forEach(task -> takeOverTask(task, readers));
        CompactionGuard guard = readers.guard();
        if (guard.getUnreadSinceMillis() == null && appendedSequence == 0 && guard.isCompacted()) {
            checkStaleRows(readers);
            register.storeProgress(findProgress().orElseThrow().withStaleRowCheck(true));
        }
        copyRecords(readers);
    }

    private void checkStaleRows(TaskReaders readers) {
        BatchLayout layout = BatchLayout.create(services.readFreshCatalog(), id.source());
        new StaleRowCheck(readers.inspector(), readers.ranges(), layout.table())
                .checkTopic(readers.guard().getRetentionMillis());
    }

    private void takeOverTask(TaskId task, TaskReaders readers) {
        ProgressRegister otherRegister = new ProgressRegister(services.registers(), task);
        otherRegister.readProgress().ifPresent(other -> {
            TaskProgress progress = findProgress().orElseThrow();
            if (!progress.offsets().containsKey(task.index())) {
                new BatchAppender(task, services).repeatPendingBatch(otherRegister, readers);
                register.storeProgress(progress.withPartitionsOf(other));
            }
            otherRegister.deleteRegisters();
        });
    }

    private void copyRecords(TaskReaders readers) {
        PartitionReader reader = readers.partitions();
        CompactionGuard guard = readers.guard();
        TaskProgress progress = findProgress().orElseThrow();
        reader.seekPositions(progress.getPositions());
        DebeziumStage debezium = new DebeziumStage(id, services, readers);
        int fixedRowBytes =
                BatchLayout.create(services.catalogs().getCached(), id.source()).getFixedRowBytes();
        Map<Integer, Long> firstLoadEnds = progress.needsStaleRowCheck()
                ? readers.inspector()
                        .readOffsets(readers.inspector().describeTopic().partitionCount(), OffsetSpec.latest())
                : Map.of();
        try (ExecutorService appendThread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("kafka-append").daemon().factory())) {
            Future<?> append = CompletableFuture.completedFuture(true);
            long timeUpdateNanos = System.nanoTime();
            while (stopSignal.getCount() > 0) {
                if (progress.needsStaleRowCheck() && progress.coversOffsets(firstLoadEnds)) {
                    // A tombstone that the first check counted on may have expired before the load reached it.
                    Futures.getResult(append);
                    checkStaleRows(readers);
                    progress = progress.withStaleRowCheck(false);
                }
                if (progress.snapshots().generation() instanceof SnapshotState.Generation generation
                        && generation.endOffsets() != null
                        && progress.coversOffsets(generation.endOffsets())) {
                    Futures.getResult(append);
                    progress = finishGeneration(progress, generation, debezium);
                }
                monitor.pollCheck(() -> BatchLayout.create(services.catalogs().getCached(), id.source())
                        .table());
                List<ConsumerRecord<byte[], byte[]>> records = reader.readBatch(fixedRowBytes);
                if (records.isEmpty()) {
                    progress = progress.withSnapshots(debezium.endIdleSnapshot(progress.snapshots()));
                    Map<Integer, OffsetAndMetadata> positions = advanceGuard(readers, progress, records);
                    if (System.nanoTime() - timeUpdateNanos > IDLE_WRITE_INTERVAL.toNanos()) {
                        progress = progress.withUnreadSince(guard.getUnreadSinceMillis());
                        timeUpdateNanos = System.nanoTime();
                    }
                    Futures.getResult(append);
                    Long lag = reader.getLag();
                    if (lag != null || reader.getEnds().isStale()) {
                        progress = progress.withoutBatch(positions, lag);
                        register.storeProgress(addLeaderError(progress, reader));
                    }
                    continue;
                }
                BatchLayout layout = resolveLayout();
                if (layout == null) {
                    break;
                }
                if (layout.getFixedRowBytes() > fixedRowBytes) {
                    reader.truncateBatch(records, 0);
                    fixedRowBytes = layout.getFixedRowBytes();
                    continue;
                }
                LogWriteService.MemoryReservation memory = appender.reserveMemory(records, layout);
                try {
                    Future<?> lastAppend = append;
                    DebeziumStage.Result decoded = options.isDebezium()
                            ? debezium.decodeRecords(records, progress, layout, () -> Futures.getResult(lastAppend))
                            : new DebeziumStage.Result(decodeJsonBatch(records, layout, reader), SnapshotState.EMPTY);
                    DecodedBatch batch = decoded.batch();
                    Map<Integer, OffsetAndMetadata> positions = advanceGuard(readers, progress, records);
                    TaskProgress next = progress.withUnreadSince(guard.getUnreadSinceMillis())
                            .withSnapshots(decoded.snapshots())
                            .withBatch(
                                    new TaskProgress.PendingBatch(progress.offsets(), records.size()),
                                    batch.getRejectedCount(),
                                    positions,
                                    reader.getLag());
                    Futures.getResult(append);
                    TaskProgress stored = addLeaderError(next, reader);
                    append = appendThread.submit(() -> writeBatch(stored, batch, memory));
                    progress = next;
                    timeUpdateNanos = System.nanoTime();
                } catch (RuntimeException e) {
                    memory.close();
                    throw e;
                }
            }
            Futures.getResult(append);
            register.storeProgress(
                    progress.withoutBatch(progress.getPositions(), null).withUnreadSince(guard.getUnreadSinceMillis()));
        }
    }

    /** Moves the last of {@code records} back to the reader, until the rows of the others fit in a batch. */
    private DecodedBatch decodeJsonBatch(
            List<ConsumerRecord<byte[], byte[]>> records, BatchLayout layout, PartitionReader reader) {
        while (true) {
            DecodedBatch batch = DecodedBatch.tryDecodeRecords(records, layout, options);
            if (batch != null) {
                return batch;
            }
            reader.truncateBatch(records, records.size() / 2);
        }
    }

    /** Each group of deletes takes a sequence number, so the shards ignore it after a later batch. A new attempt scans the table again. */
    private TaskProgress finishGeneration(
            TaskProgress progress, SnapshotState.Generation generation, DebeziumStage debezium) {
        var positions = progress.getPositions();
        register.storeProgress(progress.withoutBatch(positions, null));
        debezium.deleteEarlierRows(generation, (table, deletes) -> {
            TaskProgress next = findProgress()
                    .orElseThrow()
                    .withBatch(new TaskProgress.PendingBatch(progress.offsets(), 0), 0, positions, null);
            register.storeProgress(next.withoutBatch(positions, null));
            appender.appendDeletes(next.sequence(), table, deletes);
        });
        register.storeProgress(
                findProgress().orElseThrow().withSnapshots(progress.snapshots().withGeneration(null)));
        return findProgress().orElseThrow();
    }

    /** Checks the range of {@code records}, which starts at the offsets of {@code progress}, and returns its end. */
    private static Map<Integer, OffsetAndMetadata> advanceGuard(
            TaskReaders readers, TaskProgress progress, List<ConsumerRecord<byte[], byte[]>> records) {
        Map<Integer, OffsetAndMetadata> positions = readers.partitions().getPositions();
        readers.guard()
                .checkRange(progress.offsets(), Maps.transformValues(positions, OffsetAndMetadata::offset), records);
        readers.guard().advanceTime(records, readers.partitions().getEnds().findReadMillis(positions));
        return positions;
    }

    private static TaskProgress addLeaderError(TaskProgress progress, PartitionReader reader) {
        return reader.getEnds().hasFailed()
                ? progress.withError("a partition of the task has no leader that this gateway can reach")
                : progress;
    }

    private void writeBatch(TaskProgress progress, DecodedBatch batch, LogWriteService.MemoryReservation memory) {
        try (memory) {
            register.storeBatch(progress, batch.layout());
            appender.appendBatch(progress.sequence(), batch);
            appendedSequence = progress.sequence();
        }
    }

    /** Returns null if the source has been altered or dropped. The cut shows all DDL that was acknowledged before the fetched records were produced. */
    private @Nullable BatchLayout resolveLayout() {
        Catalog catalog = services.readFreshCatalog();
        return catalog.getKafkaSources().contains(id.source()) ? BatchLayout.create(catalog, id.source()) : null;
    }

    private void reportFailure(RuntimeException failure) {
        String message = failure instanceof SonmarException
                ? requireNonNull(failure.getMessage())
                : Throwables.getRootCause(failure).toString();
        LOGGER.warn(
                "Task {} of Kafka source {} will restart: {}",
                id.index(),
                id.source().name(),
                message);
        try {
            findProgress().ifPresent(stored -> {
                TaskProgress progress = stored.sequence() == appendedSequence
                        ? stored.withoutBatch(stored.getPositions(), null)
                        : stored;
                register.storeProgress(
                        (stopReason == null ? progress : progress.withStopReason(stopReason)).withError(message));
            });
        } catch (SonmarException e) {
            LOGGER.debug("Cannot store the error of {}", id, e);
        }
    }
}
