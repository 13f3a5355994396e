package com.sonmar.tiering.importer;

import com.sonmar.common.error.SqlState;
import com.sonmar.functions.time.Dates;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values that Spark and Hive write in the hybrid calendar, which is Julian before 1582-10-15, to the
 * proleptic Gregorian values with the same year, month, day and local time.
 */
final class LegacyCalendar {
    static final String SPARK_VERSION_KEY = "org.apache.spark.version";
    private static final String SPARK_DATE_TIME_KEY = "org.apache.spark.legacyDateTime";
    private static final String SPARK_INT96_KEY = "org.apache.spark.legacyINT96";
    static final String SPARK_TIME_ZONE_KEY = "org.apache.spark.timeZone";
    private static final String HIVE_PROLEPTIC_KEY = "writer.date.proleptic";
    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

    /** Before 1900, the two calendars also differ in their UTC offsets. */
    private static final long FIRST_COMMON_MICROS = LocalDate.of(1900, 1, 1).toEpochDay() * Dates.MICROS_PER_DAY;

    private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);

    private LegacyCalendar() {}

    /** Returns the conversion of the days or microseconds of {@code column}, in a file with the footer {@code properties}. */
    static LongUnaryOperator createConversion(SchemaElement column, Map<String, String> properties) {
        boolean hasLegacyDateTime = isSparkLegacy(properties, SPARK_DATE_TIME_KEY, "3.0.0");
        LogicalType logicalType = column.getLogicalType();
        SourceType.Kind kind = SourceType.fromSchema(column).kind();
        boolean isLegacy = switch (kind) {
            case DATE -> hasLegacyDateTime || "false".equals(properties.get(HIVE_PROLEPTIC_KEY));
            case TIMESTAMP ->
                hasLegacyDateTime
                        && (logicalType == null
                                || !logicalType.isSetTIMESTAMP()
                                || logicalType.getTIMESTAMP().isIsAdjustedToUTC());
            case INT96_TIMESTAMP -> isSparkLegacy(properties, SPARK_INT96_KEY, "3.1.0");
            default -> false;
        };
        if (!isLegacy) {
            return LongUnaryOperator.identity();
        }
        if (kind == SourceType.Kind.DATE) {
            return LegacyCalendar::convertDay;
        }
        SparkTimeZone zone = SparkTimeZone.findZone(
                        properties.getOrDefault(SPARK_TIME_ZONE_KEY, ""),
                        properties.getOrDefault(SPARK_VERSION_KEY, ""))
                .orElse(null);
        return micros -> convertMicros(micros, zone, properties);
    }

    /** Spark had only the hybrid calendar before {@code firstKeyVersion}, which introduced {@code key}. */
    private static boolean isSparkLegacy(Map<String, String> properties, String key, String firstKeyVersion) {
        return properties.containsKey(key)
                || properties.getOrDefault(SPARK_VERSION_KEY, firstKeyVersion).compareTo(firstKeyVersion) < 0;
    }

    private static long convertDay(long day) {
        return day >= FIRST_GREGORIAN_DAY
                ? day
                : convertLocalSecond(TimeUnit.DAYS.toSeconds(day)).toLocalDate().toEpochDay();
    }

    private static long convertMicros(long micros, @Nullable SparkTimeZone zone, Map<String, String> properties) {
        if (micros >= FIRST_COMMON_MICROS) {
            return micros;
        }
        long second = Math.floorDiv(micros, MICROS_PER_SECOND);
        if (zone == null || !(zone.prolepticOffsets().floorEntry(second) instanceof Map.Entry<Long, Integer> offset)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a time before 1900 in Spark's legacy calendar depends on the writer's UTC offset, which is unknown for %s=%s and %s=%s; rewrite the file with the rebase mode CORRECTED",
                    SPARK_TIME_ZONE_KEY,
                    properties.getOrDefault(SPARK_TIME_ZONE_KEY, "(missing)"),
                    SPARK_VERSION_KEY,
                    properties.getOrDefault(SPARK_VERSION_KEY, "(missing)"));
        }
        return (convertLocalSecond(second + zone.hybridOffset()).toEpochSecond(ZoneOffset.UTC) - offset.getValue())
                        * MICROS_PER_SECOND
                + Math.floorMod(micros, MICROS_PER_SECOND);
    }

    /** February 29 of a year that is a leap year only in the Julian calendar becomes March 1, as in Spark. */
    private static LocalDateTime convertLocalSecond(long localSecond) {
        Calendar hybrid = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC), Locale.ROOT);
        hybrid.setTimeInMillis(TimeUnit.SECONDS.toMillis(localSecond));
        int yearOfEra = hybrid.get(Calendar.YEAR);
        return LocalDate.of(
                        hybrid.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra,
                        hybrid.get(Calendar.MONTH) + 1,
                        1)
                .plusDays(hybrid.get(Calendar.DAY_OF_MONTH) - 1L)
                .atTime(hybrid.get(Calendar.HOUR_OF_DAY), hybrid.get(Calendar.MINUTE), hybrid.get(Calendar.SECOND));
    }
}
