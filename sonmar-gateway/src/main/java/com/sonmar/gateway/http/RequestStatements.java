package com.sonmar.gateway.http;

import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import com.sonmar.sql.statement.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Admits the statements that take effect in a session of one statement. */
final class RequestStatements {
    private RequestStatements() {}

    /** Returns the only statement of {@code sql}. {@code cut} is the request's field, or empty. */
    static Statement parseStatement(String sql, String cut) {
        List<Statement> statements = SqlParser.parse(sql);
        if (statements.size() != 1) {
            throw SqlState.SYNTAX_ERROR.toException("field \"sql\" has %d statements; expected 1", statements.size());
        }
        Statement statement = statements.getFirst();
        if (statement instanceof Command command && findSessionFeature(command) instanceof String feature) {
            throw RequestClient.toSessionError(feature);
        }
        if (!cut.isEmpty()
                && !(statement instanceof DataStatement data && data.kind().isRead())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cut \"%s\" cannot apply to a statement that is not a query; leave field \"cut\" empty", cut);
        }
        return statement;
    }

    /** Returns whether {@code statement} needs a {@link KeyedCommand}. Throws if {@code key} cannot apply to it. */
    static boolean isKeyedCommand(Statement statement, String key) {
        if (key.isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("the header Idempotency-Key is empty");
        }
        boolean isCommand = switch (statement) {
            case DataStatement data ->
                data.kind() == DataStatement.Kind.CREATE_TABLE || data.kind() == DataStatement.Kind.CALL;
            case Command.ShowSetting _, Command.ShowAll _ -> false;
            default -> true;
        };
        if (isCommand && !key.startsWith(WriteOptions.UNIQUE_KEY_PREFIX)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "Idempotency-Key \"%s\" applies only to INSERT, UPDATE, DELETE and MERGE; send this statement without it, or with a key that starts with \"%s\"",
                    key, WriteOptions.UNIQUE_KEY_PREFIX);
        }
        return isCommand;
    }

    /** Returns the kind of session state that {@code command} changes or needs, or null if there is none. */
    private static @Nullable String findSessionFeature(Command command) {
        return switch (command) {
            case Command.Begin _,
                    Command.Commit _,
                    Command.Rollback _,
                    Command.SetTransaction _,
                    Command.Savepoint _,
                    Command.ReleaseSavepoint _,
                    Command.RollbackToSavepoint _ -> "transaction control";
            case Command.SetSetting _, Command.SetSessionCharacteristics _ -> "SET";
            case Command.ResetSetting _, Command.ResetAll _ -> "RESET";
            case Command.Discard _ -> "DISCARD";
            case Command.Prepare _, Command.Execute _, Command.Deallocate _ -> "a prepared statement";
            case Command.DeclareCursor _, Command.FetchRows _, Command.CloseCursor _ -> "a cursor";
            case Command.ShowSetting(String name) -> name.equals("sonmar.last_cut") ? name : null;
            case Command.ShowAll _, Command.NoOperation _, Command.ChangeAccounts _, SchemaCommand _, SourceCommand _ ->
                null;
        };
    }
}
