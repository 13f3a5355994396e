package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are small in Kafka and large once they are decompressed or decoded fit in a gateway's heap. */
class KafkaMemoryTest extends KafkaFixture {
    /** The note is not a column, so only the gateways hold it. */
    @Test
    void aBacklogOfLargeCompressibleRecordsLoads() throws Exception {
        broker.createTopic("notes", 1);
        String note = "retrying; ".repeat(400_000);
        try (var producer = broker.createProducer(Map.of("max.request.size", 8 << 20))) {
            for (int id = 0; id < 300; id++) {
                producer.send(new ProducerRecord<>("notes", "{\"id\": %d, \"note\": \"%s\"}".formatted(id, note)))
                        .get();
            }
        }
        cluster.execute("CREATE TABLE notes (id bigint)");
        createSource("notes", ", unknown_fields = 'ignore'");

        waitForRecords("notes", 300);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM notes")).isEqualTo("300 300");
    }

    /** Each record has 800 kB, and takes about 40 MB while it is decoded. */
    @Test
    void longArraysOfManyTasksLoad() throws Exception {
        int taskCount = 64;
        broker.createTopic("signals", taskCount);
        String value = "{\"levels\": [" + "1,".repeat(400_000) + "1]}";
        broker.sendRecords(IntStream.range(0, taskCount)
                .mapToObj(partition -> new ProducerRecord<>("signals", partition, null, value)));
        cluster.execute("CREATE TABLE signals (levels real[])");
        createSource("signals", ", tasks = " + taskCount);

        for (int count = 8; count <= taskCount; count += 8) {
            waitForRecords("signals", count);
        }
        assertThat(queryText("SELECT count(*) FROM signals")).isEqualTo("64");
        cluster.execute("DROP KAFKA SOURCE signals", "DROP TABLE signals");
    }

    /** With a short first note, the consumer holds each partition's large record instead of the merge. */
    @ParameterizedTest
    @ValueSource(ints = {6_000_000, 140_000})
    void largeDebeziumRecordsOfManyPartitionsLoadInOrder(int firstNoteLength) throws Exception {
        String name = "documents_" + firstNoteLength;
        int partitionCount = 128;
        broker.createTopic(name, partitionCount);
        long startMillis = System.currentTimeMillis();
        try (var producer = broker.createProducer(Map.of("max.request.size", 8 << 20))) {
            for (int version = 0; version < 2 * partitionCount; version++) {
                String event =
                        "{\"op\": \"c\", \"after\": {\"id\": %d, \"version\": %d, \"note\": \"%s\"}, \"source\": {\"lsn\": %2$d}}"
                                .formatted(
                                        version % 200,
                                        version,
                                        "x".repeat(version < partitionCount ? firstNoteLength : 6_000_000));
                String key = "{\"id\": " + version % 200 + "}";
                producer.send(new ProducerRecord<>(name, version % partitionCount, startMillis + version, key, event))
                        .get();
            }
        }
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, version bigint)");
        createSource(name, ", format = 'debezium', checked = false, unknown_fields = 'ignore'");

        for (int count = 32; count <= 2 * partitionCount; count += 32) {
            waitUntilTrue("SELECT count(*) > 0 FROM " + name + " WHERE version >= " + (count - 1));
        }
        waitForRecords(name, 2L * partitionCount);
        assertThat(queryText("SELECT count(*), min(version), max(version) FROM " + name))
                .isEqualTo("200 56 255");
    }

    /** The transaction makes the whole backlog visible at once. */
    @Test
    void aDebeziumBacklogLoadsAfterItsTopicHasGrown() throws Exception {
        int partitionCount = 32;
        int recordCount = 100_000;
        broker.createTopic("orders", 1);
        cluster.execute("CREATE TABLE orders (id bigint PRIMARY KEY)");
        createSource("orders", ", format = 'debezium', checked = false, unknown_fields = 'ignore'");
        broker.sendValues("orders", 0, "{\"op\": \"c\", \"after\": {\"id\": 0}}");
        waitForRecords("orders", 1);
        broker.addPartitions("orders", partitionCount);
        long startMillis = System.currentTimeMillis();
        try (var producer = broker.createProducer(Map.of("transactional.id", "orders"))) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int id = 1; id < recordCount; id++) {
                String event = "{\"op\": \"c\", \"after\": {\"id\": %d, \"note\": \"%s\"}, \"source\": {\"lsn\": %1$d}}"
                        .formatted(id, "x".repeat(3000));
                var _ = producer.send(new ProducerRecord<>(
                        "orders", id % partitionCount, startMillis + id, "{\"id\": " + id + "}", event));
            }
            producer.commitTransaction();
        }

        waitForRecords("orders", recordCount);
        assertThat(queryText("SELECT count(*) FROM orders")).isEqualTo(String.valueOf(recordCount));
    }

    @Test
    void aDebeziumEventWithTooManyValuesIsRejected() throws Exception {
        broker.createTopic("samples", 1);
        try (var producer = broker.createProducer(Map.of("max.request.size", 64 << 20, "buffer.memory", 64 << 20))) {
            for (int count : List.of(15_000_000, 1_000_000)) {
                String event = "{\"op\": \"c\", \"after\": {\"id\": %d, \"levels\": [%s0]}}"
                        .formatted(count, "0.5,".repeat(count));
                producer.send(new ProducerRecord<>("samples", event)).get();
            }
        }
        cluster.execute("CREATE TABLE samples (id bigint PRIMARY KEY, levels jsonb)");
        createSource("samples", ", format = 'debezium', checked = false, rejected_events = 'skip'");

        waitForRecords("samples", 2);
        assertThat(queryText("SELECT id FROM samples")).isEqualTo("1000000");
        assertThat(queryText("SELECT kafka_offset, sqlstate FROM samples_errors"))
                .isEqualTo("0 54000");
    }

    /** The record has about 10 kB in Kafka. Its headers share an array, so that this process need not hold them. */
    @Test
    void aRecordThatExceedsTheHeapIsRejected() throws Exception {
        broker.createTopic("oversized", 1);
        List<Header> headers = Collections.nCopies(600, new RecordHeader("padding", new byte[1 << 20]));
        broker.sendValues("oversized", 0, "{\"id\": 1}");
        try (var producer = broker.createProducer(
                Map.of("compression.type", "zstd", "max.request.size", 700 << 20, "buffer.memory", 700 << 20))) {
            producer.send(new ProducerRecord<>("oversized", 0, "key", "{\"id\": 2}", headers))
                    .get();
        }
        broker.sendValues("oversized", 0, "{\"id\": 3}");
        cluster.execute("CREATE TABLE oversized (id bigint)");
        createSource("oversized", "");

        waitForRecords("oversized", 3);
        assertThat(queryText("SELECT id FROM oversized ORDER BY id")).isEqualTo("1; 3");
        assertThat(queryText("SELECT kafka_offset, sqlstate, key = 'key' FROM oversized_errors"))
                .isEqualTo("1 54000 t");
    }

    /** Each header has two bytes in the record, and over 50 in the consumer. */
    @Test
    void aRecordWithMillionsOfEmptyHeadersLoads() throws Exception {
        broker.createTopic("headers", 1);
        List<Header> headers = Collections.nCopies(12_000_000, new RecordHeader("", new byte[0]));
        try (var producer = broker.createProducer(Map.of("compression.type", "zstd", "max.request.size", 30 << 20))) {
            producer.send(new ProducerRecord<>("headers", 0, "key", "{\"id\": 1}", headers))
                    .get();
        }
        broker.sendValues("headers", 0, "{\"id\": 2}");
        cluster.execute("CREATE TABLE headers (id bigint)");
        createSource("headers", "");

        waitForRecords("headers", 2);
        assertThat(queryText("SELECT id FROM headers ORDER BY id")).isEqualTo("1; 2");
    }

    @Test
    void anUncompressedBatchBeyondAQuarterOfTheHeapIsReported() throws Exception {
        broker.getAdmin()
                .createTopics(List.of(new NewTopic("uncompressed", 1, (short) 1)
                        .configs(Map.of("max.message.bytes", "300000000", "compression.type", "uncompressed"))))
                .all()
                .get();
        List<Header> headers = Collections.nCopies(150, new RecordHeader("padding", new byte[1 << 20]));
        try (var producer = broker.createProducer(Map.of("max.request.size", 200 << 20, "buffer.memory", 200 << 20))) {
            producer.send(new ProducerRecord<>("uncompressed", 0, "key", "{}", headers))
                    .get();
        }
        cluster.execute("CREATE TABLE uncompressed (id bigint)");
        createSource("uncompressed", "");

        waitUntilTrue(
                "SELECT count(*) = 1 FROM sonmar.kafka_tasks WHERE error LIKE '%a quarter of the gateway''s heap'");
        cluster.execute("DROP KAFKA SOURCE uncompressed");
    }

    /** Almost all records lack the required ID, so only the gateways hold their rows. */
    @Test
    void aBacklogLoadsIntoAWideTable() throws Exception {
        broker.createTopic("wide", 1);
        broker.sendRecords(IntStream.range(0, 33_000)
                .mapToObj(id -> new ProducerRecord<>(
                        "wide", "{\"id\": %d, \"part\": %s}".formatted(id, id % 100 == 0 ? "1" : "\"\""))));
        createWideTable("wide", 1600);
        createSource("wide", "");

        waitForRecords("wide", 33_000);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM wide")).isEqualTo("330 330");
    }

    @Test
    void valuesThatExpandAreLoadedInSeveralBatches() throws Exception {
        broker.createTopic("expanded", 1);
        broker.sendRecords(IntStream.range(0, 200)
                .mapToObj(id -> new ProducerRecord<>(
                        "expanded", "{\"id\": %d, \"details\": [%1$de100000]}".formatted(id + 1))));
        cluster.execute("CREATE TABLE expanded (id bigint, details jsonb)");
        createSource("expanded", "");

        waitForRecords("expanded", 200);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM expanded"))
                .isEqualTo("200 200");
    }

    @Test
    void anOversizedBatchOfFormatVersion1IsFinishedInSeveralBatches() throws Exception {
        broker.createTopic("sliced", 1);
        createWideTable("sliced", 400);
        createSource("sliced", ", paused = true");
        broker.sendRecords(IntStream.range(0, 5000)
                .mapToObj(id ->
                        new ProducerRecord<>("sliced", id == 7 ? "invalid" : "{\"id\": " + id + ", \"part\": 1}")));
        StoredSources.writePendingBatch(queryText("SHOW sonmar.metadata_address"), "sliced", 5000, 1);
        cluster.execute("ALTER KAFKA SOURCE sliced SET (paused = false)");

        waitForRecords("sliced", 5000);
        assertThat(queryText("SELECT count(*), count(DISTINCT id) FROM sliced")).isEqualTo("4999 4999");
        assertThat(queryText("SELECT kafka_offset FROM sliced_errors")).isEqualTo("7");
    }

    private static void createWideTable(String name, int columnCount) throws Exception {
        cluster.execute(IntStream.range(2, columnCount)
                .mapToObj(index -> "metric_" + index + " bigint")
                .collect(Collectors.joining(
                        ", ", "CREATE TABLE " + name + " (id bigint, part integer, ", ") WITH (bucket_key = 'part')")));
    }
}
