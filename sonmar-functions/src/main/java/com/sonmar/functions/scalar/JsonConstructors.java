package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BIGINT;
import static com.sonmar.common.type.DataType.INTEGER;
import static com.sonmar.common.type.DataType.JSON;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.NUMERIC;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.ArrayLimit;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.format.JsonbMemory;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that convert SQL values to {@code json} and {@code jsonb}. */
final class JsonConstructors {
    private final TextFormat format;
    private final ResultLimit limit;

    private JsonConstructors(TextFormat format, ResultLimit limit) {
        this.limit = limit;
        this.format = format;
    }

    static void register(FunctionRegistry registry) {
        for (DataType type : List.of(JSON, JSONB)) {
            define(
                    registry,
                    "to_" + type,
                    type,
                    count -> count == 1,
                    (writer, values) -> values.getFirst().object() == null ? null : writer.toJson(values.getFirst()));
            define(
                    registry,
                    type + "_build_array",
                    type,
                    _ -> true,
                    (writer, values) ->
                            "[" + writer.limit.joinTexts(values.stream().map(writer::toJson), ", ") + "]");
            define(
                    registry,
                    type + "_build_object",
                    type,
                    _ -> true,
                    (writer, values) -> writer.toObject(values, " : ", ", "));
        }
        // The binder passes the name and value of each field of a row.
        define(registry, "json row", JSON, _ -> true, (writer, values) -> {
            // PostgreSQL returns NULL for the missing row of an outer join, and an object for a row of NULLs.
            if (Lists.partition(values, 2).stream()
                    .allMatch(field -> field.getLast().object() == null)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "converting a row of only NULLs to JSON is not supported; use json_build_object, or filter the row out");
            }
            return writer.toObject(values, ":", ",");
        });
    }

    private static void define(
            FunctionRegistry registry,
            String name,
            DataType result,
            IntPredicate acceptsCount,
            BiFunction<JsonConstructors, List<Value>, @Nullable String> function) {
        registry.define(name)
                .withTraits(Trait.ACCEPTS_NULL, Trait.USES_TIME_ZONE)
                .withTypeRule(types ->
                        acceptsCount.test(types.size()) ? FormattingFunctions.acceptAnyTypes(types, result) : null)
                .implement(site -> {
                    TextFormat format = new TextFormat(site.context());
                    return Kernels.mapNullableRows(result, row -> {
                        JsonbMemory memory =
                                result.equals(JSONB) ? row.reserveJsonText(0, row.getArgumentCount()) : null;
                        String json = function.apply(
                                new JsonConstructors(format, row.getResultLimit()),
                                IntStream.range(0, row.getArgumentCount())
                                        .mapToObj(i -> new Value(site.getType(i), row.findObject(i)))
                                        .toList());
                        return json != null && memory != null ? Jsonb.format(Jsonb.parse(json, memory)) : json;
                    });
                });
    }

    private String toObject(List<Value> keysAndValues, String colon, String comma) {
        if (keysAndValues.size() % 2 != 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "argument list must have an even number of elements, but has %d", keysAndValues.size());
        }
        StringBuilder members = new StringBuilder("{");
        for (List<Value> member : Lists.partition(keysAndValues, 2)) {
            String key = toJson(member.getFirst());
            if (key.equals("null") || key.startsWith("[") || key.startsWith("{")) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("%s is not valid as a JSON key", key);
            }
            members.append(members.length() == 1 ? "" : comma)
                    .append(key.startsWith("\"") ? key : '"' + key + '"')
                    .append(colon);
            limit.appendText(members, toJson(member.getLast()));
        }
        return members.append('}').toString();
    }

    private String toJson(Value value) {
        if (value.object() instanceof List<?> elements) {
            ArrayLimit.checkFractions(elements);
            DataType elementType = Objects.requireNonNull(value.type().elementType());
            return "[" + limit.joinTexts(elements.stream().map(element -> toJson(new Value(elementType, element))), ",")
                    + "]";
        }
        String text = format.format(value);
        if (text == null) {
            return "null";
        }
        return switch (value.type().kind()) {
            case BOOLEAN -> Boolean.toString(text.equals("t"));
            case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> text;
            case REAL, DOUBLE -> text.equals("NaN") || text.endsWith("Infinity") ? Jsonb.format(text) : text;
            case TIMESTAMP, TIMESTAMPTZ ->
                Jsonb.format(text.replaceFirst(" ", "T").replaceFirst("([-+]\\d\\d)( BC)?$", "$1:00$2"));
            default -> Jsonb.format(text);
        };
    }
}
