package com.sonmar.incremental.rows;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads some columns of the selected rows that pass a filter, in batches that fit the processor's cache. Thread-safe. */
public final class SelectionReader {
    /** Smaller selections are gathered into one batch, because each batch has a fixed cost downstream. */
    public static final int MIN_DIRECT_ROW_COUNT = 128;

    private static final Deque<ArrayPool> IDLE_POOLS = new ConcurrentLinkedDeque<>();

    private final List<Integer> columns;
    private final List<DataType> types;
    /** Indexes into {@link #columns}. */
    private final List<Integer> filterColumns;

    private final @Nullable RowFilter filter;

    /** @param predicate indexes {@code columns}, which have {@code types} */
    public SelectionReader(
            List<Integer> columns, List<DataType> types, Expression predicate, EvaluationContext context) {
        this.columns = columns;
        this.types = types;
        ColumnMapping mapping = new ColumnMapping(Expressions.getReferencedColumns(predicate));
        filterColumns = mapping.getColumns();
        filter = predicate.equals(Expressions.TRUE)
                ? null
                : ExpressionCompiler.compileFilter(mapping.mapExpression(predicate), context);
    }

    /** The next batch overwrites the arrays of the one that {@code consumer} has received. */
    public void readBatches(List<RowSelection> selections, Consumer<Batch> consumer) {
        List<RowSelection> small = new ArrayList<>(selections.size());
        ArrayPool pool = null;
        for (RowSelection selection : selections) {
            if (selection.getRowCount() < MIN_DIRECT_ROW_COUNT) {
                small.add(selection);
                continue;
            }
            pool = pool != null
                    ? pool
                    : Objects.requireNonNullElseGet(IDLE_POOLS.pollFirst(), ArrayPool::createRecycling);
            for (int start = selection.start(); start < selection.end(); start += Batch.TARGET_ROW_COUNT) {
                readBatch(
                        new RowSelection(
                                selection.columns(),
                                selection.sign(),
                                selection.indexes(),
                                start,
                                Math.min(selection.end(), start + Batch.TARGET_ROW_COUNT)),
                        pool,
                        consumer);
            }
        }
        if (pool != null) {
            IDLE_POOLS.addFirst(pool);
        }
        gatherBatch(small, consumer);
    }

    private void gatherBatch(List<RowSelection> selections, Consumer<Batch> consumer) {
        int rowCount = Math.toIntExact(RowSelection.countRows(selections));
        if (rowCount == 0) {
            return;
        }
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (int column : columns) {
            vectors.add(RowSelection.gatherColumn(selections, column, types.get(vectors.size()), rowCount));
        }
        Batch batch = new Batch(vectors, rowCount);
        if (filter != null) {
            int[] rows = new int[rowCount];
            batch = batch.select(rows, filter.selectRows(batch.selectColumns(filterColumns), null, rowCount, rows));
        }
        if (batch.rowCount() > 0) {
            consumer.accept(batch);
        }
    }

    private void readBatch(RowSelection selection, ArrayPool pool, Consumer<Batch> consumer) {
        pool.releaseArrays();
        RowSelection passed = selection;
        List<Vector> vectors = new ArrayList<>(columns.size());
        if (filter != null) {
            filterColumns.forEach(index -> vectors.add(selection.readColumn(columns.get(index), pool)));
            int[] rows = pool.getScratchInts(selection.getRowCount());
            int count =
                    filter.selectRows(new Batch(vectors, selection.getRowCount()), null, selection.getRowCount(), rows);
            for (int index = 0; index < count; index++) {
                rows[index] = selection.getRow(rows[index]);
            }
            passed = new RowSelection(selection.columns(), selection.sign(), rows, 0, count);
            vectors.clear();
            pool.releaseArrays();
        }
        if (passed.getRowCount() > 0) {
            for (int column : columns) {
                vectors.add(passed.readColumn(column, pool));
            }
            consumer.accept(new Batch(vectors, passed.getRowCount()));
        }
    }
}
