package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.type.Value;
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

    /** Returns a filter that applies each of {@code filters} to the rows that no earlier one selected. */
    static RowFilter unite(List<RowFilter> filters) {
        return selectAmongAll((batch, count, selected) -> {
            UnmatchedRows remaining = new UnmatchedRows(batch, count);
            for (RowFilter filter : filters) {
                remaining.markMatched(selected, remaining.applyFilter(filter, selected));
            }
            return remaining.listRows(true, selected);
        });
    }

    /** Returns the filter of IS NULL or, unless {@code isNull}, of IS NOT NULL. */
    static RowFilter selectNulls(Evaluator operand, boolean isNull) {
        return selectAmongAll((batch, count, selected) -> {
            boolean[] nulls = operand.evaluate(batch, null, count).nulls();
            return SimdKernels.selectFlags(
                    nulls == null ? SharedArrays.getPool().takeFlags(count) : nulls, count, isNull, selected);
        });
    }

    static RowFilter selectTrue(Evaluator predicate) {
        return selectAmongAll((batch, count, selected) -> {
            LongVector results = (LongVector) predicate.evaluate(batch, null, count);
            return removeNullRows(
                    results.nulls(), selected, SimdKernels.selectRange(results.values(), count, 1, 1, selected));
        });
    }

    /** A {@link RowFilter} that tests every row of its batch. */
    @FunctionalInterface
    interface BatchFilter {
        int selectRows(Batch batch, int count, int[] selected);
    }

    static RowFilter selectAmongAll(BatchFilter filter) {
        return (batch, rows, count, selected) -> {
            int[] indexes = rows == selected ? SharedArrays.getPool().takeInts(count) : selected;
            int selectedCount = filter.selectRows(Selections.selectLazily(batch, rows, count), count, indexes);
            resolveIndexes(rows, indexes, selectedCount, selected);
            return selectedCount;
        };
    }

    /** Writes the elements of {@code rows} at the ascending {@code indexes} to {@code selected}, unless {@code rows} is null. */
    static void resolveIndexes(int @Nullable [] rows, int[] indexes, int count, int[] selected) {
        for (int i = 0; rows != null && i < count; i++) {
            selected[i] = rows[indexes[i]];
        }
    }

    static int removeNullRows(boolean @Nullable [] nulls, int[] rows, int count) {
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
