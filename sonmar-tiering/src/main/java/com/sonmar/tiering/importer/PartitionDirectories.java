package com.sonmar.tiering.importer;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Reads the values that Hive, Spark and DuckDB move out of a file and into {@code name=value} directory names. */
final class PartitionDirectories {
    private static final Set<String> NULL_TEXTS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

    private PartitionDirectories() {}

    /** Returns the value of {@code column} in the innermost directory of {@code file} that names it. */
    static Optional<Value> findValue(Path file, Column column) {
        String prefix = column.name() + "=";
        for (int index = file.getNameCount() - 2; index >= 0; index--) {
            String directory = file.getName(index).toString();
            if (directory.regionMatches(true, 0, prefix, 0, prefix.length())) {
                return Optional.of(parseValue(file, column, directory.substring(prefix.length())));
            }
        }
        return Optional.empty();
    }

    private static Value parseValue(Path file, Column column, String encodedText) {
        if (NULL_TEXTS.contains(encodedText)) {
            return Value.ofNull(column.type());
        }
        try {
            // These writers percent-encode a value, and a plus sign stands for itself.
            return new TextFormat("UTC")
                    .parse(column.type(), URLDecoder.decode(encodedText.replace("+", "%2B"), StandardCharsets.UTF_8));
        } catch (SonmarException | IllegalArgumentException e) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException(
                    "%s, column \"%s\": invalid value \"%s\" in a directory name: %s",
                    file, column.name(), encodedText, e.getMessage());
        }
    }
}
