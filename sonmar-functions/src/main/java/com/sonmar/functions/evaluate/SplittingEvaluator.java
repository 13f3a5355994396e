package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.type.DataType;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates fewer rows at a time if the intermediate values of an expression are too large for a whole batch. */
record SplittingEvaluator(DataType type, Evaluator evaluator) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        try {
            return evaluator.evaluate(batch, rows, count);
        } catch (VectorTooLargeException e) {
            if (count == 1) {
                throw e;
            }
        }
        Futures.checkInterrupted();
        int[] allRows = rows == null ? IntStream.range(0, count).toArray() : rows;
        int half = count / 2;
        VectorBuilder results = VectorBuilder.createBounded(type, count, batch.columns());
        results.appendAll(evaluate(batch, allRows, half));
        results.appendAll(evaluate(batch, Arrays.copyOfRange(allRows, half, count), count - half));
        return results.build();
    }
}
