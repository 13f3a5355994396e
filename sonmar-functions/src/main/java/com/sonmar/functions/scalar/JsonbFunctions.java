package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The access and containment operators of {@code jsonb}. */
final class JsonbFunctions {
    private JsonbFunctions() {}

    static void register(FunctionRegistry registry) {
        defineAccess(
                registry,
                "->",
                TEXT,
                row -> readTree(row, 0) instanceof Map<?, ?> members ? members.get(row.getText(1)) : null);
        defineAccess(
                registry,
                "->",
                INTEGER,
                row -> readTree(row, 0) instanceof Map<?, ?>
                        ? null
                        : findElement(toElements(readTree(row, 0)), row.getInt(1)));
        defineAccess(registry, "#>", DataType.ofArray(TEXT), JsonbFunctions::followPath);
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
        registry.defineBoxed(
                "?&", keyListParameters, BOOLEAN, row -> getKeys(row).containsAll(row.getNonNullTexts(1)));
        for (DataType type : List.of(DataType.JSON, JSONB)) {
            registry.defineBoxed(type + "_typeof", List.of(type), TEXT, row -> Jsonb.getTypeName(readTree(row, 0)));
            registry.defineBoxed(type + "_array_length", List.of(type), INTEGER, row -> {
                if (readTree(row, 0) instanceof List<?> elements) {
                    return elements.size();
                }
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot get array length of a JSON %s", Jsonb.getTypeName(readTree(row, 0)));
            });
        }
    }

    /** Returns the keys or elements of the first argument. */
    private static Collection<?> getKeys(Row row) {
        Object tree = readTree(row, 0);
        return tree instanceof Map<?, ?> members ? members.keySet() : toElements(tree);
    }

    /** Defines {@code symbol}, which returns jsonb, and the same symbol with a further {@code >}, which returns text. */
    private static void defineAccess(
            FunctionRegistry registry, String symbol, DataType keyType, Kernels.RowFunction access) {
        registry.define(symbol)
                .withParameters(JSONB, keyType)
                .withResult(JSONB)
                .withTraits(ScalarFunction.Trait.NEVER_FAILS)
                .implementBoxed(row -> access.apply(row) instanceof Object tree ? Jsonb.format(tree) : null);
        registry.define(symbol + ">")
                .withParameters(JSONB, keyType)
                .withResult(TEXT)
                .withTraits(ScalarFunction.Trait.NEVER_FAILS)
                .implementBoxed(row -> {
                    Object tree = access.apply(row);
                    return tree == null || tree == Jsonb.NULL
                            ? null
                            : tree instanceof String ? tree : Jsonb.format(tree);
                });
    }

    static Object readTree(Row row, int argument) {
        return Jsonb.parse(row.getText(argument));
    }

    /** PostgreSQL stores a top-level scalar as an array of one element, and some operators treat it as one. */
    static List<?> toElements(Object tree) {
        return tree instanceof List<?> elements ? elements : List.of(tree);
    }

    static @Nullable Object findElement(List<?> elements, int index) {
        return index >= elements.size() || index < -elements.size()
                ? null
                : elements.get(Math.floorMod(index, elements.size()));
    }

    private static @Nullable Object followPath(Row row) {
        Object tree = readTree(row, 0);
        for (Object step : row.getList(1)) {
            if (step != null && tree instanceof Map<?, ?> members) {
                tree = members.get(step.toString());
            } else if (step != null
                    && tree instanceof List<?> elements
                    && Ints.tryParse(step.toString()) instanceof Integer index) {
                tree = findElement(elements, index);
            } else {
                return null;
            }
        }
        return tree;
    }

    private static boolean containsAtRoot(Object container, Object part) {
        return contains(
                container, container instanceof List<?> && !(part instanceof Map<?, ?>) ? toElements(part) : part);
    }

    private static boolean contains(@Nullable Object container, @Nullable Object part) {
        return switch (part) {
            case Map<?, ?> members ->
                container instanceof Map<?, ?> all
                        && members.entrySet().stream()
                                .allMatch(member -> contains(all.get(member.getKey()), member.getValue()));
            case List<?> elements ->
                container instanceof List<?> all
                        && elements.stream()
                                .allMatch(element -> all.stream().anyMatch(candidate -> contains(candidate, element)));
            case null, default -> Jsonb.areEqual(requireNonNull(part), container);
        };
    }
}
