package com.sonmar.execution.join;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins probe batches to an evaluated build side. Matches are produced in batches of bounded size, so a cross product
 * holds little memory and can be canceled. Thread-safe.
 */
public final class BroadcastJoin {
    private final JoinType joinType;
    private final JoinIndex index;
    private final Projection probeKeys;
    private final @Nullable Evaluator rangeValue;
    private final @Nullable RowFilter residual;
    private final PairColumns residualColumns;
    private final PairColumns outputColumns;

    public BroadcastJoin(Stage.Join stage, EvaluationContext context) {
        JoinCondition condition = JoinCondition.analyze(stage.condition(), stage.probeColumnCount());
        joinType = stage.joinType();
        index = new JoinIndex(stage.build(), condition, context);
        probeKeys =
                new Projection(condition.keys().stream().map(Comparison::left).toList(), context);
        Expression value = condition.getRangeValue();
        rangeValue = value == null ? null : ExpressionCompiler.compile(value, context);
        ColumnMapping mapping = new ColumnMapping(ColumnMapping.findColumns(condition.residual()));
        residual = condition.residual().isEmpty()
                ? null
                : ExpressionCompiler.compileFilter(
                        mapping.mapExpression(Expressions.and(condition.residual())), context);
        residualColumns = new PairColumns(stage.build(), stage.probeColumnCount(), mapping.getColumns());
        outputColumns = new PairColumns(stage.build(), stage.probeColumnCount(), stage.outputColumns());
    }

    /** Returns the error of a SINGLE join that finds a second match. */
    public static SonmarException createCardinalityError() {
        return new SonmarException(
                SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
    }

    /** Returns the equalities between the sides, with each operand over its own side's columns and in one encoding. */
    public static List<Comparison> findKeys(Expression condition, int leftColumnCount) {
        return JoinCondition.analyze(condition, leftColumnCount).keys();
    }

    public long getSizeInBytes() {
        return index.getSizeInBytes();
    }

    /** Returns an operator for one thread, which passes the joined rows of each probe batch to {@code output}. */
    public Consumer<Batch> createProbe(Consumer<Batch> output) {
        return new Probe(output);
    }

    private final class Probe implements Consumer<Batch> {
        private final Consumer<Batch> output;
        private final boolean outputsPairs = joinType != JoinType.SEMI && joinType != JoinType.ANTI;
        private final int[] probeRows = new int[Batch.TARGET_ROW_COUNT];
        private final int[] buildRows = new int[Batch.TARGET_ROW_COUNT];

        Probe(Consumer<Batch> output) {
            this.output = output;
        }

        @Override
        public void accept(Batch probe) {
            boolean[] isMatched = new boolean[probe.rowCount()];
            findPairs(probe, isMatched);
            if (joinType == JoinType.INNER) {
                return;
            }
            int[] rows = new int[probe.rowCount()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                if (isMatched[row] == (joinType == JoinType.SEMI)) {
                    rows[count++] = row;
                }
            }
            if (count > 0) {
                output.accept(outputColumns.gatherPairs(probe, rows, null, count));
            }
        }

        private void findPairs(Batch probe, boolean[] isMatched) {
            int[] keyIds = index.findKeys(probeKeys.evaluate(probe));
            if (rangeValue == null && index.hasUniqueKeys()) {
                findUniquePairs(probe, keyIds, isMatched);
                return;
            }
            LongVector values = rangeValue == null ? null : (LongVector) rangeValue.evaluate(probe);
            boolean needsOneCandidate = !outputsPairs && residual == null;
            int pairCount = 0;
            for (int row = 0; row < keyIds.length; row++) {
                int keyId = keyIds[row];
                if (keyId == GroupIndex.ABSENT || (values != null && values.isNull(row))) {
                    continue;
                }
                long value = values == null ? 0 : values.values()[row];
                int entry = index.findPreviousMatch(keyId, index.findEnd(keyId, value), value);
                while (entry >= 0) {
                    probeRows[pairCount] = row;
                    buildRows[pairCount++] = index.getBuildRow(entry);
                    if (pairCount == probeRows.length) {
                        emitPairs(probe, pairCount, isMatched);
                        pairCount = 0;
                    }
                    boolean isDecided = needsOneCandidate || (!outputsPairs && isMatched[row]);
                    entry = isDecided ? -1 : index.findPreviousMatch(keyId, entry, value);
                }
            }
            emitPairs(probe, pairCount, isMatched);
        }

        /** The join to a dimension table, in which a probe row has at most one candidate. */
        private void findUniquePairs(Batch probe, int[] keyIds, boolean[] isMatched) {
            for (int start = 0; start < keyIds.length; start += probeRows.length) {
                int end = Math.min(keyIds.length, start + probeRows.length);
                int pairCount = 0;
                for (int row = start; row < end; row++) {
                    if (keyIds[row] != GroupIndex.ABSENT) {
                        probeRows[pairCount] = row;
                        buildRows[pairCount++] = index.getBuildRow(keyIds[row]);
                    }
                }
                emitPairs(probe, pairCount, isMatched);
            }
        }

        private void emitPairs(Batch probe, int candidateCount, boolean[] isMatched) {
            Cancellation.checkInterrupted();
            int count = candidateCount;
            if (residual != null && count > 0) {
                int[] selected = new int[count];
                Batch candidates = residualColumns.gatherPairs(probe, probeRows, buildRows, count);
                count = residual.selectRows(candidates, null, count, selected);
                for (int i = 0; i < count; i++) {
                    probeRows[i] = probeRows[selected[i]];
                    buildRows[i] = buildRows[selected[i]];
                }
            }
            for (int i = 0; joinType != JoinType.INNER && i < count; i++) {
                if (joinType == JoinType.SINGLE && isMatched[probeRows[i]]) {
                    throw createCardinalityError();
                }
                isMatched[probeRows[i]] = true;
            }
            if (outputsPairs && count > 0) {
                output.accept(outputColumns.gatherPairs(probe, probeRows, buildRows, count));
            }
        }
    }
}
