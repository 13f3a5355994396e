package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.RepeatableSource.Evaluation;
import com.sonmar.ingest.WriteOptions.Truncation;
import com.sonmar.log.IdempotentPart;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A write with an idempotency key. The key is registered at the commit, so a write that fails or is rolled back before
 * binds nothing. A retry asks the shards which parts they have, and builds and appends only the others.
 *
 * <p>A transaction that truncates the table removes the parts of earlier attempts. Its retry appends all parts again,
 * with identities that name its own TRUNCATE. If the first attempt follows a TRUNCATE that its session has committed, its
 * parts likewise belong to the table's last TRUNCATE. {@link KeyCoverage} deals with its other writes to the table.
 */
final class RegisteredWrite implements BufferedWrite, IdempotentWrite {
    private final WriteContext context;
    private final TableDefinition table;
    private final IdempotentRequest request;
    private final RepeatableSource source;
    private final boolean followsTruncate;
    private final PrecedingChanges precedingChanges;
    private final @Nullable Long catalogVersion;
    private final WriteOutcome outcome;
    private final long reportedRowCount;
    private Remainder remainder;

    /** Null while this is presumably the first attempt, and the key is not registered yet. */
    private @Nullable KeyRegistration registration;

    private boolean isRegistered;
    private long @Nullable [] sortedKeyHashes;

    /** Whether other statements of the transaction were evaluated for the attempt that {@link #pinAttemptId} returned. */
    private boolean hasDependentWrites;

    /** Whether an earlier write of the transaction has read the table as a source. */
    private boolean isTargetCopied;

    /**
     * What the session changes in the table before this write.
     *
     * @param digest of the transaction's writes that the key covers, or null
     * @param deleteDigest see {@link WriteOptions.Statement#deleteDigest}
     */
    record PrecedingChanges(
            Truncation truncation,
            @Nullable String digest,
            @Nullable String deleteDigest) {}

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
            @Nullable Long catalogVersion,
            WriteOutcome outcome) {
        this.context = context;
        this.table = table;
        this.request = request;
        this.source = source;
        this.followsTruncate = precedingChanges.truncation() == Truncation.PENDING;
        this.precedingChanges = precedingChanges;
        hasDependentWrites = coversPrecedingWrites();
        this.catalogVersion = catalogVersion;
        this.outcome = outcome;
        registration = earlier;
        remainder = evaluateRemainder(earlier);
        reportedRowCount = remainder.getRowCount();
    }

    @Override
    public @Nullable Cut findRegisteredCut() {
        return isRetry() ? requireNonNull(registration).attempt().cut() : null;
    }

    @Override
    public boolean isRetry() {
        return registration != null && !request.isOwn(registration);
    }

    long getReportedRowCount() {
        return reportedRowCount;
    }

    TableDefinition getTable() {
        return table;
    }

    @Override
    public String getClientKey() {
        return request.getClientKey();
    }

    /** Returns the ID of the key's first attempt. The commit fails if another attempt turns out to be the first. */
    String pinAttemptId() {
        hasDependentWrites = true;
        return registration == null
                ? request.getAttemptId()
                : registration.attempt().attemptId();
    }

    @Override
    public void requireFirstAttempt() {
        hasDependentWrites = true;
        if (isRetry()) {
            throw outcome.createOverlapError(getClientKey());
        }
    }

    @Override
    public boolean restoresTruncatedRows() {
        return isRetry() && precedingChanges.truncation() == Truncation.COMMITTED && !isComplete() && !hasStoredPart();
    }

    void markTargetCopied() {
        isTargetCopied = true;
    }

    /** Throws 0A000 if this is a retry that must change rows as they were copied, and one has changed. No attempt can complete it. */
    void checkCompletable(CountChange countChange) {
        if (!isRetry() || findCheckedWrite(countChange) == null) {
            return;
        }
        try {
            CommitCheck.checkWrites(List.of(this), countChange);
        } catch (SonmarException e) {
            KeyRegistration registered = requireNonNull(registration);
            // The change may be a part that an overlapping attempt has stored.
            if (e.getState() != SqlState.SERIALIZATION_FAILURE
                    || !(registered.attempt().layout() instanceof PartLayout layout)
                    || remainder.partIndexes().stream()
                            .map(findStoredParts(registered, layout)::get)
                            .anyMatch(OptionalLong::isPresent)) {
                throw e;
            }
            throw new SonmarException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an interrupted attempt has read rows of table \"%s\" that have changed since, so this retry cannot complete its change of them; check the tables, and run the transaction with new keys"
                            .formatted(table.name()),
                    e);
        }
    }

    /** Returns whether earlier attempts are known to have stored all parts. */
    boolean isComplete() {
        return remainder.evaluation() == null;
    }

    /** Returns whether an earlier attempt had stored a part at the last lookup. Before format version 3 that cannot be ruled out. */
    boolean hasStoredPart() {
        Evaluation evaluation = remainder.evaluation();
        return registration != null
                && !followsTruncate
                && (registration.attempt().layout() == null
                        || (evaluation == null
                                ? !registration.attempt().layout().shards().isEmpty()
                                : remainder.partIndexes().size()
                                        < evaluation.parts().size()));
    }

    boolean coversPrecedingWrites() {
        return precedingChanges.digest() != null;
    }

    /** Returns whether an earlier attempt has applied the statements that precede this write. */
    boolean skipsPrecedingWrites() {
        return hasStoredPart()
                && coversPrecedingWrites()
                && Objects.equals(
                        precedingChanges.digest(),
                        requireNonNull(registration).attempt().precedingDigest());
    }

    void recordCommit(String digest, long[] rowCounts) {
        request.recordCommit(requireNonNull(registration), digest, rowCounts);
    }

    /** Throws 40003 if another attempt has begun to append the statements that follow this write. */
    void claimFollowingWrites() {
        if (!request.claimFollowingWrites(requireNonNull(registration), table.truncateVersion())) {
            throw outcome.createOverlapError(getClientKey());
        }
    }

    Optional<long[]> findCommit(String digest) {
        return request.findCommit(requireNonNull(registration), digest);
    }

    boolean writesAnyKey(Set<RowKey> keys) {
        return !keys.isEmpty()
                && listAllParts().stream()
                        .flatMap(part -> listKeys(part).stream())
                        .anyMatch(keys::contains);
    }

    /** Throws 40003 if another attempt may have stored one of {@code keys}, which a preceding write is about to change. */
    void checkNotStored(Set<RowKey> keys) {
        if (isAnyPartStored() && writesAnyKey(keys)) {
            throw outcome.createOverlapError(getClientKey());
        }
    }

    /** Like {@link #checkNotStored}, for a preceding write that is known to share a key with this one. */
    void checkNoPartStored() {
        if (isAnyPartStored()) {
            throw outcome.createOverlapError(getClientKey());
        }
    }

    /** Returns whether a row of this write, stored or not, has the primary key hash of a row in {@code otherParts}. */
    boolean sharesKeyWith(List<Part> otherParts) {
        if (sortedKeyHashes == null) {
            sortedKeyHashes =
                    table.isKeyed() ? streamKeyHashes(listAllParts()).sorted().toArray() : new long[0];
        }
        long[] ownHashes = sortedKeyHashes;
        return streamKeyHashes(otherParts).anyMatch(hash -> Arrays.binarySearch(ownHashes, hash) >= 0);
    }

    /** Throws 0A000 if the session has repeated a DELETE that precedes the first attempt too, and stored rows are missing. */
    void checkRowsNotDeleted() {
        if (!hasStoredPart()
                || precedingChanges.deleteDigest() == null
                || !precedingChanges
                        .deleteDigest()
                        .equals(requireNonNull(registration).attempt().deleteDigest())) {
            return;
        }
        if (!hasStoredRows()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "an earlier attempt has stored the write with idempotency key \"%s\", and this session has repeated the DELETE before it, so table \"%s\" lacks its rows; load them with a new key, and put both statements in one transaction",
                    getClientKey(), table.name());
        }
    }

    @Override
    public boolean lacksStoredRows() {
        return table.isKeyed() && isRetry() && hasStoredPart() && !CutComparison.isProven(this::hasStoredRows);
    }

    /** Returns whether the table has a row for each key of the parts that earlier attempts have stored. */
    private boolean hasStoredRows() {
        List<Part> parts = listAllParts();
        try (CutEvaluator cut = CutEvaluator.createRowReader(context, table)) {
            return IntStream.range(0, parts.size())
                    .filter(index -> !remainder.partIndexes().contains(index))
                    .mapToObj(index -> listKeys(parts.get(index)))
                    .allMatch(keys ->
                            new StoredRowReader(cut).findStoredKeys(keys).containsAll(keys));
        }
    }

    @Override
    public List<Part> getParts() {
        return remainder.getParts();
    }

    @Override
    public boolean isUnconditional() {
        return source instanceof RepeatableRows;
    }

    @Override
    public void registerKey() {
        while (!isRegistered) {
            if (registration == null) {
                source.retainCut();
                registration = request.register(createRegistration());
                isRegistered = request.isOwn(registration);
            } else if (!remainder.canBeReleased() || request.joinAttempt(registration)) {
                isRegistered = true;
            } else {
                registration = null;
            }
            if (!isRegistered) {
                remainder = evaluateRemainder(registration);
                if (hasDependentWrites) {
                    throw outcome.createOverlapError(getClientKey());
                }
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
     * A retry completes the write even if its rows or their count change, since every retry would otherwise fail alike. It never
     * changes a newer row than the one that its transaction's other statements have read.
     */
    private CountChange selectCountChange(CountChange countChange) {
        boolean needsUnchangedRows = countChange == CountChange.FAIL_IF_ROW_CHANGED && isTargetCopied;
        return isRetry() && !needsUnchangedRows ? CountChange.ACCEPT : countChange;
    }

    private long appendRemainder(KeyRegistration registered, CountChange countChange) {
        Evaluation evaluation = remainder.evaluation();
        if (evaluation == null) {
            return 0;
        }
        TableDefinition committed = followsTruncate ? table.withTruncateVersion(readTruncateVersion()) : table;
        List<IdempotentPart> identities = request.createIdentities(
                registered, evaluation.parts().stream().map(Part::shard).toList(), committed, followsTruncate);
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
                        followsTruncate || registered.attempt().followsTruncate(),
                        outcome)
                .committedRowCount();
    }

    private long readTruncateVersion() {
        try (PinnedCut cut = context.cuts().resolveFreshCut()) {
            return WriteContext.getCurrentDefinition(cut.getCatalog(), table).truncateVersion();
        }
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
                        precedingChanges.truncation() != Truncation.NONE,
                        precedingChanges.digest(),
                        precedingChanges.deleteDigest(),
                        catalogVersion,
                        table.id()));
    }

    private Remainder evaluateRemainder(@Nullable KeyRegistration earlier) {
        if (earlier == null) {
            return Remainder.ofAllParts(source.evaluateFirstAttempt(), false);
        }
        if (!source.isRetryOf(earlier)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "idempotency key \"%s\" was already used for a different write to this table",
                    request.getClientKey());
        }
        outcome.markRetry();
        outcome.getNameGuard().recordStartedWrite(table.id());
        try {
            return evaluateRetry(earlier);
        } catch (SonmarException e) {
            throw outcome.translateFailure(e);
        }
    }

    private static LongStream streamKeyHashes(List<Part> parts) {
        return parts.stream().flatMapToLong(part -> Arrays.stream(part.keyHashes()));
    }

    /** Unlike {@link #hasStoredPart}, it asks the shards. */
    private boolean isAnyPartStored() {
        KeyRegistration registered = requireNonNull(registration);
        PartLayout layout = registered.attempt().layout();
        return layout == null || findStoredParts(registered, layout).stream().anyMatch(OptionalLong::isPresent);
    }

    private List<Part> listAllParts() {
        return requireNonNullElseGet(remainder.evaluation(), () -> repeatEvaluation(requireNonNull(registration)))
                .parts();
    }

    /** A {@linkplain UniqueKeys unique key} may be registered for another table. This one takes the missing rows if they form the same parts. */
    private Evaluation repeatEvaluation(KeyRegistration earlier) {
        if (!(earlier.attempt().tableId() instanceof Long tableId) || tableId == table.id()) {
            return source.evaluateRetry(earlier);
        }
        if (source instanceof RepeatableRows) {
            Evaluation evaluation = source.evaluateFirstAttempt();
            if (PartLayout.of(evaluation.parts(), evaluation.routingHash())
                    .equals(earlier.attempt().layout())) {
                return evaluation;
            }
        }
        throw outcome.createReplacedTableError(table.name());
    }

    private List<RowKey> listKeys(Part part) {
        List<RowKey> keys = new ArrayList<>();
        KeyChange.forEachChange(table, part.getChanges(), (key, _) -> keys.add(key));
        return keys;
    }

    private List<OptionalLong> findStoredParts(KeyRegistration registered, PartLayout layout) {
        return request.findParts(
                layout.shards(), request.createIdentities(registered, layout.shards(), table, followsTruncate));
    }

    private Remainder evaluateRetry(KeyRegistration earlier) {
        PartLayout layout = earlier.attempt().layout();
        if (followsTruncate) {
            return Remainder.ofAllParts(repeatEvaluation(earlier), layout != null);
        }
        if (layout == null) {
            OptionalLong rowCount = earlier.attempt().cut() == null ? OptionalLong.empty() : request.findCompletion();
            return rowCount.isPresent()
                    ? Remainder.ofCompleteWrite(rowCount.getAsLong())
                    : Remainder.ofAllParts(repeatEvaluation(earlier), false);
        }
        List<OptionalLong> rowCounts = findStoredParts(earlier, layout);
        long storedRowCount =
                rowCounts.stream().flatMapToLong(OptionalLong::stream).sum();
        List<Integer> missingIndexes = IntStream.range(0, rowCounts.size())
                .filter(index -> rowCounts.get(index).isEmpty())
                .boxed()
                .toList();
        return new Remainder(
                missingIndexes.isEmpty() ? null : repeatEvaluation(earlier),
                missingIndexes,
                storedRowCount,
                missingIndexes.size() == rowCounts.size());
    }
}
