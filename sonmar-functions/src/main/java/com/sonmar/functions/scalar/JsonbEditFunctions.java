package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.TEXT;
import static com.sonmar.functions.scalar.JsonbFunctions.readTree;

import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions that return an edited copy of a {@code jsonb} value. */
final class JsonbEditFunctions {
    private static final DataType PATH = DataType.ofArray(TEXT);

    private JsonbEditFunctions() {}

    private enum Edit {
        DELETE,
        REPLACE,
        REPLACE_OR_CREATE,
        INSERT_BEFORE,
        INSERT_AFTER
    }

    static void register(FunctionRegistry registry) {
        define(registry, "||", List.of(JSONB, JSONB), (tree, row) -> concatenateTrees(tree, readTree(row, 1)));
        define(registry, "-", List.of(JSONB, TEXT), (tree, row) -> removeKeys(tree, Set.of(row.getText(1))));
        define(registry, "-", List.of(JSONB, PATH), (tree, row) -> removeKeys(tree, row.getNonNullTexts(1)));
        define(registry, "-", List.of(JSONB, INTEGER), (tree, row) -> {
            if (!(tree instanceof List<?>)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot delete from a JSON %s by an integer index", Jsonb.getTypeName(tree));
            }
            return editPath(tree, List.of(row.getInt(1)), Edit.DELETE, Jsonb.NULL);
        });
        define(
                registry,
                "#-",
                List.of(JSONB, PATH),
                (tree, row) -> editPath(checkContainer(tree), row.getList(1), Edit.DELETE, Jsonb.NULL));
        for (List<DataType> types : List.of(List.of(JSONB, PATH, JSONB), List.of(JSONB, PATH, JSONB, BOOLEAN))) {
            define(
                    registry,
                    "jsonb_set",
                    types,
                    (tree, row) -> editPath(
                            checkContainer(tree),
                            row.getList(1),
                            types.size() == 3 || row.getLong(3) != 0 ? Edit.REPLACE_OR_CREATE : Edit.REPLACE,
                            readTree(row, 2)));
            define(
                    registry,
                    "jsonb_insert",
                    types,
                    (tree, row) -> editPath(
                            checkContainer(tree),
                            row.getList(1),
                            types.size() == 3 || row.getLong(3) == 0 ? Edit.INSERT_BEFORE : Edit.INSERT_AFTER,
                            readTree(row, 2)));
        }
        define(registry, "jsonb_strip_nulls", List.of(JSONB), (tree, _) -> stripNulls(tree));
        registry.defineBoxed("jsonb_pretty", List.of(JSONB), TEXT, row -> {
            StringBuilder text = new StringBuilder();
            appendIndented(text, readTree(row, 0), "\n", row.getResultLimit());
            return text.toString();
        });
    }

    private static void define(
            FunctionRegistry registry, String name, List<DataType> types, BiFunction<Object, Row, Object> edit) {
        registry.defineBoxed(name, types, JSONB, row -> Jsonb.format(edit.apply(readTree(row, 0), row)));
    }

    private static Object checkContainer(Object tree) {
        if (tree instanceof Map<?, ?> || tree instanceof List<?>) {
            return tree;
        }
        throw SqlState.INVALID_PARAMETER_VALUE.toException("cannot edit the JSON scalar %s", Jsonb.format(tree));
    }

    private static Map<String, Object> copyMembers(Map<?, ?> members) {
        Map<String, Object> copy = Jsonb.createObject();
        members.forEach((key, value) -> copy.put(String.valueOf(key), Objects.requireNonNull(value)));
        return copy;
    }

    private static Object concatenateTrees(Object left, Object right) {
        if (left instanceof Map<?, ?> first && right instanceof Map<?, ?> second) {
            Map<String, Object> members = copyMembers(first);
            members.putAll(copyMembers(second));
            return members;
        }
        return Stream.concat(JsonbFunctions.toElements(left).stream(), JsonbFunctions.toElements(right).stream())
                .toList();
    }

    private static Object removeKeys(Object tree, Set<String> keys) {
        Collection<?> candidates =
                checkContainer(tree) instanceof Map<?, ?> members ? members.keySet() : (List<?>) tree;
        candidates.removeIf(candidate -> candidate instanceof String key && keys.contains(key));
        return tree;
    }

    private static Object editPath(Object tree, List<?> path, Edit edit, Object value) {
        if (path.isEmpty()) {
            return tree;
        }
        if (path.getFirst() == null) {
            throw SqlState.NULL_VALUE_NOT_ALLOWED.toException("a path element is null");
        }
        String step = String.valueOf(path.getFirst());
        List<?> rest = path.subList(1, path.size());
        if (tree instanceof Map<?, ?> object) {
            Map<String, Object> members = copyMembers(object);
            if (rest.isEmpty()) {
                editMember(members, step, edit, value);
            } else {
                members.computeIfPresent(step, (_, child) -> editPath(child, rest, edit, value));
            }
            return members;
        }
        if (!(tree instanceof List<?> array) || (array.isEmpty() && (edit == Edit.DELETE || edit == Edit.REPLACE))) {
            return tree;
        }
        Integer number = Ints.tryParse(step);
        if (number == null) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.toException("path element \"%s\" is not an integer", step);
        }
        List<Object> elements = new ArrayList<>(array);
        int index = number < 0 ? number + elements.size() : number;
        if (index < 0 || index >= elements.size()) {
            if (rest.isEmpty() && edit != Edit.DELETE && edit != Edit.REPLACE) {
                elements.add(index < 0 ? 0 : elements.size(), value);
            }
        } else if (!rest.isEmpty()) {
            elements.set(index, editPath(elements.get(index), rest, edit, value));
        } else {
            switch (edit) {
                case DELETE -> elements.remove(index);
                case REPLACE, REPLACE_OR_CREATE -> elements.set(index, value);
                case INSERT_BEFORE -> elements.add(index, value);
                case INSERT_AFTER -> elements.add(index + 1, value);
            }
        }
        return elements;
    }

    private static void editMember(Map<String, Object> members, String key, Edit edit, Object value) {
        switch (edit) {
            case DELETE -> members.remove(key);
            case REPLACE -> members.replace(key, value);
            case REPLACE_OR_CREATE -> members.put(key, value);
            case INSERT_BEFORE, INSERT_AFTER -> {
                if (members.putIfAbsent(key, value) != null) {
                    throw SqlState.INVALID_PARAMETER_VALUE.toException("cannot replace existing key \"%s\"", key);
                }
            }
        }
    }

    private static Object stripNulls(Object tree) {
        if (tree instanceof Map<?, ?> object) {
            Map<String, Object> members = copyMembers(object);
            members.values().removeIf(Jsonb.NULL::equals);
            members.replaceAll((_, value) -> stripNulls(value));
            return members;
        }
        return tree instanceof List<?> elements
                ? elements.stream().map(JsonbEditFunctions::stripNulls).toList()
                : tree;
    }

    /** {@code lineStart} is a newline and the indentation of {@code tree}. */
    private static void appendIndented(StringBuilder text, @Nullable Object tree, String lineStart, ResultLimit limit) {
        String childStart = lineStart + "    ";
        String separator = "";
        switch (Objects.requireNonNull(tree)) {
            case Map<?, ?> members -> {
                text.append('{');
                for (Map.Entry<String, Object> member : copyMembers(members).entrySet()) {
                    text.append(separator)
                            .append(childStart)
                            .append(Jsonb.format(member.getKey()))
                            .append(": ");
                    appendIndented(text, member.getValue(), childStart, limit);
                    separator = ",";
                }
                limit.appendText(text, lineStart + "}");
            }
            case List<?> elements -> {
                text.append('[');
                for (Object element : elements) {
                    appendIndented(text.append(separator).append(childStart), element, childStart, limit);
                    separator = ",";
                }
                limit.appendText(text, lineStart + "]");
            }
            case Object scalar -> limit.appendText(text, Jsonb.format(scalar));
        }
    }
}
