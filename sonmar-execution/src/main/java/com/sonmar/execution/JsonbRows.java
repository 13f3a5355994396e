package com.sonmar.execution;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.Jsonb;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The set-returning functions of {@code jsonb}. */
final class JsonbRows {
    private JsonbRows() {}

    /** Returns one array for each output column of {@code function}. A column of type text holds unquoted strings. */
    static List<List<?>> createColumns(String function, Value argument, List<DataType> types) {
        if (argument.object() == null) {
            return Collections.nCopies(types.size(), List.of());
        }
        Object tree = Jsonb.parse(argument.object().toString());
        boolean takesArray = function.startsWith("jsonb_array_elements");
        if (takesArray && tree instanceof List<?> elements) {
            return List.of(formatValues(elements, types.getFirst()));
        }
        if (takesArray || !(tree instanceof Map<?, ?> members)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "cannot call %s on a jsonb %s", function, Jsonb.getTypeName(tree));
        }
        List<?> keys = formatValues(members.keySet(), DataType.TEXT);
        return types.size() == 1 ? List.of(keys) : List.of(keys, formatValues(members.values(), types.getLast()));
    }

    private static List<?> formatValues(Collection<?> trees, DataType type) {
        boolean isText = type.equals(DataType.TEXT);
        List<@Nullable Object> values = new ArrayList<>();
        for (Object tree : trees) {
            values.add(
                    isText && tree == Jsonb.NULL
                            ? null
                            : ByteString.ofUtf8(
                                    isText && tree instanceof String text
                                            ? text
                                            : Jsonb.format(Objects.requireNonNull(tree))));
        }
        return values;
    }
}
