package com.sonmar.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * The session state that a query depends on.
 *
 * @param userName whose limits apply; null if none do
 * @param cacheEnabled whether caches of results and partial aggregates may be used
 * @param restartable whether the caller runs the query again at a new cut after SQLSTATE 40001, which costs less than a
 *     scan once the cache has passed the query's cut
 */
public record QueryOptions(@Nullable String userName, String timeZone, boolean cacheEnabled, boolean restartable) {
    public QueryOptions(@Nullable String userName, String timeZone, boolean cacheEnabled) {
        this(userName, timeZone, cacheEnabled, false);
    }
}
