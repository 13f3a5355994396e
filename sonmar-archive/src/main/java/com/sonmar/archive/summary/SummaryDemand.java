package com.sonmar.archive.summary;

import com.sonmar.archive.IntegerRange;
import com.sonmar.common.schema.SummaryDefinition;
import java.util.List;

/**
 * A gateway's report of repeated queries that a summary with {@code definition} can answer.
 *
 * @param times those that the queries read or will read next; ascending
 * @param minBucketMicros shorter buckets would not spare the queries any rows
 * @param maxBucketMicros longer buckets would leave the queries most of their rows to scan
 */
public record SummaryDemand(
        SummaryDefinition definition, List<IntegerRange> times, long minBucketMicros, long maxBucketMicros) {}
