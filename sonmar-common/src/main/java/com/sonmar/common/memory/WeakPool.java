package com.sonmar.common.memory;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lends large scratch objects. Idle ones are weakly reachable, so they are reused between two collections, and neither copied
 * by one nor counted against the heap. Thread-safe.
 */
public final class WeakPool<T> {
    private final Supplier<T> factory;
    private final Deque<WeakReference<T>> idleObjects = new ConcurrentLinkedDeque<>();

    public WeakPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Runs {@code action}, which keeps no reference to its argument. If it throws, the object is not reused. */
    public <R> R borrowObject(Function<T, R> action) {
        T borrowed = null;
        while (borrowed == null) {
            WeakReference<T> idle = idleObjects.pollFirst();
            borrowed = idle == null ? factory.get() : idle.get();
        }
        R result = action.apply(borrowed);
        idleObjects.addFirst(new WeakReference<>(borrowed));
        return result;
    }
}
