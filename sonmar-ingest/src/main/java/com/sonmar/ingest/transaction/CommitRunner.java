package com.sonmar.ingest.transaction;

import com.google.common.collect.Sets;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.IngestSettings;
import com.sonmar.ingest.append.CommitRequests;
import com.sonmar.ingest.append.GroupCommitter;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartRetainer;
import com.sonmar.ingest.append.PartStager;
import com.sonmar.ingest.mutation.TableChanges;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stages a transaction's parts, and sends its commit request until the commit shard accepts it. After a refusal it takes a fresh cut,
 * checks the tables' definitions, and replays the changed keys. From the second conflict on the leader reserves the keys.
 */
final class CommitRunner {
    private static final Duration CATALOG_RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration RESERVATION_MARGIN = Duration.ofMillis(50);

    /** The longest time for which a commit delays another one that has had no slow replay. */
    private static final Duration KEY_LOCK_TIMEOUT = Duration.ofMillis(250);

    /** The limits of a lock of {@link WriteContext#slowReplayLocks}, as multiples of the commit's own last replay. */
    private static final int HELD_REPLAY_COUNT = 4;

    private static final int AWAITED_REPLAY_COUNT = 32;

    /** Smaller parts cost less to stage again than to retain. */
    private static final long MIN_RETAINED_BYTES = 1 << 20;

    private final WriteContext context;
    private final List<? extends TableChanges> tables;
    private final CommitTerms terms;
    private final LongFunction<Map<String, byte[]>> createOutcomes;
    private final long ownerId = ThreadLocalRandom.current().nextLong();
    /** The parts that {@code stagedEntries} hold, in order. */
    private final List<Part> stagedParts = new ArrayList<>();

    private final List<StagedPart> stagedEntries = new ArrayList<>();
    private Catalog catalog;
    private @Nullable KeyReservation reservation;
    private @Nullable PartRetainer retainer;
    private Duration lastReplayTime = Duration.ZERO;
    private KeyLocks.@Nullable Lock slowReplayLock;

    /** Ends a catalog change whose latest catalog makes a replay necessary. */
    private static final class ReplayRequiredException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    /** {@code createOutcomes} returns the outcome for each idempotency key, given the content version of the commit. */
    CommitRunner(
            WriteContext context,
            List<? extends TableChanges> tables,
            CommitTerms terms,
            LongFunction<Map<String, byte[]>> createOutcomes) {
        this.context = context;
        this.tables = tables;
        this.terms = terms;
        this.createOutcomes = createOutcomes;
        catalog = context.getCuts().getCatalog();
    }

    /** Returns the recorded outcomes of the known idempotency keys, or an empty map if the transaction has committed now. */
    Map<String, byte[]> runCommit() {
        List<TableKeys> readKeys = listReadKeys();
        try (var _ = readKeys.isEmpty()
                ? null
                : context.keyLocks().acquireLock(readKeys, context.conflictTimeout(), KEY_LOCK_TIMEOUT)) {
            return sendUntilAccepted();
        } finally {
            discardStagedParts();
            if (slowReplayLock != null) {
                slowReplayLock.close();
            }
        }
    }

    private List<TableKeys> listReadKeys() {
        return tables.stream()
                .map(TableChanges::createCondition)
                .filter(Objects::nonNull)
                .map(CommitCondition::keys)
                .toList();
    }

    /** Lets the commits of a key take turns if their replays outlast a reservation. Returns the nanoseconds that it has waited. */
    private long awaitSlowReplays() {
        if (slowReplayLock != null || lastReplayTime.compareTo(KEY_LOCK_TIMEOUT) <= 0) {
            return 0;
        }
        long startNanos = System.nanoTime();
        slowReplayLock = context.slowReplayLocks()
                .acquireLock(
                        listReadKeys(),
                        lastReplayTime.multipliedBy(AWAITED_REPLAY_COUNT),
                        lastReplayTime.multipliedBy(HELD_REPLAY_COUNT));
        return System.nanoTime() - startNanos;
    }

    private Map<String, byte[]> sendUntilAccepted() {
        if (!isValidAtCachedCatalog()) {
            refreshTables(false);
        }
        long deadlineNanos = 0;
        for (int round = 1; ; round++) {
            switch (sendAttempt()) {
                case CommitResult.Committed _ -> {
                    return Map.of();
                }
                case CommitResult.Duplicate duplicate -> {
                    return duplicate.outcomesByKey();
                }
                case CommitResult.Unknown unknown -> throw CommitRequests.createUnknownOutcomeError(unknown.message());
                case CommitResult.Refused refused -> {
                    if (round > 1 && System.nanoTime() - deadlineNanos > 0) {
                        throw createTimeoutError(refused);
                    }
                    deadlineNanos += awaitSlowReplays();
                    handleRefusal(refused, round);
                }
            }
            if (round == 1) {
                deadlineNanos = System.nanoTime() + context.conflictTimeout().toNanos();
            }
        }
    }

    /** The cached catalog may be older than the plans, so only a fresh one decides a failure. */
    private boolean isValidAtCachedCatalog() {
        try {
            checkCatalog(catalog);
        } catch (SonmarException e) {
            return false;
        }
        return !needsReplay(catalog);
    }

    private void handleRefusal(CommitResult.Refused refused, int round) {
        switch (refused.reason()) {
            case CONFLICT -> {
                long startNanos = System.nanoTime();
                refreshTables(true);
                lastReplayTime = Duration.ofNanos(System.nanoTime() - startNanos);
                // The reservation must outlast a repetition of this work.
                reservation = new KeyReservation(
                        ownerId,
                        RESERVATION_MARGIN.plus(lastReplayTime.multipliedBy(2)).multipliedBy(round));
            }
            case STALE_CATALOG -> {
                long staleVersion = catalog.getContentVersion();
                refreshTables(false);
                if (round > 1 && catalog.getContentVersion() == staleVersion) {
                    // The fresh cut had no barrier left to complete, so the leader has accepted one that is not
                    // committed yet.
                    Futures.sleep(CATALOG_RETRY_DELAY);
                }
            }
            case EXPIRED_PARTS -> discardStagedParts();
            default ->
                throw refused.reason().getState().toException("the log refused the commit: %s", refused.message());
        }
    }

    private void refreshTables(boolean hasConflict) {
        try (PinnedCut freshCut = context.getCuts().resolveFreshCut()) {
            catalog = freshCut.getCatalog();
            checkCatalog(catalog);
            for (TableChanges table : tables) {
                if (hasConflict || table.needsReplay(catalog)) {
                    table.replayChanges(freshCut);
                }
            }
        }
    }

    private void checkCatalog(Catalog checked) {
        terms.checkCatalog(checked);
        tables.forEach(table -> table.checkDefinition(checked));
    }

    private boolean needsReplay(Catalog later) {
        return tables.stream().anyMatch(table -> table.needsReplay(later));
    }

    private CommitResult sendAttempt() {
        List<Part> parts =
                tables.stream().flatMap(table -> table.getParts().stream()).toList();
        long contentVersion = catalog.getContentVersion();

        if (!terms.hasEffect()
                && terms.conditionSource == null
                && terms.writtenKeys.isEmpty()
                && listReadKeys().isEmpty()
                && (parts.isEmpty()
                        || tables.stream()
                                .allMatch(table -> table.findReadMarker().isEmpty()))
                && GroupCommitter.acceptsParts(parts)) {
            return context.groupCommitter().commitParts(contentVersion, parts, createOutcomes.apply(contentVersion));
        }
        if (!terms.hasEffect()
                && parts.isEmpty()
                && createOutcomes.apply(contentVersion).isEmpty()) {
            return new CommitResult.Committed(List.of());
        }
        stageNewParts(parts);
        List<CommitCondition> otherConditions = terms.createConditions();
        if (!terms.changesCatalog()) {
            return CommitRequests.sendRequest(context.getLog(), createRequest(parts, otherConditions, contentVersion));
        }
        Function<Barrier, CommitResult> commitRecord = barrier -> CommitRequests.sendRequest(
                context.getLog(),
                createRequest(parts, otherConditions, barrier.version()).withBarrier(barrier));
        try {
            return terms.erasure instanceof ErasureCommit erasure
                    ? erasure.commitChange(this::createEdits, commitRecord)
                    : context.getCuts().commitSchemaChange(this::createEdits, commitRecord);
        } catch (ReplayRequiredException e) {
            return new CommitResult.Refused(RefusalReason.STALE_CATALOG, "a snapshot has changed since the last read");
        }
    }

    private List<CatalogEdit> createEdits(Catalog latest) {
        checkCatalog(latest);
        if (needsReplay(latest)) {
            throw new ReplayRequiredException();
        }
        catalog = latest;
        return terms.editSource == null ? List.of() : terms.editSource.apply(latest);
    }

    private CommitRequest createRequest(
            List<Part> parts, List<CommitCondition> otherConditions, long committedVersion) {

        CommitRequest.Builder request = CommitRequest.createBuilder(catalog.getContentVersion())
                .addParts(stagedEntries)
                .setReservation(reservation);
        CommitRequests.addWrittenKeys(request, parts);
        terms.writtenKeys.forEach(request::addWrittenKeys);
        for (TableChanges table : tables) {
            if (table.createCondition() instanceof CommitCondition condition) {
                request.addCondition(condition);
            }
            table.findReadMarker().ifPresent(request::addWrittenKeys);
        }
        if (terms.erasure instanceof ErasureCommit erasure) {
            erasure.listWrittenKeys().forEach(request::addWrittenKeys);
        }
        otherConditions.forEach(request::addCondition);
        terms.registers.forEach(request::addRegister);
        createOutcomes.apply(committedVersion).forEach(request::addOutcome);
        return request.buildRequest();
    }

    /** A replay either appends parts to those of its table, or replaces small ones. */
    private void stageNewParts(List<Part> parts) {
        Set<Part> newParts = Sets.newIdentityHashSet();
        newParts.addAll(parts);
        Set<Long> rebuiltTableIds = new HashSet<>();
        stagedParts.stream()
                .filter(part -> !newParts.contains(part))
                .forEach(part -> rebuiltTableIds.add(part.table().id()));
        stagedParts.removeIf(part -> rebuiltTableIds.contains(part.table().id()));
        stagedEntries.removeIf(entry -> rebuiltTableIds.contains(entry.tableId()));
        stagedParts.forEach(newParts::remove);
        List<Part> unstaged = parts.stream().filter(newParts::contains).toList();
        if (retainer == null && Part.sumSizes(parts) >= MIN_RETAINED_BYTES) {
            retainer = PartRetainer.start(context.getLog());
            stagedEntries.forEach(retainer::addPart);
        }
        stagedEntries.addAll(
                PartStager.stageParts(context.getLog(), unstaged, retainer == null ? _ -> {} : retainer::addPart));
        stagedParts.addAll(unstaged);
    }

    private void discardStagedParts() {
        stagedParts.clear();
        stagedEntries.clear();
        if (retainer != null) {
            retainer.close();
            retainer = null;
        }
    }

    private SonmarException createTimeoutError(CommitResult.Refused refused) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "could not serialize access: concurrent writes kept invalidating the commit for %d ms (%s); the last refusal was: %s",
                context.conflictTimeout().toMillis(), IngestSettings.CONFLICT_TIMEOUT.key(), refused.message());
    }
}
