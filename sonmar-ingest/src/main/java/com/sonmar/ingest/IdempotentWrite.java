package com.sonmar.ingest;

import com.sonmar.union.Cut;
import org.jspecify.annotations.Nullable;

/** A buffered write with an idempotency key. It becomes a retry at the commit if another attempt has registered the key by then. */
public interface IdempotentWrite {
    String getClientKey();

    boolean isRetry();

    /** Returns the first attempt's cut, or null unless this is a retry of a write that depends on one. */
    @Nullable
    Cut findRegisteredCut();

    /** Returns whether this is a retry whose rows a TRUNCATE has removed, which its session has already committed. */
    boolean restoresTruncatedRows();

    /** Returns whether this is a retry on a keyed table, and a row that an earlier attempt has stored may be deleted. */
    boolean lacksStoredRows();

    /** Throws 40003, now or at the commit, if another attempt is the first of the key. */
    void requireFirstAttempt();
}
