package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.SchemaChange;
import com.sonmar.gateway.security.User;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.pgwire.TransactionStatus;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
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
    private final PendingSchemaChanges schemaChanges;
    private final RetryHistory retryHistory = new RetryHistory();
    private final Cursors cursors = new Cursors();
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();

    private @Nullable WriteTransaction writes;
    private @Nullable Cut lastWriteCut;
    private long savepointCount;

    /** The number of the write group's tags that the client has received. */
    private int reportedTagCount;

    private TransactionStatus status = TransactionStatus.IDLE;
    private boolean hasRunQuery;
    private boolean hasMoreStatements;

    /** A statement that has added to the transaction. */
    private sealed interface Change {}

    /** An idempotency key, and the table of the write that took it. */
    record UsedKey(String key, TableDefinition table) {}

    private record SchemaStatement(String tag) implements Change {}

    /**
     * @param tagFormatter maps the row count to the command tag
     * @param deleteDigest not null if it is a DELETE
     */
    private record Write(
            LongFunction<String> tagFormatter,
            @Nullable UsedKey key,
            long tableId,
            List<Long> sourceTableIds,
            @Nullable HashCode deleteDigest)
            implements Change {}

    /** @param tags the final tag of each change that is not reported; {@code duplicateKey} is that of {@link CommitOutcome} */
    record Result(List<String> tags, @Nullable String duplicateKey) {}

    private record Savepoint(
            long id,
            String name,
            int writeMarker,
            int changeCount,
            int schemaStepCount,
            long cursorCount,
            SessionVariables.Changes variableChanges) {}

    Transaction(SessionServices services, User user, SessionVariables variables, SessionCuts cuts) {
        schemaChanges = new PendingSchemaChanges(
                services.catalogStore(),
                services.cutResolver(),
                services.systemTables(),
                services.changeDetector(),
                user);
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
        return (mayContinue() || hasWriteGroup() || cuts.hasTransactionCut())
                && variables.getValue(SessionVariable.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean hasWriteGroup() {
        return !isInBlock() && !changes.isEmpty();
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

    Optional<UsedKey> findFirstKey() {
        return listWrites(changes).stream()
                .map(Write::key)
                .filter(Objects::nonNull)
                .findFirst();
    }

    RetryHistory getRetryHistory() {
        return retryHistory;
    }

    Cursors getCursors() {
        return cursors;
    }

    long getSavepointId() {
        return savepoints.isEmpty() ? 0 : savepoints.getLast().id();
    }

    void createSavepoint(String name) {
        checkInBlock("SAVEPOINT");
        savepoints.add(new Savepoint(
                ++savepointCount,
                name,
                writes == null ? 0 : writes.createSavepoint(),
                changes.size(),
                schemaChanges.getStepCount(),
                cursors.getOpenedCount(),
                variables.copyChanges()));
    }

    void releaseSavepoint(String name) {
        checkInBlock("RELEASE SAVEPOINT");
        savepoints.subList(getSavepointIndex(name), savepoints.size()).clear();
    }

    void rollBackToSavepoint(String name) {
        checkInBlock("ROLLBACK TO SAVEPOINT");
        savepoints.subList(getSavepointIndex(name) + 1, savepoints.size()).clear();
        restoreSavepoint(savepoints.getLast());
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
        if (variables.isOn(SessionVariable.TRANSACTION_READ_ONLY)) {
            throw SqlState.READ_ONLY_SQL_TRANSACTION.toException(
                    "cannot execute %s in a read-only transaction", statementName);
        }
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
                schemaChanges.recordRead(scan, cut == null ? cuts.getSharedQueryCut() : cut);
            }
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
        if (!command.loadsRows()) {
            retryHistory.checkRowsCopied(tableId);
        }
        WriteTransaction buffer = getWrites();
        boolean isRepeatableRead = isRepeatableRead();
        if (cuts.hasShownTransactionCut()) {
            buffer.forbidReplay();
        }
        List<PlanNode.Scan> scans = command.listUsedColumns();
        schemaChanges.recordUse(tableId, cuts.getSharedCut());
        for (PlanNode.Scan scan : scans) {
            schemaChanges.recordRead(scan, isRepeatableRead ? cuts.getTransactionCutForWrite() : cuts.getSharedCut());
        }
        long rowCount = buffer.add(command, options, isRepeatableRead ? cuts::getTransactionCutForWrite : null);
        lastWriteCut = null;
        if (!isRepeatableRead) {
            cuts.recordWriteAtOwnCut();
            lastWriteCut = scans.isEmpty() ? null : buffer.getLastReadCut();
        }
        changes.add(new Write(
                tagFormatter,
                options.idempotencyKey() instanceof String key ? new UsedKey(key, command.table()) : null,
                tableId,
                command.listSourceTables().stream().map(TableDefinition::id).toList(),
                command instanceof WriteCommand.Delete
                        ? requireNonNull(options.statementDigest()).get()
                        : null));
        return tagFormatter.apply(rowCount);
    }

    /** Checks and buffers DDL. {@code tag} is null if a write of the same statement follows. */
    void addSchemaChange(@Nullable String tag, SchemaChange change, Consumer<String> notices) {
        hasRunQuery |= isInBlock();
        WriteTransaction buffer = getWrites();
        schemaChanges
                .addChange(change, !mayContinue(), cuts.getSharedCut(), buffer, notices)
                .forEach(retryHistory::checkRowsCopied);
        buffer.addSchemaStatement(StatementDigests.digestSchemaChange(change));
        if (tag != null) {
            changes.add(new SchemaStatement(tag));
        }
    }

    private WriteTransaction getWrites() {
        if (writes == null) {
            writes = services.writeService().beginTransaction();
        }
        return writes;
    }

    /** Records that the client receives the provisional tags of the write group so far. */
    void reportWriteGroup() {
        reportedTagCount = changes.size();
    }

    void endMessage() {
        hasMoreStatements = false;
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
        return commit();
    }

    /** Ends the transaction. If that fails, the caller calls {@link #abort}. */
    Result commit() {
        status = TransactionStatus.IDLE;
        savepoints.clear();
        CommitOutcome outcome = writes == null ? NO_WRITES : commitChanges(writes);
        Iterator<Long> rowCounts = outcome.rowCounts().iterator();
        List<String> tags = new ArrayList<>();
        for (Change change : changes) {
            tags.add(
                    switch (change) {
                        case SchemaStatement statement -> statement.tag();
                        case Write write -> write.tagFormatter().apply(rowCounts.next());
                    });
        }
        Result result = new Result(tags.subList(reportedTagCount, tags.size()), outcome.duplicateKey());
        variables.commitChanges();
        cursors.markCommitted();
        releaseResources();
        return result;
    }

    private CommitOutcome commitChanges(WriteTransaction buffer) {
        if (schemaChanges.getStepCount() == 0) {
            return listWrites(changes).isEmpty() ? NO_WRITES : commitWrites(buffer);
        }
        // The pin keeps the log from being trimmed past the start positions of new tables.
        cuts.getSharedCut();
        if (schemaChanges.isIndependentOfRows()) {
            schemaChanges.commitAlone();
            return NO_WRITES;
        }
        schemaChanges.attachToCommit(buffer);
        return commitWrites(buffer);
    }

    private CommitOutcome commitWrites(WriteTransaction buffer) {
        long startNanos = System.nanoTime();
        CommitOutcome outcome;
        try {
            outcome = buffer.commit(
                    listWrites(changes.subList(0, reportedTagCount)).size());
        } catch (SonmarException e) {
            if (e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                recordDeletes();
            }
            throw e;
        }
        if (outcome.duplicateKey() instanceof String key) {
            listWrites(changes).forEach(write -> retryHistory.recordDuplicate(key, write.sourceTableIds()));
        } else {
            recordDeletes();
            services.metrics()
                    .recordWrite(
                            startNanos,
                            outcome.rowCounts().stream()
                                    .mapToLong(Long::longValue)
                                    .sum());
        }
        return outcome;
    }

    private void recordDeletes() {
        for (Write write : listWrites(changes)) {
            if (write.deleteDigest() instanceof HashCode digest) {
                retryHistory.recordDelete(write.tableId(), digest);
            }
        }
    }

    private static List<Write> listWrites(List<Change> changes) {
        return changes.stream()
                .filter(Write.class::isInstance)
                .map(Write.class::cast)
                .toList();
    }

    void rollBack() {
        status = TransactionStatus.IDLE;
        releaseResources();
    }

    void abort() {
        if (isInBlock()) {
            status = TransactionStatus.FAILED;
        }
        if (savepoints.isEmpty()) {
            releaseResources();
        } else {
            restoreSavepoint(savepoints.getLast());
        }
    }

    private void restoreSavepoint(Savepoint savepoint) {
        if (writes != null) {
            writes.rollBackTo(savepoint.writeMarker());
        }
        changes.subList(savepoint.changeCount(), changes.size()).clear();
        schemaChanges.rollBackTo(savepoint.schemaStepCount());
        cursors.closeOpenedSince(savepoint.cursorCount());
        variables.restoreChanges(savepoint.variableChanges());
        cuts.releaseSharedCut();
    }

    private int getSavepointIndex(String name) {
        int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (index < 0) {
            throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.toException("savepoint \"%s\" does not exist", name);
        }
        return index;
    }

    void checkInBlock(String statementName) {
        if (!isInBlock()) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.toException(
                    "%s can only be used in transaction blocks", statementName);
        }
    }

    private void releaseResources() {
        hasRunQuery = false;
        cursors.closeUncommitted();
        savepoints.clear();
        schemaChanges.clear();
        variables.discardChanges();
        cuts.releaseAll();
        changes.clear();
        reportedTagCount = 0;
        if (writes != null) {
            writes.close();
            writes = null;
        }
    }
}
