package com.sonmar.functions.json;

import com.sonmar.common.error.SonmarException;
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
