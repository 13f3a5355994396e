package com.sonmar.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads records again, with a consumer of its own, which connects on first use. */
final class RangeReader implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    private final String topic;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Runnable checkTopic;

    /** {@code checkTopic} throws if the brokers are unreachable or the topic was replaced. */
    RangeReader(SourceOptions options, ClientSecrets secrets, Runnable checkTopic) {
        this.checkTopic = checkTopic;
        topic = options.getTopic();
        // The next range waits for a prefetch past the end of the last one.
        consumer = options.createConsumer(
                secrets, Map.of("fetch.max.wait.ms", 10, "max.partition.fetch.bytes", 128 << 10));
    }

    /** Passes on the records that compaction has left. A partition that {@code startOffsets} lacks starts at 0. */
    void readRange(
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
        consumer.assign(starts.keySet());
        consumer.resume(starts.keySet());
        starts.forEach(consumer::seek);
        while (consumer.paused().size() < starts.size()) {
            checkTopic.run();
            for (var record : consumer.poll(POLL_TIMEOUT)) {
                if (record.offset() < endOffsets.getOrDefault(record.partition(), 0L)) {
                    action.accept(record);
                }
            }
            for (TopicPartition partition : starts.keySet()) {
                if (consumer.position(partition) >= endOffsets.getOrDefault(partition.partition(), 0L)) {
                    consumer.pause(List.of(partition));
                }
            }
        }
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
