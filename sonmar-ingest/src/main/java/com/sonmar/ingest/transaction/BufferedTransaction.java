package com.sonmar.ingest.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.archive.erasure.ErasureConflictException;
import com.sonmar.archive.erasure.ErasureRequest;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.RefusedUpdateException;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteAdmission;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.ingest.mutation.ConditionalWrite;
import com.sonmar.ingest.mutation.CutEvaluator;
import com.sonmar.ingest.mutation.DefinitionCheck;
import com.sonmar.ingest.mutation.ErasingWrite;
import com.sonmar.ingest.mutation.LaterWrites;
import com.sonmar.ingest.mutation.PendingTables;
import com.sonmar.ingest.mutation.ReturnedRows;
import com.sonmar.ingest.mutation.RowListEvaluator;
import com.sonmar.ingest.mutation.RowLoad;
import com.sonmar.ingest.mutation.StaleTimeException;
import com.sonmar.ingest.mutation.StatementCombiner;
import com.sonmar.ingest.mutation.StatementRows;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.LogRegister;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates and validates each command when it is added, and commits the resulting parts. Each write or declaration is one step. */
final class BufferedTransaction implements WriteTransaction {
    /** The errors of invalid input, which a retry can get although its first attempt has committed: after ALTER TABLE. */
    private static final Pattern INPUT_ERROR_CODES = Pattern.compile("(22|23|42|0A).*");

    /** With the lease, only an import, retention or a TRUNCATE can cause a further conflict. */
    private static final int MAX_ERASURE_ATTEMPT_COUNT = 5;

    private final WriteContext context;
    private final StatementCombiner combiner;
    private final WriteAdmission.Permit permit;
    private final WriteBuffer buffer;
    private final StatementHistory history;
    private final CommitTerms terms = new CommitTerms();
    private final RowListEvaluator rowLists = new RowListEvaluator();
    /** By step index, the cuts at which a replay may read tables. */
    private final NavigableMap<Integer, CutEvaluator> statementCuts = new TreeMap<>();

    private int stepCount;
    private boolean isUsable = true;
    private boolean forbidsReplay;
    /** Whether a statement has read the transaction's cut for more than the rows that it changes. */
    private boolean dependsOnTransactionCut;

    private @Nullable CutEvaluator lastCut;

    /** Evaluates the first step again at a fresh cut, if that is a statement that depends on its target's rows. */
    private @Nullable Runnable firstStatement;

    BufferedTransaction(
            WriteContext context,
            StatementCombiner combiner,
            WriteAdmission.Permit permit,
            WriteMemoryPool.Reservation memory) {
        this.context = context;
        this.combiner = combiner;
        this.permit = permit;
        buffer = new WriteBuffer(context.services(), memory);
        history = new StatementHistory(context.getLog());
    }

    @Override
    public long add(WriteCommand command, WriteOptions options, @Nullable Supplier<PinnedCut> transactionCut) {
        checkState(isUsable, "the transaction has failed or ended");
        isUsable = false;
        IdempotencyKey key = null;
        if (options.idempotencyKey() instanceof String clientKey) {
            key = new IdempotencyKey(
                    stepCount, clientKey, command.table(), command.loadsRows() ? options.precedingDelete() : null);
            history.addKey(key);
        }
        CutEvaluator cut = new CutEvaluator(
                context.services(), command.table(), buffer.getPendingTables(), options, rowLists, transactionCut);
        dependsOnTransactionCut |=
                transactionCut != null && !command.listSourceTables().isEmpty();
        try {
            history.addWrite(
                    switch (command) {
                        case WriteCommand.Rows rows -> addValidatedRows(rows, cut);
                        case WriteCommand.Load _ -> addConstantRows(command, options, key, cut);
                        case WriteCommand.Insert insert
                        when options.returnedRows() == null
                                && CutEvaluator.isConstant(insert.source())
                                && StatementRows.createKeyedStatement(insert, forbidsReplay, buffer.getMemory())
                                        == null -> addConstantRows(command, options, key, cut);
                        default -> addStatement(command, options, key, cut);
                    });
        } finally {

            if (!statementCuts.containsKey(stepCount)) {
                cut.close();
            }
        }
        if (stepCount == 0) {
            firstStatement = (command.readsTargetRows()
                                    || command instanceof WriteCommand.Insert insert && insert.onConflict() != null)
                            && transactionCut == null
                    ? () -> repeatStatement(command, options)
                    : null;
        }
        lastCut = cut;
        stepCount++;
        isUsable = true;
        return history.getWrites().getLast().rowCount();
    }

    /** The plan is that of an earlier cut, so the names that it has read must still denote its tables and columns. */
    private void repeatStatement(WriteCommand command, WriteOptions options) {
        rollBackTo(0);
        add(command, options.withoutFreshCut());
        isUsable = false;
        try (PinnedCut cut = context.getCuts().resolveRetainedCut(getLastReadCut())) {
            command.listUsedColumns().stream()
                    .filter(scan ->
                            cut.getCatalog().findTable(scan.table().id()).isPresent())
                    .forEach(scan ->
                            DefinitionCheck.checkNames(cut.getCatalog(), scan.table(), scan.columns()::contains));
        }
    }

    @Override
    public Cut getLastReadCut() {
        return requireNonNull(lastCut).getCut();
    }

    @Override
    public PlanNode overlayPlan(PlanNode plan, PinnedCut cut) {
        PendingTables pendingTables = buffer.getPendingTables();
        if (history.lookUpKeys()) {
            return StatementRows.replaceScans(plan, scan -> pendingTables.adaptScanOfRetry(scan, cut.getCatalog()));
        }
        PlanNode overlaid = StatementRows.replaceScans(
                plan,
                scan -> buffer.overlayScan(
                        scan,
                        stepCount,
                        CutEvaluator.createReader(context.services(), scan.table(), pendingTables, () -> cut)));
        return StatementRows.replaceScans(overlaid, scan -> pendingTables.adaptScan(scan, cut.getCatalog()));
    }

    @Override
    public boolean hasChanges(long tableId) {
        return buffer.hasWrites(tableId) || buffer.getPendingTables().contains(tableId);
    }

    @Override
    public void createTable(TableDefinition table) {
        clearTable(table);
    }

    @Override
    public void clearTable(TableDefinition table) {
        buffer.emptyTable(stepCount++, table.id());
    }

    @Override
    public void alterTable(TableDefinition table) {
        buffer.alterTable(stepCount++, table.id());
    }

    @Override
    public void addSchemaStatement(HashCode digest) {
        history.addSchemaStatement(stepCount++, digest);
    }

    @Override
    public void setConditions(Supplier<List<CommitCondition>> createConditions) {
        terms.conditionSource = createConditions;
    }

    @Override
    public void forbidReplay() {
        forbidsReplay = true;
    }

    @Override
    public void addRegister(LogRegister register) {
        terms.registers.add(register);
    }

    @Override
    public void addCatalogCheck(Consumer<Catalog> check) {
        terms.catalogChecks.add(check);
    }

    @Override
    public void addWrittenKeys(TableKeys keys) {
        terms.writtenKeys.add(keys);
    }

    @Override
    public void keepLaterWrites(long tableId, LaterWrites.Boundary boundary) {
        terms.truncateBoundariesByTableId.put(tableId, boundary);
    }

    @Override
    public void setSchemaChange(Function<Catalog, List<CatalogEdit>> createEdits) {
        terms.editSource = createEdits;
        history.markSchemaChange();
    }

    @Override
    public void releaseCuts() {
        statementCuts.values().forEach(CutEvaluator::close);
    }

    @Override
    public int createSavepoint() {
        buffer.createSavepoint(stepCount);
        return stepCount;
    }

    @Override
    public void rollBackTo(int savepoint) {
        buffer.rollBackTo(savepoint);
        history.rollBackTo(savepoint);
        statementCuts.tailMap(savepoint).values().forEach(CutEvaluator::close);
        statementCuts.tailMap(savepoint).clear();
        stepCount = savepoint;
        isUsable = true;
    }

    @Override
    public CommitOutcome commit(int reportedWriteCount) {
        checkState(isUsable, "the transaction has failed or ended");
        isUsable = false;
        boolean isReplayForbidden = forbidsReplay
                || (dependsOnTransactionCut
                        && (reportedWriteCount > 0 || history.getWrites().size() > 1));
        Supplier<CommitOutcome> commit = () -> new TransactionCommit(context, combiner, buffer, history, terms)
                .commitWrites(permit, reportedWriteCount, isReplayForbidden);
        List<ErasureRequest> erasures = buffer.listErasures();
        boolean isRepeatable = reportedWriteCount == 0 && !isReplayForbidden && stepCount == 1;
        return erasures.isEmpty() ? commitRows(isRepeatable, commit) : commitErasures(erasures, isRepeatable, commit);
    }

    /** @param isRepeatable see {@link #commitErasures} */
    private CommitOutcome commitRows(boolean isRepeatable, Supplier<CommitOutcome> commit) {
        long deadlineNanos = System.nanoTime() + context.conflictTimeout().toNanos();
        while (true) {
            try {
                return commit.get();
            } catch (StaleTimeException e) {
                if (!isRepeatable
                        || System.nanoTime() - deadlineNanos > 0
                        || !(firstStatement instanceof Runnable statement)) {
                    throw e;
                }
                statement.run();
            }
        }
    }

    /** @param isRepeatable whether nothing depends on the result of the only statement, so that it may run again after a conflict */
    private CommitOutcome commitErasures(
            List<ErasureRequest> requests, boolean isRepeatable, Supplier<CommitOutcome> commit) {
        // The waits for tiering and for the lease must not delay plain appends.
        permit.close();
        try (ErasureCommit erasure = new ErasureCommit(context)) {
            erasure.setRequests(requests);
            for (int attempt = 1; ; attempt++) {
                terms.erasure = erasure.isEmpty() ? null : erasure;
                try {
                    return commit.get();
                } catch (ErasureConflictException e) {
                    if (!isRepeatable
                            || attempt == MAX_ERASURE_ATTEMPT_COUNT
                            || !(firstStatement instanceof Runnable statement)) {
                        throw e;
                    }
                    statement.run();
                    erasure.setRequests(buffer.listErasures());
                }
            }
        }
    }

    private static boolean isErasure(WriteCommand command) {
        return command.changesRows() && !command.table().isKeyed();
    }

    @Override
    public void close() {
        isUsable = false;
        releaseCuts();
        statementCuts.clear();
        buffer.close();
        permit.close();
    }

    private StatementHistory.Write addValidatedRows(WriteCommand.Rows command, CutEvaluator cut) {
        PartBuilder builder =
                context.services().createPartBuilder(command.table(), WriteMemoryPool.createUnlimitedReservation());
        buffer.addRows(stepCount, command.table(), builder);
        LoadSink sink = new LoadSink(command.table(), builder, buffer.getMemory());
        command.batches().forEach(sink);
        long rowCount = command.batches().stream()
                .mapToLong(batch -> batch.rows().rowCount())
                .sum();
        return sink.findLoad() instanceof RowLoad load
                ? addRowLoad(load, WriteDigest.of(rowCount), cut)
                : createWrite(rowCount, WriteDigest.of(rowCount), false);
    }

    /** A retry reports the recorded row count, since its own rows may have become stale. */
    private StatementHistory.Write addRowLoad(RowLoad load, WriteDigest digest, CutEvaluator cut) {
        history.lookUpKeys(cut::getCut);
        long rowCount;
        try {
            rowCount = buffer.addRowLoad(stepCount, load, cut).getRowCount();
        } catch (RefusedUpdateException e) {
            history.lookUpAllKeys();
            rowCount = history.findRecordedRowCount(stepCount, digest).orElseThrow(() -> e);
        } catch (SonmarException e) {
            rowCount = recoverRowCount(digest, e);
        }
        return createWrite(history.findRecordedRowCount(stepCount, digest).orElse(rowCount), digest, false);
    }

    /** A retry has the same row count, so only a failure needs a lookup of the key. */
    private StatementHistory.Write addConstantRows(
            WriteCommand command, WriteOptions options, @Nullable IdempotencyKey key, CutEvaluator cut) {
        TableDefinition table = command.table();
        LegacyWrite legacy = key == null ? null : LegacyWrite.findWrite(context.getLog(), key);
        PartBuilder builder;
        if (legacy == null
                && command instanceof WriteCommand.Load load
                && !(load.format() instanceof InputFormat.Copy)) {
            builder = context.services().createPartBuilder(table, buffer.getMemory());
            buffer.addRows(stepCount, table, builder);
        } else if (legacy == null) {
            builder = buffer.openRows(stepCount, table);
        } else {
            builder = context.services().createPartBuilder(table, legacy.getRoutingSeed(), buffer.getMemory());
            buffer.addRows(stepCount, table, builder);
        }
        ConstantRows rows = new ConstantRows(command, options, legacy != null);
        LoadSink sink = new LoadSink(table, builder, buffer.getMemory());
        long rowCount;
        try {
            rowCount = rows.readRows(sink, cut, permit, buffer.getMemory());
        } catch (SonmarException e) {
            if (!isInputError(e) || (legacy == null && !history.lookUpKeys())) {
                throw e;
            }
            rows.skipRemainingInput();
            history.recordUncertainKeys(stepCount, -1);
            OptionalLong recordedCount = legacy == null
                    ? history.findRecordedRowCount(stepCount, rows.getDigest(key))
                    : legacy.findRowCount(rows.findRequestDigest(), null);
            return createWrite(recordedCount.orElseThrow(() -> e), rows.getDigest(key), legacy != null);
        }
        if (sink.findLoad() instanceof RowLoad load && legacy == null) {
            return addRowLoad(load, rows.getDigest(key), cut);
        }
        OptionalLong legacyCount =
                legacy == null ? OptionalLong.empty() : legacy.findRowCount(rows.findRequestDigest(), builder.finish());
        return createWrite(legacyCount.orElse(rowCount), rows.getDigest(key), legacyCount.isPresent());
    }

    /** A retry is not evaluated, since at a later cut it could fail or report another row count. */
    private StatementHistory.Write addStatement(
            WriteCommand command, WriteOptions options, @Nullable IdempotencyKey key, CutEvaluator cut) {
        HashCode statementDigest = options.statementDigest() == null
                ? Hashing.sha256().hashBytes(MessageCodec.encode(command))
                : options.statementDigest().get();
        WriteDigest digest = WriteDigest.of(statementDigest.asLong());
        history.lookUpKeys(cut::getCut);
        LegacyWrite legacy = key == null ? null : LegacyWrite.findWrite(context.getLog(), key);
        if (legacy != null
                && legacy.hasConstantRows()
                && options.returnedRows() == null
                && command instanceof WriteCommand.Insert insert
                && !command.readsTargetRows()
                && CutEvaluator.isRowList(insert.source())) {
            // The first releases took more VALUES lists for constant, such as those that cast computed text to a time.
            return addConstantRows(command, options, key, cut);
        }
        OptionalLong legacyCount =
                legacy == null ? OptionalLong.empty() : legacy.findStatementRowCount(statementDigest, command, options);
        OptionalLong recordedCount =
                legacyCount.isPresent() ? legacyCount : history.findRecordedRowCount(stepCount, digest);
        if (recordedCount.isPresent() && options.returnedRows() != null) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the first attempt with this idempotency key was applied to %d rows, and this one has written nothing; the result of RETURNING is not recorded",
                    recordedCount.getAsLong());
        }
        // After a repeated DELETE, the statement's keys tell whether its rows are still there.
        if (recordedCount.isPresent() && (key == null || !history.hasRepeatedDelete(key))) {
            cut.getCut();
            return createWrite(recordedCount.getAsLong(), digest, legacyCount.isPresent());
        }
        long rowCount;
        try {
            rowCount = evaluateStatement(command, cut);
        } catch (SonmarException e) {
            if (options.returnedRows() != null) {
                throw e;
            }
            return createWrite(recoverRowCount(digest, e), digest, false);
        }
        if (key != null && !command.listSourceTables().isEmpty()) {
            history.recordUncertainKeys(stepCount, rowCount);
        }
        return createWrite(recordedCount.orElse(rowCount), digest, false);
    }

    /**
     * Returns the recorded row count of a retried write whose evaluation has failed, or else throws. A retry may be planned for the
     * tables of its first attempt, and SQLSTATE 40001 would then repeat; so the commit decides whether it is another write.
     */
    private long recoverRowCount(WriteDigest digest, SonmarException error) {
        boolean isConflict = error.getState() == SqlState.SERIALIZATION_FAILURE;
        if (!history.isKnownRetry() || !(isConflict || isInputError(error))) {
            throw error;
        }
        history.recordUncertainKeys(stepCount, -1);
        OptionalLong recordedCount = history.findRecordedRowCount(stepCount, digest);
        return isConflict ? recordedCount.orElse(0) : recordedCount.orElseThrow(() -> error);
    }

    private static boolean isInputError(SonmarException error) {
        return INPUT_ERROR_CODES.matcher(error.getState().getCode()).matches();
    }

    private long evaluateStatement(WriteCommand command, CutEvaluator cut) {
        if (cut.findReturnedRows() instanceof ReturnedRows returned) {
            returned.startEvaluation(cut, buffer.getMemory());
        }
        WriteCommand overlaid = StatementRows.replaceSourceScans(
                StatementRows.bindNonce(command), scan -> buffer.overlayScan(scan, stepCount, cut));
        if (isErasure(command)) {
            ErasingWrite erasing = buffer.addErasingStatement(
                    stepCount, overlaid, cut, context.getEraser().archive());
            if (erasing.needsCut()) {
                statementCuts.put(stepCount, cut);
            }
            return erasing.getRowCount();
        }
        ConditionalWrite write = buffer.addKeyedStatement(stepCount, overlaid, cut, forbidsReplay);
        if (write == null) {
            PartBuilder builder = buffer.openRows(stepCount, command.table());
            return StatementRows.evaluateInsert((WriteCommand.Insert) overlaid, cut, buffer.getMemory(), builder::add);
        }
        statementCuts.put(stepCount, cut);
        if (write.statement().readsOnlyOwnRows()) {
            // Its replay runs no plan at this cut.
            cut.close();
        }
        return write.getRowCount();
    }

    private StatementHistory.Write createWrite(long rowCount, WriteDigest digest, boolean isLegacyDuplicate) {
        return new StatementHistory.Write(stepCount, rowCount, digest, isLegacyDuplicate);
    }
}
