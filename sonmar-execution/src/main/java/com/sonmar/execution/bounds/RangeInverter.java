package com.sonmar.execution.bounds;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns a range of an expression's value into a range, possibly wider, of the operand from which it is computed. */
final class RangeInverter {
    private static final long DAY = Interval.MICROS_PER_DAY;
    private static final long HOUR = DAY / 24;
    private static final int MAX_MONTH_COUNT = 12_000;

    private final KnownValues knownValues;
    private final EvaluationContext context;
    /** For each timestamp whose hour a conjunct fixes, the known expression that the hour equals. */
    private final Map<Expression, Expression> hoursByTimestamp = new HashMap<>();

    private final Map<Expression, ZoneOffsets> offsetsByConversion = new HashMap<>();

    /** The range of the value of {@code expression}. */
    record Restriction(Expression expression, LongRange range) {}

    RangeInverter(List<Expression> conjuncts, KnownValues knownValues, EvaluationContext context) {
        this.knownValues = knownValues;
        this.context = context;
        for (Expression conjunct : conjuncts) {
            Comparison comparison = Comparison.match(conjunct, operand -> findHourSource(operand) != null);
            if (comparison != null
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && knownValues.isKnown(comparison.right())) {
                hoursByTimestamp.put(requireNonNull(findHourSource(comparison.left())), comparison.right());
            }
        }
    }

    /** Returns the restriction of the operand, or null if the expression cannot be inverted. */
    @Nullable
    Restriction invertOperation(Restriction restriction) {
        LongRange range = restriction.range();
        return switch (restriction.expression()) {
            case Expression.Cast cast -> invertCast(cast.operand(), cast.type().kind(), range);
            case Expression.Call call when isTimestampOrDate(call.type().kind()) -> invertCall(call, range);
            default -> null;
        };
    }

    private @Nullable Restriction invertCast(Expression operand, TypeKind target, LongRange range) {
        TypeKind source = operand.type().kind();
        if (Numerics.isInteger(source) && Numerics.isInteger(target)) {
            return new Restriction(operand, range);
        }
        if (!isTimestampOrDate(source) || !isTimestampOrDate(target)) {
            return null;
        }
        LongRange local = switch (target) {
            case DATE -> {
                LongRange days =
                        range.mapEnds(LongRange.MAX_MICROS / DAY, low -> low * DAY, high -> (high + 1) * DAY - 1);
                yield narrowToHour(operand, days);
            }
            case TIMESTAMPTZ -> getOffsets(null).convertToLocal(range);
            default -> range;
        };
        return new Restriction(
                operand,
                switch (source) {
                    case DATE -> findDays(local);
                    case TIMESTAMPTZ -> getOffsets(null).convertToUtc(local);
                    default -> local;
                });
    }

    private @Nullable Restriction invertCall(Expression.Call call, LongRange range) {
        List<Expression> arguments = call.arguments();
        if (arguments.size() < 2) {
            return null;
        }
        Object first = knownValues.findValue(arguments.getFirst());
        Expression second = arguments.get(1);
        return switch (call.function()) {
            case "timezone" -> invertZoneConversion(arguments.getFirst(), second, range);
            case "date_trunc" -> first instanceof ByteString unit ? invertTruncation(unit, arguments, range) : null;
            case "date_bin", "time_bucket" ->
                first instanceof Interval stride ? invertBinning(stride, arguments, range) : null;
            case "+" ->
                first == null
                        ? invertShift(arguments.getFirst(), second, 1, range)
                        : invertShift(second, arguments.getFirst(), 1, range);
            case "-" -> invertShift(arguments.getFirst(), second, -1, range);
            default -> null;
        };
    }

    private @Nullable Restriction invertZoneConversion(Expression zone, Expression operand, LongRange range) {
        Object zoneValue = knownValues.findValue(zone);
        if (zoneValue == null || !isTimestamp(operand.type().kind())) {
            return null;
        }
        ZoneOffsets offsets = getOffsets(new Value(zone.type(), zoneValue));
        return new Restriction(operand, hasZone(operand) ? offsets.convertToUtc(range) : offsets.convertToLocal(range));
    }

    private @Nullable Restriction invertTruncation(ByteString unit, List<Expression> arguments, LongRange range) {
        TimeBuckets buckets = TimeBuckets.findForUnit(unit.toString());
        Expression operand = arguments.get(1);
        Object zone = arguments.size() > 2 ? knownValues.findValue(arguments.get(2)) : null;
        if (buckets == null || !isTimestamp(operand.type().kind()) || (arguments.size() > 2 && zone == null)) {
            return null;
        }
        ZoneOffsets offsets = getOffsets(zone == null ? null : new Value(DataType.TEXT, zone));
        LongRange truncated = hasZone(operand) ? offsets.convertToLocal(range) : range;
        LongRange local = buckets.invertRange(truncated);
        if (zone == null) {
            local = narrowToHour(operand, local);
        }
        return new Restriction(operand, hasZone(operand) ? offsets.convertToUtc(local) : local);
    }

    private @Nullable Restriction invertBinning(Interval stride, List<Expression> arguments, LongRange range) {
        Expression operand = arguments.get(1);
        if (!isShort(stride)) {
            return null;
        }
        long strideMicros = getMicros(stride);
        Object origin = arguments.size() > 2 ? knownValues.findValue(arguments.get(2)) : (Object) Dates.BUCKET_ORIGIN;
        if (stride.months() > 0 && strideMicros == 0 && origin instanceof Long micros) {
            return new Restriction(
                    operand, TimeBuckets.ofMonths(stride.months(), micros).invertRange(range));
        }
        if (stride.months() != 0 || strideMicros <= 0) {
            return null;
        }
        return new Restriction(
                operand,
                origin instanceof Long micros
                        ? TimeBuckets.ofStride(strideMicros, micros).invertRange(range)
                        : range.mapMicros(low -> low, high -> high + strideMicros - 1));
    }

    private @Nullable Restriction invertShift(Expression operand, Expression addend, int sign, LongRange range) {
        Object value = knownValues.findValue(addend);
        boolean isDate = operand.type().kind() == TypeKind.DATE;
        if (isDate && value instanceof Long number) {
            LongRange shifted = range.shiftEnds(-sign * number);
            return new Restriction(operand, addend.type().kind() == TypeKind.TIME ? findDays(shifted) : shifted);
        }
        if (!(value instanceof Interval interval)
                || !isShort(interval)
                || !isTimestampOrDate(operand.type().kind())) {
            return null;
        }
        // The months and then the days are added in local time, and the microseconds last.
        LongRange result = range.shiftEnds(-sign * interval.micros());
        if (interval.days() != 0) {
            result = mapLocalRange(operand, result, local -> local.shiftEnds(-sign * DAY * interval.days()));
        }
        if (interval.months() != 0) {
            result = mapLocalRange(
                    operand,
                    result,
                    local -> local.mapMicros(
                            low -> subtractMonths(low, sign * interval.months(), false),
                            high -> subtractMonths(high, sign * interval.months(), true)));
        }
        return new Restriction(operand, isDate ? findDays(result) : result);
    }

    private LongRange mapLocalRange(Expression operand, LongRange range, UnaryOperator<LongRange> mapper) {
        if (!hasZone(operand)) {
            return mapper.apply(range);
        }
        ZoneOffsets offsets = getOffsets(null);
        return offsets.convertToUtc(mapper.apply(offsets.convertToLocal(range)));
    }

    /**
     * Returns the first timestamp that adding {@code monthCount} months takes to {@code end} or later, or if {@code isHigh}, the
     * last that it takes to {@code end} or earlier. The days that a month lacks all become its last day.
     */
    private static long subtractMonths(long end, int monthCount, boolean isHigh) {
        long day = Dates.getDay(end);
        long monthIndex = Dates.getMonthIndex(day) - monthCount;
        long sourceDay = Dates.getFirstDayOfMonth(monthIndex) + Dates.getDayOfMonth(day) - 1;
        long nextMonthDay = Dates.getFirstDayOfMonth(monthIndex + 1);
        if (sourceDay >= nextMonthDay) {
            return nextMonthDay * DAY - (isHigh ? 1 : 0);
        }
        boolean isLastDay = Dates.getDayOfMonth(day + 1) == 1;
        return (isHigh && isLastDay ? nextMonthDay - 1 : sourceDay) * DAY + Dates.getMicrosOfDay(end);
    }

    /** Returns the days whose midnight is in {@code local}. */
    private static LongRange findDays(LongRange local) {
        return local.mapMicros(low -> Math.ceilDiv(low, DAY), high -> Math.floorDiv(high, DAY));
    }

    /** Narrows a range of the local time of {@code timestamp} that lies within one day to the hour that is required. */
    private LongRange narrowToHour(Expression timestamp, LongRange local) {
        Expression hourExpression = hoursByTimestamp.get(timestamp);
        long day = Math.floorDiv(local.low(), DAY);
        if (hourExpression == null
                || day != Math.floorDiv(local.high(), DAY)
                || !(knownValues.findValue(hourExpression) instanceof Number value)) {
            return local;
        }
        double hour = value instanceof Long
                ? Numerics.toBigDecimal(hourExpression.type(), value).doubleValue()
                : value.doubleValue();
        long start = day * DAY + Math.clamp(Math.round(hour), 0, 23) * HOUR;
        return new LongRange(start, start + HOUR - 1);
    }

    /** Returns the timestamp whose hour {@code expression} is, or null. */
    private @Nullable Expression findHourSource(Expression expression) {
        return switch (expression) {
            case Expression.Cast cast
            when Numerics.isExact(cast.type().kind()) && cast.type().scale() >= 0
                    || cast.type().kind() == TypeKind.DOUBLE -> findHourSource(cast.operand());
            case Expression.Call call
            when isHourExtraction(call) ->
                knownValues.isKnown(call) ? null : call.arguments().getLast();
            default -> null;
        };
    }

    private static boolean isHourExtraction(Expression.Call call) {
        return call.function().equals(DateField.HOUR.getExtractFunction())
                || (call.function().equals("date_part")
                        && call.arguments().getFirst() instanceof Expression.Constant(Value(var _, ByteString field))
                        && DateField.find(field.toString()) == DateField.HOUR);
    }

    /** Returns the offsets of {@code zone}, or of the session's zone if it is null. */
    private ZoneOffsets getOffsets(@Nullable Value zone) {
        Expression conversion = zone == null
                ? Expressions.cast(ZoneOffsets.INSTANT, DataType.TIMESTAMP)
                : new Expression.Call(
                        "timezone", List.of(new Expression.Constant(zone), ZoneOffsets.INSTANT), DataType.TIMESTAMP);
        return offsetsByConversion.computeIfAbsent(conversion, key -> new ZoneOffsets(key, context));
    }

    private static boolean isShort(Interval interval) {
        return Math.abs((long) interval.months()) <= MAX_MONTH_COUNT
                && Math.abs((double) interval.days() * DAY) + Math.abs((double) interval.micros())
                        < LongRange.MAX_MICROS;
    }

    private static long getMicros(Interval interval) {
        return interval.days() * DAY + interval.micros();
    }

    private static boolean hasZone(Expression timestamp) {
        return timestamp.type().kind() == TypeKind.TIMESTAMPTZ;
    }

    private static boolean isTimestamp(TypeKind kind) {
        return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }

    static boolean isTimestampOrDate(TypeKind kind) {
        return isTimestamp(kind) || kind == TypeKind.DATE;
    }
}
