package com.sonmar.sql.binder;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.ArrayList;
import java.util.List;

/** Binds the forms of TimescaleDB's {@code time_bucket} that have a time zone or an offset as conversions around the plain form. */
record TimeBucketBinder(Coercions coercions) {
    static final String NAME = "time_bucket";

    /** The forms are {@code (width, time [, origin | offset])} and {@code (width, time, zone [, origin [, offset]])}. */
    Expression bindCall(List<Expression> arguments) {
        if (arguments.size() < 3 || arguments.size() > 5) {
            return coercions.createCall(NAME, arguments);
        }
        Expression third = arguments.get(2);
        if (arguments.size() == 3 && !isTimeZone(third)) {
            return third.type().kind() == TypeKind.INTERVAL
                    ? createShiftedBucket(arguments.subList(0, 2), third)
                    : coercions.createCall(NAME, arguments);
        }
        Expression zone = coercions.coerce(third, DataType.TEXT, CastContext.IMPLICIT);
        List<Expression> local = new ArrayList<>(List.of(arguments.getFirst(), toLocalTime(arguments.get(1), zone)));
        if (isGiven(arguments, 3)) {
            local.add(toLocalTime(arguments.get(3), zone));
        }
        Expression start = isGiven(arguments, 4)
                ? createShiftedBucket(
                        local, coercions.coerce(arguments.get(4), DataType.INTERVAL, CastContext.IMPLICIT))
                : coercions.createCall(NAME, local);
        return coercions.createCall("timezone", List.of(zone, start));
    }

    private Expression createShiftedBucket(List<Expression> arguments, Expression offset) {
        List<Expression> shifted = new ArrayList<>(arguments);
        shifted.set(1, coercions.createCall("-", List.of(arguments.get(1), offset)));
        return coercions.createCall("+", List.of(coercions.createCall(NAME, shifted), offset));
    }

    private Expression toLocalTime(Expression time, Expression zone) {
        return coercions.createCall(
                "timezone", List.of(zone, coercions.coerce(time, DataType.TIMESTAMPTZ, CastContext.IMPLICIT)));
    }

    /** An untyped literal that names no zone is an origin, and so is an untyped parameter. */
    private static boolean isTimeZone(Expression argument) {
        return switch (argument.type().kind()) {
            case TEXT, VARCHAR -> true;
            case UNKNOWN ->
                argument instanceof Expression.Constant(Value value)
                        && value.object() instanceof ByteString text
                        && (text.toString().matches("[A-Za-z]+/.*")
                                || SqlTimeZone.findInExpression(text.toString()) != null);
            default -> false;
        };
    }

    private static boolean isGiven(List<Expression> arguments, int index) {
        return index < arguments.size()
                && !(arguments.get(index) instanceof Expression.Constant(Value value) && value.object() == null);
    }
}
