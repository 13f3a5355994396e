package com.sonmar.metadata;

/** The log, as it decides a {@link PendingChange}. */
@FunctionalInterface
public interface ChangeArbiter {
    /** Commits an empty barrier of {@code version} unless there is one, and returns the commit ID of the last barrier. It blocks. */
    long writeBarrier(long version);
}
