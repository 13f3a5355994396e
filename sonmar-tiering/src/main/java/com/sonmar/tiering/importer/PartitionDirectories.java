package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.sonmar.archive.parquet.ParquetFooter;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads the values that Hive, Spark and DuckDB move out of a file and into {@code name=value} directory names. */
final class PartitionDirectories {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    /** DuckDB 1.4 writes this for both a null and the string. */
    private static final String AMBIGUOUS_NULL = "NULL";

    /** The writers that always write a null as {@link #HIVE_NULL}: Spark and Hive, Arrow, and DuckDB from 1.5.1. */
    private static final Pattern HIVE_NULL_WRITER =
            Pattern.compile("parquet-mr|parquet-cpp|DuckDB version v(?!0\\.|1\\.[0-4]\\.|1\\.5\\.0)");

    /** The JVM puts it in a file name for a byte that is not UTF-8. */
    private static final char REPLACEMENT_CHARACTER = 0xfffd;

    private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");
    private static final Set<TypeKind> STRING_KINDS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BYTEA);

    private PartitionDirectories() {}

    /** Returns the still encoded value of each {@code name=value} directory of {@code file}, by name and innermost first. */
    static SequencedMap<String, String> listDirectories(Path file) {
        SequencedMap<String, String> textsByName = new LinkedHashMap<>();
        for (int index = file.getNameCount() - 2; index >= 0; index--) {
            List<String> parts =
                    Splitter.on('=').limit(2).splitToList(file.getName(index).toString());
            if (parts.size() == 2) {
                textsByName.putIfAbsent(parts.getFirst(), parts.getLast());
            }
        }
        return textsByName;
    }

    /** Returns the name of the innermost directory of {@code file} that names a column. */
    static Optional<String> findName(Path file, Predicate<String> isColumnName) {
        // Arrow percent-encodes only the value; Spark and DuckDB also the name.
        return listDirectories(file).keySet().stream()
                .filter(name -> isColumnName.test(name) || isColumnName.test(decodeText(name)))
                .findFirst();
    }

    static String decodeText(String encodedText) {
        return new String(decodeBytes(encodedText), StandardCharsets.UTF_8);
    }

    /**
     * Returns the value of {@code column} in the directory of {@code file} that has {@code name}.
     */
    static Value parseValue(Path file, ParquetFooter footer, Column column, String name) {
        String createdBy = footer.createdBy();
        String encodedText = requireNonNull(listDirectories(file).get(name));
        boolean isAmbiguousNull = encodedText.equals(AMBIGUOUS_NULL);
        if (encodedText.equals(HIVE_NULL)
                || (isAmbiguousNull && !STRING_KINDS.contains(column.type().kind()))) {
            return Value.ofNull(column.type());
        }
        if (isAmbiguousNull && !HIVE_NULL_WRITER.matcher(createdBy).lookingAt()) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "%s, column \"%s\": value \"NULL\" in a directory name is ambiguous for the writer \"%s\"; rename it to %s for a null, or to %%4EULL for the string",
                    file, column.name(), createdBy, HIVE_NULL);
        }
        try {
            byte[] text = decodeBytes(encodedText);
            VectorBuilder builder = new VectorBuilder(column.type(), 1);
            new TextFormat("UTC").parse(column.type(), text, 0, text.length, builder);
            Value value = new Value(column.type(), builder.build().getObject(0));
            if (encodedText.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.toException("it is not UTF-8");
            }
            if (!ParsedValues.isLossless(text, value)) {
                throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.toException(
                        "it cannot be converted to %s without loss", column.type());
            }
            ParsedValues.refuseAmbiguousText(column.type(), text);
            if (column.type().kind() == TypeKind.TIMESTAMPTZ) {
                checkSparkTimeZone(footer, decodeText(encodedText), value);
            }
            return value;
        } catch (SonmarException | NumberFormatException e) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "%s, column \"%s\": invalid value \"%s\" in a directory name: %s",
                    file, column.name(), encodedText, e.getMessage());
        }
    }

    /** Spark writes a time in its session's zone, without an offset. Its footer names that zone only in the legacy calendar. */
    private static void checkSparkTimeZone(ParquetFooter footer, String text, Value value) {
        String zone = footer.properties().get(LegacyCalendar.SPARK_TIME_ZONE_KEY);
        boolean isSparkFile = zone != null || footer.properties().containsKey(LegacyCalendar.SPARK_VERSION_KEY);
        // Any zone other than UTC shows whether the text has an offset.
        TextFormat format = new TextFormat(zone == null ? "Asia/Tokyo" : zone);
        if (isSparkFile && text.contains(":") && !value.equals(format.parse(value.type(), text))) {
            throw SqlState.INVALID_DATETIME_FORMAT.toException(
                    "Spark wrote it in time zone %s; add its UTC offset to the name, such as +00, or use a timestamp column",
                    zone == null ? "spark.sql.session.timeZone, which the file does not record" : zone);
        }
    }

    /** Unlike in a URL's query, a plus sign and a percent sign without two hexadecimal digits stand for themselves. */
    private static byte[] decodeBytes(String encodedText) {
        return Bytes.concat(Arrays.stream(PERCENT_ESCAPES.splitWithDelimiters(encodedText, 0))
                .map(part -> PERCENT_ESCAPES.matcher(part).matches()
                        ? HexFormat.of().withPrefix("%").parseHex(part)
                        : part.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new));
    }
}
