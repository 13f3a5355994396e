package com.sonmar.functions.evaluate;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds expressions of one timestamp column whose value is the same throughout each second, or each minute. */
final class TimeGranules {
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

    /** Returns the microseconds for which {@code expression}, which reads one column, is constant; 0 if it is not. */
    static long findGranuleMicros(Expression expression) {
        if (expression instanceof ColumnReference) {
            return NONE;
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
                        .min()
                        .orElse(MINUTE);
    }

    static boolean isTimestamp(DataType type) {
        return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }

    private static long findStepMicros(Call call) {
        List<Expression> arguments = call.arguments();
        if (arguments.size() == 1) {
            return WHOLE_MINUTE_EXTRACTIONS.contains(call.function()) && isShiftedColumn(arguments.getFirst())
                    ? MINUTE
                    : NONE;
        }
        if (call.function().equals(NumericFunctions.FLOOR_OF_QUOTIENT)) {
            return arguments.getFirst() instanceof Call epoch
                            && epoch.function().equals(DateField.EPOCH.getExtractFunction())
                            && isShiftedColumn(epoch.arguments().getFirst())
                            && arguments.get(1).type().scale() == 0
                            && findConstant(arguments.get(1)) instanceof Long seconds
                    ? getAlignment(seconds % 60 * SECOND)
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
                        ? Math.min(getAlignment(stride.micros()), getAlignment(micros))
                        : NONE;
            }
            default -> NONE;
        };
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
                                isAlignedZone(arguments.getFirst()) && isShiftedColumn(arguments.getLast());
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
        return micros % MINUTE == 0 ? MINUTE : micros % SECOND == 0 ? SECOND : NONE;
    }

    private static @Nullable Object findConstant(Expression expression) {
        return expression instanceof Expression.Constant constant
                ? constant.value().object()
                : null;
    }
}
