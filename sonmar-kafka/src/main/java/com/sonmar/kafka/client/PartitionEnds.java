package com.sonmar.kafka.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The high watermarks of a task's partitions, as their leaders last confirmed them. A consumer keeps the values of its last fetch,
 * however old. Nothing waits for a reply, so a partition without a leader does not stop the others.
 */
public final class PartitionEnds {
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

    private final TopicInspector inspector;
    private volatile Reply reply = new Reply(0, Map.of());
    private volatile boolean isWaiting;
    private volatile boolean hasFailed;
    private long requestNanos;

    private record Reply(long requestMillis, Map<Integer, Long> offsets) {}

    public PartitionEnds(TopicInspector inspector) {
        this.inspector = inspector;
    }

    /** Does nothing while the last request has no reply. */
    public void requestEnds(Set<Integer> partitions) {
        if (isWaiting) {
            return;
        }
        isWaiting = true;
        requestNanos = System.nanoTime();
        long requestMillis = System.currentTimeMillis();
        var _ = inspector.requestHighWatermarks(partitions).whenComplete((ends, failure) -> {
            if (failure == null) {
                Map<Integer, Long> offsets = new HashMap<>();
                ends.forEach((partition, end) -> offsets.put(partition.partition(), end.offset()));
                reply = new Reply(requestMillis, offsets);
            }
            hasFailed = failure != null;
            isWaiting = false;
        });
    }

    /** Returns 0 if the end of {@code partition} is not known yet. */
    public long getEndOffset(int partition) {
        return reply.offsets().getOrDefault(partition, 0L);
    }

    public boolean hasFailed() {
        return hasFailed;
    }

    public boolean isStale() {
        return hasFailed || (isWaiting && System.nanoTime() - requestNanos > REPLY_TIMEOUT.toNanos());
    }

    /** Returns a time at which no partition was longer than its entry in {@code positions}, or null if the last reply shows none. */
    @Nullable
    public Long findReadMillis(Map<Integer, OffsetAndMetadata> positions) {
        Reply last = reply;
        boolean isRead = positions.entrySet().stream()
                .allMatch(entry ->
                        entry.getValue().offset() >= last.offsets().getOrDefault(entry.getKey(), Long.MAX_VALUE));
        return isRead ? last.requestMillis() : null;
    }
}
