package com.sonmar.gateway.session;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks a planned statement on every execution, before any cache is consulted. A kind that it does not name needs a superuser. The binder
 * has checked the reads, except that of a write's target.
 */
final class StatementPrivileges {
    private StatementPrivileges() {}

    static void checkStatement(BoundStatement statement, Permissions permissions) {
        if (permissions.isSuperuser()) {
            return;
        }
        switch (statement) {
            // CREATE TABLE is checked against the catalog version that it changes.
            case BoundStatement.Query _, BoundStatement.CopyTo _, BoundStatement.CreateTable _ -> {}
            case BoundStatement.CopyFrom copy -> permissions.checkPrivilege(copy.table(), Privilege.WRITE);
            case BoundStatement.Insert insert -> {
                permissions.checkPrivilege(insert.table(), Privilege.WRITE);
                if (insert.onConflict() != null) {
                    permissions.checkPrivilege(insert.table(), Privilege.READ);
                } else if (insert.returning() instanceof BoundStatement.Returning returning) {
                    checkReturnedColumns(insert.table(), returning, permissions);
                }
            }
            case BoundStatement.Update update -> checkChange(update.table(), permissions);
            case BoundStatement.Merge merge -> checkChange(merge.table(), permissions);
            case BoundStatement.Delete delete -> checkChange(delete.table(), permissions);
            // Procedures checks the table once it has evaluated the argument.
            case BoundStatement.Call call when Procedures.TABLE_PROCEDURES.contains(call.procedure()) -> {}
            default -> permissions.checkSuperuser();
        }
    }

    static void checkCommand(Command command, Supplier<Permissions> permissions) {
        switch (command) {
            case Command.SetSetting _,
                    Command.ResetSetting _,
                    Command.ResetAll _,
                    Command.ShowSetting _,
                    Command.ShowAll _,
                    Command.Begin _,
                    Command.Commit _,
                    Command.Rollback _,
                    Command.SetTransaction _,
                    Command.SetSessionCharacteristics _,
                    Command.Deallocate _,
                    Command.Savepoint _,
                    Command.ReleaseSavepoint _,
                    Command.RollbackToSavepoint _,
                    Command.NoOperation _,
                    Command.DeclareCursor _,
                    Command.FetchRows _,
                    Command.CloseCursor _,
                    Command.Discard _ -> {}
            // These are checked against the catalog version that they change.
            case SchemaCommand _, Command.ChangeAccounts _ -> {}
            default -> permissions.get().checkSuperuser();
        }
    }

    private static void checkReturnedColumns(
            TableDefinition table, BoundStatement.Returning returning, Permissions permissions) {
        if (permissions.findReadableColumns(table.id()) instanceof Set<Integer> readableIds
                && returning.expressions().stream()
                        .flatMapToInt(expression -> Expressions.getReferencedColumns(expression).stream())
                        .anyMatch(index -> index < table.columns().size()
                                && !readableIds.contains(
                                        table.columns().get(index).id()))) {
            permissions.checkPrivilege(table, Privilege.READ);
        }
    }

    private static void checkChange(TableDefinition table, Permissions permissions) {
        permissions.checkPrivilege(table, Privilege.WRITE);
        permissions.checkPrivilege(table, Privilege.READ);
    }
}
