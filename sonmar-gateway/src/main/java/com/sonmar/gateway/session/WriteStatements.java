package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.ingest.mutation.ReturnedRows;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import com.sonmar.sql.syntax.StatementNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns INSERT, UPDATE, DELETE, MERGE, COPY FROM and CREATE TABLE AS into buffered writes of the session's transaction. */
final class WriteStatements {
    private final GatewaySession session;
    private @Nullable ReturnedRows returnedRows;
    private String tagPrefix = "";
    private List<Expression> returnedExpressions = List.of();

    /** An instance adds one write. */
    WriteStatements(GatewaySession session) {
        this.session = session;
    }

    /** Returns the result of the write, whose provisional tag is {@code tag}. {@code columns} is null without RETURNING. */
    StatementResult createResult(String tag, @Nullable List<ResultColumn> columns) {
        return columns == null
                ? new StatementResult.Completion(tag, true)
                : new StatementResult.Rows(
                        columns,
                        session.getTransaction().openReturnedRows(requireNonNull(returnedRows)),
                        rowCount -> tagPrefix + rowCount,
                        true);
    }

    /** Buffers the write, uses up the session's idempotency key unless its table is temporary, and returns the provisional command tag. */
    String addWrite(DataStatement statement, BoundStatement bound, List<Value> parameterValues) {
        List<Value> values = clearNonce(bound.parameters(), parameterValues);
        List<Value> clientValues = values.subList(0, bound.parameters().types().size());
        returnedExpressions = bound.returning() instanceof BoundStatement.Returning returning
                ? Plans.rewriteAll(
                        returning.expressions(), expression -> Expressions.bindParameters(expression, values))
                : List.of();
        return switch (bound) {
            case BoundStatement.Insert insert ->
                addCommand("INSERT 0 ", createInsert(insert, values), statement, clientValues);
            case BoundStatement.Update update -> {
                checkTargetSource(update.source(), "UPDATE");
                WriteCommand command = new WriteCommand.Update(update.table(), bindPlan(update.source(), values));
                yield addCommand("UPDATE ", command, statement, clientValues);
            }
            case BoundStatement.Delete delete -> {
                checkTargetSource(delete.source(), "DELETE");
                WriteCommand command = new WriteCommand.Delete(delete.table(), bindPlan(delete.source(), values));
                yield addCommand("DELETE ", command, statement, clientValues);
            }
            case BoundStatement.Merge merge -> {
                checkTargetSource(merge.source(), "MERGE");
                WriteCommand command = new WriteCommand.Merge(
                        merge.table(), bindPlan(merge.source(), values), merge.actions(), merge.matchesByKey());
                yield addCommand("MERGE ", command, statement, clientValues);
            }
            case BoundStatement.CopyFrom copy -> addCommand("COPY ", createLoad(copy), statement, clientValues);
            case BoundStatement.CreateTable create -> {
                PlanNode query = requireNonNull(create.query()).plan();
                checkSource(query, "CREATE TABLE AS");
                PlanNode rows = bindPlan(query, values);
                TableDefinition table = new SchemaStatements(session).createTable(create);
                if (table == null) {
                    yield addSkippedLoad(create.table().name(), statement, clientValues);
                }
                WriteCommand load = new WriteCommand.Insert(table, rows, null);
                yield statement.syntax() instanceof StatementNode.CreateTableAsNode node && !node.withData()
                        ? addCommand(_ -> "CREATE TABLE AS", load, statement, clientValues)
                        : addCommand("SELECT ", load, statement, clientValues);
            }
            default ->
                throw new IllegalArgumentException(
                        "not a write: " + bound.getClass().getSimpleName());
        };
    }

    /** IF NOT EXISTS may have found the table of an earlier attempt. A write of no rows lets the statement's key name its transaction. */
    private String addSkippedLoad(String tableName, DataStatement statement, List<Value> clientValues) {
        if (!(new SchemaStatements(session).findWritableTable(tableName).orElse(null)
                instanceof TableDefinition table)) {
            if (takeIdempotencyKey() instanceof String key) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "idempotency key \"%s\" cannot be recorded, because relation \"%s\" exists and is not a table that the role may write to",
                        key, tableName);
            }
            return "CREATE TABLE AS";
        }
        // Unlike a list of constants, a query reports the recorded row count in a retry.
        PlanNode noRows =
                new PlanNode.Filter(new PlanNode.Values(table.getColumnTypes(), List.of()), Expressions.FALSE);
        return addCommand(
                _ -> "CREATE TABLE AS", new WriteCommand.Insert(table, noRows, null), statement, clientValues);
    }

    private String addCommand(
            String tagPrefix, WriteCommand command, DataStatement statement, List<Value> clientValues) {
        this.tagPrefix = tagPrefix;
        returnedRows = returnedExpressions.isEmpty() ? null : new ReturnedRows(command.table(), returnedExpressions);
        return addCommand(rowCount -> tagPrefix + rowCount, command, statement, clientValues);
    }

    private String addCommand(
            LongFunction<String> tagFormatter,
            WriteCommand command,
            DataStatement statement,
            List<Value> clientValues) {
        Transaction transaction = session.getTransaction();
        String timeZone = session.getTimeZone();
        // A key belongs to its table, and a retry on another connection has other temporary tables.
        boolean isTemporary =
                session.getSearchPath().isTemporaryRelation(command.table().name());
        if (isTemporary) {
            recordTemporaryWrite(command.table());
        }
        WriteOptions options = new WriteOptions(
                timeZone,
                isTemporary ? null : takeIdempotencyKey(),
                session.getUser().name(),
                Suppliers.memoize(() -> StatementDigests.digestStatement(statement, clientValues, timeZone)),
                transaction.getRetryHistory().findDelete(command.table().id()),
                () -> statement.syntax() + " " + clientValues,
                session.getCuts().findCutForWrite(),
                returnedRows);
        return transaction.addWrite(tagFormatter, command, options);
    }

    /** After a duplicate commit, a name that existed before the transaction would denote a relation without this write's rows. */
    private void recordTemporaryWrite(TableDefinition table) {
        PinnedCut cut = session.getCuts().getSharedCut();
        Transaction transaction = session.getTransaction();
        String name = transaction
                .getSchemaChanges()
                .getCatalog(cut)
                .splitName(table.name())
                .name();
        Catalog committed = cut.getCatalog();
        if (committed.hasRelation(session.getSearchPath().resolveName(new RelationName(null, name), committed))) {
            transaction.requireTemporaryWrite(name);
        }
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

    private void checkSource(PlanNode source, String statementName) {
        if (!Plans.listScannedTables(source).isEmpty()) {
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
