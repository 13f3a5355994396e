package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.PreparedStatements;
import com.sonmar.pgwire.ResultColumn;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.pgwire.TransactionStatus;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.Command.TransactionModes;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that needs no plan: settings, transaction control and DDL other than CREATE TABLE. */
record CommandStatement(GatewaySession session, Command command, String sql) implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        checkTransactionState();
        return new Description(declaredTypes, getColumns());
    }

    @Override
    public boolean commitsWriteGroup() {
        return command instanceof SourceCommand;
    }

    @Override
    public boolean rollsBackToSavepoint() {
        return command instanceof Command.RollbackToSavepoint;
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        StatementResult result = session.executeLogged(sql, this::executeCommand);
        session.getAudit().recordStatement(command, command, sql, List.of());
        return result;
    }

    private StatementResult executeCommand() {
        checkTransactionState();
        StatementPrivileges.checkCommand(command, session::getPermissions);
        SessionVariables variables = session.getVariables();
        Cursors cursors = session.getTransaction().getCursors();
        return switch (command) {
            case Command.ShowSetting show ->
                createRows(List.of(List.of(variables
                        .findValue(show.name())
                        .orElseThrow(() -> SessionVariables.toUnknownNameError(show.name())))));
            case Command.ShowAll _ ->
                createRows(variables.getAllValues().entrySet().stream()
                        .map(entry -> List.of(entry.getKey(), entry.getValue(), ""))
                        .toList());
            case Command.SetSetting set -> complete("SET", () -> setVariable(set.name(), set.value(), set.local()));
            case Command.ResetSetting reset -> complete("RESET", () -> setVariable(reset.name(), null, false));
            case Command.ChangeAccounts(AccountStatement statement) ->
                new SchemaStatements(session).changeAccounts(statement);
            case Command.ResetAll _ -> complete("RESET", variables::resetAll);
            case Command.SetTransaction set -> complete("SET", () -> setTransactionModes(set.modes()));
            case Command.SetSessionCharacteristics set -> complete("SET", () -> setDefaultModes(set.modes()));
            case Command.Begin begin -> complete(begin.tag(), () -> beginBlock(begin.modes()));
            case Command.Commit _ -> endBlock(session.getTransactionStatus() != TransactionStatus.FAILED);
            case Command.Rollback _ -> endBlock(false);
            case Command.Deallocate deallocate -> deallocateStatements(deallocate.name());
            case Command.Discard discard ->
                complete("DISCARD " + discard.target(), () -> discardState(discard.target()));
            case Command.Savepoint savepoint ->
                complete("SAVEPOINT", () -> session.getTransaction().createSavepoint(savepoint.name()));
            case Command.ReleaseSavepoint release ->
                complete("RELEASE", () -> session.getTransaction().releaseSavepoint(release.name()));
            case Command.RollbackToSavepoint rollback ->
                complete("ROLLBACK", () -> session.getTransaction().rollBackToSavepoint(rollback.name()));
            case Command.FetchRows fetch ->
                fetch.returnsRows()
                        ? cursors.fetchRows(fetch.cursorName(), fetch.rowCount())
                        : new StatementResult.Completion(
                                "MOVE " + cursors.skipRows(fetch.cursorName(), fetch.rowCount()));
            case Command.CloseCursor(String name) ->
                name == null
                        ? complete("CLOSE CURSOR ALL", cursors::closeAll)
                        : complete("CLOSE CURSOR", () -> cursors.closeCursor(name));
            case SourceCommand change ->
                complete(change.getTag(), () -> new SchemaStatements(session).changeSource(change));
            case Command.NoOperation(String tag) -> new StatementResult.Completion(tag);
            case Command.DeclareCursor _, Command.Prepare _, Command.Execute _ ->
                throw new IllegalStateException(command + " has a statement class of its own");
            case SchemaCommand change -> new SchemaStatements(session).runCommand(change);
        };
    }

    private static StatementResult complete(String tag, Runnable action) {
        action.run();
        return new StatementResult.Completion(tag);
    }

    private void checkTransactionState() {
        if (!(command instanceof Command.Commit
                || command instanceof Command.Rollback
                || command instanceof Command.RollbackToSavepoint)) {
            session.checkNotFailed();
        }
    }

    private @Nullable List<ResultColumn> getColumns() {
        return switch (command) {
            case Command.ShowSetting show ->
                createTextColumns(SessionVariable.findByName(show.name())
                        .map(SessionVariable::getSqlName)
                        .orElse(show.name()));
            case Command.ShowAll _ -> createTextColumns("name", "setting", "description");
            case Command.FetchRows fetch
            when fetch.returnsRows() ->
                session.findCursorColumns(fetch.cursorName()).orElse(null);
            default -> null;
        };
    }

    private static List<ResultColumn> createTextColumns(String... names) {
        return Arrays.stream(names)
                .map(name -> new ResultColumn(name, DataType.TEXT))
                .toList();
    }

    private StatementResult createRows(List<List<String>> rows) {
        List<ResultColumn> columns = requireNonNull(getColumns());
        List<Vector> vectors = new ArrayList<>();
        for (int column = 0; column < columns.size(); column++) {
            VectorBuilder builder = new VectorBuilder(DataType.TEXT, rows.size());
            for (List<String> row : rows) {
                builder.appendObject(ByteString.ofUtf8(row.get(column)));
            }
            vectors.add(builder.build());
        }
        return new StatementResult.Rows(columns, BatchStream.of(List.of(new Batch(vectors, rows.size()))), _ -> "SHOW");
    }

    private void setVariable(String name, @Nullable String value, boolean local) {
        if (local) {
            warnIfOutsideBlock("SET LOCAL can only be used in transaction blocks");
        }
        session.setVariable(name, value, local);
    }

    private void setDefaultModes(TransactionModes modes) {
        applyModes(modes, SessionVariable.DEFAULT_TRANSACTION_ISOLATION, SessionVariable.DEFAULT_TRANSACTION_READ_ONLY);
    }

    private void setTransactionModes(TransactionModes modes) {
        warnIfOutsideBlock("SET TRANSACTION can only be used in transaction blocks");
        applyModes(modes, SessionVariable.TRANSACTION_ISOLATION, SessionVariable.TRANSACTION_READ_ONLY);
    }

    private void applyModes(TransactionModes modes, SessionVariable isolation, SessionVariable readOnly) {
        if (modes.isolationLevel() != null) {
            setVariable(isolation.getSqlName(), modes.isolationLevel().name().replace('_', ' '), false);
        }
        if (modes.readOnly() != null) {
            setVariable(readOnly.getSqlName(), modes.readOnly().toString(), false);
        }
    }

    private void beginBlock(TransactionModes modes) {
        if (session.getTransaction().isInBlock()) {
            session.sendNotice(
                    Client.Severity.WARNING,
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "there is already a transaction in progress");
        }
        applyModes(modes, SessionVariable.TRANSACTION_ISOLATION, SessionVariable.TRANSACTION_READ_ONLY);
        session.getTransaction().beginBlock();
    }

    private StatementResult endBlock(boolean commit) {
        warnIfOutsideBlock("there is no transaction in progress");
        Transaction transaction = session.getTransaction();
        return commit ? complete("COMMIT", session::commitBlock) : complete("ROLLBACK", transaction::rollBack);
    }

    private StatementResult deallocateStatements(@Nullable String name) {
        PreparedStatements statements = session.getClient().getPreparedStatements();
        if (name == null) {
            return complete("DEALLOCATE ALL", statements::removeAll);
        }
        statements.getStatement(name);
        return complete("DEALLOCATE", () -> statements.removeStatement(name));
    }

    /** A session has no sequences, and its plans are checked on each use. */
    private void discardState(Command.DiscardTarget target) {
        if (target == Command.DiscardTarget.ALL || target == Command.DiscardTarget.TEMP) {
            discardTemporaryRelations(target);
        }
        if (target == Command.DiscardTarget.ALL) {
            session.getTransaction().getCursors().closeAll();
            session.getVariables().resetAll();
            session.getVariables().setValue(SessionVariable.ROLE, null);
            session.getVariables().overwriteValue(SessionVariable.LAST_CUT, "");
            session.getClient().getPreparedStatements().removeAll();
        }
    }

    /** No rollback restores them, so a transaction with other statements may do this only if there are none. */
    private void discardTemporaryRelations(Command.DiscardTarget target) {
        boolean isInBlock = session.getTransaction().isInBlock();
        if (!isInBlock && !session.hasWriteGroup()) {
            session.getTemporarySchema().releaseSchema();
        } else if (target == Command.DiscardTarget.ALL && (isInBlock || hasTemporarySchema())) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.toException("DISCARD ALL cannot run inside a transaction block");
        } else if (hasTemporarySchema()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "DISCARD TEMP inside a transaction is not supported; use DROP TABLE, or run it after COMMIT");
        }
    }

    private boolean hasTemporarySchema() {
        return session.getPermissions()
                .catalog()
                .findSchema(session.getTemporarySchema().getName())
                .isPresent();
    }

    private void warnIfOutsideBlock(String message) {
        if (!session.getTransaction().isInBlock()) {
            session.sendNotice(Client.Severity.WARNING, SqlState.NO_ACTIVE_SQL_TRANSACTION, message);
        }
    }
}
