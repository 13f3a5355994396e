package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.log.IdempotentPart;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.RegisterStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

    private final TaskId id;
    private final SourceOptions options;
    private final RegisterStore registers;
    private final CutResolver cuts;
    private final LogWriteService writer;
    private final ClientSecrets secrets;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile RegisterStore.@Nullable Versioned<TaskProgress> stored;

    SourceTask(TaskId id, RegisterStore registers, CutResolver cuts, LogWriteService writer, ClientSecrets secrets) {
        this.id = id;
        this.registers = registers;
        this.cuts = cuts;
        this.writer = writer;
        this.secrets = secrets;
        options = new SourceOptions(id.source().options());
    }

    @Override
    public void run() {
        do {
            try {
                stored = null;
                stored =
                        registers.readRegister(id.getName(), TaskProgress.class).orElse(null);
                if (stored != null) {
                    copyRecords();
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
        return Optional.ofNullable(stored).map(RegisterStore.Versioned::value);
    }

    private void copyRecords() {
        try (TopicInspector inspector = new TopicInspector(options, secrets);
                PartitionReader reader = new PartitionReader(id, inspector, secrets);
                ExecutorService appender = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("kafka-append").daemon().factory())) {
            TaskProgress progress = findProgress().orElseThrow();
            // Detects a truncated log before the pending batch is read again, possibly with other records.
            reader.seekPositions(progress.getPositions());
            TaskProgress.PendingBatch pending = progress.pendingBatch();
            if (pending != null) {
                LOGGER.info(
                        "Task {} of Kafka source {} repeats batch {}",
                        id.index(),
                        id.source().name(),
                        progress.sequence());
                appendBatch(
                        progress.sequence(),
                        DecodedBatch.decodeRecords(
                                reader.readRange(pending.startOffsets(), progress.offsets()), pending, options));
                reader.seekPositions(progress.getPositions());
            }
            Future<?> append = CompletableFuture.completedFuture(true);
            while (stopSignal.getCount() > 0) {
                List<ConsumerRecord<byte[], byte[]>> records = reader.readBatch();
                DecodedBatch batch = records.isEmpty() ? null : decodeBatch(records, progress.offsets());
                if (batch == null && !records.isEmpty()) {
                    break;
                }
                Futures.getResult(append);
                Long lag = reader.getLag();
                if (batch != null) {
                    TaskProgress next =
                            progress.withBatch(batch.description(), batch.rejectedCount(), reader.getPositions(), lag);
                    progress = next;
                    append = appender.submit(() -> {
                        storeProgress(next);
                        appendBatch(next.sequence(), batch);
                    });
                } else if (lag != null) {
                    progress = progress.withoutBatch(reader.getPositions(), lag);
                    storeProgress(progress);
                }
            }
            Futures.getResult(append);
            storeProgress(progress.withoutBatch(progress.getPositions(), null));
        }
    }

    /** Returns null if the source has been altered or dropped. The cut shows all DDL that was acknowledged before the records were produced. */
    private @Nullable DecodedBatch decodeBatch(
            List<ConsumerRecord<byte[], byte[]>> records, Map<Integer, Long> startOffsets) {
        Catalog catalog;
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            catalog = cut.getCatalog();
        }
        if (!catalog.getKafkaSources().contains(id.source())) {
            return null;
        }
        return DecodedBatch.decodeRecords(
                records,
                new TaskProgress.PendingBatch(
                        startOffsets,
                        records.size(),
                        catalog.getTable(id.source().tableId()).definition(),
                        catalog.getTable(id.source().errorTableId()).definition(),
                        options.ignoresUnknownFields()),
                options);
    }

    private void appendBatch(long sequence, DecodedBatch batch) {
        writer.appendStreamBatch(
                batch.description().errorTable(),
                batch.errorRows(),
                IdempotentPart.ofStream(id.getName() + "-errors", sequence));
        writer.appendStreamBatch(
                batch.description().table(), batch.rows(), IdempotentPart.ofStream(id.getName(), sequence));
    }

    private void storeProgress(TaskProgress progress) {
        RegisterStore.Versioned<TaskProgress> previous = requireNonNull(stored);
        if (progress.equals(previous.value())) {
            return;
        }
        if (!registers.compareAndSet(id.getName(), previous.version(), progress)) {
            stored = null;
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "another gateway has advanced the task, or the source was dropped");
        }
        stored = new RegisterStore.Versioned<>(previous.version() + 1, progress);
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
            findProgress().ifPresent(progress -> storeProgress(progress.withError(message)));
        } catch (SonmarException e) {
            LOGGER.debug("Cannot store the error of {}", id, e);
        }
    }
}
