package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Debezium source ends with each key's last change, whatever Kafka does to the topic's partitions. */
class DebeziumSourceTest extends KafkaFixture {
    private static final long START_MILLIS = System.currentTimeMillis() - 60_000;

    @Test
    void aTombstoneDeletesTheRowAfterCompactionRemovedTheDeleteEvent() throws Exception {
        deleteRowWhilePaused("compacted");
        broker.compactTopic("compacted", Duration.ofDays(1), createChange("compacted", 0, 9, 2, 0), 2);
        setPaused("compacted", false);

        waitUntilTrue("SELECT count(*) = 1 FROM compacted WHERE id = 2");
        assertThat(queryText("SELECT id FROM compacted")).isEqualTo("2");
    }

    @Test
    void theSourceStopsIfCompactionMayHaveRemovedAnUnreadTombstone() throws Exception {
        deleteRowWhilePaused("expired");
        broker.compactTopic("expired", Duration.ofMillis(1), createChange("expired", 0, 9, 2, 0), 3);
        setPaused("expired", false);

        waitUntilTrue(
                "SELECT error IS NOT NULL OR record_count > 1 FROM sonmar.kafka_tasks WHERE source_name = 'expired'");
        assertThat(queryText("SELECT error FROM sonmar.kafka_tasks WHERE source_name = 'expired'"))
                .contains("delete.retention.ms");

        setPaused("expired", true);
        broker.compactTopic("expired", Duration.ofDays(7), createChange("expired", 0, 9, 2, 0), 3);
        assertStaysStopped("expired", "delete.retention.ms");
    }

    @Test
    void aRetentionThatIsRaisedAfterATombstoneHasExpiredDoesNotCount() throws Exception {
        loadRowOfCompactedTopic("raised");
        broker.sendRecords(
                Stream.of(createRecord("raised", 0, 1, 1, formatDelete(1, 1)), createRecord("raised", 0, 1, 1, null)));
        for (Duration retention : List.of(Duration.ofMillis(1), Duration.ofDays(7))) {
            broker.compactTopic("raised", retention, createChange("raised", 0, 9, 2, 2), 3);
        }
        setPaused("raised", false);

        assertThat(waitForErrorOrSecondRecord("raised")).contains("delete.retention.ms is 1;");
    }

    /** Offsets 1 to 3 are one transaction, whose tombstone at offset 2 leaves the same gap as a marker. */
    @Test
    @ExpectedToFail(
            value = "a consumer does not see whether a missing offset was a marker",
            withExceptions = AssertionError.class)
    void aTransactionsTombstoneWithoutADeleteEventIsNotLost() throws Exception {
        String name = "bare_tombstone";
        loadRowOfCompactedTopic(name);
        try (var producer = broker.createProducer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            producer.beginTransaction();
            Stream.of(createChange(name, 0, 1, 2, 1), createRecord(name, 0, 1, 1, null), createChange(name, 0, 1, 3, 1))
                    .forEach(producer::send);
            producer.commitTransaction();
        }
        AtomicInteger fillerId = new AtomicInteger(4);
        await().atMost(Duration.ofMinutes(2)).until(() -> {
            List<Long> offsets = new CopyOnWriteArrayList<>();
            broker.compactTopic(
                    name,
                    Duration.ofMillis(1),
                    createChange(name, 0, 9, fillerId.getAndIncrement(), 2),
                    record -> !offsets.add(record.offset()));
            return offsets.contains(3L) && offsets.contains(1L) && !offsets.contains(2L);
        });
        setPaused(name, false);

        assertThat(waitForErrorOrSecondRecord(name)).contains("delete.retention.ms");
    }

    /** Leaves a paused source that has read key 1 at offset 0, and has seen a {@code delete.retention.ms} of 1. */
    private static void loadRowOfCompactedTopic(String name) throws Exception {
        broker.getAdmin()
                .createTopics(List.of(new NewTopic(name, 1, (short) 1)
                        .configs(Map.of("cleanup.policy", "compact", "delete.retention.ms", "1"))))
                .all()
                .get();
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, version bigint)");
        broker.sendRecords(Stream.of(createChange(name, 0, 0, 1, 0)));
        createSource(name, ", format = 'debezium', checked = false");
        waitForRecords(name, 1);
        setPaused(name, true);
    }

    private static String waitForErrorOrSecondRecord(String name) throws Exception {
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
        waitUntilTrue("SELECT error IS NOT NULL OR record_count > 1" + task);
        return queryText("SELECT error" + task);
    }

    /** Each round moves every key to another partition, and the backlog spans many batches. */
    @Test
    void aBacklogIsAppliedInOrderAfterKeysMovedBetweenPartitions() throws Exception {
        int keyCount = 3000;
        createPausedSource("grown", 2);
        broker.addPartitions("grown", 4);
        broker.sendRecords(IntStream.range(0, 4 * keyCount).mapToObj(index -> {
            int round = index / keyCount;
            int id = index % keyCount;
            int partition = id % (round + 1);
            return round == 3 && id % 5 == 0
                    ? createRecord("grown", partition, index / 10, id, formatDelete(id, round))
                    : createChange("grown", partition, index / 10, id, round);
        }));
        setPaused("grown", false);

        waitForRecords("grown", 4L * keyCount);
        assertThat(queryText("SELECT version, count(*) FROM grown GROUP BY 1")).isEqualTo("3 2400");
    }

    @Test
    void aChangeThatReachesItsPartitionLateDoesNotReplaceALaterOne() throws Exception {
        createPausedSource("late", 2);
        broker.sendRecords(Stream.of(
                createChange("late", 1, 20, 1, 2),
                createRecord("late", 1, 20, 2, formatDelete(2, 2)),
                createChange("late", 1, 20, 3, 2),
                createChange("late", 1, 20, 4, 1)));
        setPaused("late", false);
        waitForRecords("late", 4);
        setPaused("late", true);
        broker.sendRecords(Stream.of(
                createRecord("late", 0, 10, 1, formatDelete(1, 1)),
                createChange("late", 0, 10, 2, 1),
                createChange("late", 0, 10, 5, 1),
                createChange("late", 0, 20, 3, 1),
                createChange("late", 0, 20, 4, 2)));
        setPaused("late", false);

        waitForRecords("late", 9);
        assertThat(queryText("SELECT * FROM late ORDER BY id")).isEqualTo("1 2; 3 2; 4 2; 5 1");
    }

    @Test
    void aRowIsDeletedAndCreatedInAnotherPartitionWithinOneMillisecond() throws Exception {
        createPausedSource("tied", 2);
        broker.sendRecords(IntStream.range(0, 20)
                .boxed()
                .flatMap(id -> Stream.of(
                        createRecord("tied", id % 2, 0, id, formatDelete(id, 1)),
                        createRecord("tied", id % 2, 0, id, null),
                        createChange("tied", 1 - id % 2, 0, id, 2))));
        setPaused("tied", false);

        waitForRecords("tied", 60);
        assertThat(queryText("SELECT count(*) FROM tied")).isEqualTo("20");
    }

    @Test
    void oneTaskTakesOverTheOffsetsAndPendingBatchesOfStoredTasks() throws Exception {
        broker.createTopic("stored", 2);
        broker.sendRecords(IntStream.range(0, 6).mapToObj(id -> createChange("stored", id % 2, id, id, 0)));
        cluster.execute("CREATE TABLE stored (id bigint PRIMARY KEY, version bigint)");
        createSource("stored", ", paused = true");
        StoredSources.writeTwoDebeziumTasks(queryText("SHOW sonmar.metadata_address"), "stored");
        cluster.execute("ALTER KAFKA SOURCE stored SET (paused = false, checked = false)");

        waitForRecords("stored", 6);
        assertThat(queryText("SELECT id FROM stored ORDER BY id")).isEqualTo("2; 3; 4; 5");
        assertThat(queryText("SELECT offsets, record_count FROM sonmar.kafka_tasks WHERE source_name = 'stored'"))
                .isEqualTo("0:3,1:3 6");
    }

    @Test
    void theSourceWaitsBeforeAnEventThatItCannotApply() throws Exception {
        createPausedSource("widened", 1);
        String wideEvent = "{\"op\": \"c\", \"after\": {\"id\": 2, \"note\": \"new\"}}";
        broker.sendRecords(Stream.of(
                createChange("widened", 0, 0, 1, 0),
                createRecord("widened", 0, 0, 2, wideEvent),
                createChange("widened", 0, 0, 3, 1)));
        broker.sendValues("widened", 0, "{\"op\": \"t\"}");
        setPaused("widened", false);
        waitUntilTrue("SELECT error LIKE '%offset 0:1%note%' FROM sonmar.kafka_tasks WHERE source_name = 'widened'");
        assertThat(queryText("SELECT id FROM widened")).isEqualTo("1");

        cluster.execute("ALTER TABLE widened ADD COLUMN note text");
        waitUntilTrue(
                "SELECT error LIKE '%offset 0:3%truncated%' FROM sonmar.kafka_tasks WHERE source_name = 'widened'");
        assertThat(queryText("SELECT id, note FROM widened ORDER BY id")).isEqualTo("1 null; 2 new; 3 null");

        cluster.execute("ALTER KAFKA SOURCE widened SET (rejected_events = 'skip')");
        waitForRecords("widened", 4);
        assertThat(queryText("SELECT kafka_offset FROM widened_errors")).isEqualTo("3");
    }

    private static String formatDelete(int id, int lsn) {
        return "{\"op\": \"d\", \"before\": {\"id\": %d}, \"source\": {\"lsn\": %d}}".formatted(id, lsn);
    }

    private static void deleteRowWhilePaused(String name) throws Exception {
        createPausedSource(name, 1);
        broker.sendRecords(Stream.of(createChange(name, 0, 0, 1, 0)));
        setPaused(name, false);
        waitForRecords(name, 1);
        setPaused(name, true);
        broker.sendRecords(Stream.of(
                createRecord(name, 0, 1, 1, "{\"op\": \"d\", \"before\": {\"id\": 1}}"),
                createRecord(name, 0, 1, 1, null)));
    }

    private static void createPausedSource(String name, int partitionCount) throws Exception {
        broker.createTopic(name, partitionCount);
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, version bigint)");
        createSource(name, ", format = 'debezium', checked = false, paused = true");
    }

    private static void setPaused(String name, boolean isPaused) throws SQLException {
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = " + isPaused + ")");
    }

    /** The padding gives the event the size of one with a schema. */
    private static ProducerRecord<String, String> createChange(
            String topic, int partition, int millis, int id, int version) {
        String event = "{\"op\": \"u\", \"after\": {\"id\": %d, \"version\": %d}, \"source\": {\"lsn\": %2$d}}"
                .formatted(id, version);
        return createRecord(topic, partition, millis, id, event + " ".repeat(2000));
    }

    private static ProducerRecord<String, String> createRecord(
            String topic, int partition, int millis, int id, String value) {
        return new ProducerRecord<>(topic, partition, START_MILLIS + millis, "{\"id\": " + id + "}", value);
    }
}
