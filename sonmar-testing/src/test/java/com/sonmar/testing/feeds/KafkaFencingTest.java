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
    void aPauseCompletesTheBatchOfAGatewayThatHangs() throws Exception {
        createBusySource("partial");
        suspendGatewayBeforeAppend("partial");

        cluster.execute("ALTER KAFKA SOURCE partial SET (paused = true)");

        assertBatchesAreComplete("partial");
    }

    @Test
    void aBatchThatDropCannotCompleteIsNotAppendedLater() throws Exception {
        createBusySource("dropped");
        suspendGatewayBeforeAppend("dropped");
        cluster.execute("ALTER KAFKA SOURCE dropped SET (kafka.sasl.jaas.config = '${secret:absent}')");
        cluster.execute("DROP KAFKA SOURCE dropped", "TRUNCATE dropped");
        resumeGateway();

        await().during(Duration.ofSeconds(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> queryText("SELECT count(*) FROM dropped").equals("0"));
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

    /** Suspends gateway 2 while it has stored a batch that the table lacks. */
    private void suspendGatewayBeforeAppend(String source) {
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
            return cluster.queryRows("SELECT task, record_count" + tasks).stream()
                    .anyMatch(task -> countRows(source, task.getFirst()) < Long.parseLong(task.getLast()));
        });
    }

    private static long countRows(String table, String partition) {
        try {
            return Long.parseLong(queryText(
                    "SELECT count(*) FROM %s WHERE id %% %d = %s".formatted(table, PARTITION_COUNT, partition)));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void assertBatchesAreComplete(String source) throws SQLException {
        assertThat(queryText(
                        "SELECT bool_or(batch_pending), sum(split_part(offsets, ':', 2)::bigint) FROM sonmar.kafka_tasks WHERE source_name = '"
                                + source + "'"))
                .isEqualTo("f " + queryText("SELECT count(*) FROM " + source));
    }
}
