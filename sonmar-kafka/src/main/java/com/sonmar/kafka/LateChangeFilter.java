package com.sonmar.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/**
 * Removes the changes of one batch that would replace a later change of their key in another partition. {@link PartitionMerger}
 * passes on such a change if both have the same timestamp, or if it reached its broker after the later one was read.
 */
final class LateChangeFilter {
    private final DebeziumEvents events;
    private final TopicInspector inspector;
    private final RangeReader ranges;
    private final int partitionCount;
    private final Map<List<JsonNode>, KeyChanges> changesByKey = new HashMap<>();

    LateChangeFilter(TableDefinition table, TopicInspector inspector, RangeReader ranges) {
        this.inspector = inspector;
        this.ranges = ranges;
        events = new DebeziumEvents(table);
        partitionCount = inspector.describeTopic().partitionCount();
    }

    List<ConsumerRecord<byte[], byte[]>> filterRecords(
            List<ConsumerRecord<byte[], byte[]>> records, Map<Integer, Long> startOffsets) {
        if (partitionCount == 1) {
            return records;
        }
        List<KeyChanges> changesByIndex = new ArrayList<>();
        for (var record : records) {
            KeyChanges changes = events.findPrimaryKey(record.key(), record.value())
                    .map(key -> changesByKey.computeIfAbsent(key, _ -> new KeyChanges()))
                    .orElseGet(KeyChanges::new);
            changes.addRecord(record);
            changesByIndex.add(changes);
        }
        if (!records.stream().allMatch(this::isInCurrentPartition)) {
            addEarlierBatches(
                    records.stream().mapToLong(ConsumerRecord::timestamp).min().orElseThrow(), startOffsets);
        }
        List<ConsumerRecord<byte[], byte[]>> output = new ArrayList<>();
        for (int index = 0; index < records.size(); index++) {
            if (changesByIndex.get(index).admitRecord(records.get(index))) {
                output.add(records.get(index));
            }
        }
        return output;
    }

    /** Reads the records before {@code endOffsets} whose timestamp may be {@code minTimestamp} or later. */
    private void addEarlierBatches(long minTimestamp, Map<Integer, Long> endOffsets) {
        // A broker answers -1 for a partition that has no such record.
        Map<Integer, Long> startOffsets = Maps.transformValues(
                inspector.readOffsets(
                        Math.max(partitionCount, endOffsets.size()), OffsetSpec.forTimestamp(minTimestamp)),
                offset -> offset < 0 ? Long.MAX_VALUE : offset);
        ranges.readRange(
                startOffsets,
                endOffsets,
                record -> events.findPrimaryKey(record.key(), record.value())
                        .map(changesByKey::get)
                        .ifPresent(changes -> changes.addRecord(record)));
        for (KeyChanges changes : changesByKey.values()) {
            var latest = changes.findLatest();
            changes.isLatestApplied = latest.offset() < endOffsets.getOrDefault(latest.partition(), 0L);
        }
    }

    /** Returns whether Kafka's default partitioner sends further changes of the record's key to the same partition. */
    private boolean isInCurrentPartition(ConsumerRecord<byte[], byte[]> record) {
        return record.key() != null
                && BuiltInPartitioner.partitionForKey(record.key(), partitionCount) == record.partition();
    }

    private int compareRecords(ConsumerRecord<byte[], byte[]> left, ConsumerRecord<byte[], byte[]> right) {
        int order = Long.compare(left.timestamp(), right.timestamp());
        if (order == 0 && left.value() != null && right.value() != null) {
            order = events.compareEvents(left.value(), right.value());
        }
        return order != 0 ? order : Boolean.compare(isInCurrentPartition(left), isInCurrentPartition(right));
    }

    /** The last change of one key in each partition. */
    private final class KeyChanges {
        private final Map<Integer, ConsumerRecord<byte[], byte[]>> recordsByPartition = new HashMap<>(2);
        private final Supplier<ConsumerRecord<byte[], byte[]>> latest = Suppliers.memoize(
                () -> Collections.max(recordsByPartition.values(), LateChangeFilter.this::compareRecords));
        private boolean isLatestApplied;

        /** A delete event stands for its tombstone if they have one timestamp, because only events order within it. */
        void addRecord(ConsumerRecord<byte[], byte[]> record) {
            recordsByPartition.merge(record.partition(), record, (left, right) -> {
                var earlier = left.offset() < right.offset() ? left : right;
                var later = left.offset() < right.offset() ? right : left;
                return later.value() == null && later.timestamp() == earlier.timestamp() ? earlier : later;
            });
        }

        /** Requires that all records have been added. */
        ConsumerRecord<byte[], byte[]> findLatest() {
            return latest.get();
        }

        /** Takes the batch's records in order, and returns false for those that follow the latest change in another partition. */
        boolean admitRecord(ConsumerRecord<byte[], byte[]> record) {
            if (isLatestApplied) {
                return record.partition() == findLatest().partition();
            }
            isLatestApplied = record.equals(findLatest());
            return true;
        }
    }
}
