package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.debezium.check.UpstreamCheck;
import com.sonmar.kafka.debezium.check.UpstreamMonitor;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link RecordCopier} for a task, stores its failures, and starts it again from the committed progress. */
final class SourceTask implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceTask.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** After a commit has lost to a catalog change or to another gateway, or before a part of its batch is tried. */
    private static final Duration CONFLICT_DELAY = Duration.ofMillis(100);

    private static final int MIN_BATCH_BYTES = 64 << 10;

    /** About how many batches a task buffers before it decodes one. */
    private static final long BUFFERED_BATCH_COUNT = 4;

    private final TaskId id;
    private final SourceOptions options;
    private final TaskServices services;
    private final IntSupplier gatewayTaskCount;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final ProgressRegister register;
    private final UpstreamMonitor monitor;
    private final LostDeleteMonitor lostDeletes;
    private final BatchBisector bisector = new BatchBisector();
    private final StallDetector stallDetector = new StallDetector();
    private @Nullable String stopReason;
    private DebeziumStage.@Nullable AmbiguousSnapshotException ambiguousSnapshot;

    SourceTask(TaskId id, TaskServices services, IntSupplier gatewayTaskCount) {
        this.id = id;
        this.services = services;
        this.gatewayTaskCount = gatewayTaskCount;
        register = new ProgressRegister(id, services);
        options = new SourceOptions(id.source().options());
        monitor = new UpstreamMonitor(new UpstreamCheck(options, services.secrets()));
        lostDeletes = new LostDeleteMonitor(id, services, options);
    }

    /** For a paused source, returns once its progress is in the log. */
    @Override
    public void run() {
        Duration delay;
        do {
            delay = RETRY_DELAY;
            try {
                id.checkUnchanged(services.readFreshCatalog());
                Optional<TaskProgress> progress = register.readProgress();
                if (options.isPaused()) {
                    return;
                }
                progress.ifPresent(this::runAttempt);
            } catch (RuntimeException e) {
                boolean isConflict =
                        e instanceof SonmarException failure && failure.getState() == SqlState.SERIALIZATION_FAILURE;
                if (!bisector.pollChangedBatch() && !isConflict) {
                    reportFailure(formatFailure(e));
                } else if (stallDetector.recordFailure(
                        findProgress().map(TaskProgress::offsets).orElse(Map.of()), System.nanoTime())) {
                    reportFailure("the task has made no progress for more than %d seconds: %s"
                            .formatted(StallDetector.TIMEOUT.toSeconds(), formatFailure(e)));
                } else {
                    LOGGER.debug(
                            "Task {} of Kafka source {} repeats its batch",
                            id.index(),
                            id.source().name(),
                            e);
                    delay = CONFLICT_DELAY;
                }
            }
        } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, delay));
    }

    /** Makes {@link #run} return after the batch in progress. */
    void requestStop() {
        stopSignal.countDown();
    }

    Optional<TaskProgress> findProgress() {
        return register.findProgress();
    }

    private void runAttempt(TaskProgress progress) {
        int maxBatchBytes = Math.clamp(
                HeapLimit.KAFKA_BATCHES.getBytes() / Math.max(1, gatewayTaskCount.getAsInt()),
                MIN_BATCH_BYTES,
                DecodedBatch.MAX_BATCH_BYTES);
        MemoryAccount account = MemoryTree.PROCESS.getAccount(MemoryUse.KAFKA_BATCHES);
        account.addBytes(BUFFERED_BATCH_COUNT * maxBatchBytes);
        try {
            copyWithReaders(progress, maxBatchBytes);
        } finally {
            account.addBytes(-BUFFERED_BATCH_COUNT * maxBatchBytes);
        }
    }

    private void copyWithReaders(TaskProgress progress, int maxBatchBytes) {
        ClientFactory.callWithClients(options, services.secrets(), clients -> {
            TaskReaders.runWithReaders(id, clients, maxBatchBytes, progress, readers -> {
                try {
                    copyRecords(progress, readers);
                } catch (DebeziumStage.AmbiguousSnapshotException e) {
                    ambiguousSnapshot = e;
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", e.getMessage());
                } catch (SourceStoppedException e) {
                    stopReason = clients.redactSecrets(requireNonNull(e.getMessage()));
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", e.getMessage());
                }
            });
            return true;
        });
    }

    private void copyRecords(TaskProgress progress, TaskReaders readers) {
        String knownReason = stopReason != null ? stopReason : progress.stopReason();
        if (knownReason != null) {
            readers.partitions().assignPartitions();
            throw new SourceStoppedException(knownReason);
        }
        // A source of release 0.3.0 has no addresses, and waits until its owner gives them or declares it unchecked.
        options.checkAddresses();
        if (ambiguousSnapshot != null) {
            throw ambiguousSnapshot;
        }
        try (RecordCopier copier = new RecordCopier(id, services, readers, register, monitor, lostDeletes, bisector)) {
            while (stopSignal.getCount() > 0) {
                copier.checkUpstream();
                copier.copyBatch();
            }
        }
    }

    private static String formatFailure(RuntimeException failure) {
        return failure instanceof SonmarException
                ? requireNonNull(failure.getMessage())
                : Throwables.getRootCause(failure).toString();
    }

    private void reportFailure(String message) {
        LOGGER.warn(
                "Task {} of Kafka source {} will restart: {}",
                id.index(),
                id.source().name(),
                message);
        try {
            findProgress()
                    .ifPresent(stored -> register.commitProgress(stored.toBuilder()
                            .addStopReason(stopReason)
                            .setError(message)
                            .buildProgress()));
        } catch (SonmarException e) {
            LOGGER.debug("Cannot store the error of {}", id, e);
        }
    }
}
