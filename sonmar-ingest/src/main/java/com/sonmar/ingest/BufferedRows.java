package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The newest version of each key that a transaction has written to one table but not committed. */
final class BufferedRows {
    private final TableDefinition table;
    /** A deleted key maps to null. */
    private final Map<RowKey, @Nullable RowReference> rowsByKey = new LinkedHashMap<>();

    BufferedRows(TableDefinition table) {
        this.table = table;
    }

    void addPart(Part part, WriteMemoryPool.Reservation memory) {
        RowChanges changes = part.getChanges();
        memory.reserve(changes.rows().getSizeInBytes() + RowKey.ESTIMATED_BYTES * changes.getRowCount());
        addRows(new InputRows(changes.rows(), changes.deletes()));
    }

    void addRows(InputRows changes) {
        for (int row = 0; row < changes.rows().rowCount(); row++) {
            rowsByKey.put(
                    RowKey.of(table, changes.rows(), row),
                    changes.isDelete(row) ? null : new RowReference(changes.rows(), row));
        }
    }

    boolean isEmpty() {
        return rowsByKey.isEmpty();
    }

    /** Returns whether the transaction has written or deleted {@code key}. */
    boolean hasKey(RowKey key) {
        return rowsByKey.containsKey(key);
    }

    @Nullable
    RowReference findRow(RowKey key) {
        return rowsByKey.get(key);
    }

    /** Returns {@code plan}, which scans the table once, reading the buffered rows instead; null if none can match. */
    @Nullable
    PlanNode replaceScan(PlanNode plan, EvaluationContext context) {
        RowKey selectedKey = findSelectedKey(plan, context);
        List<RowReference> rows = new ArrayList<>();
        for (RowKey key : selectedKey == null ? rowsByKey.keySet() : Set.of(selectedKey)) {
            RowReference row = rowsByKey.get(key);
            if (row != null) {
                rows.add(row);
            }
        }
        return rows.isEmpty() ? null : substituteRows(plan, rows);
    }

    private PlanNode substituteRows(PlanNode plan, List<RowReference> rows) {
        return plan instanceof PlanNode.Scan scan && scan.table().id() == table.id()
                ? toValues(scan, rows)
                : Plans.rewriteNode(plan, input -> substituteRows(input, rows), expression -> expression);
    }

    private PlanNode toValues(PlanNode.Scan scan, List<RowReference> rows) {
        if (scan.columns().stream().anyMatch(column -> column < 0)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot read hidden columns of table \"%s\", which has uncommitted writes", table.name());
        }
        return new PlanNode.Values(
                scan.getOutputTypes(),
                rows.stream()
                        .map(row -> scan.columns().stream()
                                .<Expression>map(column -> new Expression.Constant(new Value(
                                        table.getColumnType(column),
                                        row.batch().getColumn(column).getObject(row.row()))))
                                .toList())
                        .toList());
    }

    /** Returns the one key that the plan's filter selects, if any, so that a batch of point updates takes linear time. */
    private @Nullable RowKey findSelectedKey(PlanNode plan, EvaluationContext context) {
        if (plan instanceof PlanNode.Project project) {
            return findSelectedKey(project.input(), context);
        }
        if (!(plan instanceof PlanNode.Filter(PlanNode.Scan scan, Expression predicate))) {
            return null;
        }
        Map<Integer, Object> valuesByColumn = new HashMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(ConstantFolder.fold(predicate, context))) {
            if (conjunct instanceof Expression.Call call
                    && call.function().equals("=")
                    && call.arguments().getFirst() instanceof Expression.ColumnReference column
                    && call.arguments().getLast() instanceof Expression.Constant(Value value)
                    && value.object() != null
                    && column.type().kind() != TypeKind.NUMERIC) {
                valuesByColumn.put(scan.columns().get(column.index()), value.object());
            }
        }
        return valuesByColumn.keySet().containsAll(table.primaryKey())
                ? new RowKey(table.primaryKey().stream()
                        .map(column -> requireNonNull(valuesByColumn.get(column)))
                        .toList())
                : null;
    }
}
