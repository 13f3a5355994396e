package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.RestoreSteps;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Restores a Kafka source without any log disk. */
class KafkaBucketRestoreTest extends KafkaFixture {
    private static final int BATCH_SIZE = 50;

    @Test
    void sourceThatHasLoadedRecordsSinceTheBackupContinues() throws Exception {
        broker.createTopic("events", 1);
        cluster.execute("CREATE TABLE events (id bigint)", "CALL sonmar.pause_tiering('events')");
        createSource("events", "");
        loadBatch(0);
        cluster.execute("CALL sonmar.backup()");
        loadBatch(BATCH_SIZE);
        // This stores a later catalog version in the bucket.
        cluster.execute("COMMENT ON TABLE events IS 'changed'", "CALL sonmar.expire('events')");
        RestoreSteps steps = new RestoreSteps(cluster);
        steps.replaceMetadata();

        assertThat(steps.runRestore("--allow-data-loss")).doesNotContain("The offsets of Kafka source events are lost");

        steps.startRemainingNodes();
        loadBatch(2 * BATCH_SIZE);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM events"))
                .isEqualTo("%1$d %1$d".formatted(3 * BATCH_SIZE));
    }

    private static void loadBatch(int firstId) {
        broker.sendRecords(IntStream.range(firstId, firstId + BATCH_SIZE)
                .mapToObj(id -> new ProducerRecord<>("events", 0, "", "{\"id\": " + id + "}")));
        waitForRecords("events", firstId + BATCH_SIZE);
    }
}
