package com.sonmar.ingest;

import com.google.common.hash.Hashing;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes to the replicated log. */
public final class LogWriteService implements WriteService {
    private final ExecutorService encoders = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("ingest-encoder-", 0).daemon().factory());
    private final WriteContext context;
    private final WriteMemoryPool memory;
    private final WriteAdmission admission;

    public LogWriteService(LogClient log, CutResolver cuts, QueryRunner queries, Settings settings) {
        context = new WriteContext(
                log,
                new RecentPositions(log),
                cuts,
                queries,
                new AppendCoalescer(log),
                new KeyLocks(),
                new StatementCombiner(),
                encoders,
                settings.get(IngestSettings.CONFLICT_TIMEOUT));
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
        return new BufferedTransaction(context, permit, memory.createReservation(permit));
    }

    /**
     * Appends rows from {@link RecordDecoder} as one entry per shard. Each shard applies one attempt of {@code batch}, however late
     * the others arrive. After an error, any of the shards may have applied it.
     */
    public void appendStreamBatch(TableDefinition table, List<InputRows> rows, IdempotentPart batch) {
        if (rows.isEmpty()) {
            return;
        }
        long routingSeed = Hashing.murmur3_128()
                .hashUnencodedChars(batch.part() + batch.idempotencyKey())
                .asLong();
        try (WriteAdmission.Permit permit = admission.createPermit();
                WriteMemoryPool.Reservation reservation = memory.createReservation(permit)) {
            PartBuilder builder =
                    new PartBuilder(table, context.log().getShardCount(), routingSeed, encoders, reservation);
            List<Part> parts = builder.splitWithoutChunks(rows);
            permit.acquireWindow(Part.sumSizes(parts));
            PartAppender.appendAll(
                    context,
                    table,
                    parts.stream()
                            .map(part -> new PartAppender.Append(part, batch, null, null))
                            .toList(),
                    new WriteOutcome());
        }
    }

    @Override
    public void close() {
        encoders.close();
    }
}
