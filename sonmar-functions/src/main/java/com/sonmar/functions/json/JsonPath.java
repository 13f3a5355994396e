package com.sonmar.functions.json;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.Jsonb;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A compiled SQL/JSON path, or a part of one, over the trees of {@link Jsonb}. */
@FunctionalInterface
public interface JsonPath {
    /** @param variables the values of {@code $name} */
    record Context(Object root, Function<String, @Nullable Object> variables) {}

    /** Passes each item of the path, where {@code current} is the value of {@code @}, to {@code output}. */
    void findItems(Context context, Object current, Consumer<Object> output);

    /** Returns an output that adds to {@code items}. A path can repeat items, so they are limited to as many as a tree can have. */
    static Consumer<Object> createCollector(List<Object> items) {
        return item -> {
            if (items.size() >= Jsonb.MAX_VALUE_COUNT) {
                throw SqlState.OUT_OF_MEMORY.toException(
                        "a JSON path has more than %d items, which is the limit for this node's heap",
                        Jsonb.MAX_VALUE_COUNT);
            }
            items.add(item);
        };
    }

    static JsonPath compile(String text) {
        return new JsonPathParser(text).parsePath();
    }

    /** Like {@link #findItems}, but stops and returns false where a strict path does not match the structure. */
    default boolean tryFindItems(Context context, Object current, Consumer<Object> output) {
        try {
            findItems(context, current, output);
            return true;
        } catch (SonmarException e) {
            if (e.getState().getCode().startsWith("22")) {
                return false;
            }
            throw e;
        }
    }

    default JsonPath append(JsonPath next) {
        return (context, current, output) -> findItems(context, current, item -> next.findItems(context, item, output));
    }
}
