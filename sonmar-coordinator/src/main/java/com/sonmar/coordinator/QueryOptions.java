package com.sonmar.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * The session state that a query depends on.
 *
 * @param userName whose limits apply; null if none do
 * @param cacheEnabled whether caches of results and partial aggregates may be used
 */
public record QueryOptions(@Nullable String userName, String timeZone, boolean cacheEnabled) {}
