package com.sonmar.gateway.session;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.SchemaCommand;

/** Checks a planned statement on every execution, before any cache is consulted. A kind that it does not name needs a superuser. */
final class StatementPrivileges {
    private StatementPrivileges() {}

    static void checkStatement(BoundStatement statement, Permissions permissions) {
        if (permissions.isSuperuser()) {
            return;
        }
        switch (statement) {
            case BoundStatement.Query query -> checkReads(query.plan(), permissions);
            case BoundStatement.CopyTo copy -> checkReads(copy.query().plan(), permissions);
            case BoundStatement.CopyFrom copy -> permissions.checkPrivilege(copy.table(), Privilege.WRITE);
            case BoundStatement.Insert insert -> {
                checkWrite(insert.table(), insert.source(), permissions);
                if (insert.onConflict() != null) {
                    permissions.checkPrivilege(insert.table(), Privilege.READ);
                }
            }
            case BoundStatement.Update update -> checkWrite(update.table(), update.source(), permissions);
            case BoundStatement.Delete delete -> checkWrite(delete.table(), delete.source(), permissions);
            // Procedures checks the table once it has evaluated the argument.
            case BoundStatement.Call call when Procedures.TABLE_PROCEDURES.contains(call.procedure()) -> {}
            default -> permissions.checkSuperuser();
        }
    }

    static void checkCommand(Command command, Permissions permissions) {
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
            default -> permissions.checkSuperuser();
        }
    }

    private static void checkWrite(TableDefinition table, PlanNode source, Permissions permissions) {
        permissions.checkPrivilege(table, Privilege.WRITE);
        checkReads(source, permissions);
    }

    private static void checkReads(PlanNode plan, Permissions permissions) {
        Plans.listScannedTables(plan).forEach(table -> permissions.checkPrivilege(table, Privilege.READ));
    }
}
