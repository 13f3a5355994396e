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
import com.sonmar.gateway.security.User;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteOutcome;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.TransactionStatus;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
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
 * Writes are buffered in both IDLE and IN_TRANSACTION. In IDLE they are the write group, which the connection commits
 * before it sends their tags; BEGIN adopts that group and ROLLBACK discards it, as in PostgreSQL.
 */
final class Transaction {
    private final SessionServices services;
    private final SessionVariables variables;
    private final SessionCuts cuts;
    /** The command tag of each buffered write, without its row count. */
    private final List<String> tagPrefixes = new ArrayList<>();

    private final PendingSchemaChanges schemaChanges;
    private final TableReads reads = new TableReads();
    private final TableRemovals removals;
    private final CommitOrder commitOrder;
    private final DestructiveRetryGuard retryGuard;
    private final DeferredWrites deferredWrites = new DeferredWrites();
    private final MessageCutGuard messageCutGuard = new MessageCutGuard();
    private final Cursors cursors = new Cursors();
    private final List<Savepoint> savepoints = new ArrayList<>();

    /** By table ID, the digest of the session's last DELETE since its last write with an idempotency key. It outlasts transactions. */
    private final Map<Long, HashCode> deleteDigestsByTableId = new HashMap<>();

    private @Nullable WriteTransaction writes;
    private @Nullable Cut lastWriteCut;
    private long provisionalRowCount;
    private long savepointCount;

    /** The number of the write group's tags that the client has received. */
    private int reportedTagCount;

    /** The marker after the write group's first write, if that is a retry whose rows the session's TRUNCATE has removed; else 0. */
    private int reloadMarker;

    /** The message's last committed write group. */
    private @Nullable WriteTransaction previousGroup;

    private TransactionStatus status = TransactionStatus.IDLE;
    private boolean hasRunQuery;
    private boolean hasMoreStatements;

    private record Savepoint(
            long id,
            String name,
            int writeMarker,
            int statementCount,
            long rowCount,
            int schemaStepCount,
            Map<String, Long> readTableNames,
            long cursorCount,
            SessionVariables.Changes variableChanges) {}

    Transaction(SessionServices services, User user, SessionVariables variables, SessionCuts cuts) {
        schemaChanges = new PendingSchemaChanges(
                services.catalogStore(), services.cutResolver(), services.systemTables(), user);
        removals = new TableRemovals(schemaChanges, reads);
        commitOrder = new CommitOrder(schemaChanges, services.copiedTableGuard(), reads, removals);
        retryGuard = new DestructiveRetryGuard(services, schemaChanges, reads);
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

    /** See {@link SessionCuts#checkNoTransactionCut}. Outside a block, {@link MessageCutGuard} applies instead. */
    void checkNoBlockCut(String statementName) {
        if (isInBlock()) {
            cuts.checkNoTransactionCut(statementName);
        }
    }

    /** Outside a block, the statements after a change must see it. */
    void releaseMessageCut() {
        if (!isInBlock()) {
            messageCutGuard.recordCutRelease();
            if (cuts.hasTransactionCut()) {
                cuts.releaseAll();
            }
        }
    }

    /** A statement that is alone in its message needs no cut of the transaction. */
    boolean isRepeatableRead() {
        return (isInBlock() || hasWriteGroup() || hasMoreStatements || cuts.hasTransactionCut())
                && requestsRepeatableRead();
    }

    private boolean requestsRepeatableRead() {
        return variables.getValue(SessionVariable.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean hasWriteGroup() {
        return !isInBlock() && !tagPrefixes.isEmpty();
    }

    boolean hasBufferedWrites() {
        return writes != null;
    }

    boolean hasDeferredWrites() {
        return deferredWrites.hasWrites();
    }

    boolean hasWrites(long tableId) {
        return writes != null && writes.hasWrites(tableId);
    }

    /** Returns the fresh cut at which the last write has read tables, or null if it has taken none for that. */
    @Nullable
    Cut findLastWriteCut() {
        return lastWriteCut;
    }

    PendingSchemaChanges getSchemaChanges() {
        return schemaChanges;
    }

    @Nullable
    HashCode findDeleteDigest(long tableId) {
        return deleteDigestsByTableId.get(tableId);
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
                tagPrefixes.size(),
                provisionalRowCount,
                schemaChanges.getStepCount(),
                reads.copyNames(),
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
        if (!hasWriteGroup()) {
            releaseMessageCut();
        }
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

    /** Records a query, after checking that {@code plan} reads no table with buffered writes. {@code cut} is null if the client chose it. */
    void startQuery(PlanNode plan, @Nullable Cut cut) {
        hasRunQuery = true;
        for (PlanNode.Scan scan : Plans.listScans(plan)) {
            TableDefinition table = scan.table();
            if (hasWrites(table.id())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "cannot read table \"%s\" while this transaction has buffered writes to it; COMMIT first",
                        table.name());
            }
            if (cut != null) {
                reads.recordQuery(scan, cut);
                removals.recordRead();
                if (!isInBlock() && requestsRepeatableRead()) {
                    messageCutGuard.recordQuery(table.id());
                }
            } else if (isInBlock() || hasMoreStatements) {
                recordQueryAtToken(scan);
            }
        }
    }

    /** The client has chosen to omit the writes since its token, but not those that follow the query. */
    private void recordQueryAtToken(PlanNode.Scan scan) {
        long tableId = scan.table().id();
        removals.recordRead();
        cuts.releaseCutBeforeWrite();
        PinnedCut fresh = cuts.getSharedQueryCut();
        schemaChanges.getCatalog(fresh).findTable(tableId).ifPresent(current -> {
            TableDefinition renamed =
                    scan.table().withIdentity(tableId, current.definition().name());
            reads.recordQuery(new PlanNode.Scan(renamed, scan.columns()), fresh.getCut());
        });
    }

    /** Refuses a read of a table whose stored rows do not have the layout that the transaction has given it. */
    void checkLayoutUnchanged(TableDefinition table) {
        if (schemaChanges.findFirstLayoutChange(Set.of(table.id())) >= 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot read table \"%s\" while this transaction has truncated it or changed its columns; COMMIT first",
                    table.name());
        }
    }

    /** Validates and buffers a write, and returns its tag with the provisional row count. */
    String addWrite(String tagPrefix, WriteCommand command, WriteOptions options) {
        hasRunQuery = true;
        return runKeepingReload(() -> bufferWrite(tagPrefix, command, options));
    }

    void addSchemaCommand(SchemaCommand command, Consumer<String> notices) {
        hasRunQuery |= isInBlock();
        Catalog previous = schemaChanges.getCatalog(cuts.getSharedCut());
        reads.recordSchemaChange(
                previous, schemaChanges.addCommand(command, cuts.getSharedCut(), this::hasWrites, notices));
        if (isInBlock()) {
            removals.recordSchemaChange(cuts.getSharedCut());
        }
    }

    /** Outside a block a TRUNCATE commits at once. A retry that is refused after it must still store the removed rows again. */
    private <T> T runKeepingReload(Supplier<T> action) {
        try {
            return action.get();
        } catch (SonmarException e) {
            if (reloadMarker > 0 && !isInBlock() && e.getState() == SqlState.FEATURE_NOT_SUPPORTED) {
                requireNonNull(writes).rollBackTo(reloadMarker);
                writes.commit();
            }
            throw e;
        }
    }

    private String bufferWrite(String tagPrefix, WriteCommand command, WriteOptions options) {
        if (command.readsTargetRows()) {
            checkLayoutUnchanged(command.table());
        }
        if (writes == null) {
            writes = services.writeService().beginTransaction();
            if (previousGroup != null) {
                writes.inheritRetriedWrites(previousGroup);
            }
        }
        commitOrder.recordWrite(writes, command);
        Supplier<PinnedCut> transactionCut = isRepeatableRead() ? cuts::getTransactionCutForWrite : null;
        long rowCount = isInBlock()
                ? writes.add(command, options, transactionCut)
                : deferredWrites.addWrite(writes, command, options, transactionCut);
        messageCutGuard.checkWrite(command, hasDeferredWrites());
        checkReadRowsUnchanged(writes, command, rowCount);
        if (transactionCut != null && !isInBlock()) {
            messageCutGuard.recordWrite(command);
        }
        retryGuard.checkSources(writes, command);
        reads.recordWrite(writes, command);
        removals.recordWrite(command);
        lastWriteCut = transactionCut == null
                        && !command.listUsedColumns().isEmpty()
                        && writes.findRetriedRowCount().isEmpty()
                ? writes.getLastReadCut()
                : null;
        if (lastWriteCut != null) {
            cuts.recordWriteAtOwnCut();
        }
        retryGuard.recordWrite(writes, command, tagPrefixes.size());
        commitOrder.checkRowsCopied(writes, command, rowCount);
        if (options.idempotencyKey() != null) {
            reads.recordReplacedTables(schemaChanges.getCatalog(cuts.getSharedCut()));
            if (!isInBlock()
                    && tagPrefixes.isEmpty()
                    && writes.findRetriedRowCount().isPresent()
                    && options.statement() instanceof WriteOptions.Statement statement
                    && statement.truncation() == WriteOptions.Truncation.COMMITTED) {
                reloadMarker = writes.createSavepoint();
            }
            if (command.loadsRows()) {
                deleteDigestsByTableId.remove(command.table().id());
            }
        } else if (command instanceof WriteCommand.Delete && options.statement() != null) {
            deleteDigestsByTableId.put(command.table().id(), options.statement().digest());
        }
        provisionalRowCount += rowCount;
        tagPrefixes.add(tagPrefix);
        return tagPrefix + rowCount;
    }

    /** Fails a write that has read a later cut than its REPEATABLE READ message, if another session has changed its table in between. */
    private void checkReadRowsUnchanged(WriteTransaction group, WriteCommand command, long rowCount) {
        if (rowCount > 0 && messageCutGuard.followsEarlierRead(command)) {
            runAfterCommittedWrites(() -> commitOrder.checkTargetUnchanged(group, command));
        }
    }

    /** Records that the client receives the provisional tags of the write group so far. */
    void reportWriteGroup() {
        reportedTagCount = tagPrefixes.size();
    }

    void endMessage() {
        hasMoreStatements = false;
        retryGuard.endMessage(isInBlock());
    }

    /** An idle transaction must not delay expiry, unless it is REPEATABLE READ. */
    void releaseStatementCuts() {
        if (writes != null) {
            writes.releaseCuts();
        }
    }

    /** Appends the write group and returns the final tag of each write that is not reported yet. */
    List<String> commitWriteGroup() {
        long startNanos = System.nanoTime();
        WriteTransaction group = requireNonNull(writes);
        List<Long> rowCounts =
                runKeepingReload(() -> deferredWrites.commitGroup(group, reportedTagCount, (command, rowCount) -> {
                    retryGuard.recordWrite(group, command, tagPrefixes.size());
                    commitOrder.checkRowsCopied(group, command, rowCount);
                    checkReadRowsUnchanged(group, command, rowCount);
                }));
        retryGuard.recordCommit(hasMoreStatements);
        reads.recordCommit(group);
        previousGroup = group;
        services.metrics()
                .recordWrite(
                        startNanos,
                        rowCounts.stream().mapToLong(Long::longValue).sum());
        List<String> tags = IntStream.range(reportedTagCount, rowCounts.size())
                .mapToObj(index -> tagPrefixes.get(index) + rowCounts.get(index))
                .toList();
        closeWrites();
        cuts.releaseSharedCut();
        releaseMessageCut();
        return tags;
    }

    /** Ends the transaction, also if appending its writes fails. */
    void commit() {
        status = TransactionStatus.IDLE;
        savepoints.clear();
        commitChanges(true);
        variables.commitChanges();
        cursors.markCommitted();
        releaseResources();
    }

    /** Commits DDL outside a block. */
    void commitSchemaStatement() {
        runAfterCommittedWrites(() -> {
            messageCutGuard.removeTables(schemaChanges.listEmptiedTableIds());
            commitChanges(false);
            releaseMessageCut();
        });
    }

    /** A conflict in {@code action} is not 40001 if a rerun of the message would store its earlier writes twice. */
    private void runAfterCommittedWrites(Runnable action) {
        boolean hasAppendedRows = reads.hasAppendedRows();
        try {
            action.run();
        } catch (SonmarException e) {
            throw hasAppendedRows && e.getState() == SqlState.SERIALIZATION_FAILURE
                    ? WriteOutcome.toUnknownOutcome(e)
                    : e;
        }
    }

    /** Commits the DDL and the buffered writes. */
    private void commitChanges(boolean isBlock) {
        long startNanos = System.nanoTime();
        if (schemaChanges.getStepCount() > 0) {
            retryGuard.checkCommit(isBlock);
            cuts.releaseSharedCut();
            if (writes == null) {
                commitOrder.commitSchemaChanges();
            } else {
                commitOrder.commitAll(writes);
            }
        } else if (writes != null) {
            writes.commitReportedCounts();
        }
        if (writes != null) {
            services.metrics().recordWrite(startNanos, provisionalRowCount);
            retryGuard.recordCommit(hasMoreStatements);
            reads.recordCommit(writes);
            closeWrites();
        }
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
            commitOrder.rollBackTo(savepoint.writeMarker());
        }
        tagPrefixes.subList(savepoint.statementCount(), tagPrefixes.size()).clear();
        retryGuard.rollBackTo(savepoint.statementCount());
        provisionalRowCount = savepoint.rowCount();
        if (schemaChanges.getStepCount() > savepoint.schemaStepCount()) {
            reads.restoreNames(savepoint.readTableNames());
        }
        schemaChanges.rollBackTo(savepoint.schemaStepCount());
        removals.retainPendingRemovals();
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
        messageCutGuard.clear();
        cursors.closeUncommitted();
        savepoints.clear();
        schemaChanges.rollBackTo(0);
        removals.retainPendingRemovals();
        variables.discardChanges();
        cuts.releaseAll();
        reads.removeTables(_ -> true);
        previousGroup = null;
        closeWrites();
    }

    private void closeWrites() {
        tagPrefixes.clear();
        reportedTagCount = 0;
        reloadMarker = 0;
        commitOrder.clear();
        retryGuard.rollBackTo(0);
        deferredWrites.clear();
        provisionalRowCount = 0;
        if (writes != null) {
            writes.close();
            writes = null;
        }
    }
}
