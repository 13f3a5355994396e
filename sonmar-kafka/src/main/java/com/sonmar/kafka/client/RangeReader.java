package com.sonmar.kafka.client;

import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Reads records again, with a consumer of its own, which connects on first use. */
public final class RangeReader implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_POLL_BYTES = 1 << 20;

    private final String topic;
    private final BoundedConsumer boundedConsumer;
    private final Runnable checkTopic;

    /** {@code checkTopic} throws if the brokers are unreachable or the topic was replaced. */
    public RangeReader(ClientFactory clients, IsolationLevel isolation, Runnable checkTopic) {
        this.checkTopic = checkTopic;
        topic = clients.getOptions().getTopic();
        // The next range waits for a prefetch past the end of the last one.
        boundedConsumer = new BoundedConsumer(
                clients,
                Map.of(
                        "fetch.max.wait.ms",
                        10,
                        "max.partition.fetch.bytes",
                        128 << 10,
                        "fetch.max.bytes",
                        MAX_POLL_BYTES),
                isolation,
                MAX_POLL_BYTES);
    }

    /** Returns the last record of {@code partition} from {@code startOffset} to {@code endOffset}, exclusive. */
    public Optional<ConsumerRecord<byte[], byte[]>> findLastRecord(int partition, long startOffset, long endOffset) {
        AtomicReference<ConsumerRecord<byte[], byte[]>> last = new AtomicReference<>();
        for (long end = endOffset, length = 2; last.get() == null && end > startOffset; end -= length) {
            length *= 2;
            readRange(Map.of(partition, Math.max(startOffset, end - length)), Map.of(partition, end), last::set);
        }
        return Optional.ofNullable(last.get());
    }

    /** Passes on the records that compaction has left. A partition that {@code startOffsets} lacks starts at 0. */
    public void readRange(
            Map<Integer, Long> startOffsets,
            Map<Integer, Long> endOffsets,
            Consumer<ConsumerRecord<byte[], byte[]>> action) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        endOffsets.forEach((partition, endOffset) -> {
            long startOffset = startOffsets.getOrDefault(partition, 0L);
            if (startOffset < endOffset) {
                starts.put(new TopicPartition(topic, partition), startOffset);
            }
        });
        if (starts.isEmpty()) {
            return;
        }
        var consumer = boundedConsumer.getConsumer();
        consumer.assign(starts.keySet());
        consumer.resume(starts.keySet());
        starts.forEach(consumer::seek);
        long progressNanos = System.nanoTime();
        while (consumer.paused().isEmpty()) {
            checkTopic.run();
            ConsumerRecords<byte[], byte[]> fetched = boundedConsumer.pollRecords(POLL_TIMEOUT);
            if (!fetched.nextOffsets().isEmpty()) {
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "the brokers sent no record of topic \"%s\" below offsets %s for %d s",
                        topic, endOffsets, PROGRESS_TIMEOUT.toSeconds());
            }
            for (var record : fetched) {
                if (record.offset() < endOffsets.getOrDefault(record.partition(), 0L)) {
                    action.accept(record);
                }
            }
            for (TopicPartition partition : consumer.assignment()) {
                if (consumer.position(partition) < endOffsets.getOrDefault(partition.partition(), 0L)) {
                    continue;
                }
                if (consumer.assignment().size() > 1) {
                    boundedConsumer.unassignPartition(partition);
                } else {
                    consumer.pause(List.of(partition));
                }
            }
        }
    }

    @Override
    public void close() {
        boundedConsumer.close();
    }
}
