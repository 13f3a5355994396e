package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A broker and a cluster with two gateways, shared by the tests of a class. */
abstract class KafkaFixture {
    static KafkaBroker broker;
    static TestCluster cluster;
    static Path secretDirectory;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException, InterruptedException {
        secretDirectory = Files.createDirectory(directory.resolve("secrets"));
        broker = new KafkaBroker(directory);
        cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2)
                .putSetting("security.secret-directory", secretDirectory.toString()));
    }

    @AfterAll
    static void stopServers() {
        try (var _ = broker) {
            cluster.close();
        }
    }

    /** Creates a source whose table and topic have its name. {@code extraOptions} is empty or starts with a comma. */
    static void createSource(String name, String extraOptions) throws SQLException {
        cluster.execute("CREATE KAFKA SOURCE %1$s INTO %1$s WITH (brokers = '%2$s', topic = '%1$s'%3$s)"
                .formatted(name, broker.getAddress(), extraOptions));
    }

    /** Waits until the source has committed {@code recordCount} records. */
    static void waitForRecords(String source, long recordCount) {
        waitUntilTrue(
                "SELECT sum(record_count) >= %d AND NOT bool_or(batch_pending) FROM sonmar.kafka_tasks WHERE source_name = '%s'"
                        .formatted(recordCount, source));
    }

    static void waitUntilTrue(String query) {
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(queryText(query))
                        .as("%s with tasks %s", query, cluster.queryRows("SELECT * FROM sonmar.kafka_tasks"))
                        .isEqualTo("t"));
    }

    /** Resumes the paused {@code source}, and checks for several retry delays that it keeps an error with {@code reason}. */
    static void assertStaysStopped(String source, String reason) throws SQLException {
        cluster.execute("ALTER KAFKA SOURCE " + source + " SET (paused = false)");
        await().during(Duration.ofSeconds(10))
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(
                                queryText("SELECT error FROM sonmar.kafka_tasks WHERE source_name = '" + source + "'"))
                        .contains(reason));
    }

    /** Returns the rows separated by semicolons, and their values by spaces. */
    static String queryText(String query) throws SQLException {
        return cluster.queryRows(query).stream()
                .map(row -> String.join(" ", row))
                .collect(Collectors.joining("; "));
    }

    static String readGatewayLogs() throws IOException {
        StringBuilder logs = new StringBuilder();
        for (String gateway : List.of("gateway-1", "gateway-2")) {
            logs.append(Files.readString(cluster.getProcesses().getNode(gateway).logFile()));
        }
        return logs.toString();
    }
}
