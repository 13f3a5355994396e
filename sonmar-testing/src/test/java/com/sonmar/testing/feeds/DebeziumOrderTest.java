package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.sonmar.testing.TestCluster;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Debezium source applies a key's changes in their database's order, and stops if the topic does not show them all or their order. */
class DebeziumOrderTest extends KafkaFixture {
    private static final long START_MILLIS = System.currentTimeMillis() - 60_000;

    /** Two keys that Kafka's default partitioner puts in partition 0 of 2. */
    private static final List<Integer> PARTITION_0_IDS = IntStream.range(0, 100)
            .filter(id -> BuiltInPartitioner.partitionForKey(formatKey(id).getBytes(StandardCharsets.UTF_8), 2) == 0)
            .boxed()
            .limit(2)
            .toList();

    /** The later changes are too many to be in memory, and have earlier timestamps. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionsOrderTheChangesOfAKeyThatMoved(boolean isBacklog) throws Exception {
        String name = "stepped_" + isBacklog;
        int keyCount = 6000;
        createTableAndTopic(name, 2);
        broker.sendRecords(IntStream.range(0, keyCount)
                .mapToObj(id -> createEvent(name, 1, 0, id % 2 == 0 ? "u" : "d", id, keyCount + id)));
        if (!isBacklog) {
            createDebeziumSource(name, "");
            waitForRecords(name, keyCount);
        }
        broker.sendRecords(IntStream.range(0, keyCount).mapToObj(id -> createEvent(name, 0, 2000, "c", id, id)));
        if (isBacklog) {
            createDebeziumSource(name, "");
        }

        waitForRecords(name, 2L * keyCount);
        assertThat(queryText("SELECT count(*), min(lsn) FROM " + name)).isEqualTo("3000 6000");
    }

    /** The update was logged before the snapshot's position. Only one that the snapshot's run has streamed is known to follow it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeThatIsStreamedAfterASnapshotFollowsIt(boolean isSameRun) throws Exception {
        String name = "snapshot_" + isSameRun;
        createTableAndTopic(name, 2);
        var read = createEvent(name, 0, 10, "r", 1, 9);
        var update = createEvent(name, 1, 20, "u", 1, 8);
        read.headers().add("__debezium.context.runId", new byte[] {1});
        update.headers().add("__debezium.context.runId", new byte[] {(byte) (isSameRun ? 1 : 2)});
        broker.sendRecords(Stream.of(read, update));
        createDebeziumSource(name, "");
        if (isSameRun) {
            assertThat(waitForErrorOrEnd(name)).isEqualTo("null");
            assertThat(queryText("SELECT * FROM " + name)).isEqualTo("1 8");
        } else {
            assertThat(waitForErrorOrEnd(name)).contains("order of the changes");
        }
    }

    @Test
    void anOlderEventInTheSamePartitionIsSkipped() throws Exception {
        createTableAndTopic("resent", 1);
        broker.sendRecords(Stream.of(createEvent("resent", 0, 0, "c", 1, 3), createEvent("resent", 0, 0, "d", 2, 4)));
        createDebeziumSource("resent", "");
        waitForRecords("resent", 2);
        broker.sendRecords(
                Stream.concat(Stream.of(createEvent("resent", 0, 1, "c", 2, 1)), createDeletion("resent", 1)));

        waitForRecords("resent", 5);
        assertThat(queryText("SELECT * FROM resent")).isEqualTo("1 3");
    }

    /** As with PartitionRouting, the events and the tombstone go to different partitions. */
    @Test
    void aTombstoneDoesNotDeleteTheRowThatFollowsItsDeleteEvent() throws Exception {
        createTableAndTopic("routed", 2);
        broker.sendRecords(IntStream.range(0, 20)
                .boxed()
                .flatMap(id -> Stream.of(
                        createEvent("routed", id % 2, 0, "d", id, 2 * id),
                        new ProducerRecord<>("routed", 1 - id % 2, START_MILLIS, formatKey(id), (String) null),
                        createEvent("routed", id % 2, 0, "c", id, 2 * id + 1))));
        createDebeziumSource("routed", "");

        waitForRecords("routed", 60);
        assertThat(queryText("SELECT count(*) FROM routed")).isEqualTo("20");
    }

    @Test
    void anEventWithoutAPositionOutsideItsDefaultPartitionStopsTheSource() throws Exception {
        int id = PARTITION_0_IDS.getFirst();
        createTableAndTopic("positionless", 2);
        broker.sendRecords(Stream.of(new ProducerRecord<>(
                "positionless", 1, formatKey(id), "{\"op\": \"c\", \"after\": " + formatKey(id) + "}")));
        createDebeziumSource("positionless", "");
        assertThat(waitForErrorOrEnd("positionless")).contains("has no position");
    }

    /** The rows of one binlog event share a position. Their timestamps do not order them. */
    @Test
    void changesOfUnknownOrderStopTheSource() throws Exception {
        createTableAndTopic("undecided", 2);
        broker.sendRecords(IntStream.range(0, 2)
                .mapToObj(partition -> new ProducerRecord<>(
                        "undecided",
                        partition,
                        START_MILLIS + 1000 * partition,
                        formatKey(4711),
                        "{\"op\": \"u\", \"after\": {\"id\": 4711, \"lsn\": " + partition
                                + "}, \"source\": {\"file\": \"bin.01\", \"pos\": 4}}")));
        createDebeziumSource("undecided", "");

        assertThat(waitForErrorOrEnd("undecided")).contains("order", "4711");
        cluster.execute("CREATE USER outsider");
        try (var connection = DriverManager.getConnection(
                cluster.getProcesses().getNode("gateway-1").getJdbcUrl().replace("user=sonmar", "user=outsider"))) {
            assertThat(TestCluster.queryRows(
                                    connection, "SELECT error FROM sonmar.kafka_tasks WHERE source_name = 'undecided'")
                            .toString())
                    .contains("privilege")
                    .doesNotContain("4711");
        }
    }

    @Test
    void aSourceStaysStoppedAfterADeleteOfUnknownOrderExpires() throws Exception {
        String name = "unordered_delete";
        int id = PARTITION_0_IDS.getFirst();
        createTableAndTopic(name, 2);
        broker.sendRecords(Stream.concat(createDeletion(name, id), Stream.of(createEvent(name, 1, 1, "c", id, 2))));
        createDebeziumSource(name, "");
        assertThat(waitForErrorOrEnd(name)).contains("order of the changes");

        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = true)");
        for (Duration retention : List.of(Duration.ofMillis(1), Duration.ofDays(7))) {
            broker.compactTopic(name, retention, createEvent(name, 0, 0, "u", PARTITION_0_IDS.getLast(), 3), 2);
        }
        assertStaysStopped(name, "order of the changes");
    }

    @Test
    void aSourceAtOldOffsetsStopsAtAnExpiredTombstone() throws Exception {
        createTableAndTopic("moved", 1);
        broker.sendRecords(Stream.concat(Stream.of(createEvent("moved", 0, 0, "c", 1, 1)), createDeletion("moved", 1)));
        // Only a retention that is shorter than the age of the offset and longer than the source's start shows the
        // difference.
        broker.compactTopic("moved", Duration.ofMillis(1), createEvent("moved", 0, 0, "u", 2, 3), 3);
        broker.compactTopic("moved", Duration.ofSeconds(50), createEvent("moved", 0, 0, "u", 2, 3), 3);
        createDebeziumSource("moved", ", start = '0:1'");

        assertThat(waitForErrorOrEnd("moved")).contains("delete.retention.ms");
    }

    @Test
    void transactionMarkersAndAbortedRecordsAreNoLostDeletes() throws Exception {
        broker.getAdmin()
                .createTopics(List.of(new NewTopic("marked", 1, (short) 1)
                        .configs(Map.of("cleanup.policy", "compact", "delete.retention.ms", "1"))))
                .all()
                .get();
        cluster.execute("CREATE TABLE marked (id bigint PRIMARY KEY, lsn bigint)");
        broker.sendRecords(Stream.of(createEvent("marked", 0, 0, "c", 0, 0)));
        createDebeziumSource("marked", ", start = 'latest', paused = true");
        try (var producer = broker.createProducer(Map.of("transactional.id", "marked"))) {
            producer.initTransactions();
            for (int id = 1; id <= 3; id++) {
                producer.beginTransaction();
                producer.send(createEvent("marked", 0, 0, "c", id, id)).get();
                if (id == 2) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
        cluster.execute("ALTER KAFKA SOURCE marked SET (paused = false)");

        waitForRecords("marked", 2);
        assertThat(queryText("SELECT id FROM marked ORDER BY id")).isEqualTo("1; 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"former_partition", "former_schema"})
    void aRecordThatOutlivedItsTombstoneStopsANewSource(String name) throws Exception {
        int id = PARTITION_0_IDS.getFirst();
        var create = createEvent(name, 1, 0, "c", id, 1);
        boolean hasMoved = name.equals("former_partition");
        createTableAndTopic(name, hasMoved ? 2 : 1);
        String formerKey = "{\"schema\": {\"type\": \"struct\"}, \"payload\": " + formatKey(id) + "}";
        broker.sendRecords(Stream.concat(
                Stream.of(hasMoved ? create : new ProducerRecord<>(name, 0, START_MILLIS, formerKey, create.value())),
                createDeletion(name, id)));
        broker.compactTopic(
                name,
                Duration.ofMillis(1),
                createEvent(name, 0, 0, "u", PARTITION_0_IDS.getLast(), 3),
                record -> record.key().equals(formatKey(id)));
        createDebeziumSource(name, "");

        assertThat(waitForErrorOrEnd(name)).contains("former partition or key schema");
        assertThat(queryText("SELECT count(*) FROM " + name)).isEqualTo("0");
    }

    @Test
    void aCompactedTopicLoadsIfEveryKeyThatMovedHasALaterRecord() throws Exception {
        int id = PARTITION_0_IDS.getFirst();
        createTableAndTopic("renewed", 2);
        broker.sendRecords(
                Stream.of(createEvent("renewed", 1, 0, "c", id, 1), createEvent("renewed", 0, 1, "u", id, 2)));
        broker.compactTopic("renewed", Duration.ofSeconds(50), createEvent("renewed", 0, 0, "u", id, 3), 1);
        createDebeziumSource("renewed", "");

        waitUntilTrue("SELECT max(lsn) = 3 FROM renewed");
    }

    /** A rejected event holds up the load until compaction removes it, and the tombstone behind it. */
    @Test
    void aTombstoneThatExpiresDuringTheFirstLoadStopsTheSource() throws Exception {
        String name = "expiring";
        int id = PARTITION_0_IDS.getFirst();
        int otherId = PARTITION_0_IDS.getLast();
        int millis = -3_600_000;
        Duration retention = Duration.ofMinutes(30);
        broker.getAdmin()
                .createTopics(List.of(new NewTopic(name, 2, (short) 1)
                        .configs(Map.of(
                                "cleanup.policy",
                                "compact",
                                "delete.retention.ms",
                                Long.toString(retention.toMillis())))))
                .all()
                .get();
        cluster.execute("CREATE TABLE expiring (id bigint PRIMARY KEY, lsn bigint)");
        String rejected = "{\"op\": \"x\"}";
        broker.sendRecords(Streams.concat(
                Stream.of(createEvent(name, 1, millis, "c", id, 1)),
                IntStream.range(0, 40_000).mapToObj(_ -> createEvent(name, 0, millis + 1, "u", otherId, 1)),
                Stream.of(new ProducerRecord<>(name, 0, START_MILLIS, formatKey(otherId), rejected)),
                createDeletion(name, id)));
        createDebeziumSource(name, "");
        waitUntilTrue("SELECT error LIKE 'cannot apply%' FROM sonmar.kafka_tasks WHERE source_name = 'expiring'");
        cluster.execute("ALTER KAFKA SOURCE expiring SET (paused = true)");
        for (Duration nextRetention : List.of(Duration.ofMillis(1), retention)) {
            broker.compactTopic(
                    name, nextRetention, createEvent(name, 0, 0, "u", otherId, 3), record -> record.offset() <= 40_002);
        }
        cluster.execute("ALTER KAFKA SOURCE expiring SET (paused = false)");

        waitUntilTrue("SELECT error LIKE '%former partition%' FROM sonmar.kafka_tasks WHERE source_name = 'expiring'");
    }

    /** The row's timestamp contradicts its position, as after a step of the producer's clock. */
    @ParameterizedTest
    @CsvSource({"deleted_later, 1000, 1, 0", "deleted_earlier, -1000, 9, 1"})
    void thePositionsAroundATombstoneOrderIt(String name, int rowMillis, int rowLsn, int expectedRowCount)
            throws Exception {
        loadTombstoneWithoutEvent(name, rowMillis, rowLsn, 4, 6);
        assertThat(waitForErrorOrEnd(name)).isEqualTo("null");
        assertThat(queryText("SELECT count(*) FROM " + name + " WHERE id < 100"))
                .isEqualTo("%d", expectedRowCount);
    }

    /** The delete had LSN 8 or 10. */
    @Test
    void aTombstoneThatOnlyItsTimestampOrdersStopsTheSource() throws Exception {
        loadTombstoneWithoutEvent("undetected", 1000, 9, 5, 11);
        assertThat(waitForErrorOrEnd("undetected")).contains("order of the changes");
    }

    /** Loads a row from partition 1, and from partition 0 its tombstone between two events of other keys. */
    private static void loadTombstoneWithoutEvent(String name, int rowMillis, int rowLsn, int previousLsn, int nextLsn)
            throws Exception {
        int id = PARTITION_0_IDS.getFirst();
        createTableAndTopic(name, 2);
        broker.sendRecords(Streams.concat(
                Stream.of(
                        createEvent(name, 1, rowMillis, "c", id, rowLsn),
                        createEvent(name, 0, 0, "c", 100, previousLsn)),
                createDeletion(name, id)));
        broker.compactTopic(
                name, Duration.ofDays(1), createEvent(name, 0, 0, "u", 101, nextLsn), record -> record.offset() == 1);
        createDebeziumSource(name, "");
    }

    private static String waitForErrorOrEnd(String source) throws Exception {
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + source + "'";
        waitUntilTrue("SELECT state = 'needs reload' OR (lag = 0 AND record_count > 0)" + task);
        return queryText("SELECT error" + task);
    }

    private static void createTableAndTopic(String name, int partitionCount) throws Exception {
        broker.createTopic(name, partitionCount);
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, lsn bigint)");
    }

    private static void createDebeziumSource(String name, String extraOptions) throws Exception {
        createSource(name, ", format = 'debezium', checked = false" + extraOptions);
    }

    private static Stream<ProducerRecord<String, String>> createDeletion(String topic, int id) {
        return Stream.of(
                createEvent(topic, 0, 1, "d", id, 2),
                new ProducerRecord<>(topic, 0, START_MILLIS + 1, formatKey(id), (String) null));
    }

    private static ProducerRecord<String, String> createEvent(
            String topic, int partition, int millis, String operation, int id, int lsn) {
        String event = "{\"op\": \"%s\", \"%s\": {\"id\": %d, \"lsn\": %d}, \"source\": {\"lsn\": %4$d}}"
                .formatted(operation, operation.equals("d") ? "before" : "after", id, lsn);
        return new ProducerRecord<>(topic, partition, START_MILLIS + millis, formatKey(id), event);
    }

    private static String formatKey(int id) {
        return "{\"id\": " + id + "}";
    }
}
