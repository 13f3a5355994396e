package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.DATE;
import static com.sonmar.common.type.DataType.DOUBLE;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.INTERVAL;
import static com.sonmar.common.type.DataType.TEXT;
import static com.sonmar.common.type.DataType.TIME;
import static com.sonmar.common.type.DataType.TIMESTAMP;
import static com.sonmar.common.type.DataType.TIMESTAMPTZ;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.time.DateTimeParser;
import com.sonmar.functions.time.DateTimeText;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.Intervals;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The operators and constructors of dates, times and intervals, and conversions between time zones. */
final class DateArithmeticFunctions {
    private DateArithmeticFunctions() {}

    static void register(FunctionRegistry registry) {
        Map.<String, UnaryOperator<Interval>>of(
                        "justify_hours",
                        Intervals::justifyHours,
                        "justify_days",
                        Intervals::justifyDays,
                        "justify_interval",
                        Intervals::justifyInterval)
                .forEach((name, function) -> registry.defineBoxed(
                        name, List.of(INTERVAL), INTERVAL, row -> function.apply(row.getInterval(0))));
        for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            // Input of an infinite value is refused.
            registry.defineBoxed("isfinite", List.of(type), DataType.BOOLEAN, _ -> true);
        }
        for (DataType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ)) {
            DataType result = type.equals(DATE) ? TIMESTAMP : type;
            defineCommutative(
                    registry, "+", List.of(type, INTERVAL), result, site -> addIntervals(type, getZone(site, type), 1));
            registry.define("-")
                    .withParameters(type, INTERVAL)
                    .withResult(result)
                    .withTraits(getTraits(type))
                    .implement(site -> addIntervals(type, getZone(site, type), -1));
        }
        for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
            registry.define("-")
                    .withParameters(type, type)
                    .withResult(INTERVAL)
                    .implementBoxed(row -> Intervals.subtractTimestamps(row.getLong(0), row.getLong(1)));
            registry.define("age")
                    .withParameters(type, type)
                    .withResult(INTERVAL)
                    .withTraits(getTraits(type))
                    .implement(site -> {
                        SqlTimeZone zone = getZone(site, type);
                        return Kernels.mapRows(
                                INTERVAL, row -> Intervals.computeAge(row.getLong(0), row.getLong(1), zone));
                    });
            registry.define("age")
                    .withParameters(type)
                    .withResult(INTERVAL)
                    .withTraits(Trait.USES_CUT, Trait.USES_TIME_ZONE)
                    .implement(site -> {
                        SqlTimeZone zone = getZone(site, type);
                        long midnight = zone.toUtc(Dates.toTimestamp(
                                Dates.getDay(site.getTimeZone()
                                        .toLocal(site.context().nowMicros())),
                                0));
                        return Kernels.mapRows(INTERVAL, row -> Intervals.computeAge(midnight, row.getLong(0), zone));
                    });
            registry.define("timezone")
                    .withParameters(TEXT, type)
                    .withResult(type.equals(TIMESTAMP) ? TIMESTAMPTZ : TIMESTAMP)
                    .implement(site -> Kernels.specializeOn(
                            site, 0, name -> convertZone(type, SqlTimeZone.ofExpression(name.toString()))));
            registry.define("timezone")
                    .withParameters(INTERVAL, type)
                    .withResult(type.equals(TIMESTAMP) ? TIMESTAMPTZ : TIMESTAMP)
                    .implement(site ->
                            Kernels.specializeOn(site, 0, offset -> convertZone(type, toZone((Interval) offset))));
        }
        defineCommutative(
                registry,
                "+",
                List.of(DATE, INTEGER),
                DATE,
                _ -> Kernels.combineLongs((day, count) -> Dates.checkDate(day + count)));
        defineCommutative(registry, "+", List.of(DATE, TIME), TIMESTAMP, _ -> Kernels.combineLongs(Dates::toTimestamp));
        registry.define("-")
                .withParameters(DATE, INTEGER)
                .withResult(DATE)
                .implement(_ -> Kernels.combineLongs((day, count) -> Dates.checkDate(day - count)));
        registry.define("-")
                .withParameters(DATE, DATE)
                .withResult(INTEGER)
                .withTraits(Trait.NEVER_FAILS)
                .implement(_ -> Kernels.combineLongs((left, right) -> left - right));
        registry.define("-")
                .withParameters(TIME, TIME)
                .withResult(INTERVAL)
                .implementBoxed(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
        registerIntervalOperators(registry);
        registerConstructors(registry);
    }

    /** Returns the zone whose calendar applies to values of {@code type}. */
    static SqlTimeZone getZone(CallSite site, DataType type) {
        return type.equals(TIMESTAMPTZ) ? site.getTimeZone() : SqlTimeZone.UTC;
    }

    static Trait[] getTraits(DataType type) {
        return type.equals(TIMESTAMPTZ) ? new Trait[] {Trait.USES_TIME_ZONE} : new Trait[0];
    }

    private static void registerIntervalOperators(FunctionRegistry registry) {
        registry.define("+")
                .withParameters(INTERVAL, INTERVAL)
                .withResult(INTERVAL)
                .implementBoxed(row -> Intervals.add(row.getInterval(0), row.getInterval(1), 1));
        registry.define("-")
                .withParameters(INTERVAL, INTERVAL)
                .withResult(INTERVAL)
                .implementBoxed(row -> Intervals.add(row.getInterval(0), row.getInterval(1), -1));
        registry.define("-")
                .withParameters(INTERVAL)
                .withResult(INTERVAL)
                .implementBoxed(row -> Intervals.negate(row.getInterval(0)));
        defineCommutative(
                registry,
                "*",
                List.of(INTERVAL, DOUBLE),
                INTERVAL,
                _ -> Kernels.mapRows(
                        INTERVAL, row -> Intervals.scale(row.getInterval(0), field -> field * row.getDouble(1))));
        registry.define("/")
                .withParameters(INTERVAL, DOUBLE)
                .withResult(INTERVAL)
                .implementBoxed(row -> {
                    if (row.getDouble(1) == 0) {
                        throw Numerics.createDivisionByZeroError();
                    }
                    return Intervals.scale(row.getInterval(0), field -> field / row.getDouble(1));
                });
    }

    private static void registerConstructors(FunctionRegistry registry) {
        registry.define("make_date")
                .withParameters(INTEGER, INTEGER, INTEGER)
                .withResult(DATE)
                .implementBoxed(DateArithmeticFunctions::makeDate);
        registry.define("make_time")
                .withParameters(INTEGER, INTEGER, DOUBLE)
                .withResult(TIME)
                .implementBoxed(row -> makeTime(row, 0));
        registry.define("make_timestamp")
                .withParameters(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
                .withResult(TIMESTAMP)
                .implementBoxed(DateArithmeticFunctions::makeTimestamp);
        registry.define("make_timestamptz")
                .withParameters(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
                .withResult(TIMESTAMPTZ)
                .withTraits(Trait.USES_TIME_ZONE)
                .implement(site -> Kernels.chain(
                        Kernels.mapRows(TIMESTAMP, DateArithmeticFunctions::makeTimestamp),
                        Kernels.mapLongs(site.getTimeZone()::toUtc)));
        // A numeric zone counts eastwards here, as it does in timestamp input.
        registry.define("make_timestamptz")
                .withParameters(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, TEXT)
                .withResult(TIMESTAMPTZ)
                .implementBoxed(row -> row.getText(6).matches("[+-].*")
                        ? makeTimestamp(row)
                                + DateTimeParser.parse(
                                        TypeKind.TIMESTAMPTZ,
                                        "1970-01-01 00:00" + row.getText(6),
                                        SqlTimeZone.UTC,
                                        OptionalLong.empty())
                        : SqlTimeZone.ofExpression(row.getText(6)).toUtc(makeTimestamp(row)));
        List<DataType> fieldTypes = List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE);
        for (int count = 0; count <= fieldTypes.size(); count++) {
            registry.define("make_interval")
                    .withParameters(fieldTypes.subList(0, count).toArray(DataType[]::new))
                    .withResult(INTERVAL)
                    .implementBoxed(DateArithmeticFunctions::makeInterval);
        }
        // PostgreSQL rounds after moving to its own epoch, 2000-01-01.
        long epochSeconds = Dates.toDay(2000, 1, 1) * 86_400;
        registry.define("to_timestamp")
                .withParameters(DOUBLE)
                .withResult(TIMESTAMPTZ)
                .implement(_ -> Kernels.mapDoublesToLongs(seconds -> {
                    if (Double.isNaN(seconds)) {
                        throw Dates.createTimestampRangeError();
                    }
                    return Dates.addMicros(epochSeconds * Dates.MICROS_PER_SECOND, (long)
                            Math.rint((seconds - epochSeconds) * Dates.MICROS_PER_SECOND));
                }));
    }

    private static void defineCommutative(
            FunctionRegistry registry,
            String symbol,
            List<DataType> types,
            DataType result,
            Function<CallSite, Kernel> factory) {
        registry.define(symbol)
                .withParameters(types.get(0), types.get(1))
                .withResult(result)
                .withTraits(getTraits(result))
                .implement(factory);
        registry.define(symbol)
                .withParameters(types.get(1), types.get(0))
                .withResult(result)
                .withTraits(getTraits(result))
                .implement(factory.andThen(Kernels::swapArguments));
    }

    private static Kernel addIntervals(DataType type, SqlTimeZone zone, int sign) {
        return (arguments, count) -> {
            boolean[] nulls = Kernels.combineNulls(arguments, count);
            long[] values = Kernels.getLongs(arguments[0]);
            long[] results = new long[count];
            Object previous = null;
            Interval interval = new Interval(0, 0, 0);
            for (int i = 0; i < count; i++) {
                if (nulls != null && nulls[i]) {
                    continue;
                }
                Interval current = (Interval) ((ObjectVector) arguments[1]).values()[i];
                if (current != previous) {
                    previous = current;
                    interval = sign < 0 ? Intervals.negate(current) : current;
                }
                results[i] = type.kind() == TypeKind.TIME
                        ? Dates.getMicrosOfDay(values[i] + interval.getMicrosOfDay())
                        : Dates.addInterval(
                                type.kind() == TypeKind.DATE ? Dates.toTimestamp(values[i], 0) : values[i],
                                interval,
                                zone);
            }
            return new LongVector(results, nulls, count);
        };
    }

    private static Kernel convertZone(DataType source, SqlTimeZone zone) {
        return Kernels.mapLongs(1, source.equals(TIMESTAMP) ? zone::toUtc : zone::toLocal);
    }

    private static SqlTimeZone toZone(Interval offset) {
        if (offset.months() != 0 || offset.days() != 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "interval time zone \"%s\" must not include months or days", DateTimeText.format(offset));
        }
        return SqlTimeZone.ofFixedOffset(
                DateTimeText.format(offset), Math.clamp(offset.micros() / Dates.MICROS_PER_SECOND, -86_400, 86_400));
    }

    private static long makeDate(Row row) {
        long year = row.getLong(0) < 0 ? row.getLong(0) + 1 : row.getLong(0);
        if (row.getLong(0) == 0 || !Dates.isValidDate(year, row.getInt(1), row.getInt(2))) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException(
                    "date field value out of range: %d-%02d-%02d", row.getInt(0), row.getInt(1), row.getInt(2));
        }
        return Dates.checkDate(Dates.toDay(year, row.getInt(1), row.getInt(2)));
    }

    private static long makeTime(Row row, int firstIndex) {
        long hour = row.getLong(firstIndex);
        long minute = row.getLong(firstIndex + 1);
        double second = row.getDouble(firstIndex + 2);
        long micros =
                (hour * 60 + minute) * Dates.MICROS_PER_MINUTE + (long) Math.rint(second * Dates.MICROS_PER_SECOND);
        if (hour < 0 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60) || micros > Dates.MICROS_PER_DAY) {
            throw SqlState.DATETIME_FIELD_OVERFLOW.toException(
                    "time field value out of range: %d:%02d:%s", hour, minute, second);
        }
        return micros;
    }

    private static long makeTimestamp(Row row) {
        return Dates.toTimestamp(makeDate(row), makeTime(row, 3));
    }

    private static Interval makeInterval(Row row) {
        long[] fields = IntStream.range(0, 6)
                .mapToLong(i -> i < row.getArgumentCount() ? row.getLong(i) : 0)
                .toArray();
        Interval whole = Intervals.create(
                fields[0] * 12 + fields[1],
                fields[2] * 7 + fields[3],
                (fields[4] * 60 + fields[5]) * Dates.MICROS_PER_MINUTE);
        double seconds = row.getArgumentCount() > fields.length ? row.getDouble(fields.length) : 0;
        return Intervals.add(
                whole, Intervals.scale(new Interval(0, 0, Dates.MICROS_PER_SECOND), field -> field * seconds), 1);
    }
}
