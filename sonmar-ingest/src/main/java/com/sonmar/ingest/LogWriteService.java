package com.sonmar.ingest;

import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.ingest.append.WriteAdmission;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.EvaluationServices;
import com.sonmar.ingest.transaction.TransactionFactory;
import com.sonmar.log.LogClient;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Writes to the replicated log. */
public final class LogWriteService implements WriteService {
    /** An encoder holds about three copies of a chunk, which no reservation counts. */
    private static final long HEAP_BYTES_PER_ENCODER = 256 << 20;

    private final ExecutorService encoders = Executors.newFixedThreadPool(
            HeapLimit.scaleCount(HEAP_BYTES_PER_ENCODER, 1, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("ingest-encoder-", 0).daemon().factory());
    private final TransactionFactory transactions;
    private final WriteMemoryPool memory;
    private final WriteAdmission admission;

    /** A share of the memory of all writes. */
    public interface MemoryReservation extends AutoCloseable {
        /** Begins a transaction whose memory is a part of this reservation. Two reservations of one write could wait for each other. */
        WriteTransaction beginTransaction();

        @Override
        void close();
    }

    /** Creates a service that refuses UPDATE and DELETE of append-only tables. */
    public LogWriteService(LogClient log, CutResolver cuts, QueryRunner queries, Settings settings) {
        this(log, cuts, queries, null, settings);
    }

    public LogWriteService(
            LogClient log, CutResolver cuts, QueryRunner queries, @Nullable ArchiveEraser eraser, Settings settings) {
        transactions = new TransactionFactory(
                new EvaluationServices(log, cuts, queries, encoders, eraser == null ? null : eraser.archive()),
                eraser,
                settings);
        memory = new WriteMemoryPool(settings);
        admission = new WriteAdmission(settings, System::nanoTime);
    }

    /** Returns the number of writes that wait for a core, for memory or for the log. */
    public int getQueuedCount() {
        return admission.getQueuedCount();
    }

    @Override
    public WriteTransaction beginTransaction() {
        WriteAdmission.Permit permit = admission.createPermit();
        return transactions.beginTransaction(permit, memory.createReservation(permit));
    }

    @Override
    public boolean ownsLargeRequest() {
        return memory.ownsLargeRequest();
    }

    @Override
    public OptionalLong findCommittedVersion(TableDefinition table, String idempotencyKey) {
        return transactions.findCommittedVersion(table, idempotencyKey);
    }

    @Override
    public boolean commitOutcome(String key, byte[] outcome, boolean overridesFullDisk) {
        return transactions.commitOutcome(key, outcome, overridesFullDisk);
    }

    @Override
    public Optional<byte[]> findOutcome(String key) {
        return transactions.findOutcome(key);
    }

    /** Waits for the memory of a stream's batch, of which it takes at most the limit of one request. {@code waitForCommit} waits for the previous batch. */
    public MemoryReservation reserveMemory(long byteCount, Runnable waitForCommit) {
        WriteAdmission.Permit permit = admission.createPermit();
        WriteMemoryPool.Reservation reservation = memory.createReservation(permit);
        reservation.reserveInput(byteCount, waitForCommit);
        return new MemoryReservation() {
            @Override
            public WriteTransaction beginTransaction() {
                return transactions.beginTransaction(permit, reservation.createChild());
            }

            @Override
            public void close() {
                reservation.close();
            }
        };
    }

    @Override
    public void close() {
        encoders.close();
    }
}
