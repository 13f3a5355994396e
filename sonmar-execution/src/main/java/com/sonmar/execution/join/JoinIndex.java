package com.sonmar.execution.join;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.key.GroupIndex;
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
    private final GroupIndex keyIndex;
    /** The entries of key {@code k} are those from {@code keyStarts[k]} to {@code keyStarts[k + 1]}. */
    private final int[] keyStarts;

    private final int[] buildRows;
    private final long[] lows;
    private final long[] highs;
    private final long[] runningMaxHighs;

    JoinIndex(Batch build, JoinCondition condition, EvaluationContext context) {
        int rowCount = build.rowCount();
        List<Expression> keyExpressions =
                condition.keys().stream().map(Comparison::right).toList();
        Batch keys = new Projection(keyExpressions, context).evaluate(build);
        boolean[] isUnmatchable = new boolean[rowCount];
        LongVector rowLows = evaluateBound(condition.lowerBound(), Long.MIN_VALUE, build, isUnmatchable, context);
        LongVector rowHighs = evaluateBound(condition.upperBound(), Long.MAX_VALUE, build, isUnmatchable, context);

        List<Vector> requiredColumns = new ArrayList<>(keys.columns());
        requiredColumns.add(new LongVector(rowLows.values(), isUnmatchable, rowCount));
        int[] rows = new int[rowCount];
        int count = Batches.selectNonNullRows(requiredColumns, rowCount, rows);
        int[] keyIds = new int[count];
        keyIndex = new GroupIndex(ColumnMapping.getTypes(keyExpressions));
        keyIndex.addAll(keys.select(rows, count), keyIds);

        Batch sortColumns =
                Batch.of(LongVector.of(Arrays.stream(keyIds).asLongStream().toArray()), rowLows.select(rows, count));
        int[] order = RowSorter.sortRows(sortColumns, RowSorter.createAscendingKeys(2));
        buildRows = Arrays.stream(order).map(index -> rows[index]).toArray();
        lows = rowLows.select(buildRows, count).values();
        highs = rowHighs.select(buildRows, count).values();
        keyStarts = new int[keyIndex.size() + 1];
        runningMaxHighs = new long[count];
        for (int entry = 0; entry < count; entry++) {
            int keyId = keyIds[order[entry]];
            runningMaxHighs[entry] =
                    entry == keyStarts[keyId] ? highs[entry] : Math.max(highs[entry], runningMaxHighs[entry - 1]);
            keyStarts[keyId + 1] = entry + 1;
        }
    }

    /** Returns the key ID of each probe row, or {@link GroupIndex#ABSENT}. */
    int[] findKeys(Batch keys) {
        return keyIndex.findAll(keys);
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

    int getBuildRow(int entry) {
        return buildRows[entry];
    }

    long getSizeInBytes() {
        return keyIndex.getSizeInBytes() + (2L * Integer.BYTES + 3L * Long.BYTES) * buildRows.length;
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
