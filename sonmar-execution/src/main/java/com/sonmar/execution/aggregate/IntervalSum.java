package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.resolve.FunctionResolver;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code sum} and {@code avg} of intervals. Only the final sum can overflow, so errors do not depend on row order. */
final class IntervalSum implements GroupState {
    private static final long ESTIMATED_BYTES = 128;
    /** Dividing an interval does not read the context. */
    private static final EvaluationContext DIVISION_CONTEXT = new EvaluationContext(0, "UTC", "");

    private final AggregateFunction function;
    private final ExactSum micros = new ExactSum();
    private long count;
    private long months;
    private long days;

    IntervalSum(AggregateFunction function) {
        this.function = function;
    }

    @Override
    public void addValue(Vector values, int row) {
        Interval value = (Interval) ((ObjectVector) values).values()[row];
        count++;
        months += value.months();
        days += value.days();
        micros.addScaled(value.micros(), 0);
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
    }

    @Override
    public boolean isEmpty() {
        return count == 0;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeLong(count);
        output.writeLong(months);
        output.writeLong(days);
        micros.writeSum(output);
    }

    @Override
    public @Nullable Object getResult() {
        Interval sum;
        try {
            sum = new Interval(
                    Math.toIntExact(months),
                    Math.toIntExact(days),
                    micros.toDecimal().longValueExact());
        } catch (ArithmeticException e) {
            throw new SonmarException(
                    SqlState.DATETIME_FIELD_OVERFLOW, "the sum of " + count + " intervals is out of range", e);
        }
        if (function == AggregateFunction.SUM) {
            return sum;
        }
        List<Expression> operands = List.of(
                new Expression.Constant(new Value(DataType.INTERVAL, sum)),
                new Expression.Constant(new Value(DataType.DOUBLE, (double) count)));
        return ConstantFolder.evaluate(FunctionResolver.createCall("/", operands), DIVISION_CONTEXT)
                .object();
    }

    @Override
    public long getSizeInBytes() {
        return ESTIMATED_BYTES;
    }

    private void addState(ByteBuffer input, int sign) {
        count += sign * input.getLong();
        months += sign * input.getLong();
        days += sign * input.getLong();
        micros.addSum(input, sign);
    }
}
