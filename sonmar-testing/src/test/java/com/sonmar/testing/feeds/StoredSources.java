package com.sonmar.testing.feeds;

import com.google.common.collect.MoreCollectors;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.settings.Settings;
import com.sonmar.kafka.TaskProgress;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Reads the progress of a source, and replaces it with that of an earlier release. */
final class StoredSources {
    private StoredSources() {}

    /** Returns the progress of a source's first task. */
    static TaskProgress readProgress(String metadataAddress, String name) {
        Settings settings = createSettings(metadataAddress);
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("test", settings, transport);
                RemoteLogClient log = RemoteLogClient.start(transport, metadata, settings)) {
            String register =
                    getSource(metadata.getCatalogStore().readLatest(), name).streamName() + "-0";
            return MessageCodec.decode(
                    log.readRegister(register).join().orElseThrow().value(), TaskProgress.class);
        }
    }

    /**
     * Gives the one task of a paused source a pending batch of format version 1, with the first offsets of partition 0. No shard has it.
     *
     * @param rejectedCount how many of its records the source's current tables reject
     */
    static void writePendingBatch(String metadataAddress, String name, int recordCount, int rejectedCount) {
        writeRegisters(metadataAddress, name, Map.of(), layout -> {
            Map<String, Object> progress = createProgress(0, 0, recordCount, layout);
            progress.putAll(Map.of("formatVersion", 1, "rejectedCount", rejectedCount));
            return List.of(progress);
        });
    }

    /** Makes a paused source a Debezium source with two tasks of format version 0, each with a pending batch of offset 1 of its partition. */
    static void writeTwoDebeziumTasks(String metadataAddress, String name) {
        writeRegisters(
                metadataAddress,
                name,
                Map.of("format", "debezium"),
                layout -> List.of(createProgress(0, 1, 2, layout), createProgress(1, 1, 2, layout)));
    }

    /** Makes a paused source a Debezium source of format version 2, whose one task also has {@code extraFields}. */
    static void writeDebeziumTask(String metadataAddress, String name, Map<String, Object> extraFields) {
        Map<String, Object> progress = new HashMap<>(Map.of(
                "formatVersion",
                2,
                "offsets",
                Map.of(0, 0),
                "leaderEpochs",
                Map.of(),
                "columns",
                Map.of("snapshotIds", List.of())));
        progress.putAll(extraFields);
        writeRegisters(metadataAddress, name, Map.of("format", "debezium"), _ -> List.of(progress));
    }

    private static Map<String, Object> createProgress(
            int partition, int startOffset, int endOffset, Map<String, Object> layout) {
        Map<String, Object> batch = new HashMap<>(layout);
        batch.putAll(Map.of("startOffsets", Map.of(partition, startOffset), "recordCount", endOffset - startOffset));
        return new HashMap<>(Map.of(
                "sequence",
                2,
                "offsets",
                Map.of(partition, endOffset),
                "leaderEpochs",
                Map.of(),
                "pendingBatch",
                batch,
                "recordCount",
                endOffset));
    }

    /** Gives the source a new stream name, for which the log has no register. {@code createValues} takes the fields of a batch's layout. */
    private static void writeRegisters(
            String metadataAddress,
            String name,
            Map<String, String> changedOptions,
            Function<Map<String, Object>, List<Map<String, Object>>> createValues) {
        Settings settings = createSettings(metadataAddress);
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("test", settings, transport);
                RemoteLogClient log = RemoteLogClient.start(transport, metadata, settings)) {
            Catalog catalog = metadata.getCatalogStore().readLatest();
            KafkaSource source = getSource(catalog, name);
            Map<String, String> options = new HashMap<>(source.options());
            options.putAll(changedOptions);
            String streamName = "kafka-" + UUID.randomUUID();
            List<Map<String, Object>> values = createValues.apply(Map.of(
                    "table", catalog.getTable(source.tableId()).definition(),
                    "errorTable", catalog.getTable(source.errorTableId()).definition(),
                    "ignoresUnknownFields", "ignore".equals(options.get("unknown_fields"))));
            for (int task = 0; task < values.size(); task++) {
                metadata.getRegisterStore().createRegister(streamName + "-" + task, values.get(task));
            }
            KafkaSource stored = new KafkaSource(
                    source.id(), name, source.tableId(), source.errorTableId(), streamName, source.topicId(), options);
            log.writeBarrier(metadata.getCatalogStore()
                            .editCatalog(_ -> List.of(CatalogEdit.forObject(stored)))
                            .getContentVersion())
                    .join();
        }
    }

    private static Settings createSettings(String metadataAddress) {
        return new Settings(Map.of(MetadataSettings.SERVERS.key(), metadataAddress));
    }

    private static KafkaSource getSource(Catalog catalog, String name) {
        return catalog.getKafkaSources().stream()
                .filter(candidate -> candidate.name().equals(name))
                .collect(MoreCollectors.onlyElement());
    }
}
