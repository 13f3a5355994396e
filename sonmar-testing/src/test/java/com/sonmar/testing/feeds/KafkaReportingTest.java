package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A source reports what it cannot load, and no report has a secret. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KafkaReportingTest extends KafkaFixture {
    private static final String MARKER = "MarkerOfASecret";

    @Test
    void lagCountsTheRecordsBehindAnOpenTransaction() throws Exception {
        createTableAndTopic("blocked");
        createSource("blocked", "");
        try (var producer =
                broker.createProducer(Map.of("transactional.id", "blocked", "transaction.timeout.ms", 600_000))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("blocked", "{\"id\": 1}")).get();
            broker.sendValues("blocked", 0, "{\"id\": 2}", "{\"id\": 3}");
            waitForTask("blocked", "lag = 3");
            producer.commitTransaction();
        }
        waitForTask("blocked", "lag = 0 AND record_count = 3");
    }

    @Test
    void aPartitionWithoutALeaderIsAnErrorAndHasNoLag() throws Exception {
        cluster.execute("CREATE TABLE leaderless (id bigint)");
        try (var _ = broker.startLeaderOfNewTopic("leaderless")) {
            createSource("leaderless", "");
            waitForTask("leaderless", "lag = 0");
        }
        waitForTask("leaderless", "lag IS NULL AND error IS NOT NULL");
    }

    @Test
    void aTooLongNameAndAnOffsetPastTheEndAreRefused() throws Exception {
        createTableAndTopic("refused");
        String create = "CREATE KAFKA SOURCE %s INTO refused WITH (brokers = '" + broker.getAddress()
                + "', topic = 'refused', start = '%s')";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("22023", create.formatted("refused", "0:1"));
            client.assertFails("22023", create.formatted("s".repeat(57), "0:0"));
            client.execute(create.formatted("s".repeat(56), "0:0"));
            assertThat(client.queryValue("SELECT count(*) FROM " + "s".repeat(56) + "_errors"))
                    .isEqualTo("0");
        }
    }

    @Test
    void noOutputHasASecret() throws Exception {
        createTableAndTopic("private");
        createSource("private", "");
        Files.writeString(secretDirectory.resolve("plain"), MARKER);
        Files.writeString(
                secretDirectory.resolve("unquoted"),
                KafkaBroker.LOGIN_MODULE + " required username=\"reader password=\"" + MARKER + "\";");
        for (String option : List.of(
                "kafka.sasl.password = '%s'",
                "kafka.\"SASL.JAAS.CONFIG\" = '%s'",
                "kafka.basic.auth.user.info = 'reader:%s'",
                "kafka.sasl.oauthbearer.token.endpoint.url = 'https://reader:%s@127.0.0.1'")) {
            assertThatThrownBy(
                            () -> cluster.execute("ALTER KAFKA SOURCE private SET (" + option.formatted(MARKER) + ")"))
                    .hasFieldOrPropertyWithValue("SQLState", "22023")
                    .hasMessageNotContaining(MARKER);
        }
        cluster.execute("ALTER KAFKA SOURCE private SET (kafka.max.poll.records = '${secret:plain}')");
        waitForTask("private", "error IS NOT NULL");
        assertThat(queryText("SELECT error FROM sonmar.kafka_tasks WHERE source_name = 'private'"))
                .contains("${secret:plain}")
                .doesNotContain(MARKER);
        cluster.execute("""
                ALTER KAFKA SOURCE private SET (kafka.max.poll.records = '500', kafka.security.protocol = 'SASL_PLAINTEXT',
                    kafka.sasl.mechanism = 'PLAIN', kafka.sasl.jaas.config = '${secret:unquoted}')""");
        waitForTask("private", "error LIKE '%${secret:unquoted}%'");
        cluster.execute("CALL sonmar.backup()");

        for (String table : List.of("kafka_tasks", "queries", "query_statistics")) {
            assertThat(queryText("SELECT * FROM sonmar." + table)).doesNotContain(MARKER);
        }
        assertThat(findFilesWith("${secret:unquoted}")).isNotEmpty();
        assertThat(findFilesWith(MARKER)).isEmpty();
    }

    @Test
    void aDropWarnsOfAnUnfinishedBatchOfAnEarlierRelease() throws Exception {
        createTableAndTopic("unfinished");
        broker.sendValues("unfinished", 0, "{\"id\": 1}");
        createSource("unfinished", ", paused = true");

        StoredSources.writePendingBatch(queryText("SHOW sonmar.metadata_address"), "unfinished", 1, 0);
        waitForTask("unfinished", "batch_pending");
        try (SqlClient client = new SqlClient(cluster.openConnection());
                Statement statement = client.connection().createStatement()) {

            statement.execute("DROP KAFKA SOURCE unfinished");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("may lack records");
        }
    }

    @Test
    void aRestartKeepsTheLeaderEpochOfAnIdlePartition() throws Exception {
        broker.createTopic("idle", 2);
        cluster.execute("CREATE TABLE idle (id bigint)");
        broker.sendValues("idle", 0, "{\"id\": 0}");
        createSource("idle", ", tasks = 1");
        for (int recordCount = 1; recordCount <= 3; recordCount++) {
            waitForRecords("idle", recordCount);
            cluster.execute("ALTER KAFKA SOURCE idle SET (paused = true)");
            assertThat(StoredSources.readProgress(queryText("SHOW sonmar.metadata_address"), "idle")
                            .leaderEpochs())
                    .containsKey(0);
            broker.sendValues("idle", 1, "{\"id\": 1}");
            cluster.execute("ALTER KAFKA SOURCE idle SET (paused = false)");
        }
    }

    /** Runs last, because restarting the broker makes every source fail for a moment. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aTruncatedLogStopsASourceThatHasReadNoRecord() throws Exception {
        createTableAndTopic("refilled");
        broker.sendValues("refilled", 0, "{\"id\": 1}");
        createSource("refilled", ", start = 'latest', paused = true");

        broker.restartWithEmptyLog("refilled");
        broker.sendValues("refilled", 0, "{\"id\": 2}", "{\"id\": 3}");
        cluster.execute("ALTER KAFKA SOURCE refilled SET (paused = false)");

        waitForTask("refilled", "error LIKE '%LogTruncation%' OR record_count > 0");
        assertThat(queryText("SELECT record_count FROM sonmar.kafka_tasks WHERE source_name = 'refilled'"))
                .isEqualTo("0");
    }

    private static void waitForTask(String source, String condition) {
        waitUntilTrue("SELECT " + condition + " FROM sonmar.kafka_tasks WHERE source_name = '" + source + "'");
    }

    /** Searches the logs, the disks and the bucket. It starts over if a node deletes a file meanwhile. */
    private static List<Path> findFilesWith(String text) {
        return await().atMost(Duration.ofMinutes(2))
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .until(
                        () -> {
                            try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
                                return paths.filter(path -> Files.isRegularFile(path) && hasText(path, text))
                                        .toList();
                            }
                        },
                        _ -> true);
    }

    private static boolean hasText(Path file, String text) {
        try (Scanner scanner = new Scanner(file, StandardCharsets.ISO_8859_1)) {
            return scanner.useDelimiter("\0+").tokens().anyMatch(token -> token.contains(text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void createTableAndTopic(String name) throws Exception {
        broker.createTopic(name, 1);
        cluster.execute("CREATE TABLE " + name + " (id bigint)");
    }
}
