package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SqlState;
import com.sonmar.kafka.client.BoundedConsumer;
import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.PartitionEnds;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.order.PartitionMerger;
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
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the committed records of a task's partitions. It joins no consumer group, and never skips an offset that retention has deleted. */
final class PartitionReader implements AutoCloseable {
    private static final int MAX_BATCH_RECORD_COUNT = 32_768;
    /** Limits a task that has caught up to 20 commits a second. */
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);

    /** A commit has the offsets of all partitions, so a task with many of them commits less often. */
    private static final Duration BATCH_INTERVAL_PER_PARTITION = Duration.ofMillis(1);

    /** A merge buffers this many batches in all. */
    private static final int MERGE_BATCH_COUNT = 4;

    private static final int MAX_MERGE_RECORD_COUNT = 2000;
    private static final Duration TOPIC_CHECK_INTERVAL = Duration.ofSeconds(2);

    private final TaskId task;
    private final SourceOptions options;
    private final TopicInspector inspector;
    private final int maxBatchBytes;
    private final ClientFactory clients;
    private final Deque<ConsumerRecord<byte[], byte[]>> unbatchedRecords = new ArrayDeque<>();
    private final Map<Integer, OffsetAndMetadata> fetchPositions = new HashMap<>();
    private final PartitionEnds ends;
    private BoundedConsumer boundedConsumer;
    private Consumer<byte[], byte[]> consumer;
    private PartitionMerger merger;

    /** The partition count from which the consumer's limits were derived; 0 without a merge. */
    private int mergePartitionCount;

    private long topicCheckNanos;

    /** A batch exceeds {@code maxBatchBytes} by at most one record. */
    PartitionReader(TaskId task, TopicInspector inspector, ClientFactory clients, int maxBatchBytes) {
        this.task = task;
        this.inspector = inspector;
        this.maxBatchBytes = maxBatchBytes;
        this.clients = clients;
        options = clients.getOptions();
        ends = new PartitionEnds(inspector);
        openConsumer(options.isDebezium() ? inspector.describeTopic().partitionCount() : 0);
    }

    private void openConsumer(int partitionCount) {
        mergePartitionCount = partitionCount;
        Map<String, Object> properties = new HashMap<>(Map.of("fetch.max.bytes", 2 * maxBatchBytes));
        int maxPollBytes = maxBatchBytes;
        if (options.isDebezium()) {
            // A merge buffers a fetch of each partition, and the partition that it needs waits for a fetch of idle
            // ones.
            maxPollBytes = Math.clamp(MERGE_BATCH_COUNT * maxBatchBytes / partitionCount, 1, maxBatchBytes);
            properties.put("max.poll.records", Math.ceilDiv(MAX_MERGE_RECORD_COUNT, partitionCount));
            properties.put("fetch.max.wait.ms", Math.toIntExact(BATCH_INTERVAL.toMillis()));
        }
        properties.put("max.partition.fetch.bytes", maxPollBytes);
        boundedConsumer = new BoundedConsumer(clients, properties, IsolationLevel.READ_COMMITTED, maxPollBytes);
        consumer = boundedConsumer.getConsumer();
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
        fetchPositions.clear();
        fetchPositions.putAll(positions);
        assignPartitions();
        // Earlier format versions stored some offsets without an epoch.
        var epochless = Maps.filterValues(
                positions,
                position -> position.offset() > 0 && position.leaderEpoch().isEmpty());
        if (!epochless.isEmpty()) {
            inspector
                    .readHighWatermarks(epochless.keySet())
                    .forEach((partition, end) -> fetchPositions.compute(
                            partition.partition(),
                            (_, old) ->
                                    new OffsetAndMetadata(requireNonNull(old).offset(), end.leaderEpoch(), "")));
        }
        for (TopicPartition partition : consumer.assignment()) {
            seekPartition(partition, fetchPositions.getOrDefault(partition.partition(), new OffsetAndMetadata(0)));
        }
        // Asking for a position waits until the leader has validated its epoch.
        consumer.assignment().forEach(consumer::position);
    }

    /** Returns the next records, possibly none. Each will take {@code fixedRowBytes} besides its content once it is decoded. */
    List<ConsumerRecord<byte[], byte[]>> readBatch(int fixedRowBytes) {
        if (options.isDebezium() && fetchPositions.size() > mergePartitionCount) {
            reopenConsumer();
        }
        int maxRecordCount = Math.clamp(maxBatchBytes / fixedRowBytes, 1, MAX_BATCH_RECORD_COUNT);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        long deadlineNanos = System.nanoTime()
                + Math.max(BATCH_INTERVAL.toNanos(), BATCH_INTERVAL_PER_PARTITION.toNanos() * fetchPositions.size());
        long byteCount = 0;
        while (byteCount < maxBatchBytes && records.size() < maxRecordCount) {
            ConsumerRecord<byte[], byte[]> record = unbatchedRecords.poll();
            if (record != null) {
                records.add(record);
                byteCount += BoundedConsumer.getSizeInBytes(record);
                continue;
            }
            Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
            if (timeout.toMillis() <= 0) {
                break;
            }
            ConsumerRecords<byte[], byte[]> fetched = pollRecords(timeout);
            if (options.isDebezium()) {
                merger.mergeRecords(fetched, boundedConsumer.getDeferredBytes(), unbatchedRecords);
            } else {
                fetched.forEach(unbatchedRecords::add);
            }
            // The entry of a partition without records has no leader epoch.
            fetched.nextOffsets()
                    .forEach((partition, position) -> fetchPositions.merge(
                            partition.partition(), position, (old, next) -> next.offset() > old.offset() ? next : old));
            merger.evictQueues(2L * MERGE_BATCH_COUNT * maxBatchBytes).forEach(this::rewindPartition);
        }
        checkTopic();
        return records;
    }

    /** Keeps the first {@code count} of a batch's {@code records}, and moves the others to the next batch. */
    void truncateBatch(List<ConsumerRecord<byte[], byte[]>> records, int count) {
        var others = records.subList(count, records.size());
        others.reversed().forEach(unbatchedRecords::addFirst);
        others.clear();
    }

    int getPartitionCount() {
        return fetchPositions.size();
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

    /** Returns the number of offsets that no batch has covered, or null if a partition's current end is not known. */
    @Nullable
    Long getLag() {
        long lag = (long) unbatchedRecords.size() + Iterables.size(merger.getHeldRecords());
        Set<TopicPartition> pausedPartitions = consumer.paused();
        for (TopicPartition partition : consumer.assignment()) {
            OptionalLong stableLag = consumer.currentLag(partition);
            // The consumer has no lag for a rewound partition, which is paused before at least one record.
            if ((stableLag.isEmpty() && !pausedPartitions.contains(partition)) || ends.isStale()) {
                return null;
            }
            // The consumer's lag ends at the first open transaction.
            long position =
                    requireNonNull(fetchPositions.get(partition.partition())).offset();
            lag += Math.max(stableLag.orElse(1), ends.getEndOffset(partition.partition()) - position);
        }
        return lag;
    }

    PartitionEnds getEnds() {
        return ends;
    }

    @Override
    public void close() {
        boundedConsumer.close();
    }

    /** Also reports unreachable brokers, on which the consumer just returns no records. */
    void checkTopic() {
        if (System.nanoTime() - topicCheckNanos > TOPIC_CHECK_INTERVAL.toNanos()) {
            assignPartitions();
        }
    }

    /** Throws if the topic was replaced. */
    void assignPartitions() {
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
        ends.requestEnds(fetchPositions.keySet());
    }

    /** A consumer's limits for each partition are fixed, so those of a smaller topic would exceed the merge's memory. */
    private void reopenConsumer() {
        Map<Integer, OffsetAndMetadata> positions = getPositions();
        unbatchedRecords.clear();
        boundedConsumer.close();
        openConsumer(positions.size());
        seekPositions(positions);
    }

    private ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        try {
            return boundedConsumer.pollRecords(timeout);
        } catch (OffsetOutOfRangeException e) {
            // A truncated log may grow past the offset again, with other records before it.
            throw new SourceStoppedException(e.toString());
        }
    }

    /** Frees the fetched data of the partition of {@code record}, and pauses it at that record. */
    private void rewindPartition(ConsumerRecord<byte[], byte[]> record) {
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        Set<TopicPartition> partitions = consumer.assignment();
        boundedConsumer.unassignPartition(partition);
        consumer.assign(partitions);
        seekPartition(partition, new OffsetAndMetadata(record.offset(), record.leaderEpoch(), ""));
        consumer.pause(List.of(partition));
    }

    private void seekPartition(TopicPartition partition, OffsetAndMetadata position) {
        consumer.seek(partition, position);
        fetchPositions.put(partition.partition(), position);
    }
}
