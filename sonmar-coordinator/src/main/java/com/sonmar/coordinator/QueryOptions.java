package com.sonmar.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * The session state that a query depends on.
 *
 * @param userName whose limits apply; null if none do
 * @param cacheEnabled whether caches of results and partial aggregates may be used
 * @param statement null for a query that {@link QueryStatistics} does not count
 */
public record QueryOptions(
        @Nullable String userName,
        String timeZone,
        boolean cacheEnabled,
        QueryStatistics.@Nullable Statement statement) {
    public QueryOptions(@Nullable String userName, String timeZone, boolean cacheEnabled) {
        this(userName, timeZone, cacheEnabled, null);
    }
}
