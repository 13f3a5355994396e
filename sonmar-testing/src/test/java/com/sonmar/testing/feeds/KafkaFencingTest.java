package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** After a pause or DROP has returned, a source writes no more, and its table has every record below its offsets. */
class KafkaFencingTest extends KafkaFixture {
    private static final int PARTITION_COUNT = 4;
    private static final int ROUND_RECORD_COUNT = 10_000;

    private int sentCount;

    @AfterEach
    void resumeGateway() {
        cluster.getProcesses().resumeNode("gateway-2");
        cluster.getProcesses().waitUntilReady();
    }

    @Test
    void offsetsAreFinalWhenAPauseReturns() throws Exception {
        createBusySource("moved");
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> sender =
                CompletableFuture.runAsync(() -> sendContinuously("moved", isStopped), Thread::startVirtualThread);
        try {
            for (int round = 0; round < 5; round++) {
                waitUntilTrue("SELECT min(record_count) > 0 FROM sonmar.kafka_tasks WHERE source_name = 'moved'");
                cluster.execute("ALTER KAFKA SOURCE moved SET (paused = true)");
                String offsets = queryText(
                        "SELECT string_agg(offsets, ',') FROM sonmar.kafka_tasks WHERE source_name = 'moved'");
                assertBatchesAreComplete("moved");
                cluster.execute("DROP KAFKA SOURCE moved");
                createSource("moved", ", start = '" + offsets + "'");
            }
        } finally {
            isStopped.set(true);
        }
        sender.join();

        waitUntilTrue("SELECT count(DISTINCT id) = " + sentCount + " FROM moved");
        assertThat(queryText("SELECT count(*) FROM moved")).isEqualTo(Integer.toString(sentCount));
    }

    @Test
    void aPauseLeavesNoPartialBatchOfAGatewayThatHangs() throws Exception {
        createBusySource("partial");
        suspendGatewayDuringLoad("partial");

        cluster.execute("ALTER KAFKA SOURCE partial SET (paused = true)");

        assertBatchesAreComplete("partial");
        assertNoRowIsWrittenLater("partial");
        assertBatchesAreComplete("partial");
    }

    @Test
    void aGatewayThatHangsCommitsNoBatchAfterADrop() throws Exception {
        createBusySource("dropped");
        suspendGatewayDuringLoad("dropped");
        cluster.execute("DROP KAFKA SOURCE dropped");
        // Each partition has a prefix of its records.
        assertThat(queryText(
                        "SELECT DISTINCT count(*) = (max(id) - min(id)) / %1$d + 1 FROM dropped GROUP BY id %% %1$d"
                                .formatted(PARTITION_COUNT)))
                .isEqualTo("t");
        cluster.execute("TRUNCATE dropped");
        assertNoRowIsWrittenLater("dropped");
    }

    private void assertNoRowIsWrittenLater(String table) throws SQLException {
        String rowCount = queryText("SELECT count(*) FROM " + table);
        resumeGateway();
        await().during(Duration.ofSeconds(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> queryText("SELECT count(*) FROM " + table).equals(rowCount));
    }

    private static void createBusySource(String name) throws Exception {
        broker.createTopic(name, PARTITION_COUNT);
        cluster.execute("CREATE TABLE " + name + " (id bigint) WITH (bucket_key = 'id')");
        createSource(name, "");
        waitUntilTrue(
                "SELECT count(DISTINCT gateway) = 2 AND count(lag) = count(*) FROM sonmar.kafka_tasks WHERE source_name = '"
                        + name + "'");
    }

    private void sendContinuously(String topic, AtomicBoolean isStopped) {
        try (var producer = broker.createProducer(Map.of())) {
            for (; !isStopped.get(); sentCount++) {
                producer.send(
                        new ProducerRecord<>(topic, sentCount % PARTITION_COUNT, null, "{\"id\": " + sentCount + "}"));
                Futures.sleep(Duration.ofMillis(1));
            }
        }
    }

    private void sendRound(String topic) {
        broker.sendRecords(IntStream.range(sentCount, sentCount + ROUND_RECORD_COUNT)
                .mapToObj(id -> new ProducerRecord<>(topic, id % PARTITION_COUNT, null, "{\"id\": " + id + "}")));
        sentCount += ROUND_RECORD_COUNT;
    }

    /** Suspends gateway 2 after one of its tasks has committed a batch, while one has further records to load. */
    private void suspendGatewayDuringLoad(String source) {
        String tasks = " FROM sonmar.kafka_tasks WHERE gateway = 'gateway-2' AND source_name = '" + source + "'";
        await().atMost(Duration.ofMinutes(5)).pollInSameThread().until(() -> {
            cluster.getProcesses().resumeNode("gateway-2");
            waitUntilTrue("SELECT count(*) > 0" + tasks);
            waitForRecords(source, sentCount);
            String previousCount = queryText("SELECT sum(record_count)" + tasks);
            try (SqlClient client = new SqlClient(cluster.openConnection())) {
                Thread sender = Thread.ofPlatform().start(() -> sendRound(source));
                await().pollInterval(Duration.ofMillis(1))
                        .atMost(Duration.ofMinutes(2))
                        .until(() -> !previousCount.equals(client.queryValue("SELECT sum(record_count)" + tasks)));
                cluster.getProcesses().pauseNode("gateway-2");
                sender.join();
            }
            return queryText("SELECT min(record_count) < " + sentCount / PARTITION_COUNT + tasks)
                    .equals("t");
        });
    }

    private static void assertBatchesAreComplete(String source) throws SQLException {
        assertThat(queryText(
                        "SELECT bool_or(batch_pending), sum(split_part(offsets, ':', 2)::bigint) FROM sonmar.kafka_tasks WHERE source_name = '"
                                + source + "'"))
                .isEqualTo("f " + queryText("SELECT count(*) FROM " + source));
    }
}
