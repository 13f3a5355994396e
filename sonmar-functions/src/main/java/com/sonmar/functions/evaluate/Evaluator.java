package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is thread-safe. */
@FunctionalInterface
public interface Evaluator {
    /** Returns the values at the first {@code count} indexes of {@code rows}, or of all rows if {@code rows} is null. */
    Vector evaluate(Batch batch, int @Nullable [] rows, int count);

    default Vector evaluate(Batch batch) {
        return evaluate(batch, null, batch.rowCount());
    }
}
