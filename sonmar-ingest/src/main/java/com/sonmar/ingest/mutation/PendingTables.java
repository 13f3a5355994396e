package com.sonmar.ingest.mutation;

import com.google.common.collect.Sets;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The tables that a transaction's DDL has changed so far, which no cut shows.
 *
 * @param emptiedIds those that it has created, truncated or dropped
 * @param alteredIds those whose names or columns it has changed
 */
public record PendingTables(Set<Long> emptiedIds, Set<Long> alteredIds) {
    public static final PendingTables NONE = new PendingTables(Set.of(), Set.of());

    public PendingTables withEmptied(long tableId) {
        return new PendingTables(Set.copyOf(Sets.union(emptiedIds, Set.of(tableId))), alteredIds);
    }

    public PendingTables withAltered(long tableId) {
        return new PendingTables(emptiedIds, Set.copyOf(Sets.union(alteredIds, Set.of(tableId))));
    }

    public boolean contains(long tableId) {
        return emptiedIds.contains(tableId) || alteredIds.contains(tableId);
    }

    /** Returns the stored rows that {@code scan} reads after the DDL, as a plan for a cut with the catalog {@code committed}. */
    public PlanNode adaptScan(PlanNode.Scan scan, Catalog committed) {
        long tableId = scan.table().id();
        if (!contains(tableId)) {
            return scan;
        }
        return mapColumns(scan, committed.findTable(tableId).filter(_ -> !emptiedIds.contains(tableId)));
    }

    /** Like {@link #adaptScan}, if an earlier attempt has committed the DDL. A table that it has created has another ID. */
    public PlanNode adaptScanOfRetry(PlanNode.Scan scan, Catalog committed) {
        TableDefinition table = scan.table();
        return contains(table.id())
                ? mapColumns(scan, committed.findTable(table.id()).or(() -> committed.findTable(table.name())))
                : scan;
    }

    /** Reads the columns of {@code scan} from those of {@code entry} that have their IDs. Without an entry there are no rows. */
    private static PlanNode mapColumns(PlanNode.Scan scan, Optional<TableEntry> entry) {
        if (entry.isEmpty()) {
            return new PlanNode.Values(scan.getOutputTypes(), List.of());
        }
        TableDefinition stored = entry.get().definition();
        if (stored.hasSameLayout(scan.table())) {
            return new PlanNode.Scan(stored, scan.columns());
        }
        List<Integer> storedIds = stored.columns().stream().map(Column::id).toList();
        List<Integer> storedColumns = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>();
        for (int column : scan.columns()) {
            DataType type = scan.table().getColumnType(column);
            int storedColumn = column < 0
                    ? column
                    : storedIds.indexOf(scan.table().columns().get(column).id());
            if (column >= 0 && storedColumn < 0) {
                outputs.add(new Expression.Constant(Value.ofNull(type)));
            } else {
                outputs.add(Expressions.cast(
                        new Expression.ColumnReference(storedColumns.size(), stored.getColumnType(storedColumn)),
                        type));
                storedColumns.add(storedColumn);
            }
        }
        return new PlanNode.Project(new PlanNode.Scan(stored, storedColumns), outputs);
    }
}
