package com.sonmar.execution.join;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The build side of a join, sorted by key and then by lower bound. A probe row finds its key by hashing and the last
 * range that starts at or before its value by binary search; the running maximum of the upper bounds says how far back
 * a range can still contain the value. Immutable.
 */
final class JoinIndex {
    private final BuildKeys keyIndex;
    /** The entries of key {@code k} are those from {@code keyStarts[k]} to {@code keyStarts[k + 1]}. */
    private final int[] keyStarts;

    private final int[] buildRows;

    /** These three are empty if the condition has no bounds. */
    private final long[] lows;

    private final long[] highs;
    private final long[] runningMaxHighs;

    JoinIndex(Batch build, JoinCondition condition, EvaluationContext context) {
        int rowCount = build.rowCount();
        List<Expression> keyExpressions =
                condition.keys().stream().map(Comparison::right).toList();
        Batch keys = new Projection(keyExpressions, context).evaluate(build);
        List<Vector> requiredColumns = new ArrayList<>(keys.columns());
        List<LongVector> bounds = new ArrayList<>();
        if (condition.getRangeValue() != null) {
            boolean[] isUnmatchable = new boolean[rowCount];
            bounds.add(evaluateBound(condition.lowerBound(), Long.MIN_VALUE, build, isUnmatchable, context));
            bounds.add(evaluateBound(condition.upperBound(), Long.MAX_VALUE, build, isUnmatchable, context));
            requiredColumns.add(new LongVector(bounds.getFirst().values(), isUnmatchable, rowCount));
        }
        int[] rows = new int[rowCount];
        int count = Batches.selectNonNullRows(requiredColumns, rowCount, rows);
        if (!bounds.isEmpty()) {
            rows = sortByBound(bounds.getFirst(), rows, count);
        }
        int[] keyIds = new int[count];
        keyIndex = new BuildKeys(
                ColumnMapping.getTypes(keyExpressions),
                bounds.isEmpty() && count == rowCount ? keys : keys.select(rows, count),
                keyIds);
        keyStarts = new int[keyIndex.size() + 1];
        buildRows = new int[count];
        sortByKey(rows, keyIds);
        lows = bounds.isEmpty()
                ? new long[0]
                : bounds.getFirst().select(buildRows, count).values();
        highs = bounds.isEmpty()
                ? new long[0]
                : bounds.getLast().select(buildRows, count).values();
        runningMaxHighs = highs.clone();
        for (int keyId = 0; !bounds.isEmpty() && keyId < keyIndex.size(); keyId++) {
            for (int entry = keyStarts[keyId] + 1; entry < keyStarts[keyId + 1]; entry++) {
                runningMaxHighs[entry] = Math.max(highs[entry], runningMaxHighs[entry - 1]);
            }
        }
    }

    private static int[] sortByBound(LongVector bounds, int[] rows, int count) {
        return Arrays.stream(RowSorter.sortRows(Batch.of(bounds.select(rows, count)), RowSorter.createAscendingKeys(1)))
                .map(index -> rows[index])
                .toArray();
    }

    /** A stable counting sort. */
    private void sortByKey(int[] rows, int[] keyIds) {
        for (int keyId : keyIds) {
            keyStarts[keyId]++;
        }
        for (int keyId = 1; keyId < keyStarts.length; keyId++) {
            keyStarts[keyId] += keyStarts[keyId - 1];
        }
        for (int index = keyIds.length - 1; index >= 0; index--) {
            buildRows[--keyStarts[keyIds[index]]] = rows[index];
        }
    }

    BuildKeys getKeys() {
        return keyIndex;
    }

    /** Returns the first entry of a key. The entries of the previous key end there. */
    int getFirstEntry(int keyId) {
        return keyStarts[keyId];
    }

    /** Returns the start of the values in the range of {@code entry} that are above every earlier range of its key. */
    long getUnsharedStart(int keyId, int entry) {
        return entry == keyStarts[keyId]
                ? lows[entry]
                : Math.max(lows[entry], LongMath.saturatedAdd(runningMaxHighs[entry - 1], 1));
    }

    /** Returns the exclusive end of the values in the range of {@code entry} that are below every later range of its key. */
    long getUnsharedEnd(int keyId, int entry) {
        return Math.min(
                LongMath.saturatedAdd(highs[entry], 1),
                entry + 1 == keyStarts[keyId + 1] ? Long.MAX_VALUE : lows[entry + 1]);
    }

    /** Returns the entry after the last one of {@code keyId} whose range starts at or before {@code value}. */
    int findEnd(int keyId, long value) {
        int first = keyStarts[keyId];
        int end = keyStarts[keyId + 1];
        if (first == end || lows[end - 1] <= value) {
            return end;
        }
        while (first < end) {
            int middle = (first + end) >>> 1;
            if (lows[middle] <= value) {
                first = middle + 1;
            } else {
                end = middle;
            }
        }
        return end;
    }

    /** Returns the last entry of {@code keyId} before {@code end} whose range reaches {@code value}, or -1. */
    int findPreviousMatch(int keyId, int end, long value) {
        for (int entry = end - 1; entry >= keyStarts[keyId] && runningMaxHighs[entry] >= value; entry--) {
            if (highs[entry] >= value) {
                return entry;
            }
        }
        return -1;
    }

    /** Returns whether each key has exactly one entry, whose index is then the key's ID. */
    boolean hasUniqueKeys() {
        return buildRows.length == keyIndex.size();
    }

    boolean isEmpty() {
        return buildRows.length == 0;
    }

    int getBuildRow(int entry) {
        return buildRows[entry];
    }

    long getSizeInBytes() {
        return keyIndex.getSizeInBytes() + 2L * Integer.BYTES * buildRows.length + 3L * Long.BYTES * lows.length;
    }

    /** Returns the inclusive bound of each row, and marks the rows whose bound admits no value. */
    private static LongVector evaluateBound(
            @Nullable Comparison bound,
            long openValue,
            Batch build,
            boolean[] isUnmatchable,
            EvaluationContext context) {
        long[] values = new long[build.rowCount()];
        if (bound == null) {
            Arrays.fill(values, openValue);
            return LongVector.of(values);
        }
        LongVector operands =
                (LongVector) ExpressionCompiler.compile(bound.right(), context).evaluate(build);
        int adjustment = bound.isStrict() ? -Long.signum(openValue) : 0;
        for (int row = 0; row < values.length; row++) {
            values[row] = operands.values()[row] + adjustment;
            isUnmatchable[row] |= operands.isNull(row) || (adjustment != 0 && values[row] == openValue);
        }
        return LongVector.of(values);
    }
}
