package com.sonmar.kafka.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** Reads a topic's metadata from the brokers. */
public final class TopicInspector implements AutoCloseable {
    private final SourceOptions options;
    private final Admin admin;

    public record Topic(String id, int partitionCount) {}

    public TopicInspector(ClientFactory clients) {
        options = clients.getOptions();
        admin = clients.createAdmin();
    }

    public Topic describeTopic() {
        TopicDescription topic = Iterables.getOnlyElement(
                waitForReply(admin.describeTopics(List.of(options.getTopic())).allTopicNames())
                        .values());
        return new Topic(topic.topicId().toString(), topic.partitions().size());
    }

    /**
     * Resolves the option {@code start} for every partition. Each position has the partition's current leader epoch, with which a
     * broker detects a later truncation.
     */
    public Map<Integer, OffsetAndMetadata> readStartPositions(Topic topic) {
        Map<Integer, Long> offsets = readOffsets(
                topic.partitionCount(), options.startsAtLatest() ? OffsetSpec.latest() : OffsetSpec.earliest());
        options.getStartOffsets().forEach((partition, offset) -> {
            if (offsets.put(partition, offset) == null) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("%s has no partition %d", options, partition);
            }
        });
        Map<Integer, OffsetAndMetadata> positions = new HashMap<>();
        readHighWatermarks(offsets.keySet()).forEach((partition, end) -> {
            long offset = requireNonNull(offsets.get(partition.partition()));
            if (offset > end.offset()) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "option start has offset %d for partition %d, which ends at offset %d",
                        offset, partition.partition(), end.offset());
            }
            positions.put(partition.partition(), new OffsetAndMetadata(offset, end.leaderEpoch(), ""));
        });
        return positions;
    }

    /** Resolves {@code specification} for the first {@code partitionCount} partitions. */
    public Map<Integer, Long> readOffsets(int partitionCount, OffsetSpec specification) {
        Map<Integer, Long> offsets = new HashMap<>();
        waitForReply(requestOffsets(
                        ContiguousSet.closedOpen(0, partitionCount), specification, IsolationLevel.READ_COMMITTED))
                .forEach((partition, reply) -> offsets.put(partition.partition(), reply.offset()));
        return offsets;
    }

    public Map<TopicPartition, ListOffsetsResultInfo> readHighWatermarks(Set<Integer> partitions) {
        return waitForReply(requestHighWatermarks(partitions));
    }

    /** Requests the ends of {@code partitions}, past any open transaction. */
    KafkaFuture<Map<TopicPartition, ListOffsetsResultInfo>> requestHighWatermarks(Set<Integer> partitions) {
        return requestOffsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    }

    /** Returns whether a producer that the leader still knows has ended a transaction in {@code partition}. */
    public boolean hasTransactionalProducer(int partition) {
        TopicPartition target = new TopicPartition(options.getTopic(), partition);
        return waitForReply(admin.describeProducers(List.of(target)).partitionResult(target)).activeProducers().stream()
                .anyMatch(producer -> producer.coordinatorEpoch().isPresent());
    }

    /** Returns how long compaction keeps a tombstone, which is without limit if the topic is not compacted. */
    public long readTombstoneRetentionMillis() {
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

    private KafkaFuture<Map<TopicPartition, ListOffsetsResultInfo>> requestOffsets(
            Set<Integer> partitions, OffsetSpec specification, IsolationLevel isolation) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        partitions.forEach(partition -> request.put(new TopicPartition(options.getTopic(), partition), specification));
        return admin.listOffsets(request, new ListOffsetsOptions(isolation)).all();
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
