package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.TopicInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Where a new source starts.
 *
 * @param unreadSinceMillis see {@link TaskProgress}
 */
record SourceStart(
        TopicInspector.Topic topic,
        Map<Integer, OffsetAndMetadata> positions,
        @Nullable Long unreadSinceMillis) {
    static SourceStart readStart(ClientFactory clients) {
        SourceOptions options = clients.getOptions();
        long nowMillis = System.currentTimeMillis();
        try (TopicInspector inspector = new TopicInspector(clients)) {
            TopicInspector.Topic topic = inspector.describeTopic();
            Map<Integer, OffsetAndMetadata> positions = inspector.readStartPositions(topic);
            if (options.isDebezium()
                    && !options.startsAtLatest()
                    && options.getStartOffsets().isEmpty()
                    && positions.values().stream().anyMatch(position -> position.offset() > 0)) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "the first events of %s were deleted, so the table would lack rows; set start = 'latest' and take a new snapshot,"
                                + " or give start the offsets of a snapshot, or of the changes after the table's rows",
                        options);
            }
            if (!options.startsAtLatest()
                    && options.getStartOffsets().values().stream().allMatch(offset -> offset == 0)) {
                // A source that reads the whole topic needs no tombstone from before its first read.
                return new SourceStart(topic, positions, null);
            }
            return new SourceStart(
                    topic,
                    positions,
                    options.isDebezium() && !options.startsAtLatest()
                            ? Math.min(nowMillis, readUnreadSinceMillis(clients, inspector, positions))
                            : nowMillis);
        }
    }

    /** Returns a time before which no offset from {@code positions} on was written. */
    private static long readUnreadSinceMillis(
            ClientFactory clients, TopicInspector inspector, Map<Integer, OffsetAndMetadata> positions) {
        Map<Integer, Long> startOffsets = inspector.readOffsets(positions.size(), OffsetSpec.earliest());
        Map<Integer, Long> endOffsets = inspector.readOffsets(positions.size(), OffsetSpec.latest());
        List<Long> timestamps = new ArrayList<>();
        try (RangeReader ranges = new RangeReader(clients, IsolationLevel.READ_COMMITTED, () -> {})) {
            positions.forEach((partition, position) -> {
                if (position.offset() < requireNonNull(endOffsets.get(partition))) {
                    timestamps.add(ranges.findLastRecord(
                                    partition, requireNonNull(startOffsets.get(partition)), position.offset() + 1)
                            .map(record -> Math.max(0, record.timestamp()))
                            .orElse(0L));
                }
            });
        }
        return timestamps.stream().min(Long::compare).orElse(Long.MAX_VALUE);
    }
}
