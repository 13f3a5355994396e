package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTERVAL;
import static com.sonmar.common.type.DataType.TEXT;
import static com.sonmar.common.type.DataType.TIMESTAMP;
import static com.sonmar.common.type.DataType.TIMESTAMPTZ;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/** {@code date_trunc}, {@code date_bin} and TimescaleDB's {@code time_bucket}. */
final class DateTruncationFunctions {
    private static final long POSTGRES_EPOCH = Dates.toDay(2000, 1, 1) * Dates.MICROS_PER_DAY;

    private DateTruncationFunctions() {}

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
            registry.define("date_trunc")
                    .withParameters(TEXT, type)
                    .withResult(type)
                    .withTraits(DateArithmeticFunctions.getTraits(type))
                    .implement(site -> Kernels.specializeOn(
                            site, 0, unit -> truncate(unit, type, DateArithmeticFunctions.getZone(site, type))));
            // PostgreSQL rounds a half away from its epoch.
            registry.defineBoxed("round seconds", List.of(type, DataType.INTEGER), type, row -> {
                long unit = Numerics.getPowerOfTen(6 - Math.clamp(row.getLong(1), 0, 6));
                return Numerics.divideRounding(row.getLong(0) - POSTGRES_EPOCH, unit) * unit + POSTGRES_EPOCH;
            });
            registry.define("date_bin")
                    .withParameters(INTERVAL, type, type)
                    .withResult(type)
                    .implement(site -> Kernels.specializeOn(
                            site, 0, stride -> createOriginKernel(createBinOperator((Interval) stride))));
            registry.define("time_bucket")
                    .withParameters(INTERVAL, type, type)
                    .withResult(type)
                    .implement(site -> Kernels.specializeOn(
                            site, 0, width -> createOriginKernel(createBucketOperator((Interval) width))));
            registry.define("time_bucket")
                    .withParameters(INTERVAL, type)
                    .withResult(type)
                    .implement(site -> Kernels.specializeOn(site, 0, width -> {
                        LongBinaryOperator operator = createBucketOperator((Interval) width);
                        return Kernels.mapLongs(1, value -> operator.applyAsLong(value, Dates.BUCKET_ORIGIN));
                    }));
        }
        registry.defineBoxed(
                "date_trunc",
                List.of(TEXT, INTERVAL),
                INTERVAL,
                row -> truncateInterval(DateField.parse(row.getText(0)), row.getInterval(1)));
        registry.define("date_trunc")
                .withParameters(TEXT, TIMESTAMPTZ, TEXT)
                .withResult(TIMESTAMPTZ)
                .implement(site -> Kernels.specializeOn(
                        site,
                        2,
                        name -> Kernels.specializeOn(
                                site,
                                0,
                                unit -> truncate(unit, TIMESTAMPTZ, SqlTimeZone.ofExpression(name.toString())))));
    }

    private static Kernel truncate(Object unit, DataType type, SqlTimeZone zone) {
        DateField field = DateField.parse(unit.toString());
        // Units below a day keep the value's own offset; longer ones take the offset in effect at their start.
        return Kernels.mapLongs(
                1,
                switch (field) {
                    case MICROSECOND -> value -> value;
                    case MILLISECOND -> value -> value - Math.floorMod(value, 1000L);
                    case SECOND -> value -> value - Math.floorMod(value, Dates.MICROS_PER_SECOND);
                    case MINUTE -> value -> value - Math.floorMod(zone.toLocal(value), Dates.MICROS_PER_MINUTE);
                    case HOUR -> value -> value - Math.floorMod(zone.toLocal(value), Dates.MICROS_PER_HOUR);
                    case DAY -> truncateDays(zone, day -> day);
                    case WEEK -> truncateDays(zone, Dates::getFirstDayOfWeek);
                    case MONTH -> truncateMonths(zone, 1, 0);
                    case QUARTER -> truncateMonths(zone, 3, 0);
                    case YEAR -> truncateMonths(zone, 12, 0);
                    case DECADE -> truncateMonths(zone, 120, 0);
                    case CENTURY -> truncateMonths(zone, 1200, 1);
                    case MILLENNIUM -> truncateMonths(zone, 12_000, 1);
                    case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> throw field.createUnsupportedError(type.kind());
                    default ->
                        throw SqlState.INVALID_PARAMETER_VALUE.toException(
                                "unit \"%s\" not recognized for type %s", unit, type);
                });
    }

    private static Interval truncateInterval(DateField field, Interval value) {
        LongFunction<Interval> truncateTime =
                unit -> new Interval(value.months(), value.days(), value.micros() / unit * unit);
        return switch (field) {
            case MICROSECOND -> value;
            case MILLISECOND -> truncateTime.apply(1000);
            case SECOND -> truncateTime.apply(Dates.MICROS_PER_SECOND);
            case MINUTE -> truncateTime.apply(Dates.MICROS_PER_MINUTE);
            case HOUR -> truncateTime.apply(Dates.MICROS_PER_HOUR);
            case DAY -> new Interval(value.months(), value.days(), 0);
            case MONTH -> new Interval(value.months(), 0, 0);
            case QUARTER -> new Interval(value.months() / 3 * 3, 0, 0);
            case YEAR -> new Interval(value.months() / 12 * 12, 0, 0);
            default -> throw field.createUnsupportedError(INTERVAL.kind());
        };
    }

    private static LongUnaryOperator truncateDays(SqlTimeZone zone, LongUnaryOperator firstDay) {
        return value -> zone.toUtc(Dates.toTimestamp(firstDay.applyAsLong(Dates.getDay(zone.toLocal(value))), 0));
    }

    private static LongUnaryOperator truncateMonths(SqlTimeZone zone, int monthCount, int originYear) {
        return truncateDays(zone, day -> {
            long monthIndex = Dates.getMonthIndex(day);
            return Dates.getFirstDayOfMonth(monthIndex - Math.floorMod(monthIndex - 12L * originYear, monthCount));
        });
    }

    private static Kernel createOriginKernel(LongBinaryOperator operator) {
        Kernel kernel = Kernels.combineLongs(operator);
        return (arguments, count) -> kernel.apply(new Vector[] {arguments[1], arguments[2]}, count);
    }

    /** The operator takes a value and an origin. Buckets of months start on the first day of the origin's month. */
    private static LongBinaryOperator createBucketOperator(Interval width) {
        if (width.months() <= 0 || width.days() != 0 || width.micros() != 0) {
            return createBinOperator(width);
        }
        return (value, origin) -> {
            long month = Dates.getMonthIndex(Dates.getDay(value));
            long distance = month - Dates.getMonthIndex(Dates.getDay(origin));
            return Dates.toTimestamp(Dates.getFirstDayOfMonth(month - Math.floorMod(distance, width.months())), 0);
        };
    }

    private static LongBinaryOperator createBinOperator(Interval stride) {
        long micros = getStrideMicros(stride);
        return (value, origin) -> floorToStride(value, micros, origin);
    }

    private static long floorToStride(long value, long stride, long origin) {
        return Dates.addMicros(value, -Math.floorMod(value - Math.floorMod(origin, stride), stride));
    }

    private static long getStrideMicros(Interval stride) {
        if (stride.months() != 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "timestamps cannot be binned into intervals containing months or years");
        }
        long micros = Dates.toTimestamp(stride.days(), stride.micros());
        if (micros <= 0) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException("stride must be greater than zero");
        }
        return micros;
    }
}
