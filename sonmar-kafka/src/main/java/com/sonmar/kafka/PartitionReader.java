package com.sonmar.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the committed records of a task's partitions. It joins no consumer group, and never skips an offset that retention has deleted. */
final class PartitionReader implements AutoCloseable {
    /** With one more record of the largest size, a batch still fits in one log entry. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int MAX_BATCH_RECORD_COUNT = 32_768;
    /** Limits a task that has caught up to 20 metadata writes a second. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);

    /** A write has the offsets of all partitions, so a task with many of them writes less often. */
    private static final Duration BATCH_INTERVAL_PER_PARTITION = Duration.ofMillis(1);

    private static final int MAX_MERGE_BYTES = 16 << 20;
    private static final int MAX_MERGE_RECORD_COUNT = 2000;
    private static final Duration TOPIC_CHECK_INTERVAL = Duration.ofSeconds(2);

    private final TaskId task;
    private final SourceOptions options;
    private final TopicInspector inspector;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Deque<ConsumerRecord<byte[], byte[]>> unbatchedRecords = new ArrayDeque<>();
    private final Map<Integer, OffsetAndMetadata> fetchPositions = new HashMap<>();
    private final PartitionMerger merger;
    private long topicCheckNanos;

    PartitionReader(TaskId task, TopicInspector inspector, ClientSecrets secrets) {
        this.task = task;
        this.inspector = inspector;
        options = new SourceOptions(task.source().options());
        Map<String, Object> properties = new HashMap<>(
                Map.of("fetch.max.bytes", 2 * MAX_BATCH_BYTES, "max.partition.fetch.bytes", MAX_BATCH_BYTES));
        if (options.isDebezium()) {
            // A merge buffers a fetch of each partition, and the partition that it needs waits for a fetch of idle
            // ones.
            int partitionCount = inspector.describeTopic().partitionCount();
            properties.put("max.partition.fetch.bytes", Math.min(MAX_BATCH_BYTES, MAX_MERGE_BYTES / partitionCount));
            properties.put("max.poll.records", Math.ceilDiv(MAX_MERGE_RECORD_COUNT, partitionCount));
            properties.put("fetch.max.wait.ms", Math.toIntExact(BATCH_INTERVAL.toMillis()));
        }
        consumer = options.createConsumer(secrets, properties);
        merger = new PartitionMerger(consumer, inspector);
    }

    /**
     * Continues at {@code positions}. A partition that they lack was added later, and starts at 0. Throws if a position has a leader
     * epoch and the broker's log was truncated below it.
     */
    void seekPositions(Map<Integer, OffsetAndMetadata> positions) {
        consumer.assign(positions.keySet().stream()
                .map(partition -> new TopicPartition(options.getTopic(), partition))
                .toList());
        assignPartitions();
        fetchPositions.clear();
        for (TopicPartition partition : consumer.assignment()) {
            seekPartition(partition, positions.getOrDefault(partition.partition(), new OffsetAndMetadata(0)));
        }
        // Asking for a position waits until the leader has validated its epoch.
        consumer.assignment().forEach(consumer::position);
    }

    /** Returns the next records, possibly none. */
    List<ConsumerRecord<byte[], byte[]>> readBatch() {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        long deadlineNanos = System.nanoTime()
                + Math.max(BATCH_INTERVAL.toNanos(), BATCH_INTERVAL_PER_PARTITION.toNanos() * fetchPositions.size());
        long byteCount = 0;
        while (byteCount < MAX_BATCH_BYTES && records.size() < MAX_BATCH_RECORD_COUNT) {
            ConsumerRecord<byte[], byte[]> record = unbatchedRecords.poll();
            if (record != null) {
                records.add(record);
                byteCount += Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
                continue;
            }
            Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
            if (timeout.toMillis() <= 0) {
                break;
            }
            ConsumerRecords<byte[], byte[]> fetched = consumer.poll(timeout);
            if (options.isDebezium()) {
                merger.mergeRecords(fetched, unbatchedRecords);
            } else {
                fetched.forEach(unbatchedRecords::add);
            }
            fetched.nextOffsets().forEach((partition, position) -> fetchPositions.put(partition.partition(), position));
        }
        checkTopic();
        return records;
    }

    /** Returns where the next batch starts, which is past any trailing transaction markers and aborted records. */
    Map<Integer, OffsetAndMetadata> getPositions() {
        Map<Integer, OffsetAndMetadata> positions = new HashMap<>();
        for (var record : Iterables.concat(unbatchedRecords, merger.getHeldRecords())) {
            positions.computeIfAbsent(
                    record.partition(), _ -> new OffsetAndMetadata(record.offset(), record.leaderEpoch(), ""));
        }
        fetchPositions.forEach(positions::putIfAbsent);
        return positions;
    }

    /** Returns the number of offsets that no batch has covered, or null if a partition's end is not known yet. */
    @Nullable
    Long getLag() {
        long lag = (long) unbatchedRecords.size() + Iterables.size(merger.getHeldRecords());
        for (TopicPartition partition : consumer.assignment()) {
            OptionalLong partitionLag = consumer.currentLag(partition);
            if (partitionLag.isEmpty()) {
                return null;
            }
            lag += partitionLag.getAsLong();
        }
        return lag;
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    /** Also reports unreachable brokers, on which the consumer just returns no records. */
    void checkTopic() {
        if (System.nanoTime() - topicCheckNanos > TOPIC_CHECK_INTERVAL.toNanos()) {
            assignPartitions();
        }
    }

    private void assignPartitions() {
        TopicInspector.Topic topic = inspector.describeTopic();
        topicCheckNanos = System.nanoTime();
        if (!topic.id().equals(task.source().topicId())) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "%s has ID %s, but the source's offsets belong to ID %s; create the source again",
                    options, topic.id(), task.source().topicId());
        }
        Set<TopicPartition> partitions = new HashSet<>();
        for (int partition = task.index(); partition < topic.partitionCount(); partition += options.getTaskCount()) {
            partitions.add(new TopicPartition(options.getTopic(), partition));
        }
        // A broker with stale metadata may report fewer partitions, so none is ever removed.
        partitions.removeAll(consumer.assignment());
        if (!partitions.isEmpty()) {
            consumer.assign(Set.copyOf(Sets.union(consumer.assignment(), partitions)));
            partitions.forEach(partition -> seekPartition(partition, new OffsetAndMetadata(0)));
        }
    }

    private void seekPartition(TopicPartition partition, OffsetAndMetadata position) {
        consumer.seek(partition, position);
        fetchPositions.put(partition.partition(), position);
    }
}
