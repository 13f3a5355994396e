package com.sonmar.functions.regex;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Memoizes a value that no account counts, and creates it again after the collector has needed its memory. Thread-safe. */
final class SoftSupplier<T> implements Supplier<T> {
    private final Supplier<T> factory;
    private volatile @Nullable SoftReference<T> reference;

    SoftSupplier(Supplier<T> factory) {
        this.factory = factory;
    }

    @Override
    public T get() {
        SoftReference<T> current = reference;
        T value = current == null ? null : current.get();
        if (value == null) {
            value = factory.get();
            reference = new SoftReference<>(value);
        }
        return value;
    }
}
