package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Shares the result of a remote read among the tasks of all tables. Thread-safe. */
final class RecentValue<T> {
    private final UnaryOperator<T> reader;
    private final Lock lock = new ReentrantLock();
    private T value;
    private @Nullable Long readStartNanos;

    /** @param reader gets the previous value, which is {@code initialValue} at first */
    RecentValue(T initialValue, UnaryOperator<T> reader) {
        this.reader = reader;
        value = initialValue;
    }

    /** Returns the result of a read that began at most {@code maxAge} before this call. */
    T getValue(Duration maxAge) {
        long callNanos = System.nanoTime();
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            if (readStartNanos == null || callNanos - readStartNanos >= maxAge.toNanos()) {
                long startNanos = System.nanoTime();
                value = reader.apply(value);
                readStartNanos = startNanos;
            }
            return value;
        } finally {
            lock.unlock();
        }
    }
}
