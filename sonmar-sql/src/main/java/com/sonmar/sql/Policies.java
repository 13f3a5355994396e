package com.sonmar.sql;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.statement.TableLookup;

/** Defines the conditions of row policies. */
public final class Policies {
    private Policies() {}

    /** Binds {@code sql} over {@code table}, and returns it with the relations and columns that its names denote. */
    public static RowPolicy.Condition defineCondition(
            TableDefinition table, String sql, String timeZone, TableLookup tables) {
        RecordingLookup lookup = new RecordingLookup(tables);
        lookup.findTable(table.name());
        checkCondition(table, new RowPolicy.Condition(sql, table.name(), lookup.getSources(), timeZone), lookup);
        return new RowPolicy.Condition(sql, table.name(), lookup.getSources(), timeZone);
    }

    /** Throws unless {@code condition} binds with {@code tables}. */
    public static void checkCondition(TableDefinition table, RowPolicy.Condition condition, TableLookup tables) {
        StatementBinder.checkPolicy(table, condition, tables);
    }
}
