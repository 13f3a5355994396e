package com.sonmar.tiering.importer;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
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
import java.util.List;
import java.util.Optional;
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

    private static final Pattern PERCENT_ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})+");
    private static final Set<TypeKind> STRING_KINDS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BYTEA);

    private PartitionDirectories() {}

    /**
     * Returns the value of {@code column} in the innermost directory of {@code file} that names it.
     *
     * @param createdBy the writer that the file's footer names
     */
    static Optional<Value> findValue(Path file, String createdBy, Column column, Predicate<String> isColumnName) {
        for (int index = file.getNameCount() - 2; index >= 0; index--) {
            List<String> parts =
                    Splitter.on('=').limit(2).splitToList(file.getName(index).toString());
            String name = parts.getFirst();
            // Arrow percent-encodes only the value; Spark and DuckDB also the name.
            if (parts.size() == 2
                    && (isColumnName.test(name)
                            || isColumnName.test(new String(decodeBytes(name), StandardCharsets.UTF_8)))) {
                return Optional.of(parseValue(file, createdBy, column, parts.getLast()));
            }
        }
        return Optional.empty();
    }

    private static Value parseValue(Path file, String createdBy, Column column, String encodedText) {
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
            return new Value(column.type(), builder.build().getObject(0));
        } catch (SonmarException e) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "%s, column \"%s\": invalid value \"%s\" in a directory name: %s",
                    file, column.name(), encodedText, e.getMessage());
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
