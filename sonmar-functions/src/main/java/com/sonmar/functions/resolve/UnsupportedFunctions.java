package com.sonmar.functions.resolve;

import com.sonmar.common.type.DataType;
import com.sonmar.functions.scalar.ResourceLines;
import java.util.List;
import java.util.Set;

/** The functions and operators of PostgreSQL 15 that Sonmar lacks, listed as {@code name}, {@code name/argumentCount} or {@code name/firstArgumentType}. */
final class UnsupportedFunctions {
    private static final Set<String> ENTRIES =
            ResourceLines.read(UnsupportedFunctions.class, "unsupported-functions.txt");

    private UnsupportedFunctions() {}

    static boolean contains(String name, List<DataType> types) {
        return ENTRIES.contains(name)
                || ENTRIES.contains(name + "/" + types.size())
                || (!types.isEmpty()
                        && ENTRIES.contains(name + "/" + types.getFirst().kind().getSqlName()));
    }
}
