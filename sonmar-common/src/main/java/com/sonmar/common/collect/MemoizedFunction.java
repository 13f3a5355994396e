package com.sonmar.common.collect;

import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;

/**
 * Keeps recent results of a pure function. The cache is direct-mapped and takes no lock, so that simulations in one JVM do
 * not affect each other's schedules. Thread-safe.
 */
public final class MemoizedFunction<K, V> implements Function<K, V> {
    private final AtomicReferenceArray<Map.Entry<K, V>> entries;
    private final Function<K, V> function;

    public MemoizedFunction(int entryCount, Function<K, V> function) {
        entries = new AtomicReferenceArray<>(entryCount);
        this.function = function;
    }

    @Override
    public V apply(K key) {
        int slot = Math.floorMod(key.hashCode(), entries.length());
        Map.Entry<K, V> entry = entries.get(slot);
        if (entry == null || !entry.getKey().equals(key)) {
            entry = Map.entry(key, function.apply(key));
            entries.set(slot, entry);
        }
        return entry.getValue();
    }
}
