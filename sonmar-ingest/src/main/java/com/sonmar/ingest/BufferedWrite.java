package com.sonmar.ingest;

import java.util.List;

/** Validated rows of one table that wait for the commit. */
interface BufferedWrite {
    /** What a commit does if a concurrent write changes a statement's row count. */
    enum CountChange {
        ACCEPT,
        FAIL
    }

    /** Returns the parts as they were evaluated. No rows are added after this call. */
    List<Part> getParts();

    /** Appends the rows, and returns the final row count of each statement. */
    List<Long> append(CountChange countChange);
}
