package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.producer.EventProducer;
import com.sonmar.producer.ProducerOptions;
import com.sonmar.testing.SqlClient;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Times the Kafka source and the producer. It runs only when it is named: see docs/kafka.md. */
class FeedBenchmark extends KafkaFixture {
    private static final int RUN_COUNT = 3;
    private static final int LATENCY_SAMPLE_COUNT = 200;
    private static final String SCHEMA = """
  {"type":"struct","fields":[{"field":"after","fields":[{"field":"at","type":"int64","name":"io.debezium.time.MicroTimestamp"},\
  {"field":"amount","type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"}}]}],"doc":"%s"}""".formatted("x".repeat(2500));

    private int tableCount;

    private interface Load {
        void run() throws Exception;
    }

    @Test
    void measureFeeds() throws Exception {
        for (int run = 0; run <= RUN_COUNT; run++) {
            System.out.println(run == 0 ? "Warm-up" : "Run " + run);
            for (int eventCount : List.of(10_000, 4_000_000)) {
                measureSource("json", eventCount, FeedBenchmark::formatEvent);
                measureSource("debezium", eventCount / 4, FeedBenchmark::formatChange);
                measureProducer(eventCount);
            }
        }
        measureLatency();
    }

    private void measureSource(String format, int eventCount, IntFunction<String> formatter) throws Exception {
        String table = createTable(format.equals("debezium"));
        broker.createTopic(table, 4);
        broker.sendRecords(IntStream.range(0, eventCount)
                .mapToObj(id -> new ProducerRecord<>(table, id % 4, null, formatter.apply(id))));
        measureLoad(format, table, eventCount, () -> {
            createSource(table, format.equals("debezium") ? ", format = debezium, checked = false" : "");
            waitForRecords(table, eventCount);
        });
        cluster.execute("DROP KAFKA SOURCE " + table, "DROP TABLE " + table);
        broker.getAdmin().deleteTopics(List.of(table)).all().get();
    }

    private void measureProducer(int eventCount) throws Exception {
        String table = createTable(false);
        measureLoad("producer", table, eventCount, () -> {
            try (EventProducer producer = createProducer(table)) {
                for (int id = 0; id < eventCount; id++) {
                    producer.sendEvent(formatEvent(id));
                }
            }
        });
        cluster.execute("DROP TABLE " + table);
    }

    private void measureLatency() throws Exception {
        String table = createTable(false);
        broker.createTopic(table, 1);
        createSource(table, "");
        try (var kafka = broker.createProducer(Map.of("linger.ms", 0));
                EventProducer producer = createProducer(table);
                SqlClient client = new SqlClient(cluster.openConnection())) {
            String query = "SELECT count(*) FROM " + table;
            AtomicInteger sentCount = new AtomicInteger();
            printLatency("Kafka send to query result", () -> {
                kafka.send(new ProducerRecord<>(table, formatEvent(sentCount.incrementAndGet())));
                await().pollInSameThread()
                        .pollInterval(Duration.ofMillis(2))
                        .until(() -> client.queryValue(query).equals(sentCount.toString()));
            });
            printLatency(
                    "producer send to acknowledgement",
                    () -> producer.sendEvent(formatEvent(0)).get());
        }
    }

    private static void printLatency(String label, Load request) throws Exception {
        double[] millis = new double[LATENCY_SAMPLE_COUNT];
        for (int sample = 0; sample < millis.length; sample++) {
            Thread.sleep(ThreadLocalRandom.current().nextInt(50));
            long startNanos = System.nanoTime();
            request.run();
            millis[sample] = (System.nanoTime() - startNanos) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
                "%s: median %.1f ms, maximum %.1f ms%n", label, millis[millis.length / 2], millis[millis.length - 1]);
    }

    private static void measureLoad(String label, String table, long eventCount, Load load) throws Exception {
        long startCpuNanos = readGatewayCpuNanos();
        long startNanos = System.nanoTime();
        load.run();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%-8s %,9d events in %.2f s: %,9.0f events/s, %.2f us of gateway CPU each%n",
                label,
                eventCount,
                seconds,
                eventCount / seconds,
                (readGatewayCpuNanos() - startCpuNanos) / 1e3 / eventCount);
        assertThat(queryText("SELECT count(*), sum(id) FROM " + table))
                .isEqualTo(eventCount + " " + eventCount * (eventCount - 1) / 2);
    }

    private static long readGatewayCpuNanos() {
        return cluster.getProcesses().getNodes().stream()
                .filter(node -> node.role() == Role.GATEWAY)
                .mapToLong(node -> ProcessHandle.of(node.pid())
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toNanos())
                .sum();
    }

    private static EventProducer createProducer(String table) {
        return new EventProducer(
                List.of(cluster.getProcesses().getNode("gateway-1").getHttpUri("/")), table, new ProducerOptions());
    }

    private String createTable(boolean isKeyed) throws SQLException {
        String name = "feed_" + ++tableCount;
        cluster.execute(
                "CREATE TABLE %s (id bigint %s, at timestamptz, store_id integer, customer_id bigint, channel text, amount numeric(12,2)) WITH (bucket_key = 'id')"
                        .formatted(name, isKeyed ? "PRIMARY KEY" : ""));
        return name;
    }

    private static String formatEvent(int id) {
        return formatRow(
                id, "\"2026-01-01T10:00:00." + (100_000 + id % 900_000) + "Z\"", id % 977 + "." + (10 + id % 90));
    }

    private static String formatChange(int id) {
        String amount = Base64.getEncoder()
                .encodeToString(BigInteger.valueOf(id % 97_700).toByteArray());
        return "{\"schema\":" + SCHEMA + ",\"payload\":{\"before\":null,\"after\":"
                + formatRow(id, Long.toString(1_767_261_600_000_000L + id), '"' + amount + '"')
                + ",\"source\":{\"connector\":\"postgresql\",\"db\":\"shop\",\"table\":\"orders\",\"lsn\":" + id
                + "},\"op\":\"c\"}}";
    }

    private static String formatRow(int id, String time, String amount) {
        return "{\"id\":" + id + ",\"at\":" + time + ",\"store_id\":" + id % 499 + ",\"customer_id\":"
                + id * 7919L % 1_000_003 + ",\"channel\":\"" + (id % 3 == 0 ? "web" : "store") + "\",\"amount\":"
                + amount + "}";
    }
}
