package com.sonmar.gateway.session;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.AfterCommit;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.audit.AuditEvent;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.SchemaChange;
import com.sonmar.gateway.session.Savepoints.Savepoint;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.mutation.ReturnedRows;
import com.sonmar.pgwire.TransactionStatus;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state of one session.
 *
 * <pre>
 * IDLE --BEGIN--> IN_TRANSACTION --error--> FAILED;  COMMIT and ROLLBACK return to IDLE
 * FAILED --ROLLBACK TO SAVEPOINT--> IN_TRANSACTION
 * </pre>
 *
 * Changes are buffered in both IDLE and IN_TRANSACTION, and one commit stores them all. In IDLE they are the write group of a
 * message or pipeline. BEGIN adopts that group and ROLLBACK discards it, as in PostgreSQL.
 */
final class Transaction {
    private static final CommitOutcome NO_WRITES = new CommitOutcome(List.of(), null);

    private final SessionServices services;
    private final SessionVariables variables;
    private final SessionCuts cuts;
    private final SessionAudit audit;
    private final TemporarySchemas.Handle temporarySchema;
    private final PendingSchemaChanges schemaChanges;
    private final RetryHistory retryHistory = new RetryHistory();
    private final Cursors cursors = new Cursors();
    private final Savepoints savepoints = new Savepoints();
    private final ChangeList changes = new ChangeList();

    private @Nullable WriteTransaction writes;
    /** The writes whose RETURNING rows are being sent, which keep their memory past the commit. */
    private @Nullable WriteTransaction sendingWrites;

    private @Nullable Cut lastWriteCut;
    private @Nullable String requiredTemporaryName;
    private long savepointCount;

    private TransactionStatus status = TransactionStatus.IDLE;
    private boolean hasRunQuery;
    private boolean hasMoreStatements;
    private boolean hasCommittedEarlierGroup;

    /** @param tags the final tag of each change that is not reported; {@code duplicateKey} is that of {@link CommitOutcome} */
    record Result(List<String> tags, @Nullable String duplicateKey) {}

    Transaction(
            SessionServices services,
            SessionVariables variables,
            SessionCuts cuts,
            SessionAudit audit,
            TemporarySchemas.Handle temporarySchema) {
        this.audit = audit;
        this.temporarySchema = temporarySchema;
        schemaChanges = new PendingSchemaChanges(
                services.catalogStore(),
                services.cutResolver(),
                services.systemTables(),
                services.changeDetector(),
                services.auditLog(),
                () -> changes.findFirstKey().isPresent()
                        || variables.getValueIfSet(SessionVariable.IDEMPOTENCY_KEY) != null);
        this.services = services;
        this.variables = variables;
        this.cuts = cuts;
    }

    /** Returns whether {@code variable} is a mode of the current transaction, which SET changes only locally. */
    static boolean isTransactionMode(SessionVariable variable) {
        return variable == SessionVariable.TRANSACTION_ISOLATION || variable == SessionVariable.TRANSACTION_READ_ONLY;
    }

    TransactionStatus getStatus() {
        return status;
    }

    boolean isInBlock() {
        return status != TransactionStatus.IDLE;
    }

    void setMoreStatements(boolean hasMoreStatements) {
        this.hasMoreStatements = hasMoreStatements;
    }

    /** Returns whether another statement of the transaction may follow the current one. */
    boolean mayContinue() {
        return isInBlock() || hasMoreStatements;
    }

    /** A statement that is alone in its transaction needs no cut of the transaction. */
    boolean isRepeatableRead() {
        return (mayContinue() || hasWriteGroup() || cuts.hasTransactionCut()) && requestsRepeatableRead();
    }

    private boolean requestsRepeatableRead() {
        return variables.getValue(SessionVariable.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean hasWriteGroup() {
        return !isInBlock() && changes.getCount() > 0;
    }

    boolean hasChanges() {
        return writes != null;
    }

    /** Returns the fresh cut at which the last write has read tables, or null if it has taken none for that. */
    @Nullable
    Cut findLastWriteCut() {
        return lastWriteCut;
    }

    PendingSchemaChanges getSchemaChanges() {
        return schemaChanges;
    }

    Optional<ChangeList.UsedKey> findFirstKey() {
        return changes.findFirstKey();
    }

    OptionalLong findFirstKeyVersion() {
        return changes.findFirstKeyVersion(services.writeService());
    }

    RetryHistory getRetryHistory() {
        return retryHistory;
    }

    Cursors getCursors() {
        return cursors;
    }

    long getSavepointId() {
        return savepoints.findLast() instanceof Savepoint last ? last.id() : 0;
    }

    void createSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        savepoints.addSavepoint(new Savepoint(
                ++savepointCount,
                name,
                writes == null ? 0 : writes.createSavepoint(),
                changes.getCount(),
                schemaChanges.getStepCount(),
                cursors.getOpenedCount(),
                variables.copyChanges()));
        audit.recordSavepoint(savepointCount);
    }

    void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.releaseSavepoint(name);
    }

    void rollBackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        restoreSavepoint(savepoints.removeAfter(name));
        status = TransactionStatus.IN_TRANSACTION;
    }

    void beginBlock() {
        status = TransactionStatus.IN_TRANSACTION;
    }

    void setMode(SessionVariable mode, @Nullable String value) {
        String previousValue = variables.getValue(mode);
        variables.setLocalValue(mode, value);
        boolean becomesReadOnly = mode == SessionVariable.TRANSACTION_READ_ONLY && variables.isOn(mode);
        if (hasRunQuery && !becomesReadOnly && !variables.getValue(mode).equals(previousValue)) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.toException("%s must be set before any query", mode.getSqlName());
        }
    }

    void checkWritable(String statementName) {
        variables.checkWritable(statementName);
    }

    /** Records a query at {@code cut}, which is null if the client chose it. */
    void startQuery(PlanNode plan, @Nullable PinnedCut cut) {
        hasRunQuery = true;
        if (mayContinue()) {
            for (PlanNode.Scan scan : Plans.listScans(plan)) {
                if (cut == null) {
                    // The client has chosen to omit the writes since its token, but not those that follow the query.
                    cuts.releaseCutBeforeWrite();
                }
                PinnedCut readCut = cut == null ? cuts.getSharedQueryCut() : cut;
                schemaChanges.recordRead(scan, readCut);
                if (cut != null && !(plan instanceof PlanNode.Explain explain && !explain.analyzes())) {
                    guardBufferedOffsets(scan, cut);
                }
                schemaChanges.recordCopySource(scan.table(), readCut);
            }
        }
    }

    /** A buffered row's offset is an estimate, which a concurrent write to its table may take for a row that {@code scan} has not seen. */
    private void guardBufferedOffsets(PlanNode.Scan scan, PinnedCut cut) {
        long tableId = scan.table().id();
        if (scan.columns().contains(HiddenColumn.OFFSET.getIndex()) && writes != null && writes.hasChanges(tableId)) {
            schemaChanges.requireUnchanged(tableId, cut);
        }
    }

    /** Returns a plan that sees the transaction's changes at {@code cut}, or nothing if {@code plan} reads no table with any. */
    Optional<PlanNode> overlayChanges(PlanNode plan, PinnedCut cut) {
        return Optional.ofNullable(writes)
                .filter(buffer ->
                        Plans.listScannedTables(plan).stream().anyMatch(table -> buffer.hasChanges(table.id())))
                .map(buffer -> buffer.overlayPlan(plan, cut));
    }

    /** Validates and buffers a write that was planned at the shared cut, and returns its tag with the provisional row count. */
    String addWrite(LongFunction<String> tagFormatter, WriteCommand command, WriteOptions options) {
        hasRunQuery = true;
        long tableId = command.table().id();
        if (command.changesRows() && requestsRepeatableRead() && schemaChanges.isReadBeforeCommit(tableId)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "in REPEATABLE READ, a message cannot change table \"%s\" after a CALL, because it read that table at an earlier cut; put the CALL last",
                    command.table().name());
        }
        WriteTransaction buffer = getWrites();
        boolean isRepeatableRead = isRepeatableRead();
        if (cuts.hasShownTransactionCut()) {
            buffer.forbidReplay();
            if (command instanceof WriteCommand.Insert insert
                    && insert.onConflict() == null
                    && insert.table().isKeyed()
                    && insert.listSourceTables().contains(insert.table())) {
                // It replaces rows that it has read, and has no condition on their keys.
                schemaChanges.requireUnchanged(tableId, cuts.getTransactionCut());
            }
        }
        List<PlanNode.Scan> scans = new ArrayList<>(command.listUsedColumns());
        Supplier<PinnedCut> readCut = isRepeatableRead ? cuts::getTransactionCutForWrite : cuts::getSharedCut;
        command.listSourceTables().forEach(table -> schemaChanges.recordCopySource(table, readCut.get()));
        boolean showsStoredRows = options.returnedRows() != null && command.readsTargetRows();
        if (showsStoredRows && mayContinue()) {
            TableDefinition table = command.table();
            scans.add(new PlanNode.Scan(
                    table, IntStream.range(0, table.columns().size()).boxed().toList()));
            schemaChanges.recordCopySource(table, readCut.get());
        }
        schemaChanges.recordWrite(command, cuts.getSharedCut());
        for (PlanNode.Scan scan : scans) {
            schemaChanges.recordRead(scan, readCut.get());
            guardBufferedOffsets(scan, readCut.get());
        }
        long rowCount = buffer.add(command, options, isRepeatableRead ? cuts::getTransactionCutForWrite : null);
        lastWriteCut = null;
        if (!isRepeatableRead) {
            cuts.recordWriteAtOwnCut();
            lastWriteCut = scans.isEmpty() ? null : buffer.getLastReadCut();
        } else if (options.returnedRows() != null && !scans.isEmpty()) {
            // The client sees values of the transaction's cut, as after a query.
            cuts.getTransactionCut();
        }
        changes.addWrite(tagFormatter, command, options);
        return tagFormatter.apply(rowCount);
    }

    /** Returns the result of the last write's RETURNING clause. */
    BatchStream openReturnedRows(ReturnedRows rows) {
        if (mayContinue()) {
            return rows.openStream();
        }
        WriteTransaction buffer = getWrites();
        sendingWrites = buffer;
        return rows.openStream().onClose(() -> {
            sendingWrites = null;
            if (!buffer.equals(writes)) {
                buffer.close();
            }
        });
    }

    /** Makes the commit fail if it is a duplicate, which would omit a write to the temporary table {@code tableName}. */
    void requireTemporaryWrite(String tableName) {
        requiredTemporaryName = tableName;
    }

    /** Checks and buffers DDL. {@code tag} is null if a write of the same statement follows. */
    void addSchemaChange(
            @Nullable String tag, SchemaChange change, PendingSchemaChanges.Author author, Consumer<String> notices) {
        hasRunQuery |= isInBlock();
        WriteTransaction buffer = getWrites();
        List<Long> changedTableIds =
                schemaChanges.addChange(change, author, !mayContinue(), cuts.getSharedCut(), buffer, notices);
        buffer.addSchemaStatement(StatementDigests.digestSchemaChange(change));
        changes.addSchemaStatement(tag, changedTableIds);
    }

    private WriteTransaction getWrites() {
        if (writes == null) {
            writes = services.writeService().beginTransaction();
        }
        return writes;
    }

    /** Records that the client receives the provisional tags of the write group so far. */
    void reportWriteGroup() {
        changes.markReported();
    }

    void endMessage() {
        hasMoreStatements = false;
        hasCommittedEarlierGroup = false;
        retryHistory.endMessage();
    }

    /** An idle transaction must not delay expiry, unless it is REPEATABLE READ. */
    void releaseStatementCuts() {
        if (writes != null) {
            writes.releaseCuts();
        }
    }

    /** Commits a transaction whose tags the client has all received, or will receive unchanged. */
    Result commitReported() {
        reportWriteGroup();
        return commit(false);
    }

    /**
     * Ends the transaction. If that fails, the caller calls {@link #abort}.
     *
     * @param keepsReads whether its reads still guard the later DDL of its message, whose client has asked for no commit here
     */
    Result commit(boolean keepsReads) {
        status = TransactionStatus.IDLE;
        savepoints.clear();
        CommitOutcome outcome;
        try {
            outcome = writes == null ? NO_WRITES : commitChanges(writes);
        } catch (SonmarException e) {
            // After 40001 a client would run the whole message again.
            throw hasCommittedEarlierGroup && e.getState() == SqlState.SERIALIZATION_FAILURE
                    ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "the statements before this message's CALL or source DDL are committed, but the later ones are not: %s",
                            e.getMessage())
                    : e;
        }
        try {
            return endCommitted(outcome, keepsReads);
        } catch (RuntimeException e) {
            throw AfterCommit.toError(e);
        }
    }

    private Result endCommitted(CommitOutcome outcome, boolean keepsReads) {
        if (!outcome.isDuplicate() && schemaChanges.createsTemporaryRelation()) {
            temporarySchema.markCommitted();
        }
        Result result = new Result(changes.formatUnreportedTags(outcome.rowCounts()), outcome.duplicateKey());
        audit.endStatements(0, AuditEvent.SUCCESS);
        variables.commitChanges();
        cursors.markCommitted();
        if (keepsReads) {
            schemaChanges.clearKeepingReads();
        } else {
            schemaChanges.clear();
        }
        releaseResources();
        hasCommittedEarlierGroup = keepsReads;
        return result;
    }

    private CommitOutcome commitChanges(WriteTransaction buffer) {
        RetryHistory.Tables tables = changes.listTables();
        boolean hasKey = changes.findFirstKey().isPresent();
        retryHistory.checkCommit(tables, hasKey);
        if (schemaChanges.getStepCount() > 0) {
            // The pin keeps the log from being trimmed past the start positions of new tables.
            cuts.getSharedCut();
            if (schemaChanges.isIndependentOfRows()) {
                schemaChanges.commitAlone();
                return NO_WRITES;
            }
        } else if (!changes.hasWrites()) {
            return NO_WRITES;
        }
        schemaChanges.attachToCommit(buffer);
        CommitOutcome outcome = commitWrites(buffer);
        if (outcome.duplicateKey() instanceof String key) {
            retryHistory.recordDuplicate(key, tables);
            if (changes.hasReturningClause()) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "the first attempt with idempotency key \"%s\" was applied, and this one has written nothing; the result of RETURNING is not recorded",
                        key);
            }
            if (requiredTemporaryName != null) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "the first attempt with idempotency key \"%s\" was applied, and this one has written nothing, also not to the temporary table \"%s\"",
                        key, requiredTemporaryName);
            }
        } else if (!hasKey) {
            retryHistory.recordCommitWithoutKey(tables);
        }
        return outcome;
    }

    private CommitOutcome commitWrites(WriteTransaction buffer) {
        long startNanos = System.nanoTime();
        CommitOutcome outcome;
        try {
            outcome = buffer.commit(changes.countReportedWrites());
        } catch (SonmarException e) {
            if (e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                changes.recordDeletes(retryHistory, _ -> true);
            }
            throw e;
        }
        if (!outcome.isDuplicate()) {
            List<Long> rowCounts = outcome.rowCounts();
            changes.recordDeletes(retryHistory, index -> rowCounts.get(index) > 0);
            services.metrics()
                    .recordWrite(
                            startNanos,
                            rowCounts.stream().mapToLong(Long::longValue).sum());
        }
        return outcome;
    }

    void rollBack() {
        status = TransactionStatus.IDLE;
        discardChanges();
    }

    void abort() {
        if (isInBlock()) {
            status = TransactionStatus.FAILED;
        }
        if (savepoints.findLast() instanceof Savepoint last) {
            restoreSavepoint(last);
        } else {
            discardChanges();
        }
    }

    private void restoreSavepoint(Savepoint savepoint) {
        audit.endStatements(savepoint.id(), AuditEvent.ROLLED_BACK);
        if (writes != null) {
            writes.rollBackTo(savepoint.writeMarker());
        }
        changes.rollBackTo(savepoint.changeCount());
        schemaChanges.rollBackTo(savepoint.schemaStepCount());
        cursors.closeOpenedSince(savepoint.cursorCount());
        variables.restoreChanges(savepoint.variableChanges());
        cuts.releaseSharedCut();
    }

    void checkInBlock(String statementName) {
        if (!isInBlock()) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.toException(
                    "%s can only be used in transaction blocks", statementName);
        }
    }

    private void discardChanges() {
        audit.endStatements(0, AuditEvent.ROLLED_BACK);
        schemaChanges.clear();
        hasCommittedEarlierGroup = false;
        releaseResources();
    }

    private void releaseResources() {
        hasRunQuery = false;
        requiredTemporaryName = null;
        cursors.closeUncommitted();
        savepoints.clear();
        variables.discardChanges();
        cuts.releaseAll();
        changes.rollBackTo(0);
        if (writes != null) {
            if (writes.equals(sendingWrites)) {
                writes.releaseCuts();
            } else {
                writes.close();
            }
            writes = null;
        }
    }
}
