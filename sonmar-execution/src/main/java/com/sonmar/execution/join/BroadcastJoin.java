package com.sonmar.execution.join;

import com.google.common.math.IntMath;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.batch.Batches;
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
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins probe batches to an evaluated build side. Matches are produced in batches of bounded size, so a cross product
 * holds little memory and can be canceled. Thread-safe.
 */
public final class BroadcastJoin {
    private static final int MIN_PAIR_CAPACITY = 64;

    private final JoinType joinType;
    private final JoinIndex index;
    private final List<Comparison> keys;
    private final Projection probeKeys;
    private final @Nullable Evaluator rangeValue;
    private final @Nullable RowFilter residual;
    private final PairColumns residualColumns;
    private final PairColumns outputColumns;

    public BroadcastJoin(Stage.Join stage, EvaluationContext context) {
        JoinCondition condition = JoinCondition.analyze(stage.condition(), stage.probeColumnCount());
        joinType = stage.joinType();
        index = new JoinIndex(stage.build(), condition, context);
        keys = condition.keys();
        probeKeys = new Projection(keys.stream().map(Comparison::left).toList(), context);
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

    /** Passes each integer probe key, with a filter that every output row passes, to {@code consumer}. */
    public void listKeyFilters(BiConsumer<Expression, KeyFilter> consumer) {
        for (int key = 0; key < keys.size() && (joinType == JoinType.INNER || joinType == JoinType.SEMI); key++) {
            Expression probeKey = keys.get(key).left();
            index.getKeys().findFilter(key).ifPresent(filter -> consumer.accept(probeKey, filter));
        }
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
        private final ArrayPool pool = ArrayPool.createAllocating();
        private int[] probeRows = new int[MIN_PAIR_CAPACITY];
        private int[] buildRows = new int[MIN_PAIR_CAPACITY];

        Probe(Consumer<Batch> output) {
            this.output = output;
        }

        @Override
        public void accept(Batch probe) {
            Batch keyValues;
            try {
                keyValues = probeKeys.evaluate(probe);
            } catch (VectorTooLargeException e) {
                if (probe.rowCount() <= 1) {
                    throw e;
                }
                Batches.splitByRowCount(probe, Math.ceilDiv(probe.rowCount(), 4))
                        .forEach(this::accept);
                return;
            }
            boolean[] isMatched = new boolean[joinType == JoinType.INNER ? 0 : probe.rowCount()];
            findPairs(probe, keyValues, isMatched);
            if (joinType == JoinType.INNER) {
                return;
            }
            int[] rows = new int[probe.rowCount()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                rows[count] = row;
                count += isMatched[row] == (joinType == JoinType.SEMI) ? 1 : 0;
            }
            if (count > 0) {
                output.accept(outputColumns.gatherPairs(probe, rows, null, count));
            }
        }

        private void findPairs(Batch probe, Batch keyValues, boolean[] isMatched) {
            growPairs(probe.rowCount());
            int[] keyIds = pool.getScratchInts(probe.rowCount());
            index.getKeys().findIds(keyValues, keyIds);
            if (rangeValue != null) {
                findRangePairs(probe, keyIds, (LongVector) rangeValue.evaluate(probe), isMatched);
            } else if (index.hasUniqueKeys() || (!outputsPairs && residual == null)) {
                findUniquePairs(probe, keyIds, isMatched);
            } else {
                findEqualPairs(probe, keyIds, isMatched);
            }
        }

        private void findEqualPairs(Batch probe, int[] keyIds, boolean[] isMatched) {
            int pairCount = 0;
            for (int row = 0; row < probe.rowCount(); row++) {
                int keyId = keyIds[row];
                if (keyId != GroupIndex.ABSENT) {
                    int end = index.getFirstEntry(keyId + 1);
                    for (int entry = index.getFirstEntry(keyId);
                            entry < end && (outputsPairs || !isMatched[row]);
                            entry++) {
                        pairCount = appendPair(probe, row, entry, pairCount, isMatched);
                    }
                }
            }
            emitPairs(probe, pairCount, isMatched);
        }

        private void findRangePairs(Batch probe, int[] keyIds, LongVector values, boolean[] isMatched) {
            int pairCount = 0;
            // Neighboring rows are close in time, so the last match usually saves the binary search.
            int lastKeyId = GroupIndex.ABSENT;
            int lastEntry = 0;
            long unsharedStart = 0;
            long unsharedEnd = 0;
            for (int row = 0; row < probe.rowCount(); row++) {
                int keyId = keyIds[row];
                long value = values.values()[row];
                if (keyId == GroupIndex.ABSENT || values.isNull(row)) {
                    continue;
                }
                if (keyId == lastKeyId && value >= unsharedStart && value < unsharedEnd) {
                    pairCount = appendPair(probe, row, lastEntry, pairCount, isMatched);
                    continue;
                }
                int entry = index.findPreviousMatch(keyId, index.findEnd(keyId, value), value);
                while (entry >= 0) {
                    lastKeyId = keyId;
                    lastEntry = entry;
                    unsharedStart = index.getUnsharedStart(keyId, entry);
                    unsharedEnd = index.getUnsharedEnd(keyId, entry);
                    pairCount = appendPair(probe, row, entry, pairCount, isMatched);
                    boolean isDecided = !outputsPairs && (residual == null || isMatched[row]);
                    entry = isDecided ? -1 : index.findPreviousMatch(keyId, entry, value);
                }
            }
            emitPairs(probe, pairCount, isMatched);
        }

        /** Returns the new number of pairs, which is 0 after a full batch has been emitted. */
        private int appendPair(Batch probe, int row, int entry, int pairCount, boolean[] isMatched) {
            probeRows[pairCount] = row;
            buildRows[pairCount] = index.getBuildRow(entry);
            if (pairCount + 1 == probeRows.length) {
                growPairs(Batch.TARGET_ROW_COUNT);
            }
            if (pairCount + 1 < probeRows.length) {
                return pairCount + 1;
            }
            emitPairs(probe, probeRows.length, isMatched);
            return 0;
        }

        /** Makes room for {@code pairCount} pairs, or for a full batch. A refresh often joins only a few rows. */
        private void growPairs(int pairCount) {
            int capacity = IntMath.ceilingPowerOfTwo(Math.clamp(pairCount, 1, Batch.TARGET_ROW_COUNT));
            if (capacity > probeRows.length) {
                probeRows = Arrays.copyOf(probeRows, capacity);
                buildRows = Arrays.copyOf(buildRows, capacity);
            }
        }

        /** For a probe row that has at most one candidate, as in a dimension table, or whose build row is not read. */
        private void findUniquePairs(Batch probe, int[] keyIds, boolean[] isMatched) {
            for (int start = 0; start < probe.rowCount() && !index.isEmpty(); start += probeRows.length) {
                int end = Math.min(probe.rowCount(), start + probeRows.length);
                int pairCount = 0;
                for (int row = start; row < end; row++) {
                    probeRows[pairCount] = row;
                    pairCount += ~keyIds[row] >>> 31;
                }
                for (int pair = 0; pair < pairCount; pair++) {
                    buildRows[pair] = index.getBuildRow(keyIds[probeRows[pair]]);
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
