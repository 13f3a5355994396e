package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.LongVector;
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
