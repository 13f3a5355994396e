package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.Value;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters that write selection arrays without branching on the data. */
final class RowFilters {
    private RowFilters() {}

    /** Returns a filter that applies each of {@code filters} to the rows that the previous one selected. */
    static RowFilter intersect(List<RowFilter> filters) {
        if (filters.isEmpty()) {
            return selectTrue(new ConstantEvaluator(Value.ofBoolean(true)));
        }
        return (batch, rows, count, selected) -> {
            int selectedCount = filters.getFirst().selectRows(batch, rows, count, selected);
            for (int i = 1; i < filters.size() && selectedCount > 0; i++) {
                boolean isComplete = rows == null && selectedCount == count;
                selectedCount = filters.get(i).selectRows(batch, isComplete ? null : selected, selectedCount, selected);
            }
            return selectedCount;
        };
    }

    static RowFilter selectTrue(Evaluator predicate) {
        return (batch, rows, count, selected) -> {
            LongVector results = (LongVector) predicate.evaluate(batch, rows, count);
            long[] values = results.values();
            boolean[] nulls = results.nulls();
            int selectedCount = 0;
            for (int i = 0; i < count; i++) {
                selected[selectedCount] = rows == null ? i : rows[i];
                selectedCount += nulls != null && nulls[i] ? 0 : (int) values[i];
            }
            return selectedCount;
        };
    }

    /** Compares the longs of the column at {@code index} with {@code bound}, without gathering them first. */
    static RowFilter compareColumn(int index, ComparisonOperator operator, long bound) {
        return switch (operator) {
            case EQUAL -> selectRange(index, bound, bound);
            case NOT_EQUAL -> selectRange(index, bound + 1, bound - 1);
            case LESS_OR_EQUAL -> selectRange(index, Long.MIN_VALUE, bound);
            case GREATER_OR_EQUAL -> selectRange(index, bound, Long.MAX_VALUE);
            case LESS -> bound == Long.MIN_VALUE ? (_, _, _, _) -> 0 : selectRange(index, Long.MIN_VALUE, bound - 1);
            case GREATER -> bound == Long.MAX_VALUE ? (_, _, _, _) -> 0 : selectRange(index, bound + 1, Long.MAX_VALUE);
        };
    }

    /** Selects the values from {@code first} to {@code last}, inclusive; the range may wrap around. */
    private static RowFilter selectRange(int index, long first, long last) {
        long width = last - first;
        return (batch, rows, count, selected) -> {
            LongVector column = (LongVector) batch.getColumn(index);
            long[] values = column.values();
            int selectedCount = 0;
            for (int i = 0; i < count; i++) {
                int row = rows == null ? i : rows[i];
                long distance = values[row] - first;
                // The borrow of the unsigned subtraction width - distance is 1 outside the range.
                long borrow = ((~width & distance) | (~(width ^ distance) & (width - distance))) >>> 63;
                selected[selectedCount] = row;
                selectedCount += 1 - (int) borrow;
            }
            return removeNullRows(column.nulls(), selected, selectedCount);
        };
    }

    private static int removeNullRows(boolean @Nullable [] nulls, int[] rows, int count) {
        if (nulls == null) {
            return count;
        }
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[keptCount] = row;
            keptCount += nulls[row] ? 0 : 1;
        }
        return keptCount;
    }
}
