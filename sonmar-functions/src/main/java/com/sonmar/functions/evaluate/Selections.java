package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects rows of vectors and batches, with arrays of the current pool. */
final class Selections {
    private Selections() {}

    /** Returns the rows that the arguments of {@link Evaluator#evaluate} describe. A column is copied when it is first read. */
    static Batch selectLazily(Batch batch, int @Nullable [] rows, int count) {
        if (rows == null) {
            return batch;
        }
        Map<Integer, Vector> selected = new HashMap<>();
        return new Batch(
                new AbstractList<>() {
                    @Override
                    public Vector get(int index) {
                        return selected.computeIfAbsent(index, _ -> selectColumn(batch, index, rows, count));
                    }

                    @Override
                    public int size() {
                        return batch.columns().size();
                    }
                },
                count);
    }

    static Vector selectColumn(Batch batch, int index, int @Nullable [] rows, int count) {
        return rows == null
                ? batch.getColumn(index)
                : batch.getColumn(index).select(rows, count, SharedArrays.getPool());
    }

    /** Like {@link Vector#selectShared}, but the result may use the array {@code indexes}. */
    static Vector expandEntries(Vector entries, int[] indexes, int count) {
        ArrayPool pool = SharedArrays.getPool();
        return entries instanceof BytesVector strings
                ? new DictionaryVector(
                        new BytesVector(strings.data(), strings.offsets(), null, strings.size()),
                        indexes,
                        strings.selectNulls(indexes, count, pool),
                        count)
                : entries.select(indexes, count, pool);
    }
}
