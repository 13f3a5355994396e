package com.sonmar.kafka;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** Reads a topic's metadata from the brokers. */
final class TopicInspector implements AutoCloseable {
    private final SourceOptions options;
    private final Admin admin;

    record Topic(String id, int partitionCount) {}

    TopicInspector(SourceOptions options, ClientSecrets secrets) {
        this.options = options;
        try {
            admin = Admin.create(options.getClientProperties(secrets));
        } catch (KafkaException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid Kafka client options: %s",
                    Throwables.getRootCause(e).getMessage());
        }
    }

    Topic describeTopic() {
        TopicDescription topic = Iterables.getOnlyElement(
                waitForReply(admin.describeTopics(List.of(options.getTopic())).allTopicNames())
                        .values());
        return new Topic(topic.topicId().toString(), topic.partitions().size());
    }

    /** Resolves the option {@code start} for every partition. */
    Map<Integer, Long> readStartOffsets(Topic topic) {
        Map<Integer, Long> offsets = readOffsets(
                topic.partitionCount(), options.startsAtLatest() ? OffsetSpec.latest() : OffsetSpec.earliest());
        options.getStartOffsets().forEach((partition, offset) -> {
            if (offsets.put(partition, offset) == null) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("%s has no partition %d", options, partition);
            }
        });
        return offsets;
    }

    /** Resolves {@code specification} for the first {@code partitionCount} partitions. */
    Map<Integer, Long> readOffsets(int partitionCount, OffsetSpec specification) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            request.put(new TopicPartition(options.getTopic(), partition), specification);
        }
        Map<Integer, Long> offsets = new HashMap<>();
        waitForReply(admin.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                        .all())
                .forEach((partition, reply) -> offsets.put(partition.partition(), reply.offset()));
        return offsets;
    }

    /** Returns how long compaction keeps a tombstone, which is without limit if the topic is not compacted. */
    long readTombstoneRetentionMillis() {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, options.getTopic());
        Config config = Iterables.getOnlyElement(
                waitForReply(admin.describeConfigs(List.of(topic)).all()).values());
        return config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value().contains(TopicConfig.CLEANUP_POLICY_COMPACT)
                ? Long.parseLong(
                        config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value())
                : Long.MAX_VALUE;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private <T> T waitForReply(Future<T> reply) {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "cannot read %s: %s", options, Throwables.getRootCause(e).getMessage());
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }
}
