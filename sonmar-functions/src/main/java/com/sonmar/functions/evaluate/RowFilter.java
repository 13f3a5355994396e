package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import org.jspecify.annotations.Nullable;

/** A compiled predicate. It is thread-safe. */
@FunctionalInterface
public interface RowFilter {
    /**
     * Writes the indexes of the rows on which the predicate is true to {@code selected}, in order, and returns their
     * number. It tests the first {@code count} indexes of {@code rows}, or all rows if {@code rows} is null.
     *
     * @param selected has at least {@code count} elements, and may be the array {@code rows}
     */
    int selectRows(Batch batch, int @Nullable [] rows, int count, int[] selected);

    /** Returns the rows of {@code batch} on which the predicate is true. */
    default Batch apply(Batch batch) {
        int[] selected = new int[batch.rowCount()];
        int count = selectRows(batch, null, batch.rowCount(), selected);
        return count == batch.rowCount() ? batch : batch.select(selected, count);
    }
}
