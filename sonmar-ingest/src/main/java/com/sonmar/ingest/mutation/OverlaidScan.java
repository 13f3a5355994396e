package com.sonmar.ingest.mutation;

import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.erasure.RowIdentities;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.GivenRows;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.append.Part;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.LongIterator;

/**
 * Plans the rows that a scan would read after a transaction's commit. The plan streams the buffered parts, so only its operators
 * need memory, and those spill. A buffered row's {@code _offset} is an estimate: it follows the highest one that its bucket shows.
 */
public final class OverlaidScan {
    private static final long MERGED_BYTES = 256 << 10;

    /** The identities of buffered rows count down from {@code Long.MAX_VALUE}, because no stored row has an offset this high. */
    private static final long MIN_BUFFERED_IDENTITY = Long.MAX_VALUE - Integer.MAX_VALUE;

    private final PlanNode.Scan scan;
    private final TableDefinition table;
    private final List<Part> parts;

    /** The scan's columns, and then the others of the primary key. */
    private final PlanNode.Scan keyedScan;

    private final Map<Integer, Long> lastOffsetsByBucket = new HashMap<>();

    private OverlaidScan(PlanNode.Scan scan, List<Part> parts) {
        this.scan = scan;
        table = scan.table();
        this.parts = parts;
        keyedScan = TargetScan.addKeyColumns(scan);
    }

    public static PlanNode createPlan(PlanNode.Scan scan, BufferedRows rows, CutEvaluator cut) {
        OverlaidScan overlaid = new OverlaidScan(scan, rows.listParts());
        if (scan.columns().contains(HiddenColumn.OFFSET.getIndex())) {
            overlaid.readLastOffsets(cut);
        }
        for (ErasingWrite write : rows.listErasingWrites()) {
            if (write.needsCheck(cut.getPinnedCut())) {
                overlaid.checkRowsStored(write, cut);
                write.markChecked(cut.getPinnedCut());
            }
        }
        return overlaid.createUnion(rows.listErasingWrites());
    }

    static boolean isBufferedIdentity(long identity) {
        return identity >= MIN_BUFFERED_IDENTITY;
    }

    /** Returns the index of a buffered row among those of {@link BufferedRows#listParts}. */
    static int getBufferedIndex(long identity) {
        return (int) (Long.MAX_VALUE - identity);
    }

    /** A concurrent UPDATE gives a row another identity, under which the scan would show it beside the transaction's own change. */
    private void checkRowsStored(ErasingWrite write, CutEvaluator cut) {
        DefinitionCheck.checkNotTruncated(cut.getPinnedCut().getCatalog(), write.getTable());
        RowIdentities rows = write.getIdentities();
        PlanNode stored = joinIdentities(JoinType.SEMI, TimeSelector.listTimeColumn(table), List.of(rows));
        if (table.timeColumn() != null && rows.findTimeBounds().orElse(null) instanceof IntegerRange times) {
            stored = TimeSelector.filterTimes(stored, times);
        }
        if (TimeSelector.countRows(stored, cut) != rows.getRowCount()) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "could not serialize access to table \"%s\": a concurrent commit has deleted or updated a row that this transaction has changed",
                    table.name());
        }
    }

    private PlanNode omitErasedRows(List<ErasingWrite> writes) {
        List<RowIdentities> erased =
                writes.stream().map(ErasingWrite::getIdentities).toList();
        return erased.stream().allMatch(rows -> rows.getRowCount() == 0)
                ? scan
                : new PlanNode.Project(joinIdentities(JoinType.ANTI, scan.columns(), erased), Plans.getColumns(scan));
    }

    /** Joins the stored rows with {@code sets}. The outputs start with {@code scanColumns}. */
    private PlanNode joinIdentities(JoinType joinType, List<Integer> scanColumns, List<RowIdentities> sets) {
        int identityColumn = HiddenColumn.ROW_IDENTITY.getIndex();
        List<Integer> columns = new ArrayList<>(scanColumns);
        if (!columns.contains(identityColumn)) {
            columns.add(identityColumn);
        }
        return new PlanNode.Join(
                joinType,
                new PlanNode.Scan(table, columns),
                GivenRows.createLeaf(
                        () -> streamIdentities(sets),
                        List.of(DataType.BIGINT),
                        sets.stream().mapToLong(RowIdentities::getRowCount).sum()),
                Expressions.compare(
                        "=",
                        new Expression.ColumnReference(columns.indexOf(identityColumn), DataType.BIGINT),
                        new Expression.ColumnReference(columns.size(), DataType.BIGINT)));
    }

    private static BatchStream streamIdentities(List<RowIdentities> sets) {
        Deque<LongIterator> remaining =
                sets.stream().map(RowIdentities::iterateIdentities).collect(Collectors.toCollection(ArrayDeque::new));
        return () -> {
            long[] identities = new long[Batch.TARGET_ROW_COUNT];
            int count = 0;
            while (count < identities.length && !remaining.isEmpty()) {
                if (remaining.getFirst().hasNext()) {
                    identities[count++] = remaining.getFirst().next();
                } else {
                    remaining.removeFirst();
                }
            }
            return count == 0 ? null : Batch.of(LongVector.of(Arrays.copyOf(identities, count)));
        };
    }

    private void readLastOffsets(CutEvaluator cut) {
        PlanNode hidden = new PlanNode.Scan(table, CutEvaluator.HIDDEN_COLUMNS);
        cut.runPlan(createMaximumOfLastColumn(hidden, Plans.getColumns(hidden).subList(0, 1)), batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                if (batch.getColumn(0).getObject(row) instanceof Long bucket
                        && batch.getColumn(1).getObject(row) instanceof Long offset) {
                    lastOffsetsByBucket.put(bucket.intValue(), offset);
                }
            }
        });
    }

    private PlanNode createUnion(List<ErasingWrite> erasingWrites) {
        List<DataType> types = new ArrayList<>(keyedScan.getOutputTypes());
        types.addAll(List.of(DataType.BOOLEAN, DataType.BIGINT));
        long changeCount = 0;
        for (Part part : parts) {
            changeCount += part.getRowCount();
        }
        PlanNode changes = GivenRows.createLeaf(ChangeStream::new, types, changeCount);
        List<Expression> outputs = Plans.getColumns(scan);
        if (!table.isKeyed()) {
            PlanNode stored = omitErasedRows(erasingWrites);
            return parts.isEmpty()
                    ? stored
                    : new PlanNode.UnionAll(List.of(stored, new PlanNode.Project(changes, outputs)));
        }
        List<Expression> columns = Plans.getColumns(changes);
        List<Expression> keys = table.primaryKey().stream()
                .map(column -> columns.get(keyedScan.columns().indexOf(column)))
                .toList();
        PlanNode lastChanges = createMaximumOfLastColumn(changes, keys);
        PlanNode rows = new PlanNode.Join(
                JoinType.SEMI,
                new PlanNode.Filter(changes, Expressions.not(columns.get(columns.size() - 2))),
                new PlanNode.Project(
                        lastChanges, List.of(Plans.getColumns(lastChanges).getLast())),
                Expressions.compare(
                        "=", columns.getLast(), new Expression.ColumnReference(columns.size(), DataType.BIGINT)));
        return new PlanNode.UnionAll(List.of(
                TargetScan.omitKeys(scan, new PlanNode.Project(changes, keys)), new PlanNode.Project(rows, outputs)));
    }

    private static PlanNode createMaximumOfLastColumn(PlanNode input, List<Expression> groupKeys) {
        return new PlanNode.Aggregate(
                input,
                groupKeys,
                List.of(new AggregateCall(
                        "max", List.of(Plans.getColumns(input).getLast()), false, null, DataType.BIGINT)));
    }

    /** Outputs, for each change, the columns of {@code keyedScan}, whether it is a delete, and its index. */
    private final class ChangeStream implements BatchStream {
        private final Iterator<Part> remainingParts = parts.iterator();
        private final Map<Integer, Long> offsetsByBucket = new HashMap<>(lastOffsetsByBucket);
        private long nextIndex;

        private long nextIdentity = Long.MAX_VALUE;

        @Override
        public @Nullable Batch readNext() {
            List<RowChanges> merged = new ArrayList<>();
            for (long byteCount = 0; byteCount < MERGED_BYTES && remainingParts.hasNext(); ) {
                merged.add(remainingParts.next().getChanges(table));
                byteCount += merged.getLast().rows().getSizeInBytes();
            }
            if (merged.isEmpty()) {
                return null;
            }
            RowChanges changes = RowChanges.concatenate(table.getColumnTypes(), merged);
            int rowCount = changes.getRowCount();
            List<Vector> columns = new ArrayList<>();
            for (int column : keyedScan.columns()) {
                columns.add(
                        column < 0
                                ? createHiddenColumn(HiddenColumn.forIndex(column), changes.buckets())
                                : changes.rows().getColumn(column));
            }
            columns.add(LongVector.of(IntStream.range(0, rowCount)
                    .mapToLong(row -> changes.isDelete(row) ? 1 : 0)
                    .toArray()));
            Batch batch = Batches.appendRowNumbers(new Batch(columns, rowCount), nextIndex);
            nextIndex += rowCount;
            return batch;
        }

        private Vector createHiddenColumn(HiddenColumn column, int[] buckets) {
            return LongVector.of(Arrays.stream(buckets)
                    .mapToLong(bucket -> switch (column) {
                        case BUCKET -> bucket;
                        case OFFSET -> offsetsByBucket.merge(bucket, 0L, (last, _) -> last + 1);
                        case ROW_IDENTITY -> nextIdentity--;
                    })
                    .toArray());
        }
    }
}
