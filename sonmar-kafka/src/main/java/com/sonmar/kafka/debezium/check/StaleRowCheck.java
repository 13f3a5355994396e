package com.sonmar.kafka.debezium.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.order.EventOrder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/**
 * Checks a compacted Debezium topic before and after it is loaded from its start. A tombstone removes only records with its own partition and
 * key bytes. So if a key has moved or its schema has changed, an earlier record outlives the tombstone, and would revive the row.
 */
public final class StaleRowCheck {
    private static final int MAX_SUSPECT_COUNT = 100_000;

    private final TopicInspector inspector;
    private final RangeReader ranges;
    private final DebeziumEvents events;
    private final Map<Integer, Long> startOffsets;
    private final Map<Integer, Long> endOffsets;
    private final Map<HashCode, RowChange> suspectsByKey = new HashMap<>();
    private final Map<Integer, Long> nextOffsets = new HashMap<>();
    private final Set<Integer> partitionsWithGaps = new HashSet<>();
    private boolean hasFormerKeySchema;
    private boolean hasUncheckedSuspects;

    public StaleRowCheck(TopicInspector inspector, RangeReader ranges, TableDefinition table) {
        this.inspector = inspector;
        this.ranges = ranges;
        events = new DebeziumEvents(table);
        int partitionCount = inspector.describeTopic().partitionCount();
        startOffsets = inspector.readOffsets(partitionCount, OffsetSpec.earliest());
        endOffsets = inspector.readOffsets(partitionCount, OffsetSpec.latest());
    }

    /** Throws if a key's last record is one that its tombstone would not have removed, and that tombstone may have expired. */
    public void checkTopic(long retentionMillis) {
        long expiryMillis = Math.max(0, System.currentTimeMillis() - retentionMillis);
        // A broker answers -1 for a partition that has no such record.
        Map<Integer, Long> expiredEnds = Maps.transformEntries(
                inspector.readOffsets(endOffsets.size(), OffsetSpec.forTimestamp(expiryMillis)),
                (partition, offset) -> offset < 0 ? endOffsets.getOrDefault(partition, 0L) : offset);
        JsonNode keySchema = readCurrentKeySchema();
        ranges.readRange(startOffsets, expiredEnds, record -> inspectRecord(record, keySchema));
        expiredEnds.forEach(this::recordGap);
        suspectsByKey.values().removeIf(suspect -> !mayLackTombstone(suspect));
        if (partitionsWithGaps.isEmpty() || (suspectsByKey.isEmpty() && !hasUncheckedSuspects)) {
            return;
        }
        ranges.readRange(startOffsets, endOffsets, record -> {
            RowChange change = events.describeChange(record);
            RowChange suspect = suspectsByKey.get(change.keyHash());
            if (suspect != null && isLater(change, suspect)) {
                suspectsByKey.remove(change.keyHash());
            }
        });
        Optional<RowChange> suspect = suspectsByKey.values().stream().findAny();
        if (suspect.isPresent() || hasUncheckedSuspects) {
            throw new SourceStoppedException(
                    "compaction may have removed deletes: %s from before delete.retention.ms (%d) and in a former partition or key schema;"
                                    .formatted(
                                            suspect.map(change -> "the row at offset %d:%d is"
                                                            .formatted(change.partition(), change.offset()))
                                                    .orElse("over " + MAX_SUSPECT_COUNT + " rows are"),
                                            retentionMillis)
                            + " create the source on a new topic with a new snapshot");
        }
    }

    private JsonNode readCurrentKeySchema() {
        return endOffsets.entrySet().stream()
                .flatMap(
                        end -> ranges
                                .findLastRecord(
                                        end.getKey(), startOffsets.getOrDefault(end.getKey(), 0L), end.getValue())
                                .stream())
                .filter(record -> record.key() != null)
                .max(Comparator.comparingLong(ConsumerRecord::timestamp))
                .map(record -> events.readKeySchema(record.key()))
                .orElse(MissingNode.getInstance());
    }

    private void inspectRecord(ConsumerRecord<byte[], byte[]> record, JsonNode keySchema) {
        recordGap(record.partition(), record.offset());
        if (record.key() == null) {
            return;
        }
        boolean isFormerSchema = !events.readKeySchema(record.key()).equals(keySchema);
        if (!isFormerSchema
                && BuiltInPartitioner.partitionForKey(record.key(), endOffsets.size()) == record.partition()) {
            return;
        }
        RowChange change = events.describeChange(record);
        if (change.keyHash() == null || change.removesRow()) {
            return;
        }
        hasFormerKeySchema |= isFormerSchema;
        if (suspectsByKey.size() < MAX_SUSPECT_COUNT || suspectsByKey.containsKey(change.keyHash())) {
            suspectsByKey.merge(change.keyHash(), change, (left, right) -> isLater(right, left) ? right : left);
        } else {
            hasUncheckedSuspects = true;
        }
    }

    private void recordGap(int partition, long offset) {
        if (offset > nextOffsets.getOrDefault(partition, 0L)) {
            partitionsWithGaps.add(partition);
        }
        nextOffsets.put(partition, offset + 1);
    }

    private boolean mayLackTombstone(RowChange suspect) {
        return partitionsWithGaps.stream()
                .anyMatch(partition -> hasFormerKeySchema || partition != suspect.partition());
    }

    private static boolean isLater(RowChange change, RowChange other) {
        return change.partition() == other.partition()
                ? change.offset() > other.offset()
                : EventOrder.compareEvents(change, other) > 0;
    }
}
