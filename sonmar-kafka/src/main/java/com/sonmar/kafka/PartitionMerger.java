package com.sonmar.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Merges a topic's partitions by their records' timestamps, which restores the order in which one producer sent them. A record is
 * held until every other partition has a fetched record, or has been read to an end that is at least as recent as the record.
 */
final class PartitionMerger {
    private final Consumer<byte[], byte[]> consumer;
    private final TopicInspector inspector;
    /** No queue is empty. */
    private final Map<TopicPartition, Deque<ConsumerRecord<byte[], byte[]>>> queues = new HashMap<>();

    private Map<Integer, Long> endOffsets = Map.of();

    PartitionMerger(Consumer<byte[], byte[]> consumer, TopicInspector inspector) {
        this.consumer = consumer;
        this.inspector = inspector;
    }

    /** Moves the records whose order is known to {@code output}, and pauses the partitions of the others. */
    void mergeRecords(ConsumerRecords<byte[], byte[]> fetched, Collection<ConsumerRecord<byte[], byte[]>> output) {
        for (TopicPartition partition : fetched.partitions()) {
            fetched.records(partition)
                    .forEach(record -> queues.computeIfAbsent(partition, _ -> new ArrayDeque<>())
                            .add(record));
        }
        Set<TopicPartition> partitions = consumer.assignment();
        if (partitions.size() > 1
                && Iterables.any(
                        fetched, record -> record.offset() >= endOffsets.getOrDefault(record.partition(), 0L))) {
            endOffsets = inspector.readOffsets(partitions.size(), OffsetSpec.latest());
        }
        Set<TopicPartition> emptyPartitions = Sets.difference(partitions, queues.keySet());
        boolean isOrderKnown = emptyPartitions.stream().allMatch(this::isAtEnd);
        while (isOrderKnown && !queues.isEmpty()) {
            var earliest = Collections.min(
                    queues.entrySet(),
                    Comparator.comparingLong(
                            entry -> entry.getValue().getFirst().timestamp()));
            output.add(earliest.getValue().removeFirst());
            if (earliest.getValue().isEmpty()) {
                isOrderKnown = isAtEnd(earliest.getKey());
                queues.remove(earliest.getKey());
            }
        }
        consumer.pause(queues.keySet());
        consumer.resume(emptyPartitions);
    }

    Iterable<ConsumerRecord<byte[], byte[]>> getHeldRecords() {
        return Iterables.concat(queues.values());
    }

    private boolean isAtEnd(TopicPartition partition) {
        return consumer.position(partition) >= endOffsets.getOrDefault(partition.partition(), 0L);
    }
}
