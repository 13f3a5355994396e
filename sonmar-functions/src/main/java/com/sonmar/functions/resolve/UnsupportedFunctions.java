package com.sonmar.functions.resolve;

import com.google.common.io.Resources;
import com.sonmar.common.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;

/** The functions and operators of PostgreSQL 15 that Sonmar lacks, listed as names or as {@code name/argumentCount}. */
final class UnsupportedFunctions {
    private static final Set<String> ENTRIES = readEntries();

    private UnsupportedFunctions() {}

    static boolean contains(String name, List<DataType> types) {
        return ENTRIES.contains(name)
                || ENTRIES.contains(name + "/" + types.size())
                || (!types.isEmpty()
                        && ENTRIES.contains(name + "/" + types.getFirst().kind().getSqlName()));
    }

    private static Set<String> readEntries() {
        try {
            return Set.copyOf(Resources.readLines(
                    Resources.getResource(UnsupportedFunctions.class, "unsupported-functions.txt"),
                    StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
