package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.MoreCollectors;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.settings.Settings;
import com.sonmar.kafka.TaskProgress;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads the metadata of a source, and writes it in earlier format versions. */
final class StoredSources {
    private StoredSources() {}

    /** Returns the register of a source's first task. */
    static TaskProgress readProgress(String metadataAddress, String name) {
        return callWithRegister(
                metadataAddress,
                name,
                (registers, register) -> registers
                        .readRegister(register, TaskProgress.class)
                        .orElseThrow()
                        .value());
    }

    /** Gives the one task of a paused source a pending batch 1 of format version 1, with the first offsets of partition 0. */
    static void writePendingBatch(String metadataAddress, String name, int recordCount) {
        writePendingBatch(metadataAddress, name, recordCount, Map.of());
    }

    /** @param layout a result of {@link #readLayout} */
    static void writePendingBatch(String metadataAddress, String name, int recordCount, Map<String, Object> layout) {
        Map<String, Object> batch = new HashMap<>(layout);
        batch.putAll(Map.of("startOffsets", Map.of(0, 0), "recordCount", recordCount));
        Map<String, Object> progress = Map.of(
                "formatVersion",
                1,
                "sequence",
                1,
                "offsets",
                Map.of(0, recordCount),
                "leaderEpochs",
                Map.of(),
                "pendingBatch",
                batch,
                "recordCount",
                recordCount);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> callWithRegister(
                        metadataAddress,
                        name,
                        (registers, register) -> registers.compareAndSet(
                                register,
                                registers
                                        .readRegister(register, TaskProgress.class)
                                        .orElseThrow()
                                        .version(),
                                progress)));
    }

    /** Returns the fields in which a pending batch of format version 1 has the source's current tables. */
    static Map<String, Object> readLayout(String metadataAddress, String name, boolean ignoresUnknownFields) {
        return callWithMetadata(metadataAddress, metadata -> {
            Catalog catalog = metadata.getCatalogStore().readLatest();
            KafkaSource source = getSource(catalog, name);
            return Map.of(
                    "table", catalog.getTable(source.tableId()).definition(),
                    "errorTable", catalog.getTable(source.errorTableId()).definition(),
                    "ignoresUnknownFields", ignoresUnknownFields);
        });
    }

    /** Makes a new paused source a Debezium source with two tasks, each with a pending batch of offset 1 of its partition. */
    static void writeTwoDebeziumTasks(String metadataAddress, String name) {
        callWithMetadata(metadataAddress, metadata -> {
            Catalog catalog = setDebeziumFormat(metadata, name);
            KafkaSource source = getSource(catalog, name);
            for (int task = 0; task < 2; task++) {
                Map<String, Object> batch = Map.of(
                        "startOffsets", Map.of(task, 1),
                        "recordCount", 1,
                        "table", catalog.getTable(source.tableId()).definition(),
                        "errorTable", catalog.getTable(source.errorTableId()).definition(),
                        "ignoresUnknownFields", false);
                Map<String, Object> progress = Map.of(
                        "sequence",
                        2,
                        "offsets",
                        Map.of(task, 2),
                        "leaderEpochs",
                        Map.of(),
                        "pendingBatch",
                        batch,
                        "recordCount",
                        2);
                assertThat(metadata.getRegisterStore().compareAndSet(source.streamName() + "-" + task, 0, progress))
                        .isTrue();
            }
            return null;
        });
    }

    /** Makes a new paused source a Debezium source of format version 2, whose one task also has {@code extraFields}. */
    static void writeDebeziumTask(String metadataAddress, String name, Map<String, Object> extraFields) {
        Map<String, Object> progress = new HashMap<>(extraFields);
        progress.putAll(Map.of(
                "formatVersion",
                2,
                "offsets",
                Map.of(0, 0),
                "leaderEpochs",
                Map.of(),
                "columns",
                Map.of("snapshotIds", List.of())));
        callWithMetadata(metadataAddress, metadata -> setDebeziumFormat(metadata, name));
        assertThat(StoredSources.<Boolean>callWithRegister(
                        metadataAddress, name, (registers, register) -> registers.compareAndSet(register, 0, progress)))
                .isTrue();
    }

    private static Catalog setDebeziumFormat(MetadataClient metadata, String name) {
        return metadata.getCatalogStore().editCatalog(catalog -> {
            KafkaSource source = getSource(catalog, name);
            Map<String, String> options = new HashMap<>(source.options());
            options.put("format", "debezium");
            return List.of(CatalogEdit.forObject(source.withOptions(options)));
        });
    }

    private static <T> T callWithRegister(
            String metadataAddress, String name, BiFunction<RegisterStore, String, T> action) {
        return callWithMetadata(
                metadataAddress,
                metadata -> action.apply(
                        metadata.getRegisterStore(),
                        getSource(metadata.getCatalogStore().readLatest(), name).streamName() + "-0"));
    }

    private static <T> T callWithMetadata(String metadataAddress, Function<ZooKeeperMetadataClient, T> action) {
        Settings settings = new Settings(Map.of(MetadataSettings.SERVERS.key(), metadataAddress));
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("test", settings, transport)) {
            return action.apply(metadata);
        }
    }

    private static KafkaSource getSource(Catalog catalog, String name) {
        return catalog.getKafkaSources().stream()
                .filter(candidate -> candidate.name().equals(name))
                .collect(MoreCollectors.onlyElement());
    }
}
