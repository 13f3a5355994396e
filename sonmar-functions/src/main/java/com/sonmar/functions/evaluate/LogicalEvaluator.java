package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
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
        long[] results = new long[count];
        for (int i = 0; i < count; i++) {
            results[i] = values[i] ^ 1;
        }
        return new LongVector(results, arguments[0].nulls(), count);
    }

    /** The {@link Kernel} of IS NULL. */
    static LongVector testNull(Vector[] arguments, int count) {
        boolean[] nulls = arguments[0].nulls();
        long[] results = new long[count];
        for (int i = 0; nulls != null && i < count; i++) {
            results[i] = nulls[i] ? 1 : 0;
        }
        return new LongVector(results, null, count);
    }

    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        long decidingValue = operator == Expression.LogicalOperator.OR ? 1 : 0;
        Selection undecided = Selection.of(rows, count);
        boolean[] sawNull = null;
        for (int operand = 0; operand < operands.size() && undecided.size() > 0; operand++) {
            LongVector values = (LongVector) undecided.evaluate(operands.get(operand), batch);
            if (values.nulls() != null) {
                sawNull = sawNull == null ? new boolean[count] : sawNull;
                for (int i = 0; i < undecided.size(); i++) {
                    sawNull[undecided.getOutputIndex(i)] |= values.isNull(i);
                }
            }
            undecided.removeEqual(values, decidingValue);
        }
        long[] results = new long[count];
        Arrays.fill(results, decidingValue);
        boolean[] nulls = sawNull == null ? null : new boolean[count];
        for (int i = 0; i < undecided.size(); i++) {
            int index = undecided.getOutputIndex(i);
            results[index] = decidingValue ^ 1;
            if (nulls != null && sawNull != null) {
                nulls[index] = sawNull[index];
            }
        }
        return new LongVector(results, nulls, count);
    }
}
