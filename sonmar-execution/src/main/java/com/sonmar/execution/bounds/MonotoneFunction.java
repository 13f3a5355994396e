package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.NumericFunctions;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A number or an interval that only rises or only falls with a date or timestamp, such as {@code floor(extract(epoch FROM t) / 60)}.
 * A comparison of it is inverted by a search that evaluates it, so the result reflects every rounding step.
 *
 * @param time the date or timestamp
 * @param body the function of column 0, which stands for {@code time}; its other operands are constants
 * @param slope the product of its factors, which is negative if it falls
 * @param domain the values of {@code time} at which the function is ordered relative to all others
 */
record MonotoneFunction(Expression time, Expression body, double slope, LongRange domain) {
    /**
     * A numeric quotient has 16 or more digits, depending on the dividend. It keeps the order of microseconds only while
     * they are among those digits, which limits the times, to about 285 years from 1970, and the addends.
     */
    private static final long MAX_MICROS = 1L << 53;

    private static final double MAX_ADDEND_SECONDS = (double) MAX_MICROS / Dates.MICROS_PER_SECOND;

    /** A longer age may have months, which compare as 30 days whatever their length. */
    private static final long MAX_AGE_MICROS = 28 * Dates.MICROS_PER_DAY - 1;

    private static final int STEP_GROWTH_FACTOR = 16;

    /** Returns null unless {@code expression} is such a function, given {@code knownValues}. */
    static @Nullable MonotoneFunction match(Expression expression, KnownValues knownValues, EvaluationContext context) {
        TypeKind kind = expression.type().kind();
        if (!(expression instanceof Expression.Call || expression instanceof Expression.Cast)
                || !(isNumber(kind) || kind == TypeKind.INTERVAL)) {
            return null;
        }
        List<Expression> arguments = new ArrayList<>(Expressions.getChildren(expression));
        arguments.replaceAll(argument -> knownValues.findValue(argument) instanceof Object value
                ? new Expression.Constant(new Value(argument.type(), value))
                : argument);
        List<Expression> variables = arguments.stream()
                .filter(argument -> !(argument instanceof Expression.Constant))
                .toList();
        if (variables.size() != 1) {
            return null;
        }
        Expression variable = variables.getFirst();
        int index = arguments.indexOf(variable);
        String function = getFunctionName(expression, arguments);
        if (function.equals("age")) {
            return matchAge(arguments, index, context);
        }
        MonotoneFunction operand;
        if (RangeInverter.isTimestampOrDate(variable.type().kind())) {
            operand = createIdentity(function.equals("extract year") ? toLocal(variable) : variable);
        } else {
            operand = match(variable, knownValues, context);
        }
        if (operand == null) {
            return null;
        }
        double slope = operand.slope * findFactor(function, arguments, index, operand.slope);
        arguments.set(index, operand.body);
        return slope == 0 || !Double.isFinite(slope)
                ? null
                : new MonotoneFunction(
                        operand.time, Expressions.withChildren(expression, arguments), slope, operand.domain);
    }

    /** Returns the range of {@link #time} in which {@code comparison} of this function with {@code value} can hold. */
    LongRange invertComparison(Comparison comparison, Value value, EvaluationContext context) {
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        for (int side : new int[] {-1, 1}) {
            if (side < 0 ? comparison.hasLowerBound() : comparison.hasUpperBound()) {
                String symbol = (side < 0 ? ">" : "<") + (comparison.isStrict() ? "" : "=");
                Evaluator condition = ExpressionCompiler.compile(
                        Expressions.compare(symbol, body, new Expression.Constant(value)), context);
                long now =
                        time.type().kind() == TypeKind.DATE ? Dates.getDay(context.nowMicros()) : context.nowMicros();
                if (side * slope < 0) {
                    low = findEnd(condition, -1, now);
                } else {
                    high = findEnd(condition, 1, now);
                }
            }
        }
        return new LongRange(low, high);
    }

    /** Returns a time beyond which, in {@code direction}, {@code condition} does not hold. The search begins at {@code start}. */
    private long findEnd(Evaluator condition, int direction, long start) {
        long end = direction < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        boolean hasEnd = false;
        Long match = null;
        long probe = Math.clamp(start, domain.low(), domain.high());
        long step = 1;
        try {
            while (true) {
                if (((LongVector) condition.evaluate(Batch.of(LongVector.of(probe)))).values()[0] != 0) {
                    match = probe;
                } else {
                    end = probe - direction;
                    hasEnd = true;
                }
                long previous = probe;
                if (hasEnd && match != null) {
                    if (match == end) {
                        return end;
                    }
                    probe = end + (match - end) / 2;
                } else {
                    step *= STEP_GROWTH_FACTOR;
                    probe = Math.clamp(probe + (hasEnd ? -step : step) * direction, domain.low(), domain.high());
                }
                if (probe == previous) {
                    return end;
                }
            }
        } catch (SonmarException e) {
            // An overflow. The query reports it if it evaluates such a row.
            return end;
        }
    }

    private static MonotoneFunction createIdentity(Expression time) {
        long limit = time.type().kind() == TypeKind.DATE ? Dates.getDay(MAX_MICROS) : MAX_MICROS;
        return new MonotoneFunction(
                time, new Expression.ColumnReference(0, time.type()), 1, new LongRange(-limit, limit));
    }

    /** A short age is the difference of the local times, unless a change of offset reverses their order. */
    private static @Nullable MonotoneFunction matchAge(
            List<Expression> arguments, int index, EvaluationContext context) {
        if (arguments.size() != 2
                || !(arguments.get(1 - index) instanceof Expression.Constant(Value(DataType type, Long reference)))) {
            return null;
        }
        SqlTimeZone zone = type.kind() == TypeKind.TIMESTAMPTZ ? SqlTimeZone.of(context.timeZone()) : SqlTimeZone.UTC;
        if (Math.abs(reference) > MAX_MICROS || !zone.preservesOrderAt(reference)) {
            return null;
        }
        long local = zone.toLocal(reference);
        MonotoneFunction operand = createIdentity(toLocal(arguments.get(index)));
        List<Expression> operands =
                List.of(operand.body, new Expression.Constant(new Value(DataType.TIMESTAMP, local)));
        return new MonotoneFunction(
                operand.time,
                new Expression.Call("-", index == 0 ? operands : operands.reversed(), DataType.INTERVAL),
                index == 0 ? 1 : -1,
                new LongRange(local - MAX_AGE_MICROS, local + MAX_AGE_MICROS));
    }

    /** Returns the factor of the argument at {@code index}, whose slope is {@code slope}, or 0 if the function is not monotone in it. */
    private static double findFactor(String function, List<Expression> arguments, int index, double slope) {
        boolean isNumber = isNumber(arguments.get(index).type().kind());
        boolean isTime =
                RangeInverter.isTimestampOrDate(arguments.get(index).type().kind());
        double constant = isNumber && arguments.size() == 2 ? toDouble(arguments.get(1 - index)) : Double.NaN;
        return switch (function) {
            case "cast", "floor", "ceil", "ceiling", "round", "trunc" -> isNumber && index == 0 ? 1 : 0;
            case "extract epoch" -> 1;
            case "extract year" -> isTime ? 1 : 0;
            case "+", "-" -> {
                boolean isOrdered = isTime || arguments.size() == 1 || Math.abs(constant / slope) < MAX_ADDEND_SECONDS;
                yield !isOrdered ? 0 : function.equals("-") && index == arguments.size() - 1 ? -1 : 1;
            }
            case "*" -> constant;
            case "/", NumericFunctions.FLOOR_OF_QUOTIENT -> index == 0 ? 1 / constant : 0;
            default -> 0;
        };
    }

    /** Returns {@code cast} for a cast, and the name of the corresponding EXTRACT for {@code date_part}. */
    private static String getFunctionName(Expression expression, List<Expression> arguments) {
        if (!(expression instanceof Expression.Call call)) {
            return "cast";
        }
        return call.function().equals("date_part")
                        && arguments.getFirst() instanceof Expression.Constant(Value(var _, ByteString name))
                        && DateField.find(name.toString()) instanceof DateField field
                ? field.getExtractFunction()
                : call.function();
    }

    private static Expression toLocal(Expression time) {
        return time.type().kind() == TypeKind.TIMESTAMPTZ ? Expressions.cast(time, DataType.TIMESTAMP) : time;
    }

    /** Returns NaN unless {@code constant} is a number. */
    private static double toDouble(Expression constant) {
        if (!(constant instanceof Expression.Constant(Value(DataType type, Number value))) || !isNumber(type.kind())) {
            return Double.NaN;
        }
        return (value instanceof Long ? Numerics.toBigDecimal(type, value) : value).doubleValue();
    }

    private static boolean isNumber(TypeKind kind) {
        return Numerics.isExact(kind) || kind == TypeKind.DOUBLE || kind == TypeKind.REAL;
    }
}
