package com.sonmar.tiering.importer;

import com.google.common.base.Strings;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.time.Dates;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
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
    private static final String SPARK_VERSION_KEY = "org.apache.spark.version";
    private static final String SPARK_DATE_TIME_KEY = "org.apache.spark.legacyDateTime";
    private static final String SPARK_INT96_KEY = "org.apache.spark.legacyINT96";
    private static final String SPARK_TIME_ZONE_KEY = "org.apache.spark.timeZone";
    private static final String HIVE_PROLEPTIC_KEY = "writer.date.proleptic";
    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

    /** Before 1900, {@link TimeZone} and {@link ZoneId} also differ in their offsets. */
    private static final long FIRST_COMMON_MICROS = LocalDate.of(1900, 1, 1).toEpochDay() * Dates.MICROS_PER_DAY;

    private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);

    private LegacyCalendar() {}

    /** Returns the conversion of the days or microseconds of {@code column}, in a file with the footer {@code properties}. */
    static LongUnaryOperator createConversion(SchemaElement column, Map<String, String> properties) {
        boolean hasLegacyDateTime = isSparkLegacy(properties, SPARK_DATE_TIME_KEY, "3.0.0");
        LogicalType logicalType = column.getLogicalType();
        String zoneName = properties.get(SPARK_TIME_ZONE_KEY);
        SourceType.Kind kind = SourceType.fromSchema(column).kind();
        boolean isLegacy = switch (kind) {
            case DATE -> hasLegacyDateTime || "false".equals(properties.get(HIVE_PROLEPTIC_KEY));
            case TIMESTAMP ->
                hasLegacyDateTime
                        && (logicalType == null || logicalType.getTIMESTAMP().isIsAdjustedToUTC());
            case INT96_TIMESTAMP -> isSparkLegacy(properties, SPARK_INT96_KEY, "3.1.0");
            default -> false;
        };
        if (!isLegacy) {
            return LongUnaryOperator.identity();
        }
        return kind == SourceType.Kind.DATE ? LegacyCalendar::convertDay : micros -> convertMicros(micros, zoneName);
    }

    /** Spark had only the hybrid calendar before {@code firstKeyVersion}, which introduced {@code key}. */
    private static boolean isSparkLegacy(Map<String, String> properties, String key, String firstKeyVersion) {
        return properties.containsKey(key)
                || properties.getOrDefault(SPARK_VERSION_KEY, firstKeyVersion).compareTo(firstKeyVersion) < 0;
    }

    private static long convertDay(long day) {
        return day >= FIRST_GREGORIAN_DAY
                ? day
                : convertSecond(TimeUnit.DAYS.toSeconds(day), ZoneOffset.UTC)
                        .toLocalDate()
                        .toEpochDay();
    }

    private static long convertMicros(long micros, @Nullable String zoneName) {
        if (micros >= FIRST_COMMON_MICROS) {
            return micros;
        }
        return convertSecond(Math.floorDiv(micros, MICROS_PER_SECOND), parseZone(zoneName))
                                .toEpochSecond()
                        * MICROS_PER_SECOND
                + Math.floorMod(micros, MICROS_PER_SECOND);
    }

    private static ZoneId parseZone(@Nullable String zoneName) {
        try {
            return ZoneId.of(Strings.nullToEmpty(zoneName), ZoneId.SHORT_IDS);
        } catch (DateTimeException e) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a time before 1900 in Spark's legacy calendar depends on the writer's time zone, but the footer key %s is %s; rewrite the file with Spark 3.3 or later",
                    SPARK_TIME_ZONE_KEY, zoneName == null ? "missing" : "the unknown zone \"" + zoneName + "\"");
        }
    }

    /** February 29 of a year that is a leap year only in the Julian calendar becomes March 1, as in Spark. */
    private static ZonedDateTime convertSecond(long epochSecond, ZoneId zone) {
        Calendar hybrid = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
        hybrid.setTimeInMillis(TimeUnit.SECONDS.toMillis(epochSecond));
        int yearOfEra = hybrid.get(Calendar.YEAR);
        return LocalDate.of(
                        hybrid.get(Calendar.ERA) == GregorianCalendar.AD ? yearOfEra : 1 - yearOfEra,
                        hybrid.get(Calendar.MONTH) + 1,
                        1)
                .plusDays(hybrid.get(Calendar.DAY_OF_MONTH) - 1L)
                .atTime(hybrid.get(Calendar.HOUR_OF_DAY), hybrid.get(Calendar.MINUTE), hybrid.get(Calendar.SECOND))
                .atZone(zone)
                .withLaterOffsetAtOverlap();
    }
}
