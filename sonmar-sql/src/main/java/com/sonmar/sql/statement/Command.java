package com.sonmar.sql.statement;

import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that needs no planning. Setting names are in lower case; {@code TIME ZONE} is {@code timezone}. */
public sealed interface Command extends Statement, BoundStatement
        permits SchemaCommand,
                SourceCommand,
                Command.SetSetting,
                Command.ResetSetting,
                Command.ResetAll,
                Command.ChangeAccounts,
                Command.ShowSetting,
                Command.ShowAll,
                Command.Begin,
                Command.Commit,
                Command.Rollback,
                Command.SetTransaction,
                Command.SetSessionCharacteristics,
                Command.Deallocate,
                Command.Discard,
                Command.Savepoint,
                Command.ReleaseSavepoint,
                Command.RollbackToSavepoint,
                Command.Prepare,
                Command.Execute,
                Command.NoOperation,
                Command.DeclareCursor,
                Command.FetchRows,
                Command.CloseCursor {
    /** {@code value} is null for DEFAULT; the items of a list are joined with a comma and a space. */
    record SetSetting(String name, @Nullable String value, boolean local) implements Command {}

    record ResetSetting(String name) implements Command {}

    record ResetAll() implements Command {}

    record ChangeAccounts(AccountStatement statement) implements Command {}

    /** {@code SHOW TRANSACTION ISOLATION LEVEL} has the name {@code transaction_isolation}. */
    record ShowSetting(String name) implements Command {}

    record ShowAll() implements Command {}

    /** {@code tag} is the command tag: BEGIN or START TRANSACTION. */
    record Begin(TransactionModes modes, String tag) implements Command {}

    record Commit() implements Command {}

    record Rollback() implements Command {}

    record SetTransaction(TransactionModes modes) implements Command {}

    record SetSessionCharacteristics(TransactionModes modes) implements Command {}

    /** {@code name} is null for DEALLOCATE ALL. */
    record Deallocate(@Nullable String name) implements Command {}

    record Discard(DiscardTarget target) implements Command {}

    record Prepare(String name, List<DataType> parameterTypes, DataStatement statement) implements Command {}

    /** {@code arguments} are the texts of expressions. */
    record Execute(String name, List<String> arguments) implements Command {}

    /** UNLISTEN, ANALYZE or VACUUM, which pools and scripts send, and which have nothing to act on. */
    record NoOperation(String tag) implements Command {}

    record DeclareCursor(String name, boolean withHold, DataStatement query) implements Command {}

    /** FETCH or, unless it {@code returnsRows}, MOVE. */
    record FetchRows(String cursorName, long rowCount, boolean returnsRows) implements Command {}

    /** {@code name} is null for CLOSE ALL. */
    record CloseCursor(@Nullable String name) implements Command {}

    record Savepoint(String name) implements Command {}

    record ReleaseSavepoint(String name) implements Command {}

    record RollbackToSavepoint(String name) implements Command {}

    /** A mode that the statement does not mention is null. */
    record TransactionModes(
            @Nullable IsolationLevel isolationLevel,
            @Nullable Boolean readOnly) {}

    enum IsolationLevel {
        READ_UNCOMMITTED,
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    enum DiscardTarget {
        ALL,
        PLANS,
        SEQUENCES,
        TEMP
    }
}
