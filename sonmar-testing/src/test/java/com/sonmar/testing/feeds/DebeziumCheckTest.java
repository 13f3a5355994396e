package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.testsupport.PostgresOracle;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A Debezium source checks its connector, here a mock of Kafka Connect's REST API, and its table in a real PostgreSQL. */
class DebeziumCheckTest extends KafkaFixture {
    private static final String SETTINGS = """
            {"connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput", "database.dbname": "postgres",
             "key.converter": "org.apache.kafka.connect.json.JsonConverter", "value.converter": "org.apache.kafka.connect.json.JsonConverter",
             "value.converter.replace.null.with.default": "false", "decimal.handling.mode": "string", "include.unknown.datatypes": "true",
             "skipped.operations": "none", "event.converting.failure.handling.mode": "fail", "topic.prefix": "shop", "transforms": "route",
             "transforms.route.type": "org.apache.kafka.connect.transforms.RegexRouter", "transforms.route.regex": "shop.public.(.*)",
             "transforms.route.replacement": "$1", "database.password": "connector-secret"}""";

    private static PostgresOracle postgres;
    private static HttpServer connect;

    @BeforeAll
    static void startUpstream() throws Exception {
        postgres = PostgresOracle.start();
        executeUpstream("CREATE PUBLICATION dbz_publication FOR ALL TABLES WITH (publish_via_partition_root = true)");
        Files.writeString(secretDirectory.resolve("database"), "database-secret");
        connect = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        connect.createContext("/connectors/shop/config", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(SETTINGS.getBytes(StandardCharsets.UTF_8));
            }
        });
        connect.createContext("/connectors/shop/status", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("""
                        {"connector": {"state": "RUNNING"}, "tasks": [{"state": "RUNNING"}]}""".getBytes(StandardCharsets.UTF_8));
            }
        });
        connect.start();
    }

    @AfterAll
    static void stopUpstream() {
        connect.stop(0);
        postgres.close();
    }

    @Test
    void aSourceIsCreatedOnlyIfItsEventsReproduceTheTable() throws Exception {
        createTables("totals", "id bigint PRIMARY KEY DEFERRABLE, total bigint GENERATED ALWAYS AS (2 * id) STORED");
        assertThatThrownBy(() -> createSource("totals", ", format = 'debezium'"))
                .hasMessageContainingAll("connector_url", "checked = false");
        assertThatThrownBy(() -> createSource("totals", ", format = 'debezium', " + formatCheckOptions("totals")))
                .hasMessageContainingAll("NOT DEFERRABLE", "\"total\"", "generated");
        executeUpstream(
                "ALTER TABLE totals DROP CONSTRAINT totals_pkey, ADD PRIMARY KEY (id), ALTER total DROP EXPRESSION");
        createSource("totals", ", format = 'debezium', " + formatCheckOptions("totals"));
        assertThat(readStatus("totals")).isEqualTo("t streaming");
        assertThat(readGatewayLogs()).doesNotContain("connector-secret", "database-secret");
    }

    @Test
    void aSourceStopsIfItsTableChangesLater() throws Exception {
        createTables("altered", "id bigint PRIMARY KEY, total bigint");
        createSource("altered", ", format = 'debezium', paused = true, " + formatCheckOptions("altered"));
        executeUpstream("ALTER TABLE altered ALTER total TYPE money[] USING NULL");
        assertStaysStopped("altered", "money[]");
        assertThat(readStatus("altered")).isEqualTo("t needs reload");
    }

    /** The source is paused, so that no check runs between the DDL and the query. */
    @Test
    @ExpectedToFail(value = "DDL has no event, so only the next check finds it", withExceptions = AssertionError.class)
    void ddlThatChangesRowsIsReportedBeforeTheNextCheck() throws Exception {
        createTables("rewritten", "id bigint PRIMARY KEY, total bigint");
        createSource("rewritten", ", format = 'debezium', paused = true, " + formatCheckOptions("rewritten"));
        executeUpstream("ALTER TABLE rewritten ALTER total TYPE bigint USING total + 1");
        assertThat(readStatus("rewritten")).isEqualTo("t needs reload");
    }

    /** The topic's one event precedes {@code ddl}, which precedes the source. */
    @ParameterizedTest
    @CsvSource({
        "defaulted, ADD total bigint DEFAULT 5, true",
        "early_rename, RENAME amount TO total, true",
        "nullable, ADD total bigint, false"
    })
    void anEventFromBeforeDdlIsRejectedIfItWouldStoreAWrongNull(String name, String ddl, boolean isRejected)
            throws Exception {
        assertThat(isEarlierEventRejected(name, ddl)).isEqualTo(isRejected);
    }

    @Test
    @ExpectedToFail(
            value = "the catalog and the events have no trace of the former values",
            withExceptions = AssertionError.class)
    void aRewriteBetweenTheSnapshotAndTheSourceIsReported() throws Exception {
        assertThat(isEarlierEventRejected("early_rewrite", "ADD total bigint DEFAULT 1 + random()"))
                .isTrue();
    }

    private static boolean isEarlierEventRejected(String name, String ddl) throws Exception {
        createTables(name, "id bigint PRIMARY KEY, amount bigint");
        executeUpstream("INSERT INTO %1$s VALUES (1, 10); ALTER TABLE %1$s %2$s".formatted(name, ddl));
        broker.sendValues(
                name,
                0,
                "{\"op\": \"r\", \"after\": {\"id\": 1, \"amount\": 10}, \"source\": {\"snapshot\": \"last\", \"lsn\": 10}}");
        createSource(name, ", format = 'debezium', unknown_fields = 'ignore', " + formatCheckOptions(name));
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
        waitUntilTrue("SELECT error LIKE '%[total]%' OR record_count = 1" + task);
        return queryText("SELECT record_count" + task).equals("0");
    }

    @Test
    void aColumnThatWasAddedAndRenamedBeforeTheSourceIsReported() throws Exception {
        createTables("added", "dropped bigint, id bigint PRIMARY KEY, total bigint");
        assertThat(isLastEventRejected("added", "DROP dropped", "\"id\": 1", "\"id\": 1, \"new_total\": 11"))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the unknown field may be that of the dropped column",
            withExceptions = AssertionError.class)
    void aColumnThatWasAddedAfterADroppedOneAndRenamedIsReported() throws Exception {
        createTables("added_last", "id bigint PRIMARY KEY, dropped bigint, total bigint");
        assertThat(isLastEventRejected("added_last", "DROP dropped", "\"id\": 1", "\"id\": 1, \"new_total\": 11"))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "an event identifies its columns only by name", withExceptions = AssertionError.class)
    void aReplacementBetweenTheSnapshotAndTheSourceIsReported() throws Exception {
        createTables("readded", "id bigint PRIMARY KEY, total bigint");
        assertThat(isLastEventRejected("readded", "DROP total, ADD total bigint", "\"id\": 1, \"total\": 10"))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the dropped column's field may be that of a renamed one",
            withExceptions = AssertionError.class)
    void aDropAndAnUnrelatedAdditionBeforeTheSourceAreAccepted() throws Exception {
        createTables("unrelated", "id bigint PRIMARY KEY, legacy bigint");
        assertThat(isLastEventRejected("unrelated", "DROP legacy, ADD total bigint", "\"id\": 1, \"legacy\": 10"))
                .isFalse();
    }

    /** The topic has an event for each of {@code rows}, and {@code ddl} precedes the source. */
    private static boolean isLastEventRejected(String name, String ddl, String... rows) throws Exception {
        executeUpstream("INSERT INTO %1$s (id) VALUES (1); ALTER TABLE %1$s %2$s".formatted(name, ddl));
        for (int index = 0; index < rows.length; index++) {
            broker.sendValues(
                    name,
                    0,
                    "{\"op\": \"u\", \"after\": {%s}, \"source\": {\"lsn\": %d}}".formatted(rows[index], 10 + index));
        }
        createSource(name, ", format = 'debezium', unknown_fields = 'ignore', " + formatCheckOptions(name));
        String task = " FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'";
        waitUntilTrue("SELECT error LIKE '%[total]%' OR record_count = " + rows.length + task);
        return Integer.parseInt(queryText("SELECT record_count" + task)) < rows.length;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewColumnMayTakeTheNameOfARenamedOneOnlyInBothTables(boolean isSourceAltered) throws Exception {
        String name = "reused_" + isSourceAltered;
        createTables(name, "id bigint PRIMARY KEY, total bigint");
        createSource(name, ", format = 'debezium', checked = false");
        String create = "{\"op\": \"c\", \"after\": {\"id\": %d, %s}, \"source\": {\"lsn\": %1$d}}";
        broker.sendValues(name, 0, create.formatted(1, "\"total\": 10"));
        waitForRecords(name, 1);
        cluster.execute("ALTER TABLE " + name + " RENAME total TO old_total");
        cluster.execute("ALTER TABLE " + name + " ADD total bigint");
        broker.sendValues(
                name, 0, create.formatted(2, isSourceAltered ? "\"old_total\": 20, \"total\": 21" : "\"total\": 21"));
        waitUntilTrue(
                isSourceAltered
                        ? "SELECT sum(old_total) = 30 AND sum(total) = 21 FROM " + name
                        : "SELECT error LIKE '%[old_total]%' AND record_count = 1 FROM sonmar.kafka_tasks WHERE source_name = '"
                                + name + "'");
    }

    @Test
    void theFirstEventOfASourceIsRejectedAfterARename() throws Exception {
        createTables("late_rename", "id bigint PRIMARY KEY, dropped bigint, total bigint");
        executeUpstream("ALTER TABLE late_rename DROP dropped");
        createSource(
                "late_rename",
                ", format = 'debezium', unknown_fields = 'ignore', " + formatCheckOptions("late_rename"));
        executeUpstream("INSERT INTO late_rename VALUES (1, 11); ALTER TABLE late_rename RENAME total TO amount");
        broker.sendValues(
                "late_rename", 0, "{\"op\": \"u\", \"after\": {\"id\": 1, \"amount\": 11}, \"source\": {\"lsn\": 10}}");
        waitUntilTrue("SELECT error LIKE '%[total]%' FROM sonmar.kafka_tasks WHERE source_name = 'late_rename'");
        cluster.execute("ALTER TABLE late_rename RENAME total TO amount");
        waitUntilTrue("SELECT max(amount) = 11 FROM late_rename");
    }

    @Test
    void aTopicThatHasLostItsFirstEventsNeedsAnExplicitStart() throws Exception {
        createTables("late", "id bigint PRIMARY KEY, total bigint");
        broker.sendValues(
                "late", 0, "{\"op\": \"r\", \"after\": {\"id\": 1}}", "{\"op\": \"c\", \"after\": {\"id\": 2}}");
        broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition("late", 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        String options = ", format = 'debezium', paused = true, " + formatCheckOptions("late");
        assertThatThrownBy(() -> createSource("late", options)).hasMessageContaining("take a new snapshot");
        createSource("late", options + ", start = '0:1'");
    }

    /** The topic is that of a table that was empty at its snapshot. */
    @Test
    @ExpectedToFail(value = "no lookup goes from the source table to the copy", withExceptions = AssertionError.class)
    void aTopicThatNeverHadTheSnapshotIsRefused() throws Exception {
        createTables("recreated", "id bigint PRIMARY KEY, total bigint");
        executeUpstream("INSERT INTO recreated VALUES (1), (2)");
        broker.sendValues("recreated", 0, "{\"op\": \"c\", \"after\": {\"id\": 2}}");
        assertThatThrownBy(() -> createSource(
                        "recreated", ", format = 'debezium', paused = true, " + formatCheckOptions("recreated")))
                .hasMessageContaining("snapshot");
    }

    @Test
    void aSourceStopsIfItsTableIsReplaced() throws Exception {
        createTables("replaced", "id bigint PRIMARY KEY, total bigint");
        createSource("replaced", ", format = 'debezium', paused = true, " + formatCheckOptions("replaced"));
        executeUpstream("DROP TABLE replaced; CREATE TABLE replaced (id bigint PRIMARY KEY, total bigint)");
        assertStaysStopped("replaced", "was replaced");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredSourceWaitsUntilItIsCheckedOrDeclaredUnchecked(boolean isChecked) throws Exception {
        String name = "stored_" + isChecked;
        createTables(name, "id bigint PRIMARY KEY, total bigint");
        createSource(name, ", paused = true");
        StoredSources.writeDebeziumTask(queryText("SHOW sonmar.metadata_address"), name, Map.of());
        broker.sendValues(name, 0, "{\"op\": \"c\", \"after\": {\"id\": 1}}");
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = false)");
        waitUntilTrue(
                "SELECT error LIKE '%checked = false%' AND record_count = 0 FROM sonmar.kafka_tasks WHERE source_name = '"
                        + name + "'");
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET ("
                + (isChecked ? formatCheckOptions(name) : "checked = false") + ")");
        waitForRecords(name, 1);
        assertThat(readStatus(name)).isEqualTo(isChecked ? "t streaming" : "f streaming");
    }

    @Test
    void aStoredSourceStillReportsAColumnThatOnlyItsSnapshotHad() throws Exception {
        createTables("unstreamed", "id bigint PRIMARY KEY, total bigint");
        createSource("unstreamed", ", paused = true");
        StoredSources.writeDebeziumTask(
                queryText("SHOW sonmar.metadata_address"),
                "unstreamed",
                Map.of(
                        "columns",
                        Map.of("snapshotIds", List.of(1, 2), "streamedIds", List.of(1), "expectedIds", List.of(1, 2))));
        broker.sendValues("unstreamed", 0, "{\"op\": \"c\", \"after\": {\"id\": 1}, \"source\": {\"lsn\": 1}}");
        cluster.execute("ALTER KAFKA SOURCE unstreamed SET (paused = false, checked = false)");
        waitUntilTrue("SELECT error LIKE '%[total]%' FROM sonmar.kafka_tasks WHERE source_name = 'unstreamed'");
    }

    @Test
    void aStoredSourceThatHasReportedAFaultNeedsAReload() throws Exception {
        createTables("faulty", "id bigint PRIMARY KEY, total bigint");
        createSource("faulty", ", paused = true");
        StoredSources.writeDebeziumTask(
                queryText("SHOW sonmar.metadata_address"),
                "faulty",
                Map.of("snapshotCheck", Map.of("error", "Debezium started its initial snapshot again")));
        assertStaysStopped("faulty", "initial snapshot again");
        assertThat(readStatus("faulty")).isEqualTo("f needs reload");
    }

    /** The events alone would also fit a blocking snapshot with a filter. */
    @Test
    void aSnapshotOfAConnectorWithoutSignalsIsComplete() throws Exception {
        createTables("repeated", "id bigint PRIMARY KEY, total bigint");
        createSource("repeated", ", format = 'debezium', " + formatCheckOptions("repeated"));
        String read = "{\"op\": \"r\", \"after\": {\"id\": %d}, \"source\": {\"snapshot\": \"last\", \"lsn\": %1$d}}";
        broker.sendValues("repeated", 0, read.formatted(1), read.formatted(2));
        waitUntilTrue("SELECT min(id) = 2 FROM repeated");
    }

    /** Key 1 is deleted while the connector is down. Its repeated snapshot has no event, and {@code laterKeyCount} keys are created after it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRepeatedSnapshotOfAnEmptiedTableIsDetected(int laterKeyCount) throws Exception {
        String name = "emptied_" + laterKeyCount;
        createSourceWithDeletedRow(name);
        if (laterKeyCount > 0) {
            executeUpstream("INSERT INTO " + name + " VALUES (2)");
            broker.sendValues(name, 0, "{\"op\": \"c\", \"after\": {\"id\": 2}, \"source\": {\"lsn\": 20}}");
        }
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = false)");
        confirmLsnsUntil(() -> assertThat(readStatus(name)).isEqualTo("t needs reload"), Duration.ZERO);
        assertThat(queryText("SELECT error FROM sonmar.kafka_tasks WHERE source_name = '" + name + "'"))
                .contains("without an event");
    }

    /** The copy has one bucket, whose least recently written key stays in the source table. */
    @ParameterizedTest
    @CsvSource({
        "dropped, DROP TABLE %s_later, needs reload",
        "detached, ALTER TABLE %1$s DETACH PARTITION %1$s_later, needs reload",
        "truncated, TRUNCATE %s_later, needs reload",
        "kept, ANALYZE %s_later, streaming"
    })
    void aPartitionThatLosesItsRowsBeforeAnyCheckIsDetected(String name, String removalSql, String expectedState)
            throws Exception {
        broker.createTopic(name, 1);
        executeUpstream("""
                CREATE TABLE %1$s (id bigint PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE %1$s_first PARTITION OF %1$s FOR VALUES FROM (0) TO (10);
                INSERT INTO %1$s VALUES (1)""".formatted(name));
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY) WITH (buckets = 1)");
        createSource(name, ", format = 'debezium', paused = true, " + formatCheckOptions(name));
        executeUpstream(
                "CREATE TABLE %1$s_later PARTITION OF %1$s DEFAULT; INSERT INTO %1$s VALUES (30); ".formatted(name)
                        + removalSql.formatted(name));
        String create = "{\"op\": \"c\", \"after\": {\"id\": %d}, \"source\": {\"lsn\": %1$d}}";
        broker.sendValues(name, 0, create.formatted(1), create.formatted(30));
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = false)");
        waitForRecords(name, 2);
        confirmLsnsUntil(
                () -> assertThat(readStatus(name)).isEqualTo("t " + expectedState),
                Duration.ofSeconds(expectedState.equals("streaming") ? 15 : 0));
    }

    @Test
    void aSourceWhoseDeleteIsDelayedContinues() throws Exception {
        createSourceWithDeletedRow("delayed");
        cluster.execute("ALTER KAFKA SOURCE delayed SET (paused = false)");
        ThrowingRunnable assertStreaming =
                () -> assertThat(readStatus("delayed")).isEqualTo("t streaming");
        await().during(Duration.ofSeconds(15)).atMost(Duration.ofMinutes(1)).untilAsserted(assertStreaming);
        broker.sendValues("delayed", 0, "{\"op\": \"d\", \"before\": {\"id\": 1}, \"source\": {\"lsn\": 20}}");
        confirmLsnsUntil(assertStreaming, Duration.ofSeconds(15));
        waitUntilTrue("SELECT count(*) = 0 FROM delayed");
    }

    @Test
    void theUserOfTheCheckNeedsToReadAllKeys() throws Exception {
        createTables("private", "id bigint PRIMARY KEY, total bigint");
        executeUpstream("CREATE USER reader");
        String options =
                ", format = 'debezium', " + formatCheckOptions("private").replace("user=postgres", "user=reader");
        assertThatThrownBy(() -> createSource("private", options)).hasMessageContaining("grant SELECT");
        executeUpstream("GRANT SELECT (id) ON private TO reader; ALTER TABLE private ENABLE ROW LEVEL SECURITY");
        assertThatThrownBy(() -> createSource("private", options)).hasMessageContaining("row-level security");
        executeUpstream("ALTER TABLE private DISABLE ROW LEVEL SECURITY");
        createSource("private", options);
    }

    /** Leaves a paused source whose copy has key 1, and whose source table is empty. */
    private static void createSourceWithDeletedRow(String name) throws Exception {
        createTables(name, "id bigint PRIMARY KEY, total bigint");
        executeUpstream("INSERT INTO " + name + " VALUES (1)");
        createSource(name, ", format = 'debezium', " + formatCheckOptions(name));
        broker.sendValues(
                name, 0, "{\"op\": \"r\", \"after\": {\"id\": 1}, \"source\": {\"snapshot\": \"last\", \"lsn\": 10}}");
        waitForRecords(name, 1);
        cluster.execute("ALTER KAFKA SOURCE " + name + " SET (paused = true)");
        executeUpstream("DELETE FROM " + name);
    }

    /** Acts as a connector that streams from its slot and confirms each LSN, until {@code assertion} has held for {@code duration}. */
    private static void confirmLsnsUntil(ThrowingRunnable assertion, Duration duration) throws SQLException {
        try (Connection connection = DriverManager.getConnection(postgres.getJdbcUrl()
                        + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=10");
                Connection queries = postgres.connect()) {
            executeUpstream("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')"
                    + " WHERE NOT EXISTS (SELECT FROM pg_replication_slots)");
            try (PGReplicationStream stream = connection
                    .unwrap(PGConnection.class)
                    .getReplicationAPI()
                    .replicationStream()
                    .logical()
                    .withSlotName("debezium")
                    .withSlotOption("proto_version", 1)
                    .withSlotOption("publication_names", "dbz_publication")
                    .start()) {
                await().during(duration).atMost(Duration.ofMinutes(3)).untilAsserted(() -> {
                    try (ResultSet lsn = queries.createStatement().executeQuery("SELECT pg_current_wal_insert_lsn()")) {
                        lsn.next();
                        stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn.getString(1)));
                    }
                    stream.forceUpdateStatus();
                    assertion.run();
                });
            }
        }
    }

    private static void createTables(String name, String upstreamColumns) throws Exception {
        broker.createTopic(name, 1);
        executeUpstream("CREATE TABLE " + name + " (" + upstreamColumns + ")");
        cluster.execute("CREATE TABLE " + name + " (id bigint PRIMARY KEY, total bigint)");
    }

    private static String formatCheckOptions(String table) {
        return "connector_url = 'http://127.0.0.1:%d/connectors/shop', database_url = '%s', database_password = '${secret:database}', source_table = 'public.%s'"
                .formatted(connect.getAddress().getPort(), postgres.getJdbcUrl(), table);
    }

    private static String readStatus(String source) throws SQLException {
        return queryText("SELECT checked, state FROM sonmar.kafka_tasks WHERE source_name = '" + source + "'");
    }

    private static void executeUpstream(String sql) throws SQLException {
        try (Connection connection = postgres.connect()) {
            connection.createStatement().execute(sql);
        }
    }
}
