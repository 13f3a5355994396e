package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import org.jspecify.annotations.Nullable;

/** Rows of an input batch, each with the index of its result in the output vector. */
final class Selection {
    private final int[] rows;
    private final int[] outputIndexes;
    private int count;

    /** Creates an empty selection. */
    Selection(int capacity) {
        rows = new int[capacity];
        outputIndexes = new int[capacity];
    }

    /** Returns the selection that the arguments of {@link Evaluator#evaluate} describe. */
    static Selection of(int @Nullable [] rows, int count) {
        Selection selection = new Selection(count);
        for (int i = 0; i < count; i++) {
            selection.rows[i] = rows == null ? i : rows[i];
            selection.outputIndexes[i] = i;
        }
        selection.count = count;
        return selection;
    }

    int size() {
        return count;
    }

    int getOutputIndex(int index) {
        return outputIndexes[index];
    }

    Vector evaluate(Evaluator evaluator, Batch batch) {
        return evaluator.evaluate(batch, rows, count);
    }

    /** Removes the elements whose flag in {@code condition} is not null and equals {@code value}, and returns them. */
    Selection removeEqual(LongVector condition, long value) {
        Selection removed = new Selection(count);
        long[] values = condition.values();
        boolean[] nulls = condition.nulls();
        int keptCount = 0;
        int removedCount = 0;
        for (int i = 0; i < count; i++) {
            int isRemoved = nulls != null && nulls[i] ? 0 : 1 - (int) (values[i] ^ value);
            removed.rows[removedCount] = rows[i];
            removed.outputIndexes[removedCount] = outputIndexes[i];
            rows[keptCount] = rows[i];
            outputIndexes[keptCount] = outputIndexes[i];
            removedCount += isRemoved;
            keptCount += 1 - isRemoved;
        }
        removed.count = removedCount;
        count = keptCount;
        return removed;
    }
}
