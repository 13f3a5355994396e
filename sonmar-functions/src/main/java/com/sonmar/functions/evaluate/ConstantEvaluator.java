package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.ObjectVector.Decimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.Value;
import org.jspecify.annotations.Nullable;

/** Returns views of one repeated vector, so that a constant operand costs nothing per batch. */
final class ConstantEvaluator implements Evaluator {
    private final Value value;
    private volatile @Nullable Vector repeated;

    ConstantEvaluator(Value value) {
        this.value = value;
    }

    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        Vector current = repeated;
        if (current == null || current.size() < count) {
            current = VectorBuilder.repeat(
                    value, current == null ? count : Math.max(count, Math.min(2 * count, Batch.TARGET_ROW_COUNT)));
            repeated = current;
        }
        return switch (current) {
            case LongVector vector -> new LongVector(vector.values(), vector.nulls(), count);
            case DoubleVector vector -> new DoubleVector(vector.values(), vector.nulls(), count);
            case BytesVector vector -> new BytesVector(vector.data(), vector.offsets(), vector.nulls(), count);
            case DictionaryVector vector ->
                new DictionaryVector(vector.dictionary(), vector.indexes(), vector.nulls(), count);
            case ObjectVector vector
            when ObjectVector.getDecimals(vector) instanceof Decimals(LongVector unscaled, int scale) ->
                new LongVector(unscaled.values(), unscaled.nulls(), count).toWideNumeric(scale);
            case ObjectVector vector -> new ObjectVector(vector.values(), vector.nulls(), count);
        };
    }
}
