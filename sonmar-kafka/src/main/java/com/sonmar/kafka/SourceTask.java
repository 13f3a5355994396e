package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.log.IdempotentPart;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.RegisterStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
 */
final class SourceTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceTask.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration IDLE_WRITE_INTERVAL = Duration.ofMinutes(1);

    private final TaskId id;
    private final SourceOptions options;
    private final RegisterStore registers;
    private final CutResolver cuts;
    private final LogWriteService writer;
    private final ClientSecrets secrets;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final ProgressRegister register;

    /** The connections to Kafka, which last until the task stops or fails. */
    private record Readers(
            TopicInspector inspector, PartitionReader partitions, RangeReader ranges, CompactionGuard guard) {}

    SourceTask(TaskId id, RegisterStore registers, CutResolver cuts, LogWriteService writer, ClientSecrets secrets) {
        this.id = id;
        this.registers = registers;
        this.cuts = cuts;
        this.writer = writer;
        this.secrets = secrets;
        register = new ProgressRegister(registers, id);
        options = new SourceOptions(id.source().options());
    }

    @Override
    public void run() {
        do {
            try {
                if (register.readProgress().isPresent()) {
                    runAttempt();
                }
            } catch (RuntimeException e) {
                reportFailure(e);
            }
        } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, RETRY_DELAY));
    }

    /** Makes {@link #run} return after the batch in progress. */
    void requestStop() {
        stopSignal.countDown();
    }

    Optional<TaskProgress> findProgress() {
        return register.findProgress();
    }

    private void runAttempt() {
        try (TopicInspector inspector = new TopicInspector(options, secrets);
                PartitionReader partitions = new PartitionReader(id, inspector, secrets);
                RangeReader ranges = new RangeReader(options, secrets, partitions::checkTopic)) {
            TaskProgress progress = findProgress().orElseThrow();
            Readers readers = new Readers(
                    inspector,
                    partitions,
                    ranges,
                    new CompactionGuard(options, inspector, progress.unreadSinceMillis()));
            repeatPendingBatch(id, register, readers);
            TaskId.listTasks(id.source()).stream()
                    .filter(TaskId::isObsolete)
                    .forEach(task -> takeOverTask(task, readers));
            copyRecords(readers);
        }
    }

    private void repeatPendingBatch(TaskId task, ProgressRegister taskRegister, Readers readers) {
        TaskProgress progress = taskRegister.findProgress().orElseThrow();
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
        BatchLayout layout = taskRegister.readLayout().orElseGet(() -> createLayout(readCatalog()));
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        readers.ranges().readRange(pending.startOffsets(), progress.offsets(), records::add);
        readers.guard().checkRange(pending.startOffsets(), progress.offsets(), records.size());
        appendBatch(task, progress.sequence(), decodeBatch(records, pending.startOffsets(), layout, readers));
    }

    private void takeOverTask(TaskId task, Readers readers) {
        ProgressRegister otherRegister = new ProgressRegister(registers, task);
        otherRegister.readProgress().ifPresent(other -> {
            TaskProgress progress = findProgress().orElseThrow();
            if (!progress.offsets().containsKey(task.index())) {
                repeatPendingBatch(task, otherRegister, readers);
                register.storeProgress(progress.withPartitionsOf(other));
            }
            otherRegister.deleteRegisters();
        });
    }

    private void copyRecords(Readers readers) {
        PartitionReader reader = readers.partitions();
        CompactionGuard guard = readers.guard();
        TaskProgress progress = findProgress().orElseThrow();
        reader.seekPositions(progress.getPositions());
        try (ExecutorService appender = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("kafka-append").daemon().factory())) {
            Future<?> append = CompletableFuture.completedFuture(true);
            long timeUpdateNanos = System.nanoTime();
            while (stopSignal.getCount() > 0) {
                List<ConsumerRecord<byte[], byte[]>> records = reader.readBatch();
                BatchLayout layout = records.isEmpty() ? null : resolveLayout();
                if (layout == null && !records.isEmpty()) {
                    break;
                }
                Map<Integer, OffsetAndMetadata> positions = reader.getPositions();
                Long lag = reader.getLag();
                guard.checkRange(
                        progress.offsets(), Maps.transformValues(positions, OffsetAndMetadata::offset), records.size());
                guard.advanceTime(records, lag);
                if (layout != null || System.nanoTime() - timeUpdateNanos > IDLE_WRITE_INTERVAL.toNanos()) {
                    progress = progress.withUnreadSince(guard.getUnreadSinceMillis());
                    timeUpdateNanos = System.nanoTime();
                }
                DecodedBatch batch = layout == null ? null : decodeBatch(records, progress.offsets(), layout, readers);
                Futures.getResult(append);
                if (batch != null) {
                    var pending = new TaskProgress.PendingBatch(progress.offsets(), records.size());
                    TaskProgress next = progress.withBatch(pending, batch.rejectedCount(), positions, lag);
                    progress = next;
                    append = appender.submit(() -> {
                        register.storeBatch(next, batch.layout());
                        appendBatch(id, next.sequence(), batch);
                    });
                } else if (lag != null) {
                    progress = progress.withoutBatch(positions, lag);
                    register.storeProgress(progress);
                }
            }
            Futures.getResult(append);
            register.storeProgress(
                    progress.withoutBatch(progress.getPositions(), null).withUnreadSince(guard.getUnreadSinceMillis()));
        }
    }

    /** Returns null if the source has been altered or dropped. The cut shows all DDL that was acknowledged before the fetched records were produced. */
    private @Nullable BatchLayout resolveLayout() {
        Catalog catalog = readCatalog();
        return catalog.getKafkaSources().contains(id.source()) ? createLayout(catalog) : null;
    }

    private Catalog readCatalog() {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            return cut.getCatalog();
        }
    }

    private BatchLayout createLayout(Catalog catalog) {
        return new BatchLayout(
                catalog.getTable(id.source().tableId()).definition(),
                catalog.getTable(id.source().errorTableId()).definition(),
                options.ignoresUnknownFields());
    }

    private DecodedBatch decodeBatch(
            List<ConsumerRecord<byte[], byte[]>> records,
            Map<Integer, Long> startOffsets,
            BatchLayout layout,
            Readers readers) {
        return DecodedBatch.decodeRecords(
                options.isDebezium()
                        ? new LateChangeFilter(layout.table(), readers.inspector(), readers.ranges())
                                .filterRecords(records, startOffsets)
                        : records,
                layout,
                options);
    }

    private void appendBatch(TaskId task, long sequence, DecodedBatch batch) {
        writer.appendStreamBatch(
                batch.layout().errorTable(),
                batch.errorRows(),
                IdempotentPart.ofStream(task.getName() + "-errors", sequence));
        writer.appendStreamBatch(
                batch.layout().table(), batch.rows(), IdempotentPart.ofStream(task.getName(), sequence));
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
            findProgress().ifPresent(progress -> register.storeProgress(progress.withError(message)));
        } catch (SonmarException e) {
            LOGGER.debug("Cannot store the error of {}", id, e);
        }
    }
}
