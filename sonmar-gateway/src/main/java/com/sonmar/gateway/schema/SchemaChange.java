package com.sonmar.gateway.schema;

import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.Map;

/** One statement of a transaction that changes the catalog. It refers to relations by name, so it applies to any catalog version. */
public sealed interface SchemaChange {
    record RunCommand(SchemaCommand command) implements SchemaChange {}

    /** @param table has a reserved ID, or 0 if no later statement of the transaction needs its ID */
    record CreateTable(TableDefinition table, boolean ifNotExists, Map<String, ColumnDefault> defaults)
            implements SchemaChange {}

    /** {@code timeZone} is that of the literals in a policy. */
    record ChangeAccounts(AccountStatement statement, String timeZone) implements SchemaChange {}
}
