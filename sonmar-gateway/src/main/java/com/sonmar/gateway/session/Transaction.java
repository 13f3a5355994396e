package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.pgwire.TransactionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state of one session.
 *
 * <pre>
 * IDLE --BEGIN--> IN_TRANSACTION --error--> FAILED;  COMMIT and ROLLBACK return to IDLE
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

    private @Nullable WriteTransaction writes;
    private long provisionalRowCount;
    private TransactionStatus status = TransactionStatus.IDLE;
    private boolean hasRunQuery;

    Transaction(SessionServices services, SessionVariables variables, SessionCuts cuts) {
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

    boolean isRepeatableRead() {
        return isInBlock()
                && variables.getValue(SessionVariable.TRANSACTION_ISOLATION).equals("repeatable read");
    }

    boolean hasWriteGroup() {
        return !isInBlock() && !tagPrefixes.isEmpty();
    }

    void beginBlock() {
        // A later change of the defaults must not change this transaction's modes.
        for (SessionVariable mode :
                List.of(SessionVariable.TRANSACTION_ISOLATION, SessionVariable.TRANSACTION_READ_ONLY)) {
            variables.setLocalValue(mode, variables.getValue(mode));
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

    /** Records a query, after checking that {@code plan} reads no table with buffered writes. */
    void startQuery(PlanNode plan) {
        hasRunQuery = true;
        WriteTransaction buffered = writes;
        if (buffered == null) {
            return;
        }
        for (TableDefinition table : PlannedStatement.findScannedTables(plan)) {
            if (buffered.hasWrites(table.id())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "cannot read table \"%s\" while this transaction has buffered writes to it; COMMIT first",
                        table.name());
            }
        }
    }

    /** Validates and buffers a write, and returns its tag with the provisional row count. */
    String addWrite(String tagPrefix, WriteCommand command, WriteOptions options) {
        if (writes == null) {
            writes = services.writeService().beginTransaction();
        }
        long rowCount = writes.add(command, options);
        provisionalRowCount += rowCount;
        tagPrefixes.add(tagPrefix);
        return tagPrefix + rowCount;
    }

    /** Appends the write group and returns the final tag of each write. */
    List<String> commitWriteGroup() {
        long startNanos = System.nanoTime();
        List<Long> rowCounts = requireNonNull(writes).commit();
        services.metrics()
                .recordWrite(
                        startNanos,
                        rowCounts.stream().mapToLong(Long::longValue).sum());
        List<String> tags = IntStream.range(0, rowCounts.size())
                .mapToObj(index -> tagPrefixes.get(index) + rowCounts.get(index))
                .toList();
        closeWrites();
        cuts.releaseSharedCut();
        return tags;
    }

    /** Ends the transaction, also if appending its writes fails. */
    void commit() {
        status = TransactionStatus.IDLE;
        if (writes != null) {
            long startNanos = System.nanoTime();
            writes.commitReportedCounts();
            services.metrics().recordWrite(startNanos, provisionalRowCount);
        }
        variables.commitChanges();
        releaseResources();
    }

    void rollBack() {
        status = TransactionStatus.IDLE;
        releaseResources();
    }

    void abort() {
        if (isInBlock()) {
            status = TransactionStatus.FAILED;
        }
        releaseResources();
    }

    private void releaseResources() {
        hasRunQuery = false;
        variables.discardChanges();
        cuts.releaseAll();
        closeWrites();
    }

    private void closeWrites() {
        tagPrefixes.clear();
        provisionalRowCount = 0;
        if (writes != null) {
            writes.close();
            writes = null;
        }
    }
}
