package com.sonmar.execution.fragment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.join.KeyFilter;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RangeFilter;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The filters at the start of a fragment, applied to encoded columns. Each conjunct decodes only its own columns, for
 * the rows that the earlier ones selected, and the output columns are decoded last. Thread-safe.
 */
final class ScanFilter {
    /** A key filter that passes more than this fraction of a batch saves less than it costs. */
    private static final double MAX_PASSED_FRACTION = 0.7;

    /** The number of batches for which such a filter is then skipped. */
    private static final int SKIPPED_BATCH_COUNT = 15;

    private final List<Conjunct> conjuncts = new ArrayList<>();

    /** Optional: a later join drops the same rows. */
    private final List<Conjunct> keyFilters = new ArrayList<>();

    /** Null for all input columns. */
    private final @Nullable List<Integer> outputColumns;

    /** @param range the values of its only column that {@code filter} selects, if that is all it tests */
    private record Conjunct(
            List<Integer> columns,
            RowFilter filter,
            @Nullable RangeFilter range) {}

    /** Combines consecutive {@code filters}, of which there may be none. */
    ScanFilter(List<Stage.Filter> filters, EvaluationContext context) {
        List<Integer> columns = null;
        for (Stage.Filter filter : filters) {
            IntUnaryOperator toInput = columns == null ? column -> column : columns::get;
            Expression predicate = ConstantFolder.fold(Expressions.remapColumns(filter.predicate(), toInput), context);
            Expressions.splitConjuncts(predicate).forEach(conjunct -> addConjunct(conjunct, context));
            columns = filter.outputColumns().stream().map(toInput::applyAsInt).toList();
        }
        outputColumns = columns;
    }

    /** Applies {@code filter} if {@code key}, over the output of {@code stages}, is an input column. Call it before any operator exists. */
    void addKeyFilter(List<Stage> stages, Expression key, KeyFilter filter) {
        Expression operand = key instanceof Expression.Cast cast
                        && cast.type().equals(DataType.BIGINT)
                        && Numerics.isInteger(cast.operand().type().kind())
                ? cast.operand()
                : key;
        int column = operand instanceof Expression.ColumnReference reference ? reference.index() : -1;
        for (int index = stages.size() - 1; index >= 0 && column >= 0; index--) {
            column = switch (stages.get(index)) {
                case Stage.Filter earlier -> earlier.outputColumns().get(column);
                // Whether a scalar subquery fails must not depend on which batches were filtered.
                case Stage.Join join ->
                    join.joinType() != JoinType.SINGLE && join.outputColumns().get(column) < join.probeColumnCount()
                            ? join.outputColumns().get(column)
                            : -1;
            };
        }
        if (column >= 0) {
            keyFilters.add(new Conjunct(List.of(column), filter, null));
        }
    }

    /** Returns an operator for one thread. If {@code recyclesOutput}, a batch is valid only until {@code output} returns. */
    Consumer<EncodedBatch> createOperator(boolean recyclesOutput, Consumer<Batch> output) {
        Operator operator = new Operator(recyclesOutput ? null : ArrayPool.createAllocating(), output);
        return batch -> SharedArrays.borrowPool(pool -> operator.filterBatch(batch, pool));
    }

    private void addConjunct(Expression predicate, EvaluationContext context) {
        ColumnMapping mapping = new ColumnMapping(Expressions.getReferencedColumns(predicate));
        Expression mapped = mapping.mapExpression(predicate);
        RangeFilter range = RangeFilter.match(mapped);
        if (range == null || range.first() > range.last()) {
            conjuncts.add(new Conjunct(mapping.getColumns(), ExpressionCompiler.compileFilter(mapped, context), null));
            return;
        }
        // A range cannot fail, so it may be tested earlier, together with another range of its column.
        for (int index = 0; index < conjuncts.size(); index++) {
            Conjunct other = conjuncts.get(index);
            RangeFilter common = other.range != null && other.columns.equals(mapping.getColumns())
                    ? new RangeFilter(
                            0, Math.max(range.first(), other.range.first()), Math.min(range.last(), other.range.last()))
                    : null;
            if (common != null && common.first() <= common.last()) {
                conjuncts.set(index, new Conjunct(other.columns, common, common));
                return;
            }
        }
        conjuncts.add(new Conjunct(mapping.getColumns(), range, range));
    }

    private final class Operator {
        /** Null if the output uses the borrowed pool. */
        private final @Nullable ArrayPool outputPool;

        private final Consumer<Batch> output;
        private final int[] remainingSkipCounts = new int[keyFilters.size()];
        private int @Nullable [] rows;
        private int rowCount;

        Operator(@Nullable ArrayPool outputPool, Consumer<Batch> output) {
            this.outputPool = outputPool;
            this.output = output;
        }

        void filterBatch(EncodedBatch batch, ArrayPool pool) {
            Cancellation.checkInterrupted();
            rows = batch.rows();
            rowCount = batch.rowCount();

            int filterCount = conjuncts.size() + keyFilters.size();
            int[] first = pool.takeInts(filterCount > 0 ? rowCount : 0);
            int[] second = pool.takeInts(filterCount > 1 ? rowCount : 0);
            for (int index = 0; index < conjuncts.size() && rowCount > 0; index++) {
                applyConjunct(conjuncts.get(index), batch, rows == first ? second : first);
            }
            for (int index = 0; index < keyFilters.size() && rowCount > 0; index++) {
                if (--remainingSkipCounts[index] < 0) {
                    int inputCount = rowCount;
                    applyConjunct(keyFilters.get(index), batch, rows == first ? second : first);
                    remainingSkipCounts[index] = rowCount > MAX_PASSED_FRACTION * inputCount ? SKIPPED_BATCH_COUNT : 0;
                }
            }
            if (rowCount > 0) {
                output.accept(decodeColumns(batch, outputColumns, outputPool == null ? pool : outputPool));
            }
        }

        private void applyConjunct(Conjunct conjunct, EncodedBatch batch, int[] selected) {
            RangeFilter range = conjunct.range;
            if (range != null
                    && batch.columns().get(conjunct.columns.getFirst()).isWithin(range.first(), range.last())) {
                return;
            }
            SharedArrays.runScoped(() -> selectRows(conjunct, batch, selected));
        }

        private void selectRows(Conjunct conjunct, EncodedBatch batch, int[] selected) {
            int count = conjunct.filter.selectRows(
                    decodeColumns(batch, conjunct.columns, SharedArrays.getPool()), null, rowCount, selected);
            if (count == rowCount) {
                return;
            }
            int[] previousRows = rows;
            if (previousRows != null) {
                for (int i = 0; i < count; i++) {
                    selected[i] = previousRows[selected[i]];
                }
            }
            rows = selected;
            rowCount = count;
        }

        private Batch decodeColumns(EncodedBatch batch, @Nullable List<Integer> columns, ArrayPool pool) {

            int columnCount = columns == null ? batch.columns().size() : columns.size();
            List<Vector> vectors = new ArrayList<>(columnCount);
            for (int index = 0; index < columnCount; index++) {
                vectors.add(batch.columns()
                        .get(columns == null ? index : columns.get(index))
                        .decodeRows(rows, rowCount, pool));
            }
            return new Batch(vectors, rowCount);
        }
    }
}
