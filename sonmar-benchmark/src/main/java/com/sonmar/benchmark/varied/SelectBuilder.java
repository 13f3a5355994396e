package com.sonmar.benchmark.varied;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The clauses of one {@code SELECT} from a fact table {@code f}. Its columns are {@code key1}, ..., {@code value1}, ... */
final class SelectBuilder {
    private final boolean usesOrdinals;
    private final String source;
    private final Set<String> joins = new LinkedHashSet<>();
    private final List<String> conditions = new ArrayList<>();
    private final Set<String> keys = new LinkedHashSet<>();
    private final Set<String> values = new LinkedHashSet<>();

    SelectBuilder(String source, boolean usesOrdinals) {
        this.source = source;
        this.usesOrdinals = usesOrdinals;
    }

    void addJoin(String join) {
        joins.add("\n" + join);
    }

    void addCondition(String condition) {
        conditions.add(condition);
    }

    void addKey(String key) {
        keys.add(key);
    }

    void addValue(String value) {
        values.add(value);
    }

    /** Returns the grouping keys as {@code GROUP BY} and {@code ORDER BY} refer to them. */
    String writeKeyList() {
        return usesOrdinals
                ? IntStream.rangeClosed(1, keys.size())
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(", "))
                : String.join(", ", keys);
    }

    String writeSelect(String... timeConditions) {
        return "SELECT "
                + Stream.concat(labelColumns(keys, "key"), labelColumns(values, "value"))
                        .collect(Collectors.joining(", "))
                + "\nFROM " + source + " f" + String.join("", joins)
                + Stream.concat(Stream.of(timeConditions), conditions.stream())
                        .collect(Collectors.joining(" AND ", "\nWHERE ", ""))
                + (keys.isEmpty() ? "" : "\nGROUP BY " + writeKeyList());
    }

    /** Is like {@link #writeSelect}, with the rows ordered by their keys. */
    String writeOrderedSelect(String... timeConditions) {
        return writeSelect(timeConditions) + (keys.isEmpty() ? "" : "\nORDER BY " + writeKeyList());
    }

    private static Stream<String> labelColumns(Set<String> expressions, String prefix) {
        List<String> list = List.copyOf(expressions);
        return IntStream.range(0, list.size()).mapToObj(index -> list.get(index) + " AS " + prefix + (index + 1));
    }
}
