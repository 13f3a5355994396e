package com.sonmar.functions.scalar;

import static com.sonmar.common.type.DataType.BOOLEAN;
import static com.sonmar.common.type.DataType.JSONB;
import static com.sonmar.common.type.DataType.TEXT;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.json.JsonPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions of a {@code jsonb} value and a path, and optionally of variables and a flag that suppresses errors. */
final class JsonPathFunctions {
    private static final List<DataType> PARAMETERS = List.of(JSONB, TEXT, JSONB, BOOLEAN);

    /** @param isComplete false if a suppressed error ended the path */
    private record Matches(List<Object> items, boolean isSilent, boolean isComplete, ResultLimit limit) {
        @Nullable
        Boolean hasItems() {
            return isComplete ? !items.isEmpty() : null;
        }

        @Nullable
        String formatFirstItem() {
            return items.isEmpty() ? null : Jsonb.format(items.getFirst());
        }

        List<@Nullable Object> formatItems() {
            return limit.collectElements(items.stream().map(Jsonb::format).map(ByteString::ofUtf8));
        }

        String formatArray() {
            return "[" + limit.joinTexts(items.stream().map(Jsonb::format), ", ") + "]";
        }

        @Nullable
        Boolean toBoolean() {
            if (items.size() == 1 && items.getFirst() instanceof Boolean result) {
                return result;
            }
            if (isSilent || items.equals(List.of(Jsonb.NULL))) {
                return null;
            }
            throw SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED.toException("the JSON path must return a single boolean");
        }
    }

    private JsonPathFunctions() {}

    static void register(FunctionRegistry registry) {
        defineFunction(registry, "@?", BOOLEAN, Matches::hasItems);
        defineFunction(registry, "@@", BOOLEAN, Matches::toBoolean);
        defineFunction(registry, "jsonb_path_exists", BOOLEAN, Matches::hasItems);
        defineFunction(registry, "jsonb_path_match", BOOLEAN, Matches::toBoolean);
        defineFunction(registry, "jsonb_path_query rows", DataType.ofArray(JSONB), Matches::formatItems);
        defineFunction(registry, "jsonb_path_query_array", JSONB, Matches::formatArray);
        defineFunction(registry, "jsonb_path_query_first", JSONB, Matches::formatFirstItem);
    }

    private static void defineFunction(
            FunctionRegistry registry, String name, DataType type, Function<Matches, @Nullable Object> result) {
        boolean isOperator = name.startsWith("@");
        for (int count = 2; count <= (isOperator ? 2 : PARAMETERS.size()); count++) {
            registry.define(name)
                    .withParameters(PARAMETERS.subList(0, count).toArray(DataType[]::new))
                    .withResult(type)
                    .implement(site -> Kernels.specializeOn(site, 1, text -> {
                        JsonPath path = JsonPath.compile(text.toString());
                        return Kernels.mapRows(type, row -> result.apply(findMatches(path, row, isOperator)));
                    }));
        }
    }

    private static Matches findMatches(JsonPath path, Row row, boolean isOperator) {
        Object variables = row.getArgumentCount() > 2 ? JsonbFunctions.readTree(row, 2) : Map.of();
        if (!(variables instanceof Map<?, ?> valuesByName)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the variables of a JSON path are a JSON %s; expected an object", Jsonb.getTypeName(variables));
        }
        JsonPath.Context context =
                new JsonPath.Context(JsonbFunctions.readTree(row, 0), isOperator ? _ -> Jsonb.NULL : valuesByName::get);
        List<Object> items = new ArrayList<>();
        if (isOperator || (row.getArgumentCount() > 3 && row.getLong(3) != 0)) {
            return new Matches(
                    items,
                    true,
                    path.tryFindItems(context, context.root(), JsonPath.createCollector(items)),
                    row.getResultLimit());
        }
        path.findItems(context, context.root(), JsonPath.createCollector(items));
        return new Matches(items, false, true, row.getResultLimit());
    }
}
