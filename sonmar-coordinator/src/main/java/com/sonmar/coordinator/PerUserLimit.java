package com.sonmar.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A limit with exceptions for named users, written as {@code 8, alice=2, etl=0}. The value 0 means no limit. */
public record PerUserLimit(long defaultValue, Map<String, Long> valuesByUser) {
    static PerUserLimit parse(String text, Function<String, Long> valueParser) {
        List<String> items = Splitter.on(',').trimResults().splitToList(text);
        checkArgument(
                !items.getFirst().contains("="), "expected the limit of all other users before %s", items.getFirst());
        Map<String, Long> valuesByUser = new HashMap<>();
        for (String item : items.subList(1, items.size())) {
            List<String> parts = Splitter.on('=').trimResults().splitToList(item);
            checkArgument(parts.size() == 2, "expected USER=LIMIT in place of \"%s\"", item);
            checkArgument(
                    valuesByUser.put(parts.getFirst(), valueParser.apply(parts.getLast())) == null,
                    "user %s has two limits",
                    parts.getFirst());
        }
        return new PerUserLimit(valueParser.apply(items.getFirst()), valuesByUser);
    }

    long getLimit(String userName) {
        long value = valuesByUser.getOrDefault(userName, defaultValue);
        return value == 0 ? Long.MAX_VALUE : value;
    }
}
