package com.sonmar.ingest;

import com.google.common.hash.Hashing;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.union.Cut;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;

/** Writes to the replicated log. */
public final class LogWriteService implements WriteService {
    private final ExecutorService encoders = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(),
            Thread.ofPlatform().name("ingest-encoder-", 0).daemon().factory());
    private final WriteContext context;
    private final WriteMemoryPool memory;
    private final WriteAdmission admission;
    private final long maxStreamBytes;

    /** A share of the memory of all writes. */
    public interface MemoryReservation extends AutoCloseable {
        @Override
        void close();
    }

    public LogWriteService(
            LogClient log, CatalogStore store, CutResolver cuts, QueryRunner queries, Settings settings) {
        context = new WriteContext(
                log,
                new RecentPositions(log),
                cuts,
                queries,
                new AppendCoalescer(log),
                new KeyLocks(),
                new WriteLockWaiter(store, cuts),
                new StatementCombiner(),
                WriteMemoryPool.createForReplays(settings),
                encoders,
                settings.get(IngestSettings.CONFLICT_TIMEOUT));
        memory = new WriteMemoryPool(settings);
        admission = new WriteAdmission(settings, System::nanoTime);
        maxStreamBytes = Math.min(
                settings.get(IngestSettings.MAX_REQUEST_SIZE),
                Runtime.getRuntime().maxMemory() / 2);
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

    @Override
    public boolean ownsLargeRequest() {
        return memory.ownsLargeRequest();
    }

    @Override
    public Optional<Long> findPlannedCatalogVersion(TableDefinition table, String idempotencyKey) {
        return Optional.ofNullable(new IdempotentRequest(context.log(), table, idempotencyKey).findRegistration())
                .map(registration -> registration.attempt().catalogVersion());
    }

    @Override
    public Optional<Cut> findRegisteredCut(TableDefinition table, String idempotencyKey) {
        return Optional.ofNullable(new IdempotentRequest(context.log(), table, idempotencyKey).findRegistration())
                .map(registration -> registration.attempt().cut());
    }

    @Override
    public boolean isWriteComplete(TableDefinition table, String idempotencyKey) {
        IdempotentRequest request = new IdempotentRequest(context.log(), table, idempotencyKey);
        KeyRegistration registration = request.findRegistration();
        if (registration == null || !(registration.attempt().layout() instanceof PartLayout layout)) {
            return request.findCompletion().isPresent();
        }
        return request
                .findParts(layout.shards(), request.createIdentities(registration, layout.shards(), table, false))
                .stream()
                .allMatch(OptionalLong::isPresent);
    }

    /** Waits for the memory of a stream's batch, of which it takes at most the limit of one request. */
    public MemoryReservation reserveMemory(long byteCount) {
        WriteMemoryPool.Reservation reservation = memory.createReservation(admission.createPermit());
        reservation.reserve(Math.min(byteCount, maxStreamBytes));
        return reservation::close;
    }

    /** Returns the shard of the first of {@code rows}. {@code table} must have a bucket key. */
    public int getShardOfFirstRow(TableDefinition table, InputRows rows) {
        return BucketRouter.getShard(
                BucketRouter.getBuckets(table, rows.rows())[0], context.log().getShardCount());
    }

    /** Returns the shards that have applied a stream's {@code batch}. Every shard must have a barrier. */
    public Set<Integer> findShardsWithBatch(TableDefinition table, IdempotentPart batch) {
        Set<Integer> shards = new HashSet<>();
        for (int shard = 0; shard < context.log().getShardCount(); shard++) {
            // A leader answers a duplicate before it checks the catalog version, and refuses any other entry of version
            // 0.
            AppendResult result = Futures.getResult(context.log()
                    .append(AppendRequest.of(shard, table.id(), 0, new byte[0], 0)
                            .withIdempotentPart(batch)));
            if (result instanceof AppendResult.Committed) {
                shards.add(shard);
            } else if (!(result instanceof AppendResult.Refused refused)
                    || refused.reason() != RefusalReason.STALE_CATALOG) {
                throw SqlState.CANNOT_CONNECT_NOW.toException("shard %d is unavailable: %s", shard, result);
            }
        }
        return shards;
    }

    /**
     * Appends rows from {@link RecordDecoder} as one entry per shard. Each shard applies one attempt of {@code batch}, however late
     * the others arrive. After an error, any of the shards may have applied it.
     *
     * @param checkCatalogVersion throws if the stream must not write at a version; a barrier of that version then fences it
     */
    public void appendStreamBatch(
            TableDefinition table,
            List<InputRows> rows,
            IdempotentPart batch,
            Set<Integer> skippedShards,
            LongConsumer checkCatalogVersion) {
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
            PartAppender.appendChecked(
                    context,
                    table,
                    parts.stream()
                            .filter(part -> !skippedShards.contains(part.shard()))
                            .map(part -> new PartAppender.Append(part, batch, null, null))
                            .toList(),
                    checkCatalogVersion);
        }
    }

    @Override
    public void close() {
        encoders.close();
    }
}
