package com.sonmar.kafka;

import com.google.common.base.Suppliers;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Stops a task that has fallen so far behind that compaction may have removed a tombstone before the task read it. */
final class CompactionGuard {
    private static final Duration CONFIGURATION_MAX_AGE = Duration.ofSeconds(10);

    private final Supplier<Long> retentionMillis;
    private @Nullable Long unreadSinceMillis;

    CompactionGuard(SourceOptions options, TopicInspector inspector, @Nullable Long unreadSinceMillis) {
        this.unreadSinceMillis = unreadSinceMillis;
        retentionMillis = options.isDebezium()
                ? Suppliers.memoizeWithExpiration(inspector::readTombstoneRetentionMillis, CONFIGURATION_MAX_AGE)
                : () -> Long.MAX_VALUE;
    }

    /** Throws if the range has more offsets than {@code recordCount}, and a tombstone at one of them would have expired. */
    void checkRange(Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, int recordCount) {
        if (unreadSinceMillis != null
                && sumOffsets(endOffsets) - sumOffsets(startOffsets) > recordCount
                && System.currentTimeMillis() - unreadSinceMillis > retentionMillis.get()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "compaction may have removed unread deletes: the source has read the topic up to %s, and"
                            + " delete.retention.ms is %d; truncate the table and create the source again",
                    Instant.ofEpochMilli(unreadSinceMillis), retentionMillis.get());
        }
    }

    /** Advances past {@code records}, after which {@code lag} offsets remain. */
    void advanceTime(List<ConsumerRecord<byte[], byte[]>> records, @Nullable Long lag) {
        long nowMillis = System.currentTimeMillis();
        if (lag != null && lag == 0) {
            unreadSinceMillis = nowMillis;
        } else if (!records.isEmpty()) {
            // A tombstone's retention starts when compaction removes the earlier records of its key, so one that
            // matters
            // starts after the first read.
            unreadSinceMillis = unreadSinceMillis == null
                    ? nowMillis
                    : Math.max(
                            unreadSinceMillis,
                            Math.min(nowMillis, records.getLast().timestamp()));
        }
    }

    @Nullable
    Long getUnreadSinceMillis() {
        return unreadSinceMillis;
    }

    private static long sumOffsets(Map<Integer, Long> offsets) {
        return offsets.values().stream().mapToLong(Long::longValue).sum();
    }
}
