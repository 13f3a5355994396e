package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.LocalCluster;
import com.sonmar.producer.EventProducer;
import com.sonmar.producer.ProducerOptions;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Two Kafka sources and a producer write the same events without interruption while nodes fail. */
class FeedCrashTest extends KafkaFixture {
    private static final int KEY_COUNT = 500;
    private static final int ROUND_EVENT_COUNT = 50;

    private volatile boolean isStopped;

    @Test
    void everyEventIsAppliedOnceAndInOrder() throws Exception {
        broker.createTopic("clicks", 6);
        broker.createTopic("orders", 3);
        cluster.execute(
                "CREATE TABLE clicks (id bigint) WITH (bucket_key = 'id')",
                "CREATE TABLE posts (id bigint) WITH (bucket_key = 'id')",
                "CREATE TABLE orders (id bigint PRIMARY KEY, version bigint)");
        createSource("clicks", "");
        createSource("orders", ", format = 'debezium', checked = false");
        LocalCluster nodes = cluster.getProcesses();
        FutureTask<Long> load = new FutureTask<>(this::sendEvents);
        Thread.ofPlatform().daemon().start(load);
        try {
            waitForProgress();
            cluster.restartNode("gateway-2");
            waitForProgress();
            nodes.pauseNode("gateway-2");
            waitForProgress();
            nodes.resumeNode("gateway-2");
            cluster.restartNode("log-1");
            cluster.execute("CALL sonmar.tier('clicks')", "ALTER TABLE clicks ADD COLUMN page text");
            waitForProgress();
            cluster.restartCluster();
            waitForProgress();
        } finally {
            isStopped = true;
        }
        long eventCount = load.get(3, TimeUnit.MINUTES);
        long invalidCount = eventCount / ROUND_EVENT_COUNT;
        waitForRecords("clicks", eventCount + invalidCount);
        waitForRecords("orders", eventCount);
        for (String table : List.of("clicks", "posts")) {
            assertThat(queryText("SELECT count(*), count(DISTINCT id), max(id) + 1 FROM " + table))
                    .as(table)
                    .isEqualTo("%1$d %1$d %1$d", eventCount);
        }
        assertThat(queryText("SELECT count(*), count(DISTINCT value) FROM clicks_errors"))
                .isEqualTo("%1$d %1$d", invalidCount);
        assertThat(queryText("SELECT id, version FROM orders ORDER BY version"))
                .isEqualTo(LongStream.range(eventCount - KEY_COUNT, eventCount)
                        .filter(version -> !isDelete(version))
                        .mapToObj(version -> version % KEY_COUNT + " " + version)
                        .collect(Collectors.joining("; ")));
        assertThat(queryText("SELECT sum(record_count), sum(rejected_count) FROM sonmar.kafka_tasks"))
                .isEqualTo("%d %d", 2 * eventCount + invalidCount, invalidCount);
    }

    /** Waits until every task has read more records. */
    private static void waitForProgress() throws SQLException {
        for (List<String> task : cluster.queryRows("SELECT record_count, source_name, task FROM sonmar.kafka_tasks")) {
            waitUntilTrue(
                    "SELECT record_count > %s + 500 FROM sonmar.kafka_tasks WHERE source_name = '%s' AND task = %s"
                            .formatted(task.toArray()));
        }
    }

    private long sendEvents() throws InterruptedException {
        List<URI> gateways = Stream.of("gateway-1", "gateway-2")
                .map(name -> cluster.getProcesses().getNode(name).getHttpUri("/"))
                .toList();
        long id = 0;
        try (var kafka = broker.createProducer(Map.of());
                EventProducer producer = new EventProducer(gateways, "posts", new ProducerOptions())) {
            while (!isStopped) {
                kafka.send(new ProducerRecord<>("clicks", "invalid " + id));
                for (long end = id + ROUND_EVENT_COUNT; id < end; id++) {
                    String event = "{\"id\": " + id + "}";
                    producer.sendEvent(event);
                    kafka.send(new ProducerRecord<>("clicks", event, event));
                    String change = (isDelete(id) ? "{\"op\": \"d\", \"before\"" : "{\"op\": \"u\", \"after\"")
                            + ": {\"id\": %d, \"version\": %d}}".formatted(id % KEY_COUNT, id);
                    kafka.send(new ProducerRecord<>("orders", "{\"id\": " + id % KEY_COUNT + "}", change));
                }
                Thread.sleep(10);
            }
        }
        return id;
    }

    private static boolean isDelete(long version) {
        return version % 7 == 0;
    }
}
