package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.Jsonb;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The set-returning functions of {@code jsonb}. */
final class JsonbRows {
    private JsonbRows() {}

    /** Returns the rows of {@code function}. A column of type text holds unquoted strings. */
    static Batch createRows(String function, Value argument, List<DataType> types) {
        return argument.object() instanceof ByteString text
                ? Jsonb.mapTree(text, tree -> expandTree(function, tree, types))
                : Batch.concatenate(types, List.of());
    }

    private static Batch expandTree(String function, Object tree, List<DataType> types) {
        boolean takesArray = function.startsWith("jsonb_array_elements");
        if (takesArray && tree instanceof List<?> elements) {
            return Batch.of(formatValues(elements, types.getFirst()));
        }
        if (takesArray || !(tree instanceof Map<?, ?> members)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "cannot call %s on a jsonb %s", function, Jsonb.getTypeName(tree));
        }
        Vector keys = formatValues(members.keySet(), DataType.TEXT);
        return types.size() == 1 ? Batch.of(keys) : Batch.of(keys, formatValues(members.values(), types.getLast()));
    }

    private static Vector formatValues(Collection<?> trees, DataType type) {
        boolean isText = type.equals(DataType.TEXT);
        VectorBuilder values = new VectorBuilder(type, trees.size());
        for (Object tree : trees) {
            values.appendObject(
                    isText && tree == Jsonb.NULL
                            ? null
                            : ByteString.ofUtf8(
                                    isText && tree instanceof String text
                                            ? text
                                            : Jsonb.format(Objects.requireNonNull(tree))));
        }
        return values.build();
    }
}
