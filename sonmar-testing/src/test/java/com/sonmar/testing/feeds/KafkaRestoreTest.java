package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.RestoreSteps;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A restored Kafka source loads each record exactly once. */
class KafkaRestoreTest extends KafkaFixture {
    private static final int BATCH_SIZE = 50;

    @Test
    void offsetsAreRestoredFromTheLogDisksAndFromABackup() throws Exception {
        for (String name : List.of("busy", "idle")) {
            broker.createTopic(name, 2);
            cluster.execute("CREATE TABLE " + name + " (id bigint) WITH (bucket_key = 'id')");
        }
        cluster.execute("CALL sonmar.backup()");
        cluster.getProcesses().killNode("tiering-1");
        createSource("busy", ", tasks = 2");
        createSource("idle", "");
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Integer> producer = CompletableFuture.supplyAsync(
                () -> {
                    int sentCount = 0;
                    while (!isStopped.get()) {
                        sentCount = sendBatch("busy", sentCount);
                    }
                    return sentCount;
                },
                Thread::startVirtualThread);
        RestoreSteps steps = new RestoreSteps(cluster);
        try {
            waitUntilTrue("SELECT count(*) > 1000 FROM busy");
            steps.replaceMetadata("log-1", "log-2", "log-3");
        } finally {
            isStopped.set(true);
        }
        String report = steps.runRestore();
        assertThat(report).contains("No acknowledged write is lost").doesNotContain("Kafka");
        String logId = report.replaceFirst("(?s).*The new log (\\S+) .*", "$1");
        steps.startRemainingNodes();
        assertLoadedOnce("busy", producer.join());
        assertLoadedOnce("idle", sendBatch("idle", 0));

        // The source "idle" loads rows after the backup.
        cluster.execute("CALL sonmar.pause_tiering('idle')", "CALL sonmar.backup()");
        assertLoadedOnce("idle", sendBatch("idle", BATCH_SIZE));
        cluster.execute("COMMENT ON TABLE idle IS 'changed'", "CALL sonmar.expire('busy')");
        steps.replaceMetadata();
        assertThat(steps.runRestore("--allow-data-loss", "--log-id=" + logId)).doesNotContain("Kafka");
        steps.startRemainingNodes();
        assertLoadedOnce("busy", sendBatch("busy", producer.join()));
        assertLoadedOnce("idle", sendBatch("idle", 2 * BATCH_SIZE));
    }

    /** Returns the ID after the last one that it sent. */
    private static int sendBatch(String topic, int firstId) {
        broker.sendRecords(IntStream.range(firstId, firstId + BATCH_SIZE)
                .mapToObj(id -> new ProducerRecord<>(topic, id % 2, "", "{\"id\": " + id + "}")));
        return firstId + BATCH_SIZE;
    }

    private static void assertLoadedOnce(String source, int recordCount) throws SQLException {
        waitForRecords(source, recordCount);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM " + source))
                .isEqualTo(recordCount + " " + recordCount);
    }
}
