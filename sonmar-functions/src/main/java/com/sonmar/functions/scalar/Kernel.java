package com.sonmar.functions.scalar;

import com.sonmar.common.batch.Vector;

/** The vectorized implementation of one call or cast. It is thread-safe, and ignores the slots of null rows. */
@FunctionalInterface
public interface Kernel {
    /** Returns {@code count} results; each of {@code arguments} has {@code count} rows. */
    Vector apply(Vector[] arguments, int count);
}
