package com.sonmar.functions.evaluate;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.In;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.Casts;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites {@code cast(operand) op constant} to {@code operand op constant} where both agree on every value. */
final class ComparisonSimplifier {
    private final EvaluationContext context;

    ComparisonSimplifier(EvaluationContext context) {
        this.context = context;
    }

    /** The highest value of a type that does not exceed a constant; null if all its values do. */
    private record Floor(@Nullable Object value, boolean isExact) {}

    Expression simplifyCall(Expression expression) {
        if (!(expression instanceof Call call) || call.arguments().size() != 2) {
            return expression;
        }
        Expression left = call.arguments().get(0);
        Expression right = call.arguments().get(1);
        boolean isAny = call.function().equals("= any");
        if ((isAny || call.function().equals("<> all"))
                && right instanceof Constant(Value(DataType _, List<?> elements))) {
            Expression in = simplifyIn(new In(
                    left,
                    elements.stream()
                            .<Expression>map(element -> new Constant(new Value(left.type(), element)))
                            .toList()));
            return elements.isEmpty()
                    ? (isAny ? Expressions.FALSE : Expressions.TRUE)
                    : (isAny ? in : Expressions.not(in));
        }
        ComparisonOperator operator = ComparisonOperator.find(call);
        if (operator != null && left instanceof Constant(Value value)) {
            return simplifyComparison(operator.commute(), right, value);
        }
        return operator != null && right instanceof Constant(Value value)
                ? simplifyComparison(operator, left, value)
                : call;
    }

    Expression simplifyIn(In in) {
        if (!(in.operand() instanceof Cast cast)) {
            return in;
        }
        DataType sourceType = cast.operand().type();
        List<Expression> candidates = new ArrayList<>();
        for (Expression candidate : in.candidates()) {
            Floor floor = candidate instanceof Constant(Value value) ? findFloor(cast, value) : null;
            if (floor == null) {
                return in;
            }
            if (floor.isExact()) {
                candidates.add(new Constant(new Value(sourceType, floor.value())));
            }
        }
        return candidates.isEmpty() ? in : simplifyIn(new In(cast.operand(), List.copyOf(candidates)));
    }

    private Expression simplifyComparison(ComparisonOperator operator, Expression operand, Value constant) {
        Expression unchanged = Expressions.compare(operator.getSymbol(), operand, new Constant(constant));
        if (!(operand instanceof Cast cast)) {
            return unchanged;
        }
        Expression source = cast.operand();
        if (cast.type().kind() == TypeKind.DATE && constant.object() instanceof Long day) {
            return Objects.requireNonNullElse(findDayRange(operator, source, day), unchanged);
        }
        Floor floor = findFloor(cast, constant);
        if (floor == null) {
            return unchanged;
        }
        Value bound = new Value(source.type(), floor.value());
        if (floor.isExact()) {
            return simplifyComparison(operator, source, bound);
        }
        boolean holdsBelow = operator.test(-1) != 0;
        boolean holdsAbove = operator.test(1) != 0;
        if (floor.value() != null && holdsBelow != holdsAbove) {
            return simplifyComparison(
                    holdsBelow ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER, source, bound);
        }
        // The result is the same for all values, but still null for a null operand.
        return Expressions.compare(holdsAbove ? "=" : "<>", source, source);
    }

    /** Returns a comparison of the date of a timestamp with {@code day} as a range of the timestamp, or null. */
    private @Nullable Expression findDayRange(ComparisonOperator operator, Expression timestamp, long day) {
        TypeKind kind = timestamp.type().kind();
        if ((kind != TypeKind.TIMESTAMP && kind != TypeKind.TIMESTAMPTZ) || !Dates.isTimestampDay(day + 1)) {
            return null;
        }
        SqlTimeZone zone = kind == TypeKind.TIMESTAMP ? SqlTimeZone.UTC : SqlTimeZone.of(context.timeZone());
        long start = zone.toUtc(day * Dates.MICROS_PER_DAY);
        long end = zone.toUtc((day + 1) * Dates.MICROS_PER_DAY);
        if (!zone.preservesOrderAt(start) || !zone.preservesOrderAt(end)) {
            return null;
        }
        Expression startBound = new Constant(new Value(timestamp.type(), start));
        Expression endBound = new Constant(new Value(timestamp.type(), end));
        return switch (operator) {
            case LESS -> Expressions.compare("<", timestamp, startBound);
            case LESS_OR_EQUAL -> Expressions.compare("<", timestamp, endBound);
            case GREATER -> Expressions.compare(">=", timestamp, endBound);
            case GREATER_OR_EQUAL -> Expressions.compare(">=", timestamp, startBound);
            case EQUAL ->
                Expressions.and(List.of(
                        Expressions.compare(">=", timestamp, startBound),
                        Expressions.compare("<", timestamp, endBound)));
            case NOT_EQUAL -> null;
        };
    }

    /** Returns null unless {@code cast} keeps the order of its operand's values relative to {@code constant}. */
    private @Nullable Floor findFloor(Cast cast, Value constant) {
        DataType source = cast.operand().type();
        TypeKind target = cast.type().kind();
        Object value = constant.object();
        if (value == null || FunctionResolver.isVolatile(cast)) {
            return null;
        }
        if (Numerics.isExact(source.kind()) && Numerics.isExact(target)) {
            boolean isLossless = !Casts.canFail(source, cast.type())
                    && (cast.type().equals(DataType.NUMERIC) || cast.type().scale() >= source.scale());
            return isLossless && !source.equals(DataType.NUMERIC)
                    ? findNumberFloor(source, Numerics.toBigDecimal(constant.type(), value))
                    : null;
        }
        if (source.kind() == TypeKind.VARCHAR
                && (target == TypeKind.TEXT || cast.type().equals(DataType.VARCHAR))) {
            return new Floor(value, true);
        }
        if ((source.kind() != TypeKind.DATE && source.kind() != TypeKind.TIMESTAMP)
                || (target != TypeKind.TIMESTAMP && target != TypeKind.TIMESTAMPTZ)) {
            return null;
        }
        SqlTimeZone zone = target == TypeKind.TIMESTAMP ? SqlTimeZone.UTC : SqlTimeZone.of(context.timeZone());
        if (!zone.preservesOrderAt((Long) value)) {
            return null;
        }
        long local = zone.toLocal((Long) value);
        long unit = source.kind() == TypeKind.DATE ? Dates.MICROS_PER_DAY : 1;
        return new Floor(Math.floorDiv(local, unit), local % unit == 0);
    }

    private static @Nullable Floor findNumberFloor(DataType type, BigDecimal number) {
        BigDecimal floor = number.setScale(type.scale(), RoundingMode.FLOOR);
        if (type.getRepresentation() == Representation.OBJECT) {
            return floor.precision() > type.precision() ? null : new Floor(floor, floor.compareTo(number) == 0);
        }
        BigInteger unscaled = floor.unscaledValue();
        if (unscaled.compareTo(BigInteger.valueOf(Numerics.getMinimum(type))) < 0) {
            return new Floor(null, false);
        }
        if (unscaled.compareTo(BigInteger.valueOf(Numerics.getMaximum(type))) > 0) {
            return new Floor(Numerics.getMaximum(type), false);
        }
        return new Floor(unscaled.longValue(), floor.compareTo(number) == 0);
    }
}
