package com.sonmar.union;

/** Bounds the heap of one batch of a table's changes. */
@FunctionalInterface
public interface ChangeLimits {
    /** Is called before {@code changeCount} changes are read. Returns false to leave them to the next batch, unless they are the first. */
    boolean tryAddChanges(int changeCount);

    /** Receives the {@link ExcessBytes} of the rows on any thread, and throws if they are too many. */
    default void addExcessBytes(long byteCount) {}
}
