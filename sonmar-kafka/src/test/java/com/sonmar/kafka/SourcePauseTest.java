package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.nodefixture.InProcessCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourcePauseTest {
    /** The task has checked the catalog and decoded its batch when the pause arrives. */
    @Test
    void aTaskStoresNoBatchAfterAPauseHasReturned(@TempDir Path directory) {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of("log.shards", "1"))) {
            MetadataClient metadata = cluster.startClient("client").metadata();
            CatalogStore catalogs = metadata.getCatalogStore();
            RegisterStore registers = metadata.getRegisterStore();
            TableDefinition table = catalogs.createTable(ErrorTable.defineTable(0, "rows"), List.of(0L))
                    .getTable("rows")
                    .definition();
            KafkaSource source = new KafkaSource(
                    table.id() + 1,
                    "feed",
                    table.id(),
                    table.id(),
                    "stream",
                    "topic-id",
                    Map.of("brokers", "127.0.0.1:1", "topic", "changes", "tasks", "1"));
            catalogs.editCatalog(_ -> List.of(CatalogEdit.forObject(source)));
            TaskId task = new TaskId(source, 0);
            registers.createRegister(task.getName(), TaskProgress.startAt(Map.of(0, new OffsetAndMetadata(0))));
            ProgressRegister attempt = new ProgressRegister(registers, task);
            TaskProgress pausedProgress = attempt.readProgress().orElseThrow();
            TaskProgress nextProgress = pausedProgress.withBatch(
                    new TaskProgress.PendingBatch(pausedProgress.offsets(), 5),
                    0,
                    Map.of(0, new OffsetAndMetadata(5)),
                    0L);

            new SourceCatalog(new TaskServices(catalogs, registers, null, null, null, new ClientSecrets("")))
                    .alterSource("feed", Map.of("paused", "true"));

            assertThatThrownBy(() -> attempt.storeBatch(nextProgress, new BatchLayout(table, table, false)))
                    .isInstanceOfSatisfying(
                            SonmarException.class,
                            e -> assertThat(e.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
            assertThat(attempt.readProgress()).contains(pausedProgress);
        }
    }
}
