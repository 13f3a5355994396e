package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.HandoffBatch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.RefusalReason;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the parts of one write: the shards in parallel, and each shard's parts one after another, which keeps the
 * order of rows in a bucket. After a failure it sends nothing more, but waits for the parts in flight, because only
 * their refusal proves that nothing was written.
 */
final class PartAppender {
    private static final Duration CATALOG_RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_UNCHANGED_CATALOG_COUNT = 500;

    private final WriteContext context;
    private final TableDefinition table;
    private final List<Part> parts;
    private final WriteOutcome outcome;
    private final boolean isConditional;

    /** Null unless the appends are conditional, in which case they share it. */
    private final @Nullable ReadVersion readVersion;

    private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
    private final Map<Integer, Deque<Append>> waitingByShard = new HashMap<>();
    private final List<Append> conflicts = new ArrayList<>();
    private LongConsumer checkCatalogVersion = _ -> {};
    private long catalogVersion;
    private int unchangedCatalogCount;
    private boolean hasArchiveChanged;
    private int inFlightCount;
    private long committedRowCount;

    /**
     * A part and the terms of its append.
     *
     * @param identity null unless the write has an idempotency key
     * @param evaluatedAt if not null, the append is refused if one of the part's keys changed after this version
     */
    record Append(
            Part part,
            @Nullable IdempotentPart identity,
            @Nullable ReadVersion evaluatedAt,
            @Nullable KeyReservation reservation) {
        static List<Append> createAll(
                List<Part> parts, @Nullable IdempotentRequest request, @Nullable ReadVersion evaluatedAt) {
            return IntStream.range(0, parts.size())
                    .mapToObj(index -> new Append(
                            parts.get(index),
                            request == null ? null : request.getPartIdentity(index),
                            evaluatedAt,
                            null))
                    .toList();
        }
    }

    record Result(long committedRowCount, List<Append> conflicts) {}

    private record Completion(Append append, long catalogVersion, AppendResult result) {}

    private PartAppender(
            WriteContext context,
            TableDefinition table,
            List<Append> appends,
            WriteOutcome outcome,
            boolean isConditional,
            @Nullable ReadVersion readVersion) {
        parts = Lists.transform(appends, Append::part);
        this.isConditional = isConditional;
        this.readVersion = readVersion;
        this.context = context;
        this.table = table;
        this.outcome = outcome;
        if (readVersion == null) {
            Catalog catalog = context.getCatalog(table, isConditional);
            context.checkNoValueLost(catalog, parts, outcome);
            catalogVersion = catalog.getVersion();
        } else {
            // The rows may have been read after the DDL, in which case no leader refuses them.
            context.checkNames(context.cuts().getCatalog(), parts, isConditional, outcome);
            // The lock's barrier makes the leaders refuse version 0, and the refresh then waits for the lock.
            catalogVersion = readVersion.isWriteLocked() ? 0 : readVersion.cut().catalogVersion();
        }
    }

    static Result appendAll(WriteContext context, TableDefinition table, List<Append> appends, WriteOutcome outcome) {
        return appendAll(
                context, table, appends, appends.stream().anyMatch(append -> append.evaluatedAt() != null), outcome);
    }

    /** If {@code isConditional}, a TRUNCATE after that of {@code table} fails the write. */
    static Result appendAll(
            WriteContext context,
            TableDefinition table,
            List<Append> appends,
            boolean isConditional,
            WriteOutcome outcome) {
        PartAppender appender = new PartAppender(
                context,
                table,
                appends,
                outcome,
                isConditional,
                appends.isEmpty() ? null : appends.getFirst().evaluatedAt());
        try {
            return appender.sendAll(appends);
        } finally {
            appender.waitForInFlightParts();
        }
    }

    /** Appends unconditional parts, each only after {@code checkCatalogVersion} has accepted the version that it is sent with. */
    static void appendChecked(
            WriteContext context, TableDefinition table, List<Append> appends, LongConsumer checkCatalogVersion) {
        WriteOutcome outcome = new WriteOutcome();
        outcome.getNameGuard().markStream();
        PartAppender appender = new PartAppender(context, table, appends, outcome, false, null);
        appender.checkCatalogVersion = checkCatalogVersion;
        try {
            appender.sendAll(appends);
        } finally {
            appender.waitForInFlightParts();
        }
    }

    private Result sendAll(List<Append> appends) {
        for (Append append : appends) {
            waitingByShard
                    .computeIfAbsent(append.part().shard(), _ -> new ArrayDeque<>())
                    .add(append);
        }
        HandoffBatch.runBurst(() -> waitingByShard.keySet().forEach(this::sendNextPart));
        while (inFlightCount > 0) {
            Completion completion = takeCompletion();
            Append append = completion.append();
            switch (completion.result()) {
                // A duplicate reports the row count of the original, which a conflict may have reduced.
                case AppendResult.Committed committed ->
                    committedRowCount +=
                            append.identity() == null ? append.part().getRowCount() : committed.rowCount();
                case AppendResult.Unknown unknown ->
                    throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                            "the outcome of the append to shard %d is unknown: %s",
                            append.part().shard(), unknown.message());
                case AppendResult.Refused refused -> handleRefusal(completion, refused);
            }
            sendNextPart(append.part().shard());
        }
        outcome.addAppendedRows(table.id(), committedRowCount);
        return new Result(committedRowCount, conflicts);
    }

    private void handleRefusal(Completion completion, AppendResult.Refused refused) {
        Append append = completion.append();
        if (refused.reason() == RefusalReason.CONFLICT) {
            conflicts.add(append);
        } else if (refused.reason() == RefusalReason.STALE_CATALOG
                && unchangedCatalogCount < MAX_UNCHANGED_CATALOG_COUNT) {
            if (completion.catalogVersion() == catalogVersion && !hasArchiveChanged) {
                refreshCatalog();
            }
            if (hasArchiveChanged) {
                conflicts.add(append);
            } else {
                requireNonNull(waitingByShard.get(append.part().shard())).addFirst(append);
            }
        } else {
            throw refused.reason()
                    .getState()
                    .toException(
                            "shard %d refused the append: %s", append.part().shard(), refused.message());
        }
    }

    private void refreshCatalog() {
        long staleVersion = catalogVersion;
        Catalog catalog = context.refreshCatalog(table, isConditional);
        if (readVersion != null && !readVersion.hasSameArchive(catalog, table)) {
            hasArchiveChanged = true;
            return;
        }
        context.checkNoValueLost(catalog, parts, outcome);
        if (isConditional && readVersion != null) {
            context.checkNames(catalog, parts, true, outcome);
        }
        catalogVersion = catalog.getVersion();
        if (catalogVersion == staleVersion) {
            // The leader has accepted a barrier that is not committed yet.
            unchangedCatalogCount++;
            Futures.sleep(CATALOG_RETRY_DELAY);
        }
    }

    private void sendNextPart(int shard) {
        Append append = requireNonNull(waitingByShard.get(shard)).poll();
        if (append == null) {
            return;
        }
        Futures.checkInterrupted();
        long sentVersion = catalogVersion;
        checkCatalogVersion.accept(sentVersion);
        CompletableFuture<AppendResult> result = sendPart(append);
        inFlightCount++;
        result.exceptionally(failure -> new AppendResult.Unknown(failure.toString()))
                .thenAccept(value -> completions.add(new Completion(append, sentVersion, value)));
    }

    private CompletableFuture<AppendResult> sendPart(Append append) {
        Part part = append.part();
        Cut cut = readVersion == null ? null : readVersion.cut();
        if (part instanceof Part.Unencoded small && append.identity() == null && cut == null) {
            return context.coalescer().append(table, catalogVersion, small);
        }
        return context.log()
                .append(new AppendRequest(
                        part.shard(),
                        table.id(),
                        catalogVersion,
                        part.getPayload(),
                        part.getRowCount(),
                        part.keyHashes(),
                        append.identity(),
                        cut == null ? null : cut.positions().get(part.shard()),
                        append.reservation()));
    }

    private Completion takeCompletion() {
        try {
            Completion completion = completions.take();
            inFlightCount--;
            if (!(completion.result() instanceof AppendResult.Refused)) {
                outcome.markPossiblyWritten();
                outcome.getNameGuard().recordStartedWrite(table.id());
            }
            return completion;
        } catch (InterruptedException e) {
            outcome.markPossiblyWritten();
            throw Futures.toCancellation(e);
        }
    }

    private void waitForInFlightParts() {
        while (inFlightCount > 0) {
            takeCompletion();
        }
    }
}
