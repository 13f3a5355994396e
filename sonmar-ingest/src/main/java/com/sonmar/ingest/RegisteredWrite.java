package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.RepeatableSource.Evaluation;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write with an idempotency key. The key is registered at the commit, so a write that fails or is rolled back before
 * binds nothing. A retry asks the shards which parts they have, and builds and appends only the others.
 *
 * <p>A transaction that truncates the table removes the parts of earlier attempts. Its retry appends all parts again,
 * with identities that name its own TRUNCATE. Likewise a retry repeats the rows whose keys an earlier write of the
 * transaction, which has no idempotency key, deletes again.
 */
final class RegisteredWrite implements BufferedWrite {
    private final WriteContext context;
    private final TableDefinition table;
    private final IdempotentRequest request;
    private final RepeatableSource source;
    private final boolean followsTruncate;
    private final Supplier<Set<RowKey>> deletedKeys;
    private final WriteOutcome outcome;
    private final long reportedRowCount;
    private Remainder remainder;

    /** Null while this is presumably the first attempt, and the key is not registered yet. */
    private @Nullable KeyRegistration registration;

    private boolean isRegistered;

    /** The rows of a retry whose keys are among {@code deletedKeys}. They have no identity. */
    private List<Part> repeatedParts = List.of();

    /** What the transaction changes in the table before this write, in every attempt. */
    record PrecedingChanges(boolean hasTruncate, Supplier<Set<RowKey>> deletedKeys) {}

    /**
     * What this attempt has to append.
     *
     * @param evaluation null if earlier attempts have appended all parts
     * @param partIndexes the parts of {@code evaluation} that are not known to be committed
     * @param storedRowCount the rows of the other parts
     * @param canBeReleased whether the earlier attempt may still find that it has written nothing
     */
    private record Remainder(
            @Nullable Evaluation evaluation, List<Integer> partIndexes, long storedRowCount, boolean canBeReleased) {
        static Remainder ofAllParts(Evaluation evaluation, boolean canBeReleased) {
            return new Remainder(
                    evaluation,
                    IntStream.range(0, evaluation.parts().size()).boxed().toList(),
                    0,
                    canBeReleased);
        }

        static Remainder ofCompleteWrite(long rowCount) {
            return new Remainder(null, List.of(), rowCount, false);
        }

        List<Part> getParts() {
            return evaluation == null
                    ? List.of()
                    : partIndexes.stream().map(evaluation.parts()::get).toList();
        }

        long getRowCount() {
            return storedRowCount
                    + getParts().stream().mapToLong(Part::getRowCount).sum();
        }
    }

    /** Evaluates {@code source}. {@code earlier} is the key's registration, or null if none is known. */
    RegisteredWrite(
            WriteContext context,
            TableDefinition table,
            IdempotentRequest request,
            RepeatableSource source,
            @Nullable KeyRegistration earlier,
            PrecedingChanges precedingChanges,
            WriteOutcome outcome) {
        this.context = context;
        this.table = table;
        this.request = request;
        this.source = source;
        this.followsTruncate = precedingChanges.hasTruncate();
        this.deletedKeys = precedingChanges.deletedKeys();
        this.outcome = outcome;
        registration = earlier;
        remainder = evaluateRemainder(earlier);
        reportedRowCount = remainder.getRowCount();
    }

    @Nullable
    Cut findRegisteredCut() {
        return registration == null ? null : registration.attempt().cut();
    }

    boolean isRetry() {
        return registration != null;
    }

    long getReportedRowCount() {
        return reportedRowCount;
    }

    @Override
    public List<Part> getParts() {
        return Stream.concat(remainder.getParts().stream(), repeatedParts.stream())
                .toList();
    }

    @Override
    public boolean isUnconditional() {
        return source instanceof RepeatableRows;
    }

    @Override
    public void registerKey() {
        while (!isRegistered) {
            if (registration == null) {
                registration = request.register(createRegistration());
                isRegistered = request.isOwn(registration);
            } else if (!remainder.canBeReleased() || request.joinAttempt(registration)) {
                isRegistered = true;
            } else {
                registration = null;
            }
            if (!isRegistered) {
                remainder = evaluateRemainder(registration);
            }
        }
    }

    @Override
    public void releaseKey() {
        if (registration == null || request.isOwn(registration)) {
            request.releaseRegistration();
        }
    }

    @Override
    public List<Long> append(CountChange countChange) {
        KeyRegistration registered = requireNonNull(registration, "the key is not registered");
        long rowCount;
        try {
            rowCount = remainder.storedRowCount() + appendRemainder(registered, selectCountChange(countChange));
        } catch (SonmarException e) {
            if (outcome.isPossiblyWritten()) {
                // The outcome is unknown either way, so the error does not wait for the log.
                var _ = request.recordShortcut();
            }
            throw e;
        }
        Futures.getResult(request.recordShortcut());
        if (!repeatedParts.isEmpty()) {
            PartAppender.appendAll(context, table, PartAppender.Append.createAll(repeatedParts, null, null), outcome);
        }
        if (countChange != CountChange.ACCEPT && rowCount != reportedRowCount) {
            throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                    "the write with idempotency key \"%s\" affected %d rows, not the %d that it reported; retry the transaction",
                    request.getClientKey(), rowCount, reportedRowCount);
        }
        return List.of(rowCount);
    }

    /** Returns the conditional write that a concurrent change would fail under {@code countChange}, or null. */
    @Nullable
    BufferedWrite findCheckedWrite(CountChange countChange) {
        Evaluation evaluation = remainder.evaluation();
        Function<List<Part>, BufferedWrite> conditionalWrites =
                evaluation == null ? null : evaluation.conditionalWrites();
        return conditionalWrites == null || selectCountChange(countChange) == CountChange.ACCEPT
                ? null
                : conditionalWrites.apply(remainder.getParts());
    }

    /**
     * A retry completes the write even if its row count changes, since every retry would otherwise fail alike. It never
     * changes a newer row than the one that its transaction's other statements have read.
     */
    private CountChange selectCountChange(CountChange countChange) {
        return countChange == CountChange.FAIL && !request.isOwn(requireNonNull(registration))
                ? CountChange.ACCEPT
                : countChange;
    }

    private long appendRemainder(KeyRegistration registered, CountChange countChange) {
        Evaluation evaluation = remainder.evaluation();
        if (evaluation == null) {
            return 0;
        }
        TableDefinition committed = followsTruncate ? table.withTruncateVersion(readTruncateVersion()) : table;
        List<IdempotentPart> identities = createIdentities(
                registered, evaluation.parts().stream().map(Part::shard).toList(), committed);
        request.setPartIdentities(
                remainder.partIndexes().stream().map(identities::get).toList());
        Function<List<Part>, BufferedWrite> conditionalWrites = evaluation.conditionalWrites();
        if (conditionalWrites != null) {
            return conditionalWrites
                    .apply(remainder.getParts())
                    .append(countChange)
                    .getFirst();
        }
        return PartAppender.appendAll(
                        context,
                        committed,
                        PartAppender.Append.createAll(remainder.getParts(), request, null),
                        isScopedByTruncate(registered),
                        outcome)
                .committedRowCount();
    }

    private long readTruncateVersion() {
        try (PinnedCut cut = context.cuts().resolveFreshCut()) {
            return WriteContext.getCurrentDefinition(cut.getCatalog(), table).truncateVersion();
        }
    }

    private boolean isScopedByTruncate(KeyRegistration registered) {
        return followsTruncate || registered.attempt().followsTruncate();
    }

    private List<IdempotentPart> createIdentities(
            KeyRegistration registered, List<Integer> shards, TableDefinition committed) {
        String scope = isScopedByTruncate(registered)
                ? "truncate:" + committed.truncateVersion() + ":" + request.getLogKey()
                : request.getLogKey();
        List<Long> minPositions = registered.getMinPositions(shards);
        return IntStream.range(0, shards.size())
                .mapToObj(index -> new IdempotentPart(scope, index).withMinPosition(minPositions.get(index)))
                .toList();
    }

    private KeyRegistration createRegistration() {
        Evaluation evaluation = requireNonNull(remainder.evaluation());
        PartLayout layout = PartLayout.of(evaluation.parts(), evaluation.routingHash());
        List<Long> minPositions = evaluation.cut() != null
                ? null
                : layout.shards().stream()
                        .sorted()
                        .distinct()
                        .map(context.recentPositions().getPositions()::get)
                        .toList();
        return new KeyRegistration(
                source.getDigests(),
                new KeyRegistration.Attempt(
                        KeyRegistration.FORMAT_VERSION,
                        request.getAttemptId(),
                        evaluation.cut(),
                        minPositions,
                        layout,
                        followsTruncate));
    }

    private Remainder evaluateRemainder(@Nullable KeyRegistration earlier) {
        repeatedParts = List.of();
        if (earlier == null) {
            return Remainder.ofAllParts(source.evaluateFirstAttempt(), false);
        }
        if (!source.isRetryOf(earlier)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "idempotency key \"%s\" was already used for a different write to this table",
                    request.getClientKey());
        }
        outcome.markPossiblyWritten();
        try {
            Remainder missing = evaluateRetry(earlier);
            Set<RowKey> keys = followsTruncate ? Set.of() : deletedKeys.get();
            if (!keys.isEmpty()) {
                repeatedParts = selectKeys(
                        requireNonNullElseGet(missing.evaluation(), () -> source.evaluateRetry(earlier))
                                .parts(),
                        keys);
            }
            return missing;
        } catch (SonmarException e) {
            throw outcome.translateFailure(e);
        }
    }

    private List<Part> selectKeys(List<Part> parts, Set<RowKey> keys) {
        List<Part> selected = new ArrayList<>();
        for (Part part : parts) {
            RowChanges changes = part.getChanges();
            int[] rows = IntStream.range(0, changes.getRowCount())
                    .filter(row -> keys.contains(RowKey.of(table, changes.rows(), row)))
                    .toArray();
            if (rows.length > 0) {
                selected.add(Part.Unencoded.create(table, part.shard(), changes.select(rows, rows.length))
                        .encode());
            }
        }
        return selected;
    }

    private Remainder evaluateRetry(KeyRegistration earlier) {
        PartLayout layout = earlier.attempt().layout();
        if (followsTruncate) {
            return Remainder.ofAllParts(source.evaluateRetry(earlier), layout != null);
        }
        if (layout == null) {
            OptionalLong rowCount = earlier.attempt().cut() == null ? OptionalLong.empty() : request.findCompletion();
            return rowCount.isPresent()
                    ? Remainder.ofCompleteWrite(rowCount.getAsLong())
                    : Remainder.ofAllParts(source.evaluateRetry(earlier), false);
        }
        List<OptionalLong> rowCounts =
                request.findParts(layout.shards(), createIdentities(earlier, layout.shards(), table));
        long storedRowCount =
                rowCounts.stream().flatMapToLong(OptionalLong::stream).sum();
        List<Integer> missingIndexes = IntStream.range(0, rowCounts.size())
                .filter(index -> rowCounts.get(index).isEmpty())
                .boxed()
                .toList();
        return new Remainder(
                missingIndexes.isEmpty() ? null : source.evaluateRetry(earlier),
                missingIndexes,
                storedRowCount,
                missingIndexes.size() == rowCounts.size());
    }
}
