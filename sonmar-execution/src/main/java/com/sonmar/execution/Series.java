package com.sonmar.execution;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.FunctionResolver;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** {@code generate_series} of non-null arguments, of which a fourth replaces the session's time zone. Its rows are generated as they are read. */
final class Series {
    private final DataType type;
    private final Object start;
    private final Object stop;
    /** Returns the next value, or null if it would overflow. */
    private final Function<Object, @Nullable Object> successor;

    private final int direction;
    private final double estimatedStepCount;

    Series(DataType type, List<Value> arguments, EvaluationContext context) {
        this.type = type;
        Value step = arguments.size() > 2 ? arguments.get(2) : Value.ofBigint(1);
        boolean isDecimal = type.kind() == TypeKind.NUMERIC;
        start = isDecimal
                ? toDecimal(arguments.get(0))
                : requireNonNull(arguments.get(0).object());
        stop = isDecimal
                ? toDecimal(arguments.get(1))
                : requireNonNull(arguments.get(1).object());
        double stepLength;
        if (step.object() instanceof Interval interval) {
            direction = Integer.signum(interval.compareTo(new Interval(0, 0, 0)));
            stepLength = (double) interval.getTotalDays() * Interval.MICROS_PER_DAY + interval.getMicrosOfDay();
            successor = createIntervalAdder(
                    step,
                    arguments.size() > 3
                            ? context.withTimeZone(
                                    String.valueOf(arguments.get(3).object()))
                            : context)::apply;
        } else {
            BigDecimal increment = toDecimal(step);
            direction = increment.signum();
            stepLength = increment.doubleValue();
            long longIncrement = increment.longValue();
            successor = isDecimal
                    ? value -> ((BigDecimal) value).add(increment)
                    : value -> addUnlessOverflowing((Long) value, longIncrement);
        }
        if (direction == 0) {
            throw new SonmarException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        estimatedStepCount = (((Number) stop).doubleValue() - ((Number) start).doubleValue()) / stepLength;
    }

    Source.Local createSource() {
        return new Source.Local(this::openStream, 1, (long) Math.max(0, estimatedStepCount + 1));
    }

    private BatchStream openStream() {
        return new BatchStream() {
            private @Nullable Object next = start;

            @Override
            public @Nullable Batch readNext() {
                VectorBuilder values = new VectorBuilder(type, 0);
                Object value = next;
                while (value != null
                        && direction * Value.compare(value, stop) <= 0
                        && values.size() < Batch.TARGET_ROW_COUNT) {
                    values.appendObject(value instanceof BigDecimal decimal ? Numerics.fit(decimal, type) : value);
                    value = successor.apply(value);
                }
                next = value;
                return values.size() == 0 ? null : Batch.of(values.build());
            }
        };
    }

    /** Each value is computed from the previous one, as in PostgreSQL: January 31 is followed by February 28 and March 28. */
    private UnaryOperator<Object> createIntervalAdder(Value step, EvaluationContext context) {
        List<Expression> operands = List.of(new Expression.ColumnReference(0, type), new Expression.Constant(step));
        Evaluator addition = ExpressionCompiler.compile(FunctionResolver.createCall("+", operands), context);
        return value -> requireNonNull(
                addition.evaluate(Batch.of(LongVector.of((Long) value))).getObject(0));
    }

    private static @Nullable Long addUnlessOverflowing(long value, long increment) {
        long sum = value + increment;
        return (sum > value) == (increment > 0) ? sum : null;
    }

    private static BigDecimal toDecimal(Value value) {
        return Numerics.toBigDecimal(value.type(), requireNonNull(value.object()));
    }
}
