package com.sonmar.kafka.debezium.check;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.client.TopicInspector;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Stops a task that has fallen so far behind that compaction may have removed a tombstone before the task read it. */
public final class CompactionGuard {
    private static final Duration CONFIGURATION_MAX_AGE = Duration.ofSeconds(10);

    private final TopicInspector inspector;
    private final Supplier<RangeReader> createUncommittedReader;
    private final Supplier<Long> retentionMillis;
    private @Nullable Long unreadSinceMillis;

    /** The lowest retention under which an unread tombstone may have expired. */
    private long minRetentionMillis;

    private @Nullable Increase increase;

    /** The retention has been at least {@code retentionMillis} since {@code timeMillis}. */
    private record Increase(long retentionMillis, long timeMillis) {}

    public CompactionGuard(
            SourceOptions options,
            TopicInspector inspector,
            Supplier<RangeReader> createUncommittedReader,
            @Nullable Long unreadSinceMillis,
            @Nullable Long minRetentionMillis) {
        this.minRetentionMillis = Objects.requireNonNullElse(minRetentionMillis, Long.MAX_VALUE);
        this.inspector = inspector;
        this.createUncommittedReader = createUncommittedReader;
        this.unreadSinceMillis = unreadSinceMillis;
        retentionMillis = options.isDebezium()
                ? Suppliers.memoizeWithExpiration(inspector::readTombstoneRetentionMillis, CONFIGURATION_MAX_AGE)
                : () -> Long.MAX_VALUE;
    }

    /** Returns whether the source applies tombstones that compaction can remove. */
    public boolean isCompacted() {
        return getRetentionMillis() < Long.MAX_VALUE;
    }

    /** A higher setting counts only once the task has read all that was written before the task saw it. */
    public long getRetentionMillis() {
        long currentMillis = retentionMillis.get();
        if (currentMillis <= minRetentionMillis || unreadSinceMillis == null) {
            minRetentionMillis = currentMillis;
            increase = null;
        } else if (increase == null || currentMillis < increase.retentionMillis()) {
            increase = new Increase(currentMillis, System.currentTimeMillis());
        } else if (unreadSinceMillis >= increase.timeMillis()) {
            minRetentionMillis = increase.retentionMillis();
            increase = null;
        }
        return minRetentionMillis;
    }

    /** Throws if {@code records} lack an offset of their range that may have had a tombstone, which would have expired. */
    public void checkRange(
            Map<Integer, Long> startOffsets,
            Map<Integer, Long> endOffsets,
            List<ConsumerRecord<byte[], byte[]>> records) {
        Long sinceMillis = unreadSinceMillis;
        if (sinceMillis == null) {
            return;
        }
        Multiset<Integer> recordCounts = HashMultiset.create();
        records.forEach(record -> recordCounts.add(record.partition()));
        endOffsets.forEach((partition, endOffset) -> {
            long startOffset = startOffsets.getOrDefault(partition, 0L);
            if (endOffset - startOffset > recordCounts.count(partition)
                    && System.currentTimeMillis() - sinceMillis > getRetentionMillis()
                    && !hasOnlyTransactionGaps(partition, startOffset, endOffset)) {
                throw new SourceStoppedException(
                        "compaction may have removed unread deletes: the source has read the topic up to %s, and delete.retention.ms is %d;"
                                        .formatted(Instant.ofEpochMilli(sinceMillis), getRetentionMillis())
                                + " truncate the table and create the source again");
            }
        });
    }

    /** Advances past {@code records}. If {@code readMillis} is not null, they complete all that was written before that time. */
    public void advanceTime(List<ConsumerRecord<byte[], byte[]>> records, @Nullable Long readMillis) {
        long nowMillis = System.currentTimeMillis();
        if (!records.isEmpty()) {
            // The retention of a tombstone starts when compaction removes the earlier records of its key. For the keys
            // that
            // the source has loaded, that is after its first read.
            unreadSinceMillis = unreadSinceMillis == null
                    ? nowMillis
                    : Math.max(
                            unreadSinceMillis,
                            Math.min(nowMillis, records.getLast().timestamp()));
        }
        if (readMillis != null) {
            unreadSinceMillis = unreadSinceMillis == null ? readMillis : Math.max(unreadSinceMillis, readMillis);
        }
    }

    @Nullable
    public Long getUnreadSinceMillis() {
        return unreadSinceMillis;
    }

    /**
     * Once aborted records are read too, a transaction's marker is a gap of one offset. A lost delete is a gap of at least two: its
     * event and its tombstone. The range starts one offset early, in case the previous batch ended between those two.
     */
    private boolean hasOnlyTransactionGaps(int partition, long startOffset, long endOffset) {
        if (!inspector.hasTransactionalProducer(partition)) {
            return false;
        }
        long firstOffset = Math.max(
                startOffset - 1,
                inspector.readOffsets(partition + 1, OffsetSpec.earliest()).getOrDefault(partition, 0L));
        List<Long> offsets = new ArrayList<>(List.of(firstOffset - 1));
        try (RangeReader reader = createUncommittedReader.get()) {
            reader.readRange(
                    Map.of(partition, firstOffset),
                    Map.of(partition, endOffset),
                    record -> offsets.add(record.offset()));
        }
        offsets.add(endOffset);
        return firstOffset <= startOffset
                && IntStream.range(1, offsets.size())
                        .allMatch(index -> offsets.get(index) - offsets.get(index - 1) <= 2);
    }
}
