package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.GivenRows;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.log.entry.BucketRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scan of an UPDATE's or DELETE's target, which is the first leaf of {@code plan}. Other scans of the table are subqueries. */
public record TargetScan(PlanNode plan, PlanNode.Scan scan) {
    static TargetScan findScan(PlanNode plan) {
        PlanNode leaf = plan;
        while (!Plans.getInputs(leaf).isEmpty()) {
            leaf = Plans.getInputs(leaf).getFirst();
        }
        return new TargetScan(plan, (PlanNode.Scan) leaf);
    }

    boolean readsHiddenColumns() {
        return readsHiddenColumns(plan, scan.table());
    }

    static boolean readsHiddenColumns(PlanNode plan, TableDefinition table) {
        return Plans.listScans(plan).stream()
                .anyMatch(other -> other.table().id() == table.id() && hasHiddenColumns(other));
    }

    /** Returns whether {@code command} is an UPDATE or DELETE that reads hidden columns, and may select a row of {@code buffered}. */
    public static boolean readsBufferedHiddenColumns(WriteCommand command, BufferedRows buffered, CutEvaluator cut) {
        if (!buffered.hasWrites() || !command.table().isKeyed() || !command.startsWithTargetScan()) {
            return false;
        }
        TargetScan target = findScan(StatementRows.getSource(command));
        if (!target.readsHiddenColumns()) {
            return false;
        }
        buffered.indexWrites(command.table());
        return target.findSelectedKey(cut.getEvaluationContext()) instanceof RowKey selectedKey
                ? buffered.findRow(selectedKey) != null
                : buffered.getKeys().stream().anyMatch(key -> buffered.findRow(key) != null);
    }

    /** Returns whether the plan only filters and projects the visible columns of the scan. */
    boolean readsOnlyOwnRows() {
        return !readsHiddenColumns() && hasOnlyRowOperators();
    }

    /** Returns whether the plan only filters and projects the scan. */
    boolean isRowFunction() {
        return hasOnlyRowOperators();
    }

    /** Returns the plan's output for {@code rows} in place of the scan's. Requires {@link #isRowFunction}. */
    Batch applyRowFunction(List<RowReference> rows, EvaluationContext context) {
        return applyNode(plan, gatherScanColumns(scan, rows), context);
    }

    /** Returns the plan with {@code rows} in place of the scan. */
    PlanNode replaceScan(List<RowReference> rows) {
        return replaceFirstLeaf(plan, createLeaf(scan, rows));
    }

    /** Returns the plan with a scan that omits {@code keys}. */
    PlanNode excludeKeys(Collection<RowKey> keys) {
        return replaceFirstLeaf(plan, omitKeys(scan, createKeyLeaf(scan.table(), keys)));
    }

    /** Returns the one key that the scan's filter selects, if any, so that a batch of point updates takes linear time. */
    @Nullable
    RowKey findSelectedKey(EvaluationContext context) {
        PlanNode node = plan;
        while (!(node instanceof PlanNode.Filter(PlanNode.Scan _, Expression predicate))) {
            if (node instanceof PlanNode.Scan) {
                return null;
            }
            node = Plans.getInputs(node).getFirst();
        }
        Map<Integer, Object> valuesByColumn = new HashMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(ConstantFolder.fold(predicate, context))) {
            if (conjunct instanceof Expression.Call call
                    && call.function().equals("=")
                    && call.arguments().getFirst() instanceof Expression.ColumnReference column
                    && call.arguments().getLast() instanceof Expression.Constant(Value value)
                    && value.object() != null
                    && hasOneRepresentation(column.type().kind(), value.type().kind())) {
                valuesByColumn.put(scan.columns().get(column.index()), value.object());
            }
        }
        List<Integer> primaryKey = scan.table().primaryKey();
        return valuesByColumn.keySet().containsAll(primaryKey)
                ? new RowKey(primaryKey.stream()
                        .map(column -> requireNonNull(valuesByColumn.get(column)))
                        .toList())
                : null;
    }

    private boolean hasOnlyRowOperators() {
        return !Plans.containsNode(
                plan,
                node -> !(node instanceof PlanNode.Scan
                        || node instanceof PlanNode.Filter
                        || node instanceof PlanNode.Project));
    }

    /** Returns whether equal values of the two kinds are equal objects. */
    private static boolean hasOneRepresentation(TypeKind columnKind, TypeKind valueKind) {
        return switch (columnKind) {
            case SMALLINT, INTEGER, BIGINT ->
                valueKind == TypeKind.SMALLINT || valueKind == TypeKind.INTEGER || valueKind == TypeKind.BIGINT;
            case TEXT, VARCHAR -> valueKind == TypeKind.TEXT || valueKind == TypeKind.VARCHAR;
            case BOOLEAN, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID, BYTEA -> valueKind == columnKind;
            default -> false;
        };
    }

    /** Returns the output of {@code scan} with {@code rows} in place of the rows of {@code keys}. */
    static PlanNode overlayRows(PlanNode.Scan scan, List<RowKey> keys, List<RowReference> rows) {
        PlanNode others = omitKeys(scan, createKeyLeaf(scan.table(), keys));
        return rows.isEmpty() ? others : new PlanNode.UnionAll(List.of(others, createLeaf(scan, rows)));
    }

    /** Returns the output of {@code scan} without the rows whose primary keys {@code keys} outputs. */
    static PlanNode omitKeys(PlanNode.Scan scan, PlanNode keys) {
        return new PlanNode.Project(joinKeys(addKeyColumns(scan), keys), Plans.getColumns(scan));
    }

    /** Returns a scan of the columns of {@code scan}, and then of the others of the primary key. */
    static PlanNode.Scan addKeyColumns(PlanNode.Scan scan) {
        return new PlanNode.Scan(
                scan.table(),
                Stream.concat(
                                scan.columns().stream(),
                                scan.table().primaryKey().stream()
                                        .filter(column -> !scan.columns().contains(column)))
                        .toList());
    }

    static PlanNode createLeaf(PlanNode.Scan replaced, List<RowReference> rows) {
        if (rows.isEmpty()) {
            return new PlanNode.Values(replaced.getOutputTypes(), List.of());
        }
        TableDefinition table = replaced.table();
        return GivenRows.createLeaf(
                gatherScanColumns(replaced, rows),
                replaced.getOutputTypes(),
                BucketRouter.getKeyHashes(table, RowReference.gatherRows(table.getColumnTypes(), rows)));
    }

    private static PlanNode createKeyLeaf(TableDefinition table, Collection<RowKey> keys) {
        List<DataType> keyTypes =
                table.primaryKey().stream().map(table::getColumnType).toList();
        List<Vector> keyVectors = new ArrayList<>();
        for (int index = 0; index < keyTypes.size(); index++) {
            VectorBuilder builder = new VectorBuilder(keyTypes.get(index), keys.size());
            for (RowKey key : keys) {
                builder.appendObject(key.values().get(index));
            }
            keyVectors.add(builder.build());
        }
        return GivenRows.createLeaf(new Batch(keyVectors, keys.size()), keyTypes, new long[keys.size()]);
    }

    /** Returns the anti join of {@code left}, which reads the primary key, with {@code keys}. */
    private static PlanNode joinKeys(PlanNode.Scan left, PlanNode keys) {
        List<Integer> primaryKey = left.table().primaryKey();
        List<Expression> columns = Plans.getColumns(left);
        List<Expression> equalities = new ArrayList<>();
        for (int index = 0; index < primaryKey.size(); index++) {
            Expression column = columns.get(left.columns().indexOf(primaryKey.get(index)));
            equalities.add(Expressions.compare(
                    "=", column, new Expression.ColumnReference(columns.size() + index, column.type())));
        }
        return new PlanNode.Join(JoinType.ANTI, left, keys, Expressions.and(equalities));
    }

    static PlanNode replaceFirstLeaf(PlanNode node, PlanNode replacement) {
        Iterator<Boolean> isFirst = Stream.iterate(true, _ -> false).iterator();
        return node instanceof PlanNode.Scan
                ? replacement
                : Plans.rewriteInputs(node, input -> isFirst.next() ? replaceFirstLeaf(input, replacement) : input);
    }

    private static Batch applyNode(PlanNode node, Batch scanned, EvaluationContext context) {
        return switch (node) {
            case PlanNode.Filter filter ->
                ExpressionCompiler.compileFilter(ConstantFolder.fold(filter.predicate(), context), context)
                        .apply(applyNode(filter.input(), scanned, context));
            case PlanNode.Project project -> {
                FoldingLimit limit = new FoldingLimit();
                yield CutEvaluator.evaluateExpressions(
                        Plans.rewriteAll(
                                project.expressions(), expression -> ConstantFolder.fold(expression, context, limit)),
                        applyNode(project.input(), scanned, context),
                        context);
            }
            default -> scanned;
        };
    }

    private static boolean hasHiddenColumns(PlanNode.Scan scan) {
        return scan.columns().stream().anyMatch(column -> column < 0);
    }

    /** Buffered rows have no hidden columns. */
    static boolean canGatherColumns(PlanNode.Scan scan, List<RowReference> rows) {
        int visibleCount = scan.table().columns().size();
        return !hasHiddenColumns(scan)
                || rows.stream().allMatch(row -> row.batch().columns().size() > visibleCount);
    }

    private static Batch gatherScanColumns(PlanNode.Scan scan, List<RowReference> rows) {
        int visibleCount = scan.table().columns().size();
        if (!canGatherColumns(scan, rows)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot read hidden columns of table \"%s\", which has uncommitted writes",
                    scan.table().name());
        }
        List<Vector> columns = new ArrayList<>();
        for (int column : scan.columns()) {
            int index = column < 0 ? visibleCount + CutEvaluator.HIDDEN_COLUMNS.indexOf(column) : column;
            columns.add(RowReference.gatherColumn(scan.table().getColumnType(column), index, rows));
        }
        return new Batch(columns, rows.size());
    }
}
