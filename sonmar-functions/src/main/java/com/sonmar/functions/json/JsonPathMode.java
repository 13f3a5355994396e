package com.sonmar.functions.json;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.format.Jsonb;
import com.sonmar.functions.json.JsonCondition.Truth;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Creates the accessors and predicates whose meaning depends on the mode of their path. */
enum JsonPathMode {
    /** Unwraps an array where an element is expected, wraps a value where an array is, and skips other mismatches. */
    LAX,
    STRICT;

    /** A range of subscripts, as functions of the array's last index. */
    record Subscripts(IntToLongFunction first, IntToLongFunction last) {}

    /** Selects the member {@code key}, or all members if it is null. */
    JsonPath selectMembers(@Nullable String key) {
        return unwrapArray().append((_, current, output) -> {
            if (!(current instanceof Map<?, ?> members)) {
                reportMismatch(
                        key == null ? SqlState.SQL_JSON_OBJECT_NOT_FOUND : SqlState.SQL_JSON_MEMBER_NOT_FOUND,
                        current,
                        "members");
            } else if (key == null) {
                members.values().forEach(output);
            } else if (members.get(key) instanceof Object value) {
                output.accept(value);
            } else {
                reportMismatch(SqlState.SQL_JSON_MEMBER_NOT_FOUND, current, "key \"" + key + "\"");
            }
        });
    }

    JsonPath selectAllElements() {
        return (_, current, output) -> wrapValue(current).forEach(output);
    }

    JsonPath selectElements(Subscripts range) {
        return (_, current, output) -> {
            List<?> elements = wrapValue(current);
            long first = range.first().applyAsLong(elements.size() - 1);
            long last = range.last().applyAsLong(elements.size() - 1);
            if (first < 0 || first > last || last >= elements.size()) {
                reportMismatch(SqlState.INVALID_SQL_JSON_SUBSCRIPT, current, "subscripts " + first + " to " + last);
            }
            for (long index = Math.max(first, 0); index <= Math.min(last, elements.size() - 1); index++) {
                output.accept(elements.get((int) index));
            }
        };
    }

    JsonPath selectSize() {
        return (_, current, output) ->
                output.accept(BigDecimal.valueOf(wrapValue(current).size()));
    }

    JsonPath filterItems(JsonCondition condition) {
        return unwrapArray().append((context, current, output) -> {
            Futures.checkInterrupted();
            if (condition.evaluate(context, current) == Truth.TRUE) {
                output.accept(current);
            }
        });
    }

    /** Returns the condition that some pair of items passes {@code test}. In a strict path, no pair may be unknown. */
    JsonCondition matchPairs(JsonPath left, JsonPath right, BiFunction<Object, Object, Truth> test) {
        JsonPath leftItems = left.append(unwrapArray());
        return (context, current) -> {
            List<Object> rightItems = new ArrayList<>();
            Set<Truth> results = EnumSet.of(Truth.FALSE);
            boolean isValid = right.tryFindItems(context, current, JsonPath.createCollector(rightItems))
                    && leftItems.tryFindItems(context, current, item -> {
                        Futures.checkInterrupted();
                        rightItems.forEach(other -> results.add(test.apply(item, other)));
                    });
            return !isValid || (this == STRICT && results.contains(Truth.UNKNOWN))
                    ? Truth.UNKNOWN
                    : Collections.max(results);
        };
    }

    JsonPath unwrapArray() {
        return this == LAX ? selectAllElements() : (_, current, output) -> output.accept(current);
    }

    private List<?> wrapValue(Object value) {
        if (value instanceof List<?> elements) {
            return elements;
        }
        reportMismatch(SqlState.SQL_JSON_ARRAY_NOT_FOUND, value, "elements");
        return List.of(value);
    }

    private void reportMismatch(SqlState state, Object value, String missingPart) {
        if (this == STRICT) {
            throw state.toException("the JSON %s in a strict path has no %s", Jsonb.getTypeName(value), missingPart);
        }
    }
}
