package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSON;
import static com.sonmar.common.type.DataType.TEXT;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The access functions of {@code json}, whose results keep the spelling of their input. */
final class JsonFunctions {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private JsonFunctions() {}

    /** The text of an object's member or, with an empty {@code key}, of an array's element. */
    private record Child(String key, String json) {}

    static void register(FunctionRegistry registry) {
        defineAccess(registry, "->", TEXT, row -> findMember(row.getText(0), row.getText(1)));
        defineAccess(registry, "->", INTEGER, row -> findElement(row.getText(0), row.getInt(1)));
        defineAccess(registry, "#>", DataType.ofArray(TEXT), JsonFunctions::followPath);
        defineRows(registry, "json_array_elements", "[", JSON, Child::json);
        defineRows(registry, "json_array_elements_text", "[", TEXT, child -> toText(child.json()));
        defineRows(registry, "json_object_keys", "{", TEXT, Child::key);
        defineRows(registry, "json_each", "{", JSON, Child::json);
        defineRows(registry, "json_each_text", "{", TEXT, child -> toText(child.json()));
    }

    private static void defineAccess(
            FunctionRegistry registry, String symbol, DataType keyType, Function<Row, @Nullable String> access) {
        registry.defineBoxed(symbol, List.of(JSON, keyType), JSON, access::apply);
        registry.defineBoxed(symbol + ">", List.of(JSON, keyType), TEXT, row -> toText(access.apply(row)));
    }

    /** Defines the array of the last column of the set-returning function {@code name}. */
    private static void defineRows(
            FunctionRegistry registry,
            String name,
            String opening,
            DataType type,
            Function<Child, @Nullable String> column) {
        registry.defineBoxed(name + " rows", List.of(JSON), DataType.ofArray(type), row -> {
            if (!row.getText(0).stripLeading().startsWith(opening)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot call %s on a JSON %s", name, Jsonb.getTypeName(Jsonb.parse(row.getText(0))));
            }
            return ArrayFunctions.toTextArray(
                    readChildren(row.getText(0), opening).stream().map(column).toList());
        });
    }

    private static @Nullable String toText(@Nullable String json) {
        if (json == null || json.equals("null")) {
            return null;
        }
        return json.startsWith("\"") ? (String) Jsonb.parse(json) : json;
    }

    /** Of duplicate keys, the last one counts. */
    private static @Nullable String findMember(String json, String key) {
        return readChildren(json, "{").reversed().stream()
                .filter(child -> child.key().equals(key))
                .map(Child::json)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable String findElement(String json, int index) {
        return JsonbFunctions.findElement(readChildren(json, "["), index) instanceof Child child ? child.json() : null;
    }

    private static @Nullable String followPath(Row row) {
        String json = row.getText(0).strip();
        for (Object step : row.getList(1)) {
            if (step == null || json == null) {
                return null;
            }
            json = json.startsWith("[") && Ints.tryParse(step.toString()) instanceof Integer index
                    ? findElement(json, index)
                    : findMember(json, step.toString());
        }
        return json;
    }

    /** Returns no children unless the valid JSON {@code json} starts with {@code opening}. */
    private static List<Child> readChildren(String json, String opening) {
        List<Child> children = new ArrayList<>();
        try (JsonParser parser = FACTORY.createParser(json.toCharArray())) {
            boolean isContainer = opening.equals(parser.nextToken().asString());
            while (isContainer && !parser.nextValue().isStructEnd()) {
                String key = Objects.requireNonNullElse(parser.currentName(), "");
                int start = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                children.add(new Child(key, json.substring(start, (int)
                        parser.currentLocation().getCharOffset())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return children;
    }
}
