package com.sonmar.union.tail;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.EncodedChanges;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;

/** Counts the changes of a range without making its tail grow. What the tail lacks is counted as it is read from the log. Thread-safe. */
public final class TailCounter {
    private static final int MAX_READER_COUNT = HeapLimit.scaleCount(64 << 20, 2, 16);
    private static final int MAX_CACHED_BUCKET_COUNT = 1 << 17;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    /** After this many rows, a count records its progress and lets others have its permit. */
    private static final int ROWS_PER_STEP = 1 << 18;

    private final LogReader log;
    private final Semaphore readers = new Semaphore(MAX_READER_COUNT, true);

    /** Monitoring repeats its count, and then reads only the new entries. */
    private final Cache<Key, Prefix> prefixes = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(IDLE_TIMEOUT)
            .maximumWeight(MAX_CACHED_BUCKET_COUNT)
            .weigher((Key _, Prefix prefix) -> 32 + prefix.counts.length)
            .build();

    private record Key(long tableId, long truncateVersion, int shard, long start) {}

    /** The changes of each bucket up to {@code end}. Nobody changes the array. */
    private record Prefix(long end, long[] counts) {}

    public TailCounter(LogReader log) {
        this.log = log;
    }

    /** Returns an upper bound of the number of changes in {@code range}, given the {@code resident} part of its tail. */
    public long estimateRowCount(TableDefinition table, LogRange range, TailView resident) {
        return resident.contains(range)
                ? resident.narrow(range).estimateRowCount()
                : Arrays.stream(countChanges(table, range, resident)).sum();
    }

    /** Returns the number of changes of each bucket in {@code range}, given the {@code resident} part of its tail. */
    public long[] countChanges(TableDefinition table, LogRange range, TailView resident) {
        Key key = new Key(table.id(), table.truncateVersion(), range.shard(), range.start());
        Prefix prefix = countResident(table, range, resident);
        while (prefix.end < range.end()) {
            // Concurrent counts of one range share their progress.
            prefix = prefixes.getIfPresent(key) instanceof Prefix cached
                            && cached.end > prefix.end
                            && cached.end <= range.end()
                    ? cached
                    : extendPrefix(table, range, prefix);
            prefixes.asMap().merge(key, prefix, (left, right) -> left.end > right.end ? left : right);
        }
        return prefix.counts.clone();
    }

    private static Prefix countResident(TableDefinition table, LogRange range, TailView resident) {
        long[] counts = new long[table.bucketCount()];
        long end = Math.clamp(resident.getEndPosition(), range.start(), range.end());
        LogRange held = new LogRange(range.shard(), range.start(), end);
        if (!resident.contains(held)) {
            return new Prefix(range.start(), counts);
        }
        resident.narrow(held).advanceOffsets(counts);
        return new Prefix(end, counts);
    }

    private Prefix extendPrefix(TableDefinition table, LogRange range, Prefix prefix) {
        long[] counts = prefix.counts.clone();
        try {
            readers.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            long end = new TableLogReader(log, table.id(), range.shard())
                    .readRange(prefix.end, range.end(), ROWS_PER_STEP, result -> {
                        for (DataEntry entry : result.entries()) {
                            if (entry.position() < range.end() && !RowChanges.isTruncated(table, entry)) {
                                addBuckets(table, entry, counts);
                            }
                        }
                    });
            return new Prefix(Math.min(end, range.end()), counts);
        } finally {
            readers.release();
        }
    }

    private static void addBuckets(TableDefinition table, DataEntry entry, long[] counts) {
        for (int bucket : EncodedChanges.openPayload(table, ByteSink.wrap(entry.payload()))
                .buckets()) {
            counts[bucket]++;
        }
    }
}
