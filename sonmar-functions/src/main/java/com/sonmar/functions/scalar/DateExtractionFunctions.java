package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.DATE;
import static com.sonmar.common.type.DataType.DOUBLE;
import static com.sonmar.common.type.DataType.INTERVAL;
import static com.sonmar.common.type.DataType.NUMERIC;
import static com.sonmar.common.type.DataType.TEXT;
import static com.sonmar.common.type.DataType.TIME;
import static com.sonmar.common.type.DataType.TIMESTAMP;
import static com.sonmar.common.type.DataType.TIMESTAMPTZ;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** EXTRACT, with one function for each field so that its numeric result is held in longs, and {@code date_part}. */
final class DateExtractionFunctions {
    private DateExtractionFunctions() {}

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            Trait[] traits = DateArithmeticFunctions.getTraits(type);
            for (DateField field : DateField.values()) {
                registry.define(field.getExtractFunction())
                        .withParameters(type)
                        .withResult(getResultType(field, type))
                        .withTraits(traits)
                        .implement(site -> createKernel(field, type, site));
            }
            if (!type.equals(DATE)) {
                registry.define("date_part")
                        .withParameters(TEXT, type)
                        .withResult(DOUBLE)
                        .withTraits(traits)
                        .implement(site -> Kernels.specializeOn(
                                site, 0, unit -> createDatePartKernel(DateField.parse(unit.toString()), type, site)));
            }
        }
        registry.define("date_part")
                .withParameters(TEXT, DATE)
                .withResult(DOUBLE)
                .implement(site -> Kernels.specializeOn(site, 0, unit -> {
                    Kernel kernel = createDatePartKernel(DateField.parse(unit.toString()), TIMESTAMP, site);
                    return Kernels.chain(Kernels.mapLongs(1, day -> Dates.toTimestamp(day, 0)), kernel);
                }));
    }

    private static DataType getResultType(DateField field, DataType source) {
        return switch (field) {
            case EPOCH ->
                switch (source.kind()) {
                    case INTERVAL -> NUMERIC;
                    case DATE -> DataType.ofNumeric(15, 0);
                    case TIME -> DataType.ofNumeric(18, 6);
                    // The microseconds of a timestamp after the year 33,658 have 19 digits.
                    default -> DataType.ofNumeric(19, 6);
                };
            case SECOND -> DataType.ofNumeric(8, 6);
            case MILLISECOND -> DataType.ofNumeric(8, 3);
            default -> DataType.ofNumeric(10, 0);
        };
    }

    /** The kernel reads its last argument, and rounds at the same steps as PostgreSQL's floating-point code. */
    private static Kernel createDatePartKernel(DateField field, DataType type, CallSite site) {
        Kernel kernel;
        if (field == DateField.EPOCH) {
            kernel = type.equals(INTERVAL)
                    ? Kernels.mapRows(DOUBLE, row -> toSeconds(row.getInterval(0)))
                    : Kernels.withFallback(
                            (arguments, _) ->
                                    LongKernels.convertToDoubles((LongVector) arguments[arguments.length - 1], 6),
                            Kernels.mapLongsToDoubles(micros -> micros / 1e6));
        } else {
            double unit = Numerics.getPowerOfTen(getResultType(field, type).scale());
            kernel = Kernels.chain(createKernel(field, type, site), Kernels.mapLongsToDoubles(value -> {
                long fraction = value % Dates.MICROS_PER_SECOND;
                return (value - fraction) / unit + fraction / unit;
            }));
        }
        return (arguments, count) -> kernel.apply(new Vector[] {arguments[arguments.length - 1]}, count);
    }

    private static double toSeconds(Interval interval) {
        int years = interval.months() / 12;
        return interval.micros() / 1e6
                + 365.25 * 86_400 * years
                + 30.0 * 86_400 * (interval.months() % 12)
                + 86_400.0 * interval.days();
    }

    private static Kernel createKernel(DateField field, DataType type, CallSite site) {
        DataType resultType = getResultType(field, type);
        if (type.equals(INTERVAL)) {
            return Kernels.mapRows(resultType, row -> extractFromInterval(field, row.getInterval(0)));
        }
        if (field == DateField.EPOCH) {
            return switch (type.kind()) {
                case DATE -> Kernels.mapLongs(day -> day * 86_400);
                case TIME -> (arguments, _) -> arguments[0];
                default -> (arguments, _) -> ((LongVector) arguments[0]).toWideNumeric(resultType.scale());
            };
        }
        if (type.equals(DATE)) {
            return Kernels.mapLongs(
                    field == DateField.JULIAN ? day -> day - Dates.MIN_DAY : getDayOperator(field, type));
        }
        SqlTimeZone zone = DateArithmeticFunctions.getZone(site, type);
        boolean hasZone = type.equals(TIMESTAMPTZ);
        return Kernels.mapLongs(
                switch (field) {
                    case MICROSECOND, MILLISECOND, SECOND ->
                        value -> Math.floorMod(zone.toLocal(value), Dates.MICROS_PER_MINUTE);
                    case MINUTE ->
                        value -> Math.floorMod(zone.toLocal(value), Dates.MICROS_PER_HOUR) / Dates.MICROS_PER_MINUTE;
                    case HOUR ->
                        type.equals(TIME)
                                ? value -> value / Dates.MICROS_PER_HOUR
                                : value -> Dates.getMicrosOfDay(zone.toLocal(value)) / Dates.MICROS_PER_HOUR;
                    case TIMEZONE -> hasZone ? zone::getOffsetSeconds : getDayOperator(field, type);
                    case TIMEZONE_HOUR ->
                        hasZone ? value -> zone.getOffsetSeconds(value) / 3600 : getDayOperator(field, type);
                    case TIMEZONE_MINUTE ->
                        hasZone ? value -> zone.getOffsetSeconds(value) / 60 % 60 : getDayOperator(field, type);
                    default -> getDayOperator(field, type).compose(value -> Dates.getDay(zone.toLocal(value)));
                });
    }

    /** Returns the function from a day to {@code field}, or throws if {@code type} has no such field. */
    private static LongUnaryOperator getDayOperator(DateField field, DataType type) {
        if (type.equals(TIME)) {
            throw field.createUnsupportedError(type.kind());
        }
        return switch (field) {
            case DAY -> Dates::getDayOfMonth;
            case WEEK -> Dates::getIsoWeek;
            case MONTH -> Dates::getMonth;
            case QUARTER -> day -> (Dates.getMonth(day) + 2) / 3;
            case YEAR -> day -> skipZero(Dates.getYear(day));
            case ISOYEAR -> day -> skipZero(Dates.getIsoYear(day));
            case DECADE -> day -> Math.floorDiv(Dates.getYear(day), 10);
            case CENTURY -> day -> skipZero(Math.ceilDiv(Dates.getYear(day), 100));
            case MILLENNIUM -> day -> skipZero(Math.ceilDiv(Dates.getYear(day), 1000));
            case DOW -> Dates::getWeekday;
            case ISODOW -> day -> day - Dates.getFirstDayOfWeek(day) + 1;
            case DOY -> Dates::getDayOfYear;
            default -> throw field.createUnsupportedError(type.kind());
        };
    }

    /** There is no year, century or millennium 0. */
    private static long skipZero(long number) {
        return number > 0 ? number : number - 1;
    }

    private static Object extractFromInterval(DateField field, Interval interval) {
        long years = interval.months() / 12;
        long months = interval.months() % 12;
        if (field == DateField.EPOCH) {
            long quarterDays = years * 1461 + (months * 30 + interval.days()) * 4;
            return BigDecimal.valueOf(interval.micros(), 6).add(BigDecimal.valueOf(quarterDays * 21_600));
        }
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND -> interval.micros() % Dates.MICROS_PER_MINUTE;
            case MINUTE -> interval.micros() / Dates.MICROS_PER_MINUTE % 60;
            case HOUR -> interval.micros() / Dates.MICROS_PER_HOUR;
            case DAY -> (long) interval.days();
            case MONTH -> months;
            case QUARTER -> months / 3 + 1;
            case YEAR -> years;
            case DECADE -> years / 10;
            case CENTURY -> years / 100;
            case MILLENNIUM -> years / 1000;
            default -> throw field.createUnsupportedError(TypeKind.INTERVAL);
        };
    }
}
