package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.scalar.Kernel;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** AND or OR in three-valued logic. An operand is evaluated only on the rows that earlier operands left undecided. */
record LogicalEvaluator(Expression.LogicalOperator operator, List<Evaluator> operands) implements Evaluator {
    /** The {@link Kernel} of NOT. */
    static Vector negate(Vector[] arguments, int count) {
        long[] values = ((LongVector) arguments[0]).values();
        long[] results = SharedArrays.getPool().takeLongs(count);
        for (int i = 0; i < count; i++) {
            results[i] = values[i] ^ 1;
        }
        return new LongVector(results, arguments[0].nulls(), count);
    }

    /** The {@link Kernel} of IS NULL. */
    static LongVector testNull(Vector[] arguments, int count) {
        boolean[] nulls = arguments[0].nulls();
        long[] results = SharedArrays.getPool().takeLongs(count);
        for (int i = 0; i < count; i++) {
            results[i] = nulls != null && nulls[i] ? 1 : 0;
        }
        return new LongVector(results, null, count);
    }

    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        long decidingValue = operator == Expression.LogicalOperator.OR ? 1 : 0;
        Batch input = Selections.selectLazily(batch, rows, count);
        ArrayPool pool = SharedArrays.getPool();
        long[] results = pool.takeLongs(count);
        Arrays.fill(results, 0, count, decidingValue ^ 1);
        boolean[] nulls = null;
        int[] undecided = pool.takeInts(count);
        int undecidedCount = count;
        for (int operand = 0; operand < operands.size() && undecidedCount > 0; operand++) {
            boolean isComplete = undecidedCount == count;
            LongVector values =
                    (LongVector) operands.get(operand).evaluate(input, isComplete ? null : undecided, undecidedCount);
            nulls = nulls == null && values.nulls() != null ? pool.takeFlags(count) : nulls;
            int keptCount = 0;
            for (int i = 0; i < undecidedCount; i++) {
                int row = isComplete ? i : undecided[i];
                long value = values.isNull(i) ? decidingValue ^ 1 : values.values()[i];
                if (nulls != null) {
                    nulls[row] = (nulls[row] || values.isNull(i)) && value != decidingValue;
                }
                results[row] = value;
                undecided[keptCount] = row;
                keptCount += (int) (value ^ decidingValue);
            }
            undecidedCount = keptCount;
        }
        return new LongVector(results, nulls, count);
    }
}
