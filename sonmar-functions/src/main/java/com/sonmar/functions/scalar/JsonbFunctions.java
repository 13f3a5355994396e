package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.TEXT;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.format.JsonbMemory;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that test or describe a JSON value. */
final class JsonbFunctions {
    private JsonbFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.define("@>")
                .withParameters(JSONB, JSONB)
                .withResult(BOOLEAN)
                .implementBoxed(row -> containsAtRoot(readTree(row, 0), readTree(row, 1)));
        registry.define("<@")
                .withParameters(JSONB, JSONB)
                .withResult(BOOLEAN)
                .implementBoxed(row -> containsAtRoot(readTree(row, 1), readTree(row, 0)));
        registry.defineBoxed(
                "?", List.of(JSONB, TEXT), BOOLEAN, row -> getKeys(row).contains(row.getText(1)));
        List<DataType> keyListParameters = List.of(JSONB, DataType.ofArray(TEXT));
        registry.defineBoxed(
                "?|", keyListParameters, BOOLEAN, row -> !Collections.disjoint(getKeys(row), row.getNonNullTexts(1)));
        registry.defineBoxed("?&", keyListParameters, BOOLEAN, row -> hasAllKeys(getKeys(row), row.getNonNullTexts(1)));
        for (DataType type : List.of(DataType.JSON, JSONB)) {
            registry.defineBoxed(type + "_typeof", List.of(type), TEXT, row -> Jsonb.getTypeName(readTree(row, 0)));
            registry.defineBoxed(type + "_array_length", List.of(type), INTEGER, row -> {
                Object tree = readTree(row, 0);
                if (tree instanceof List<?> elements) {
                    return elements.size();
                }
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot get array length of a JSON %s", Jsonb.getTypeName(tree));
            });
        }
    }

    /** Returns the keys or elements of the first argument. */
    private static Collection<?> getKeys(Row row) {
        Object tree = readTree(row, 0);
        return tree instanceof Map<?, ?> members ? members.keySet() : toElements(tree);
    }

    private static boolean hasAllKeys(Collection<?> candidates, Set<String> keys) {
        return candidates instanceof Set<?>
                ? candidates.containsAll(keys)
                : candidates.stream().filter(keys::contains).distinct().count() == keys.size();
    }

    /** The tree may be used until {@code row} moves. */
    static Object readTree(Row row, int argument) {
        JsonbMemory memory = row.reserveJsonText(argument, argument + 1);
        return Jsonb.parse(row.getText(argument), memory);
    }

    /** PostgreSQL stores a top-level scalar as an array of one element, and some operators treat it as one. */
    static List<?> toElements(Object tree) {
        return tree instanceof List<?> elements ? elements : List.of(tree);
    }

    private static boolean containsAtRoot(Object container, Object part) {
        return contains(
                container, container instanceof List<?> && !(part instanceof Map<?, ?>) ? toElements(part) : part);
    }

    private static boolean contains(@Nullable Object container, @Nullable Object part) {
        // The comparison of two arrays can be quadratic, and other queries may wait for the memory of their trees.
        Futures.checkInterrupted();
        return switch (part) {
            case Map<?, ?> members ->
                container instanceof Map<?, ?> all
                        && members.entrySet().stream()
                                .allMatch(member -> contains(all.get(member.getKey()), member.getValue()));
            case List<?> elements -> container instanceof List<?> all && containsElements(all, elements);
            case null, default -> Jsonb.areEqual(requireNonNull(part), container);
        };
    }

    private static boolean containsElements(List<?> container, List<?> parts) {
        JsonbArrayIndex index = Math.min(container.size(), parts.size()) >= JsonbArrayIndex.MIN_ELEMENT_COUNT
                ? new JsonbArrayIndex(container)
                : null;
        return parts.stream()
                .allMatch(part -> (index == null ? container.stream() : index.findCandidates(part))
                        .anyMatch(candidate -> contains(candidate, part)));
    }
}
