package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Snapshots beside restarts of Kafka Connect. The events have the {@code source} fields of Debezium 3.7 for PostgreSQL 15. */
class DebeziumSnapshotTest extends KafkaFixture {
    private static final long START_MILLIS = System.currentTimeMillis() - 60_000;
    private static final String RESTART_ERROR = "started its initial snapshot again";

    private final List<ProducerRecord<String, String>> records = new ArrayList<>();
    private String name = "";
    private int recordCount;
    private @Nullable String runId = "run-1";

    /** The first transaction that a connector streams has no previous commit. */
    @ParameterizedTest
    @CsvSource({"incremental, 5", "incremental,", "last, 5", "last,"})
    void aChangeThatIsSentAgainAfterALaterReadIsSkipped(String snapshot, @Nullable Integer firstCommitLsn)
            throws Exception {
        createObjects("replay_" + snapshot + firstCommitLsn, 3);
        ObjectNode firstUpdate = createEvent("u", 1, null, firstCommitLsn, 10);
        addRecord(0, firstUpdate);
        addRecord(1, createEvent("u", 1, null, 15, 20));
        addRecord(2, createEvent("r", 1, snapshot, 25, 25));
        loadRecords();
        runId = "run-2";
        addRecord(0, firstUpdate);

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE " + name)).isEqualTo("1 25");
        addRecord(1, createEvent("u", 1, null, 30, 24));
        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE " + name)).isEqualTo("1 24");
    }

    /** The events are also those of a database that was replaced, or of a clock that stepped back. */
    @Test
    @ExpectedToFail(value = "the read has a lower position and a later time", withExceptions = AssertionError.class)
    void aBlockingSnapshotThatIsRepeatedAfterALaterChangeIsApplied() throws Exception {
        createObjects("repeated_blocking", 2);
        addRecord(0, createEvent("u", 1, null, 15, 20));
        runId = "run-2";
        addRecord(1, createEvent("r", 1, "last", 10, 10));

        assertThat(loadRecords()).isEqualTo("null");
    }

    @ParameterizedTest
    @CsvSource({
        "unfinished, r, first, 1, true",
        "other_table_unfinished, r, last_in_data_collection, 2, true",
        "streamed, c, , 2, true",
        "without_run_id, r, first, 1, false"
    })
    void anInitialSnapshotAfterOtherEventsIsReported(
            String tableName, String operation, @Nullable String snapshot, int partitionCount, boolean hasRunId)
            throws Exception {
        createObjects(tableName, partitionCount);
        runId = hasRunId ? "run-1" : null;
        addRecord(0, createEvent(operation, 1, snapshot, null, 10));
        assertThat(loadRecords()).isEqualTo("null");
        restartTask();
        runId = hasRunId ? "run-2" : null;
        addRecord(partitionCount - 1, createEvent("r", 2, "first", null, 20));
        assertThat(loadRecords()).contains(RESTART_ERROR, "new topic");
        restartTask();
        addRecord(0, createEvent("c", 3, null, null, 30));

        assertThat(loadRecords()).contains(RESTART_ERROR);
        assertThat(queryText("SELECT count(*) FROM " + name + " WHERE id > 1")).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void snapshotsThatOmitNoDeletesAreNoError(int partitionCount) throws Exception {
        createObjects("healthy_" + partitionCount, partitionCount);
        int lastPartition = partitionCount - 1;
        ObjectNode firstRead = createEvent("r", 1, "first", null, 10);
        addRecord(0, firstRead);
        addRecord(lastPartition, createEvent("r", 2, "last", null, 10));
        // A blocking snapshot that the first streamed transaction requests.
        addRecord(0, createEvent("r", 1, "first", null, 12));
        runId = "run-2";
        addRecord(0, firstRead);
        addRecord(lastPartition, createEvent("r", 2, "incremental", null, 14));
        addRecord(lastPartition, createEvent("r", 2, "incremental", 20, 20));
        // A blocking snapshot that a crash interrupts.
        addRecord(0, createEvent("r", 1, "first", 30, 30));
        runId = "run-3";
        addRecord(0, createEvent("r", 1, "first", 35, 35));

        assertThat(loadRecords()).isEqualTo("null");
    }

    @Test
    void aReadThatArrivesAfterAChangeOfAnotherPartitionIsNoError() throws Exception {
        createObjects("late_read", 2);
        runId = null;
        addRecord(0, createEvent("r", 1, "first", null, 10));
        addRecord(1, createEvent("c", 2, null, null, 9));
        var delayedRead = records.removeFirst();
        loadRecords();
        records.add(delayedRead);

        assertThat(loadRecords()).isEqualTo("null");
    }

    /** Key 1 was deleted between the snapshots. A transaction then moves a row to it, and deletes that row. */
    @Test
    void aReadFromBeforeALaterInitialSnapshotShowsNoDeferrableKey() throws Exception {
        createObjects("always", 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        runId = "run-2";
        addRecord(0, createEvent("r", 2, "last", null, 20));
        addRecord(0, createEvent("c", 1, null, 25, 30));
        records.getLast().headers().add("__debezium.oldkey", new byte[0]);
        addRecord(0, createEvent("d", 1, null, 25, 31));

        assertThat(loadRecords()).contains(RESTART_ERROR);
        assertThat(queryText("SELECT id FROM always")).isEqualTo("2");
    }

    /** The snapshot reads the row that the last transaction creates. */
    @Test
    void aBlockingReadThatIsAheadOfTheStreamShowsNoDeferrableKey() throws Exception {
        createObjects("ahead", 1);
        addRecord(0, createEvent("r", 1, "last", 20, 20));
        addRecord(0, createEvent("c", 1, null, 25, 30));
        records.getLast().headers().add("__debezium.oldkey", new byte[0]);
        addRecord(0, createEvent("d", 1, null, 25, 31));
        addRecord(0, createEvent("c", 1, null, 35, 40));

        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE ahead")).isEqualTo("1 40");
    }

    /** A transaction moves another row to key 1, and then deletes the key's first row. */
    @ParameterizedTest
    @ValueSource(strings = {"last", "incremental"})
    void aLaterReadHidesNoDeferrableKey(String snapshot) throws Exception {
        createObjects("deferrable_" + snapshot, 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        addRecord(0, createEvent("r", 1, snapshot, 20, 20));
        addRecord(0, createEvent("c", 1, null, 25, 30));
        records.getLast().headers().add("__debezium.oldkey", new byte[0]);
        addRecord(0, createEvent("d", 1, null, 25, 31));

        assertThat(loadRecords()).containsIgnoringCase("deferrable");
        assertThat(queryText("TABLE " + name)).isEqualTo("1 30");
    }

    @Test
    @ExpectedToFail(value = "the check does not compare the connectors' names", withExceptions = AssertionError.class)
    void theSnapshotOfASecondConnectorIsNoError() throws Exception {
        createObjects("two_connectors", 1);
        for (int id = 1; id <= 2; id++) {
            runId = "run-" + id;
            ObjectNode read = createEvent("r", id, "last", null, 10 * id);
            read.withObjectProperty("source").put("name", "connector-" + id);
            addRecord(0, read);
        }

        assertThat(loadRecords()).isEqualTo("null");
    }

    /** The events are those of a blocking snapshot that was repeated. */
    @Test
    @ExpectedToFail(value = "only PostgreSQL's events have a sequence", withExceptions = AssertionError.class)
    void aRestartedSnapshotOfMySqlIsReported() throws Exception {
        createObjects("binlog", 1);
        for (int id = 1; id <= 2; id++) {
            runId = "run-" + id;
            ObjectNode read = createEvent("r", id, "first", null, 0);
            read.putObject("source")
                    .put("snapshot", "first")
                    .put("file", "bin.01")
                    .put("pos", 100 * id);
            addRecord(0, read);
        }

        assertThat(loadRecords()).contains(RESTART_ERROR);
    }

    /** Key 1 was deleted between the snapshots, and key 2 is created after the second. */
    @Test
    @ExpectedToFail(value = "the second snapshot has no event", withExceptions = AssertionError.class)
    void aRestartedSnapshotOfAnEmptyTableIsReported() throws Exception {
        createObjects("emptied", 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        runId = "run-2";
        addRecord(0, createEvent("c", 2, null, null, 20));

        assertThat(loadRecords()).contains(RESTART_ERROR);
    }

    @Test
    @ExpectedToFail(value = "the events are those of a restarted snapshot", withExceptions = AssertionError.class)
    void aBlockingSnapshotInTheFirstTransactionAfterARestartIsNoError() throws Exception {
        createObjects("first_signal", 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        runId = "run-2";
        addRecord(0, createEvent("r", 1, "last", null, 12));

        assertThat(loadRecords()).isEqualTo("null");
    }

    private void createObjects(String tableName, int partitionCount) throws Exception {
        name = tableName;
        broker.createTopic(name, partitionCount);
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, lsn bigint)");
        createSource(name, ", format = 'debezium'");
    }

    private void restartTask() throws Exception {
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = true)");
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = false)");
    }

    /** An incremental read has no {@code lsn} and no {@code txId}. */
    private ObjectNode createEvent(
            String operation, int id, @Nullable String snapshot, @Nullable Integer previousCommitLsn, int lsn) {
        ObjectNode event = JsonNodeFactory.instance.objectNode().put("op", operation);
        event.putObject(operation.equals("d") ? "before" : "after")
                .put("id", id)
                .put("lsn", lsn);
        String commit = previousCommitLsn == null ? "null" : "\"" + previousCommitLsn + "\"";
        ObjectNode source = event.putObject("source")
                .put("snapshot", snapshot)
                .put("sequence", "[%s,\"%d\"]".formatted(commit, lsn))
                .put("ts_ms", getCurrentMillis());
        if (!"incremental".equals(snapshot)) {
            source.put("lsn", lsn).put("txId", previousCommitLsn);
        }
        return event;
    }

    private void addRecord(int partition, ObjectNode event) {
        String key = "{\"id\": " + event.findValue("id") + "}";
        var record = new ProducerRecord<>(name, partition, getCurrentMillis() + 1, key, event.toString());
        if (runId != null) {
            record.headers().add("__debezium.context.runId", runId.getBytes(StandardCharsets.UTF_8));
        }
        records.add(record);
    }

    /** The clock advances with each record. */
    private long getCurrentMillis() {
        return START_MILLIS + 10L * (recordCount + records.size());
    }

    /** Sends the added records, and returns the source's error once it has loaded them or stopped. */
    private String loadRecords() throws Exception {
        broker.sendRecords(records.stream());
        recordCount += records.size();
        records.clear();
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
        waitUntilTrue("SELECT error LIKE '%is unknown%' OR (lag = 0 AND record_count = " + recordCount + ")" + task);
        return queryText("SELECT error" + task);
    }
}
