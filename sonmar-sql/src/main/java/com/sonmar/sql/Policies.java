package com.sonmar.sql;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.statement.TableLookup;
import java.util.Map;
import java.util.stream.Collectors;

/** Defines the conditions of row policies. */
public final class Policies {
    private Policies() {}

    /** Binds {@code sql} over {@code table}, and returns it with the relations and columns that its names denote. */
    public static RowPolicy.Condition defineCondition(
            TableDefinition table, String sql, String timeZone, TableLookup tables) {
        RecordingLookup lookup = new RecordingLookup(tables);
        String tableName = tables.splitName(table.name()).name();
        Map<Integer, String> columnNames = table.columns().stream().collect(Collectors.toMap(Column::id, Column::name));
        StatementBinder.checkNewPolicy(
                table, new RowPolicy.Condition(sql, tableName, columnNames, Map.of(), timeZone), lookup);
        return new RowPolicy.Condition(sql, tableName, columnNames, lookup.getSources(), timeZone);
    }

    /** Throws unless {@code condition} binds with {@code tables}. */
    public static void checkCondition(TableDefinition table, RowPolicy.Condition condition, TableLookup tables) {
        StatementBinder.checkPolicy(table, condition, tables);
    }
}
