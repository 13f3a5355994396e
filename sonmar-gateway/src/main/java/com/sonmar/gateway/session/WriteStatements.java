package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import com.sonmar.sql.statement.DataStatement;
import java.util.List;

/** Turns INSERT, UPDATE, DELETE and COPY FROM into buffered writes of the session's transaction. */
record WriteStatements(GatewaySession session) {
    /** Buffers the write, uses up the session's idempotency key, and returns the provisional command tag. */
    String addWrite(DataStatement statement, BoundStatement bound, List<Value> values) {
        SessionVariables variables = session.getVariables();
        String key = variables.getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        WriteOptions options = new WriteOptions(
                session.getTimeZone(),
                key,
                session.getUser().name(),
                key == null ? null : statement.syntax() + " " + values);
        variables.overwriteValue(SessionVariable.IDEMPOTENCY_KEY, "");
        Transaction transaction = session.getTransaction();
        return switch (bound) {
            case BoundStatement.Insert insert ->
                transaction.addWrite("INSERT 0 ", createInsert(insert, values), options);
            case BoundStatement.Update update -> {
                session.getCuts().checkNoTransactionCut("UPDATE");
                yield transaction.addWrite(
                        "UPDATE ", new WriteCommand.Update(update.table(), bindPlan(update.source(), values)), options);
            }
            case BoundStatement.Delete delete -> {
                session.getCuts().checkNoTransactionCut("DELETE");
                yield transaction.addWrite(
                        "DELETE ", new WriteCommand.Delete(delete.table(), bindPlan(delete.source(), values)), options);
            }
            case BoundStatement.CopyFrom copy -> transaction.addWrite("COPY ", createLoad(copy), options);
            default ->
                throw new IllegalArgumentException(
                        "not a write: " + bound.getClass().getSimpleName());
        };
    }

    /** Returns the plan of the rows of CREATE TABLE AS. */
    PlanNode bindTableSource(BoundStatement.Query query, List<Value> values) {
        checkSource(query.plan(), "CREATE TABLE AS");
        return bindPlan(query.plan(), values);
    }

    private void checkSource(PlanNode source, String statementName) {
        if (!PlannedStatement.findScannedTables(source).isEmpty()) {
            session.getCuts().checkNoTransactionCut(statementName);
            if (session.getVariables().getValueIfSet(SessionVariable.CUT) != null) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s is not supported while sonmar.cut is set", statementName);
            }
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
            session.getCuts().checkNoTransactionCut("ON CONFLICT");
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
