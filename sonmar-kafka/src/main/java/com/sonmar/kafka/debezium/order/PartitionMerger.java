package com.sonmar.kafka.debezium.order;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.sonmar.kafka.client.BoundedConsumer;
import com.sonmar.kafka.client.TopicInspector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Merges a topic's partitions by their records' timestamps, which keeps the scans of {@link LateChangeFilter} short. A record is
 * held until every other partition has a fetched record, or has been read to an end that is at least as recent as the record.
 */
public final class PartitionMerger {
    private final Consumer<byte[], byte[]> consumer;
    private final TopicInspector inspector;
    /** No queue is empty. */
    private final Map<TopicPartition, Deque<ConsumerRecord<byte[], byte[]>>> queues = new HashMap<>();

    /** For each queue, an upper bound of the decompressed bytes that it and the consumer hold. */
    private final Map<TopicPartition, Long> heldBytesByPartition = new HashMap<>();

    /** The timestamp of the next record of each partition whose queue was evicted. It is fetched again once it is the earliest. */
    private final Map<TopicPartition, Long> evictedTimestamps = new HashMap<>();

    private Map<Integer, Long> endOffsets = Map.of();

    public PartitionMerger(Consumer<byte[], byte[]> consumer, TopicInspector inspector) {
        this.consumer = consumer;
        this.inspector = inspector;
    }

    /**
     * Moves the records whose order is known to {@code output}, and pauses the partitions of the others.
     *
     * @param deferredBytes what the consumer may hold of any partition of {@code fetched}
     */
    public void mergeRecords(
            ConsumerRecords<byte[], byte[]> fetched,
            long deferredBytes,
            Collection<ConsumerRecord<byte[], byte[]>> output) {
        for (TopicPartition partition : fetched.partitions()) {
            fetched.records(partition)
                    .forEach(record -> queues.computeIfAbsent(partition, _ -> new ArrayDeque<>())
                            .add(record));
            long byteCount = fetched.records(partition).stream()
                    .mapToLong(BoundedConsumer::getSizeInBytes)
                    .sum();
            heldBytesByPartition.merge(partition, byteCount + deferredBytes, Long::sum);
        }
        Set<TopicPartition> partitions = consumer.assignment();
        if (partitions.size() > 1
                && Iterables.any(
                        fetched, record -> record.offset() >= endOffsets.getOrDefault(record.partition(), 0L))) {
            endOffsets = inspector.readOffsets(partitions.size(), OffsetSpec.latest());
        }
        Set<TopicPartition> heldPartitions = Sets.union(queues.keySet(), evictedTimestamps.keySet());
        Set<TopicPartition> emptyPartitions = Sets.difference(partitions, heldPartitions);
        boolean isOrderKnown = emptyPartitions.stream().allMatch(this::isAtEnd);
        var earliestEvicted = evictedTimestamps.entrySet().stream().min(Map.Entry.comparingByValue());
        long maxTimestamp = earliestEvicted.map(Map.Entry::getValue).orElse(Long.MAX_VALUE);
        while (isOrderKnown && !queues.isEmpty()) {
            var earliest = Collections.min(
                    queues.entrySet(),
                    Comparator.comparingLong(
                            entry -> entry.getValue().getFirst().timestamp()));
            if (earliest.getValue().getFirst().timestamp() > maxTimestamp) {
                break;
            }
            var record = earliest.getValue().removeFirst();
            output.add(record);
            heldBytesByPartition.merge(earliest.getKey(), -BoundedConsumer.getSizeInBytes(record), Long::sum);
            if (earliest.getValue().isEmpty()) {
                isOrderKnown = isAtEnd(earliest.getKey());
                queues.remove(earliest.getKey());
            }
        }
        if (isOrderKnown) {
            earliestEvicted.ifPresent(entry -> evictedTimestamps.remove(entry.getKey()));
        }
        heldBytesByPartition.keySet().retainAll(queues.keySet());
        consumer.pause(heldPartitions);
        consumer.resume(emptyPartitions);
    }

    /**
     * Truncates the largest queues to their share until all have at most {@code maxHeldBytes}, and returns the first record that each
     * has lost. A queue keeps its head, because the merge would otherwise fetch it again for every few records.
     */
    public List<ConsumerRecord<byte[], byte[]>> evictQueues(long maxHeldBytes) {
        List<ConsumerRecord<byte[], byte[]>> firstRecords = new ArrayList<>();
        while (heldBytesByPartition.values().stream().mapToLong(Long::longValue).sum() > maxHeldBytes) {
            TopicPartition partition = Collections.max(heldBytesByPartition.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            var queue = requireNonNull(queues.get(partition));
            long maxQueueBytes = maxHeldBytes / consumer.assignment().size();
            long queueBytes =
                    queue.stream().mapToLong(BoundedConsumer::getSizeInBytes).sum();
            ConsumerRecord<byte[], byte[]> firstRecord;
            do {
                firstRecord = queue.removeLast();
                queueBytes -= BoundedConsumer.getSizeInBytes(firstRecord);
            } while (queueBytes > maxQueueBytes);
            if (queue.isEmpty()) {
                queues.remove(partition);
                heldBytesByPartition.remove(partition);
                evictedTimestamps.put(partition, firstRecord.timestamp());
            } else {
                heldBytesByPartition.put(partition, queueBytes);
            }
            firstRecords.add(firstRecord);
        }
        return firstRecords;
    }

    public Iterable<ConsumerRecord<byte[], byte[]>> getHeldRecords() {
        return Iterables.concat(queues.values());
    }

    private boolean isAtEnd(TopicPartition partition) {
        return consumer.position(partition) >= endOffsets.getOrDefault(partition.partition(), 0L);
    }
}
