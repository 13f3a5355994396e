package com.sonmar.common.schema;

/**
 * The summary that tiering keeps for a materialized view.
 *
 * @param minTime the view reads no row with an earlier time
 * @param maxBucketMicros the longest time bucket that serves the view
 */
public record DeclaredSummary(long tableId, SummaryDefinition definition, long minTime, long maxBucketMicros) {}
