package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSON;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.TEXT;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The access operators of {@code json} and {@code jsonb}, and the set-returning functions of {@code json}. */
final class JsonFunctions {
    private JsonFunctions() {}

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(JSON, JSONB)) {
            defineAccess(registry, "->", type, TEXT, (value, row) -> value.findMember((ByteString) row.getObject(1)));
            // PostgreSQL stores a scalar jsonb as an array of one element.
            defineAccess(
                    registry,
                    "->",
                    type,
                    INTEGER,
                    (value, row) -> type.equals(JSONB)
                                    && !value.isArray()
                                    && !value.isObject()
                                    && (row.getInt(1) == 0 || row.getInt(1) == -1)
                            ? value
                            : value.findElement(row.getInt(1)));
            defineAccess(registry, "#>", type, DataType.ofArray(TEXT), JsonFunctions::followPath);
        }
        defineRows(
                registry,
                "json_array_elements",
                1,
                JSON,
                entry -> entry.getLast().toJson());
        defineRows(
                registry,
                "json_array_elements_text",
                1,
                TEXT,
                entry -> entry.getLast().toText());
        defineRows(
                registry, "json_object_keys", 2, TEXT, entry -> entry.getFirst().toText());
        defineRows(registry, "json_each", 2, JSON, entry -> entry.getLast().toJson());
        defineRows(registry, "json_each_text", 2, TEXT, entry -> entry.getLast().toText());
    }

    /** Defines {@code symbol}, which returns {@code type}, and the same symbol with a further {@code >}, which returns text. */
    private static void defineAccess(
            FunctionRegistry registry,
            String symbol,
            DataType type,
            DataType keyType,
            BiFunction<JsonSlice, Row, @Nullable JsonSlice> access) {
        for (DataType result : List.of(type, TEXT)) {
            boolean returnsText = result.equals(TEXT);
            registry.define(returnsText ? symbol + ">" : symbol)
                    .withParameters(type, keyType)
                    .withResult(result)
                    .withTraits(Trait.NEVER_FAILS)
                    .implement(_ -> Kernels.mapBytes(result, (data, start, end, row, output) -> {
                        JsonSlice child = access.apply(JsonSlice.of(data, start, end), row);
                        output.appendObject(child == null ? null : returnsText ? child.toText() : child.toJson());
                    }));
        }
    }

    /** Defines the array of the last column of the function {@code name}. An entry is an array's element, or an object's key and value. */
    private static void defineRows(
            FunctionRegistry registry,
            String name,
            int entrySize,
            DataType type,
            Function<List<JsonSlice>, @Nullable ByteString> column) {
        registry.defineBoxed(name + " rows", List.of(JSON), DataType.ofArray(type), row -> {
            byte[] bytes = row.getBytes(0);
            JsonSlice value = JsonSlice.of(bytes, 0, bytes.length);
            if (!(entrySize == 1 ? value.isArray() : value.isObject())) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "cannot call %s on a JSON %s", name, Jsonb.getTypeName(JsonbFunctions.readTree(row, 0)));
            }
            return row.getResultLimit()
                    .collectElements(Streams.stream(
                                    Iterators.partition(value.streamChildren().iterator(), entrySize))
                            .map(column));
        });
    }

    private static @Nullable JsonSlice followPath(JsonSlice root, Row row) {
        JsonSlice value = root;
        for (Object step : row.getList(1)) {
            if (step == null || value == null) {
                return null;
            }
            value = value.isArray() && Ints.tryParse(step.toString()) instanceof Integer index
                    ? value.findElement(index)
                    : value.findMember((ByteString) step);
        }
        return value;
    }
}
