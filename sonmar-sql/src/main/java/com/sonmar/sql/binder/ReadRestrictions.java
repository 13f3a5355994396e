package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.algebra.DeniedColumns;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.statement.ReadAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Limits a table or view to the rows and columns of {@code access}. */
record ReadRestrictions(BindContext context, ReadAccess access) {
    /** {@code scan} outputs the columns of {@code table} with the indexes {@code columnIndexes}. */
    Relation restrictTable(Relation scan, TableDefinition table, List<Integer> columnIndexes) {
        Relation rows = scan;
        if (access.columnIds() instanceof Set<Integer> columnIds && columnIds.isEmpty()) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                    "permission denied for table %s: it needs the READ privilege", table.name());
        }
        if (access.policies() instanceof List<RowPolicy> policies) {
            if (access.rejectsPolicies()) {
                throw SqlState.INSUFFICIENT_PRIVILEGE.toException(
                        "query would be affected by row-level security policy for table \"%s\"", table.name());
            }
            rows = scan.filter(new PolicyBinder(
                                    context, table, index -> scan.getColumns().get(columnIndexes.indexOf(index)))
                            .bindPolicies(policies, access.hasToken()))
                    .protectRows();
        }
        return denyColumns(
                rows,
                "table " + table.name(),
                output -> columnIndexes.get(output) < 0 ? null : table.columns().get(columnIndexes.get(output)));
    }

    BoundQuery restrictView(BoundQuery query, View view) {
        if (access.columnIds() == null && !access.isBarrier()) {
            return query;
        }
        Relation rows = access.isBarrier() ? query.toRelation().protectRows() : query.toRelation();
        return BoundQuery.of(denyColumns(rows, "view " + view.name(), view.columns()::get), query.names());
    }

    /** {@code columns} returns the column of each output of {@code rows}, or null for a hidden one. */
    private Relation denyColumns(Relation rows, String relationLabel, IntFunction<@Nullable Column> columns) {
        if (!(access.columnIds() instanceof Set<Integer> columnIds)) {
            return rows;
        }
        List<Expression> outputs = new ArrayList<>(rows.getColumns());
        for (int index = 0; index < outputs.size(); index++) {
            Column column = columns.apply(index);
            if (column == null || !columnIds.contains(column.id())) {
                outputs.set(
                        index,
                        DeniedColumns.createMarker(
                                "permission denied for %s: %s needs the READ privilege"
                                        .formatted(
                                                relationLabel,
                                                column == null ? "a hidden column" : "column " + column.name()),
                                outputs.get(index).type()));
            }
        }
        return rows.project(outputs);
    }
}
