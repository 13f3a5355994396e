package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots beside restarts of Kafka Connect. The events have the {@code source} fields of Debezium 3.7 for PostgreSQL 15. */
class DebeziumSnapshotTest extends KafkaFixture {
    private static final long START_MILLIS = System.currentTimeMillis() - 60_000;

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

    @Test
    void aBlockingSnapshotThatIsRepeatedAfterALaterChangeIsSkipped() throws Exception {
        createObjects("repeated_blocking", 2);
        addRecord(0, createEvent("u", 1, null, 15, 20));
        runId = "run-2";
        addRecord(1, createEvent("r", 1, "last", 10, 10));
        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("TABLE " + name)).isEqualTo("1 20");
    }

    /** Connect stops during its first snapshot, and the odd keys are deleted before it starts again. */
    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false"})
    void aRepeatedSnapshotDeletesTheKeysThatItLacks(int partitionCount, boolean hasRunId) throws Exception {
        int keyCount = 20_000;
        createObjects("unfinished_" + partitionCount + hasRunId, partitionCount);
        runId = hasRunId ? "run-1" : null;
        for (int id = 0; id < keyCount; id++) {
            addRecord(id % partitionCount, createEvent("r", id, id == 0 ? "first" : "true", null, 10));
        }
        assertThat(loadRecords()).isEqualTo("null");
        cluster.execute("CALL sonmar.tier('" + name + "')");
        runId = hasRunId ? "run-2" : null;
        for (int id = 0; id < keyCount - 2; id += 2) {
            addRecord(id % partitionCount, createEvent("r", id, id == 0 ? "first" : "true", null, 20));
        }
        assertThat(loadRecords()).isEqualTo("null");
        assertThat(queryText("SELECT count(*) FROM " + name) + " " + readState())
                .isEqualTo(keyCount + " snapshot");

        restartTask();
        addRecord((keyCount - 2) % partitionCount, createEvent("r", keyCount - 2, "last_in_data_collection", null, 20));
        addRecord(1 % partitionCount, createEvent("c", 1, null, null, 30));
        assertThat(loadRecords()).isEqualTo("null");
        waitForStreaming();
        assertThat(queryText("SELECT lsn, count(*) FROM " + name + " GROUP BY 1 ORDER BY 1"))
                .isEqualTo("20 10000; 30 1");
    }

    /** The connector's offsets were reset. The one read has no marker of the table's end. */
    @Test
    void aSnapshotOfOneRowAfterStreamedCommitsDeletesTheOthers() throws Exception {
        createObjects("reset_offsets", 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        addRecord(0, createEvent("c", 2, null, 15, 20));
        runId = "run-2";
        addRecord(0, createEvent("r", 2, "first", null, 30));
        assertThat(loadRecords()).isEqualTo("null");
        waitForStreaming();
        assertThat(queryText("TABLE " + name)).isEqualTo("2 30");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void snapshotsThatMayHaveAFilterDeleteNoRow(int partitionCount) throws Exception {
        createObjects("healthy_" + partitionCount, partitionCount);
        int lastPartition = partitionCount - 1;
        ObjectNode firstRead = createEvent("r", 1, "first", null, 10);
        addRecord(0, firstRead);
        addRecord(lastPartition, createEvent("r", 2, "last", null, 10));
        // A blocking snapshot that the first streamed transaction requests.
        addRecord(0, createEvent("r", 1, "last", null, 12));
        runId = "run-2";
        addRecord(0, firstRead);
        addRecord(0, createEvent("r", 1, "incremental", null, 14));
        addRecord(0, createEvent("r", 1, "incremental", 20, 20));
        // A blocking snapshot that a crash interrupts.
        addRecord(0, createEvent("r", 1, "first", 30, 30));
        runId = "run-3";
        addRecord(0, createEvent("r", 1, "last", 35, 35));
        assertThat(loadRecords()).isEqualTo("null");
        waitForStreaming();
        assertThat(queryText("SELECT count(*) FROM " + name)).isEqualTo("2");
    }

    @Test
    void aReadThatArrivesAfterAChangeOfAnotherPartitionDeletesNoRow() throws Exception {
        createObjects("late_read", 2);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        addRecord(1, createEvent("c", 2, null, null, 9));
        var delayedRead = records.removeFirst();
        loadRecords();
        records.add(delayedRead);
        assertThat(loadRecords()).isEqualTo("null");
        waitForStreaming();
        assertThat(queryText("SELECT count(*) FROM " + name)).isEqualTo("2");
    }

    @Test
    void aBlockingSnapshotInTheFirstTransactionAfterARestartIsNoError() throws Exception {
        createObjects("first_signal", 1);
        addRecord(0, createEvent("r", 1, "last", null, 10));
        runId = "run-2";
        addRecord(0, createEvent("r", 1, "last", null, 12));
        assertThat(loadRecords()).isEqualTo("null");
        waitForStreaming();
    }

    /** Both snapshots have the events of a blocking snapshot with a filter. */
    @ParameterizedTest
    @CsvSource({"postgresql, keep, 1; 2", "mysql, delete, 2"})
    void anAmbiguousSnapshotThatLacksKeysWaitsForADecision(String database, String decision, String expectedIds)
            throws Exception {
        createObjects("ambiguous_" + database, 1);
        for (int id = 1; id <= 2; id++) {
            runId = "run-" + id;
            ObjectNode read = createEvent("r", id, "last", null, 10 * id);
            if (database.equals("mysql")) {
                read.putObject("source")
                        .put("snapshot", "last")
                        .put("file", "bin.01")
                        .put("pos", 100 * id);
            }
            addRecord(0, read);
        }
        loadRecords();
        waitUntilTrue("SELECT error LIKE '%ambiguous_snapshot%'" + getTaskClause());
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (ambiguous_snapshot = '" + decision + "')");
        waitForStreaming();
        assertThat(queryText("SELECT id FROM " + name + " ORDER BY id")).isEqualTo(expectedIds);
    }

    /** Key 1 was deleted in the source table, and key 7 was never there. */
    @ParameterizedTest
    @CsvSource({"keep, 2; 7", "delete, 2"})
    void aRepeatedSnapshotDeletesNoRowOfAUserWithoutADecision(String decision, String expectedIds) throws Exception {
        createObjects("inserted_" + decision, 1);
        addRecord(0, createEvent("u", 1, null, 5, 10));
        loadRecords();
        cluster.execute("INSERT INTO " + name + " VALUES (7)");
        runId = "run-2";
        addRecord(0, createEvent("r", 2, "last", null, 20));
        loadRecords();
        waitUntilTrue("SELECT error LIKE '%ambiguous_snapshot%'" + getTaskClause());
        assertThat(queryText("SELECT id FROM " + name + " ORDER BY id")).isEqualTo("2; 7");

        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (ambiguous_snapshot = '" + decision + "')");
        waitForStreaming();
        assertThat(queryText("SELECT id FROM " + name + " ORDER BY id")).isEqualTo(expectedIds);
    }

    @Test
    void aRepeatedSnapshotDeletesNoRowOfAnotherSource() throws Exception {
        createObjects("fan_in", 1);
        broker.createTopic("other_shard", 1);
        cluster.execute("CREATE KAFKA SOURCE other_shard INTO fan_in WITH (brokers = '" + broker.getAddress()
                + "', topic = 'other_shard')");
        broker.sendValues("other_shard", 0, "{\"id\": 2}");
        waitForRecords("other_shard", 1);
        addRecord(0, createEvent("u", 1, null, 5, 10));
        runId = "run-2";
        addRecord(0, createEvent("r", 1, "last", null, 20));
        loadRecords();
        waitUntilTrue("SELECT error LIKE '%ambiguous_snapshot%'" + getTaskClause());
        assertThat(queryText("SELECT count(*) FROM fan_in")).isEqualTo("2");
    }

    @Test
    void aSecondConnectorStopsTheSource() throws Exception {
        createObjects("two_connectors", 1);
        for (int id = 1; id <= 2; id++) {
            ObjectNode event = createEvent("c", id, null, 5, 10 * id);
            event.withObjectProperty("source").put("name", "connector-" + id);
            addRecord(0, event);
        }
        assertThat(loadRecords()).contains("second connector");
    }

    /** The table was emptied before the connector repeated its snapshot, which then had no event. */
    @Test
    void aChangeOfALaterRunAfterAnUnfinishedSnapshotStopsTheSource() throws Exception {
        createObjects("abandoned", 1);
        addRecord(0, createEvent("r", 1, "first", null, 10));
        addRecord(0, createEvent("r", 2, "true", null, 10));
        runId = "run-2";
        addRecord(0, createEvent("c", 3, null, null, 20));
        assertThat(loadRecords()).contains("without finishing its snapshot");
        assertThat(readState()).isEqualTo("needs reload");
    }

    private String readState() throws SQLException {
        return queryText("SELECT state" + getTaskClause());
    }

    private void waitForStreaming() {
        waitUntilTrue("SELECT state = 'streaming' AND error IS NULL" + getTaskClause());
    }

    private String getTaskClause() {
        return " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
    }

    private void createObjects(String tableName, int partitionCount) throws Exception {
        name = tableName;
        broker.createTopic(name, partitionCount);
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, lsn bigint)");
        createSource(name, ", format = 'debezium', checked = false");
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
        return START_MILLIS + recordCount + records.size();
    }

    /** Sends the added records, and returns the source's error once it has loaded them or stopped. */
    private String loadRecords() throws Exception {
        broker.sendRecords(records.stream());
        recordCount += records.size();
        records.clear();
        waitUntilTrue("SELECT error IS NOT NULL OR (lag = 0 AND record_count = " + recordCount + ")" + getTaskClause());
        return queryText("SELECT error" + getTaskClause());
    }
}
