package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes the metadata of a source in format version 0. */
final class StoredSources {
    private StoredSources() {}

    /** Makes a new paused source a Debezium source with two tasks, each with a pending batch of offset 1 of its partition. */
    static void writeTwoDebeziumTasks(String metadataAddress, String name) {
        Settings settings = new Settings(Map.of(MetadataSettings.SERVERS.key(), metadataAddress));
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("test", settings, transport)) {
            Catalog catalog = metadata.getCatalogStore().readLatest();
            KafkaSource source = catalog.getKafkaSources().stream()
                    .filter(candidate -> candidate.name().equals(name))
                    .collect(MoreCollectors.onlyElement());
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
            Map<String, String> options = new HashMap<>(source.options());
            options.put("format", "debezium");
            metadata.getCatalogStore().editCatalog(_ -> List.of(CatalogEdit.forObject(source.withOptions(options))));
        }
    }
}
