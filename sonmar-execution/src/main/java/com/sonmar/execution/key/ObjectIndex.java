package com.sonmar.execution.key;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.Interval;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An index of boxed keys: wide decimals, intervals and arrays. */
final class ObjectIndex implements KeyIndex {
    private static final long ESTIMATED_ENTRY_BYTES = 64;

    private final Map<@Nullable Object, Integer> idsByKey = new HashMap<>();
    private long keyBytes;

    @Override
    public void addAll(Vector keys, int[] ids) {
        for (int row = 0; row < keys.size(); row++) {
            Object key = keys.getObject(row);
            Integer id = idsByKey.putIfAbsent(normalizeKey(key), idsByKey.size());
            keyBytes += id == null ? ObjectVector.estimateSize(key) : 0;
            ids[row] = id == null ? idsByKey.size() - 1 : id;
        }
    }

    @Override
    public void findAll(Vector keys, int[] ids) {
        for (int row = 0; row < keys.size(); row++) {
            ids[row] = idsByKey.getOrDefault(normalizeKey(keys.getObject(row)), ABSENT);
        }
    }

    @Override
    public int size() {
        return idsByKey.size();
    }

    @Override
    public long getSizeInBytes() {
        return ESTIMATED_ENTRY_BYTES * idsByKey.size() + keyBytes;
    }

    /** Returns an object whose {@code equals} is SQL equality. */
    private static @Nullable Object normalizeKey(@Nullable Object key) {
        return switch (key) {
            case null -> null;
            case BigDecimal value -> value.stripTrailingZeros();
            case Double value -> value + 0.0;
            case Interval value -> List.of(value.getTotalDays(), value.getMicrosOfDay());
            case List<?> value -> {
                List<@Nullable Object> elements = new ArrayList<>(value.size());
                value.forEach(element -> elements.add(normalizeKey(element)));
                yield elements;
            }
            default -> key;
        };
    }
}
