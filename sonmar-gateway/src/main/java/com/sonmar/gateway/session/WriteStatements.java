package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteOptions.Truncation;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns INSERT, UPDATE, DELETE and COPY FROM into buffered writes of the session's transaction. */
record WriteStatements(GatewaySession session) {
    /** Buffers the write, uses up the session's idempotency key, and returns the provisional command tag. */
    String addWrite(DataStatement statement, BoundStatement bound, List<Value> parameterValues) {
        String key = takeIdempotencyKey();
        List<Value> values = clearNonce(bound.parameters(), parameterValues);
        Transaction transaction = session.getTransaction();
        if (!transaction.isRepeatableRead()) {
            session.getCuts().recordWriteAtOwnCut();
        }
        WriteOptions options = new WriteOptions(
                session.getTimeZone(),
                key,
                session.getUser().name(),
                key != null || bound instanceof BoundStatement.Update || bound instanceof BoundStatement.Delete
                        ? describeStatement(statement, bound, values)
                        : null,
                key == null || hasUncommittedNames()
                        ? null
                        : session.getCuts().getSharedCut().getCatalog().getVersion());
        return switch (bound) {
            case BoundStatement.Insert insert ->
                transaction.addWrite("INSERT 0 ", createInsert(insert, values), options);
            case BoundStatement.Update update -> {
                session.getTransaction().checkNoBlockCut("UPDATE");
                checkTargetSource(update.source(), "UPDATE");
                yield transaction.addWrite(
                        "UPDATE ", new WriteCommand.Update(update.table(), bindPlan(update.source(), values)), options);
            }
            case BoundStatement.Delete delete -> {
                session.getTransaction().checkNoBlockCut("DELETE");
                checkTargetSource(delete.source(), "DELETE");
                yield transaction.addWrite(
                        "DELETE ", new WriteCommand.Delete(delete.table(), bindPlan(delete.source(), values)), options);
            }
            case BoundStatement.CopyFrom copy -> transaction.addWrite("COPY ", createLoad(copy), options);
            default ->
                throw new IllegalArgumentException(
                        "not a write: " + bound.getClass().getSimpleName());
        };
    }

    /** Returns the plan of the rows of CREATE TABLE AS. It uses up the idempotency key, which a new table does not need. */
    PlanNode bindTableSource(BoundStatement.Query query, List<Value> values) {
        takeIdempotencyKey();
        checkSource(query.plan(), "CREATE TABLE AS");
        return bindPlan(query.plan(), values);
    }

    /** Returns whether the transaction's DDL has given the name of a committed table, column or view another meaning. */
    private boolean hasUncommittedNames() {
        PendingSchemaChanges changes = session.getTransaction().getSchemaChanges();
        if (changes.getStepCount() == 0) {
            return false;
        }
        Catalog committed = session.getCuts().getSharedCut().getCatalog();
        Catalog pending = changes.getCatalog(session.getCuts().getSharedCut());
        return !pending.getViews().containsAll(committed.getViews())
                || committed.getTables().stream()
                        .map(TableEntry::definition)
                        .anyMatch(table -> pending.findTable(table.name())
                                .map(TableEntry::definition)
                                .filter(other -> other.id() == table.id()
                                        && other.columns().equals(table.columns()))
                                .isEmpty());
    }

    private @Nullable String takeIdempotencyKey() {
        String key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        session.getVariables().overwriteValue(SessionVariable.IDEMPOTENCY_KEY, "");
        return key;
    }

    /** The write service gives {@code random()} a nonce of its own, which a retry repeats. */
    private static List<Value> clearNonce(Parameters parameters, List<Value> values) {
        int index = parameters.sessionValues().indexOf(new SessionValue.WriteNonce());
        if (index < 0) {
            return values;
        }
        List<Value> cleared = new ArrayList<>(values);
        cleared.set(parameters.types().size() + index, Value.ofText(""));
        return cleared;
    }

    private WriteOptions.Statement describeStatement(
            DataStatement statement, BoundStatement bound, List<Value> values) {
        TableDefinition table = switch (bound) {
            case BoundStatement.Insert insert -> insert.table();
            case BoundStatement.Update update -> update.table();
            case BoundStatement.Delete delete -> delete.table();
            default -> ((BoundStatement.CopyFrom) bound).table();
        };
        boolean hasPendingTruncate = session.getCuts()
                .getSharedCut()
                .getCatalog()
                .findTable(table.id())
                .filter(committed -> committed.definition().truncateVersion() != table.truncateVersion())
                .isPresent();
        Transaction transaction = session.getTransaction();
        Truncation committedTruncation =
                transaction.getSchemaChanges().hasCommittedTruncate(table) ? Truncation.COMMITTED : Truncation.NONE;
        return new WriteOptions.Statement(
                StatementDigests.digestStatement(
                        statement, values.subList(0, bound.parameters().types().size()), session.getTimeZone()),
                () -> statement.syntax() + " " + values,
                hasPendingTruncate ? Truncation.PENDING : committedTruncation,
                transaction.findDeleteDigest(table.id()),
                RetryPlanner.isAltered(
                        table,
                        transaction
                                .getSchemaChanges()
                                .getCatalog(session.getCuts().getSharedCut())));
    }

    private void checkSource(PlanNode source, String statementName) {
        if (!Plans.listScannedTables(source).isEmpty()) {
            session.getTransaction().checkNoBlockCut(statementName);
            checkNoSessionCut(statementName);
        }
    }

    /** The scan of the target always reads the newest rows. Any other scan would do so too. */
    private void checkTargetSource(PlanNode source, String statementName) {
        if (Plans.listScannedTables(source).size() > 1) {
            checkNoSessionCut(statementName + " with a subquery or a join");
        }
    }

    private void checkNoSessionCut(String statementName) {
        if (session.getVariables().getValueIfSet(SessionVariable.CUT) != null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "%s is not supported while sonmar.cut is set", statementName);
        }
    }

    private WriteCommand createInsert(BoundStatement.Insert insert, List<Value> values) {
        checkSource(insert.source(), "INSERT ... SELECT");
        ConflictAction action = switch (insert.onConflict()) {
            case null -> null;
            case OnConflict.DoNothing _ -> new ConflictAction.DoNothing();
            case OnConflict.DoUpdate update ->
                new ConflictAction.DoUpdate(
                        Expressions.bindParameters(update.condition(), values),
                        update.newRow().stream()
                                .map(expression -> Expressions.bindParameters(expression, values))
                                .toList());
        };
        if (action != null) {
            session.getTransaction().checkNoBlockCut("ON CONFLICT");
        }
        return new WriteCommand.Insert(insert.table(), bindPlan(insert.source(), values), action);
    }

    private WriteCommand createLoad(BoundStatement.CopyFrom copy) {
        InputFormat format = new InputFormat.Copy(copy.columns(), copy.options());
        return new WriteCommand.Load(
                copy.table(),
                format,
                session.getClient()
                        .startCopyIn(copy.options().format(), copy.columns().size()));
    }

    private PlanNode bindPlan(PlanNode plan, List<Value> values) {
        return StatementContext.createInTransaction(session, session.getCuts().getSharedCut())
                .bindPlan(plan, values);
    }
}
