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
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.Value;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Returns views of one repeated vector, so that a constant operand costs nothing per batch. */
final class ConstantEvaluator implements Evaluator {
    /** A vector of this many rows is about as large as the nodes of its expression. */
    private static final int MAX_UNCOUNTED_ROW_COUNT = 32;
    /** The evaluators that retain a larger vector. It is a ring, so each new one releases the vector of the oldest. */
    private static final AtomicReferenceArray<WeakReference<ConstantEvaluator>> HOLDERS = new AtomicReferenceArray<>(
            (int) Math.ceilDiv(HeapLimit.CONSTANT_VECTORS.getBytes(), (long) Long.BYTES * Batch.TARGET_ROW_COUNT));

    private static final AtomicLong HOLDER_COUNT = new AtomicLong();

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
            retainVector(current);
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

    private void retainVector(Vector vector) {
        repeated = vector;
        if (vector.size() > MAX_UNCOUNTED_ROW_COUNT) {
            WeakReference<ConstantEvaluator> oldest = HOLDERS.getAndSet(
                    Math.floorMod(HOLDER_COUNT.getAndIncrement(), HOLDERS.length()), new WeakReference<>(this));
            if (oldest != null && oldest.get() instanceof ConstantEvaluator holder) {
                holder.repeated = null;
            }
        }
    }
}
