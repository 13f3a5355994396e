package com.sonmar.sql;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.TableLookup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines views, and finds what they read. */
public final class Views {
    private Views() {}

    /** Binds {@code sql} and returns it as a view with the ID 0. {@code columnNames} replace the first labels. */
    public static View defineView(
            String name, List<String> columnNames, String sql, @Nullable String timeZone, TableLookup tables) {
        RecordingLookup lookup = new RecordingLookup(tables);
        List<Column> columns =
                toColumns(StatementBinder.bindNewView(sql, lookup).columns(), columnNames);
        return new View(0, name, sql, columns, lookup.getSources(), timeZone, null);
    }

    private static List<Column> toColumns(List<BoundStatement.OutputColumn> outputs, List<String> columnNames) {
        if (columnNames.size() > outputs.size()) {
            throw SqlState.SYNTAX_ERROR.toException("CREATE VIEW specifies more column names than columns");
        }
        List<Column> columns = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (BoundStatement.OutputColumn output : outputs) {
            String columnName = columns.size() < columnNames.size() ? columnNames.get(columns.size()) : output.name();
            if (!names.add(columnName)) {
                throw SqlState.DUPLICATE_COLUMN.toException("column \"%s\" specified more than once", columnName);
            }
            columns.add(new Column(
                    columns.size() + 1,
                    columnName,
                    TypeOids.isCatalogString(output.type()) ? DataType.TEXT : output.type(),
                    true));
        }
        return columns;
    }

    /** Returns a plan that scans the columns on which a view depends. As in PostgreSQL, a whole row depends on none. */
    public static PlanNode planView(View view, TableLookup tables) {
        return StatementBinder.bindView(view, tables, true).plan();
    }

    /** Returns the columns that a query of {@code view} has. An earlier release may have stored other types for them. */
    public static List<Column> deriveColumns(View view, TableLookup tables) {
        return toColumns(StatementBinder.bindView(view, tables, false).columns(), List.of());
    }
}
