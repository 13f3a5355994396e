package com.sonmar.coordinator;

/**
 * The session state that a query depends on.
 *
 * @param cacheEnabled whether caches of results and partial aggregates may be used
 */
public record QueryOptions(String timeZone, boolean cacheEnabled) {}
