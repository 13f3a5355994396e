package com.sonmar.ingest.mutation;

/**
 * Which results of a transaction's writes a conflict must not change, by write index.
 *
 * @param reportedEndIndex the client has received the row counts of the writes before it
 * @param observedEndIndex the rows of the writes before it were read, so they cannot be evaluated again
 */
public record ReplayLimits(int reportedEndIndex, int observedEndIndex) {}
