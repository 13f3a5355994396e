package com.sonmar.functions.evaluate;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.NumericFunctions;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds expressions whose value does not depend on where within a second, or a longer part of a minute, their timestamp columns lie. */
public final class TimeGranules {
    /** The year 2096. Before it, no numeric or floating-point quotient of a time is rounded up into the next granule. */
    public static final long MAX_TIME = 4_000_000_000L * Dates.MICROS_PER_SECOND;

    /** Every granule is a multiple of 2^6 microseconds. */
    private static final int IGNORED_BIT_COUNT = 6;

    /** With this many granules, a reciprocal of {@link #RECIPROCAL_BIT_COUNT} bits gives exact quotients, and the products fit a long. */
    private static final int MAX_GRANULE_COUNT = 1024;

    private static final int RECIPROCAL_BIT_COUNT = 52;
    private static final long NONE = 0;
    private static final long SECOND = Dates.MICROS_PER_SECOND;
    private static final long MINUTE = Dates.MICROS_PER_MINUTE;
    private static final Set<DateField> FRACTIONAL_FIELDS = EnumSet.of(
            DateField.MICROSECOND, DateField.MILLISECOND, DateField.SECOND, DateField.EPOCH, DateField.JULIAN);
    private static final Set<String> WHOLE_MINUTE_EXTRACTIONS = Stream.of(DateField.values())
            .filter(field -> !FRACTIONAL_FIELDS.contains(field))
            .map(DateField::getExtractFunction)
            .collect(Collectors.toSet());

    private TimeGranules() {}

    /** Returns the microseconds for which {@code expression} is constant while its other columns are; 0 if it is not. */
    public static long findGranuleMicros(Expression expression, EvaluationContext context) {
        long granule = findGranuleMicros(expression);
        if (granule == NONE || !SqlTimeZone.of(context.timeZone()).isAlignedToMinutes()) {
            return NONE;
        }
        return Expressions.anyMatch(expression, TimeGranules::readsZoneColumn) ? SECOND : granule;
    }

    /** Returns the longest granule that divides both, or 0 if either is 0. */
    public static long intersectGranules(long firstMicros, long secondMicros) {
        return firstMicros == NONE || secondMicros == NONE ? NONE : LongMath.gcd(firstMicros, secondMicros);
    }

    /** Returns a code for each granule from the first to the last of {@code times}, or null if they exceed {@code maxCodeCount}. */
    public static @Nullable RowCodes findCodes(LongVector times, long granuleMicros, int maxCodeCount) {
        long[] values = times.values();
        int count = times.size();
        LongSummary range = LongSummary.of(new LongVector(values, null, count));
        long start = range.min() / granuleMicros * granuleMicros;
        long codeCount = (range.max() - start) / granuleMicros + 1;
        if (range.min() < SqlTimeZone.ALIGNMENT_START
                || range.max() >= MAX_TIME
                || codeCount > Math.min(maxCodeCount, MAX_GRANULE_COUNT)) {
            return null;
        }
        if (codeCount == 1) {
            return RowCodes.ofConstant(count).addNullCode(times.nulls());
        }
        long reciprocal = Math.ceilDiv(1L << RECIPROCAL_BIT_COUNT, granuleMicros >> IGNORED_BIT_COUNT);
        int[] codes = SharedArrays.getPool().takeInts(count);
        for (int row = 0; row < count; row++) {
            codes[row] = (int) ((((values[row] - start) >>> IGNORED_BIT_COUNT) * reciprocal) >>> RECIPROCAL_BIT_COUNT);
        }
        return new RowCodes(codes, (int) codeCount, count).addNullCode(times.nulls());
    }

    /** The offsets and the transitions of every zone are whole seconds. */
    private static boolean readsZoneColumn(Expression expression) {
        return expression instanceof Call call
                && call.function().equals("timezone")
                && call.arguments().getFirst() instanceof ColumnReference zone
                && zone.type().getRepresentation() == Representation.BYTES;
    }

    private static long findGranuleMicros(Expression expression) {
        if (expression instanceof ColumnReference) {
            return isTimestamp(expression.type()) ? NONE : MINUTE;
        }
        long granule = switch (expression) {
            case Cast cast when cast.type().kind() == TypeKind.DATE && isShiftedColumn(cast.operand()) -> MINUTE;
            case Call call when !call.arguments().isEmpty() -> findStepMicros(call);
            default -> NONE;
        };
        return granule != NONE
                ? granule
                : Expressions.getChildren(expression).stream()
                        .mapToLong(TimeGranules::findGranuleMicros)
                        .reduce(MINUTE, TimeGranules::intersectGranules);
    }

    public static boolean isTimestamp(DataType type) {
        return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }

    private static long findStepMicros(Call call) {
        List<Expression> arguments = call.arguments();
        if (call.function().equals("floor")
                && arguments.getFirst() instanceof Call quotient
                && quotient.function().equals("/")) {
            return isEpoch(quotient.arguments().getFirst())
                            && findConstant(quotient.arguments().getLast()) instanceof Double seconds
                            && seconds >= 1
                            && seconds == seconds.intValue()
                    ? getAlignment(seconds.intValue() * SECOND)
                    : NONE;
        }
        if (arguments.size() == 1) {
            return WHOLE_MINUTE_EXTRACTIONS.contains(call.function()) && isShiftedColumn(arguments.getFirst())
                    ? MINUTE
                    : NONE;
        }
        if (call.function().equals(NumericFunctions.FLOOR_OF_QUOTIENT)) {
            return isEpoch(arguments.getFirst())
                            && arguments.get(1).type().scale() == 0
                            && findConstant(arguments.get(1)) instanceof Long seconds
                            && seconds > 0
                    ? getAlignment(seconds % 60 * SECOND)
                    : NONE;
        }
        if (call.function().equals("to_char")) {
            return isShiftedColumn(arguments.getFirst())
                            && findConstant(arguments.get(1)) instanceof ByteString template
                    ? findTemplateMicros(template.toString().toUpperCase(Locale.ROOT))
                    : NONE;
        }
        if (!isShiftedColumn(arguments.get(1))) {
            return NONE;
        }
        Object first = findConstant(arguments.getFirst());
        DateField field = first instanceof ByteString name ? DateField.find(name.toString()) : null;
        boolean isWholeMinutes = field != null && !FRACTIONAL_FIELDS.contains(field);
        return switch (call.function()) {
            case "date_part" -> isWholeMinutes ? MINUTE : NONE;
            case "date_trunc" -> {
                if (arguments.size() > 2 && !isAlignedZone(arguments.get(2))) {
                    yield NONE;
                }
                yield isWholeMinutes ? MINUTE : field == DateField.SECOND ? SECOND : NONE;
            }
            case "date_bin", "time_bucket" -> {
                Object origin = arguments.size() > 2 ? findConstant(arguments.get(2)) : Long.valueOf(0);
                yield first instanceof Interval stride && origin instanceof Long micros
                        ? intersectGranules(getAlignment(stride.micros()), getAlignment(micros))
                        : NONE;
            }
            default -> NONE;
        };
    }

    private static boolean isEpoch(Expression expression) {
        return expression instanceof Call(String function, List<Expression> arguments, DataType _)
                && (function.equals(DateField.EPOCH.getExtractFunction())
                        || (function.equals("date_part")
                                && findConstant(arguments.getFirst()) instanceof ByteString name
                                && DateField.find(name.toString()) == DateField.EPOCH))
                && isShiftedColumn(arguments.getLast());
    }

    /** Literal text that looks like a pattern only makes the result shorter. */
    private static long findTemplateMicros(String template) {
        if (Stream.of("MS", "US", "FF").anyMatch(template::contains)) {
            return NONE;
        }
        return template.contains("SS") ? SECOND : MINUTE;
    }

    /** Returns whether {@code expression} is the column plus whole minutes, whose number is constant in each minute. */
    private static boolean isShiftedColumn(Expression expression) {
        return isTimestamp(expression.type())
                && switch (expression) {
                    case ColumnReference _ -> true;
                    case Cast cast ->
                        isShiftedColumn(cast.operand())
                                && cast.type().equals(DataType.of(cast.type().kind()));
                    case Call(String function, List<Expression> arguments, DataType _) ->
                        switch (function) {
                            case "timezone" ->
                                (isAlignedZone(arguments.getFirst()) || readsZoneColumn(expression))
                                        && isShiftedColumn(arguments.getLast());
                            case "+", "-" ->
                                findConstant(arguments.getLast()) instanceof Interval shift
                                        && isShortShift(shift)
                                        && isShiftedColumn(arguments.getFirst());
                            default -> false;
                        };
                    default -> false;
                };
    }

    /** A long shift could reach the years in which zones were not aligned. */
    private static boolean isShortShift(Interval shift) {
        return shift.months() == 0
                && shift.days() == 0
                && shift.micros() % MINUTE == 0
                && shift.micros() / Dates.MICROS_PER_DAY == 0;
    }

    private static boolean isAlignedZone(Expression name) {
        SqlTimeZone zone =
                findConstant(name) instanceof ByteString text ? SqlTimeZone.findInExpression(text.toString()) : null;
        return zone != null && zone.isAlignedToMinutes();
    }

    private static long getAlignment(long micros) {
        return micros % SECOND == 0 ? LongMath.gcd(Math.floorMod(micros, MINUTE), MINUTE) : NONE;
    }

    private static @Nullable Object findConstant(Expression expression) {
        return expression instanceof Expression.Constant constant
                ? constant.value().object()
                : null;
    }
}
