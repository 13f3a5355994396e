package com.sonmar.incremental.feed;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** The cache follows the newest cuts. A query that it has left behind costs less at a new cut than as a scan. */
public final class OutdatedCuts {
    private OutdatedCuts() {}

    public static SonmarException createError(String reason) {
        return new SonmarException(SqlState.SERIALIZATION_FAILURE, "the cache has passed the query's cut: " + reason);
    }
}
