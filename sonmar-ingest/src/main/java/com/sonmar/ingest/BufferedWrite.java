package com.sonmar.ingest;

import java.util.List;

/** Validated rows of one table that wait for the commit. */
interface BufferedWrite {
    /** What a commit does if a concurrent write changes a statement's row count. */
    enum CountChange {
        ACCEPT,
        FAIL,
        /** Fails even if the count holds, because other statements may have read the row before the change. */
        FAIL_IF_ROW_CHANGED
    }

    /** Returns the parts as they were evaluated. No rows are added after this call. */
    List<Part> getParts();

    /** Returns whether no append can be refused for a conflict. */
    default boolean isUnconditional() {
        return false;
    }

    /** Registers the write's idempotency key, if it has one. It precedes every append of the transaction, and may change the parts. */
    default void registerKey() {}

    /** Frees the write's idempotency key after a commit that certainly appended nothing. */
    default void releaseKey() {}

    /** Appends the rows, and returns the final row count of each statement. */
    List<Long> append(CountChange countChange);
}
