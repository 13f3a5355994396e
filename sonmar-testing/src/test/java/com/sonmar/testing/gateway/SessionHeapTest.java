package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** What sessions retain between their messages does not end a gateway with a small heap. */
class SessionHeapTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.GATEWAY, "-Xmx400m"));
        cluster.execute(IntStream.range(0, 1500)
                .mapToObj("c%d text"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Each savepoint retains a value of its own, and an eighth of the heap holds about 6,000. */
    @Test
    void refusesSavepointsThatExceedTheirMemory() throws SQLException {
        String savepoints = IntStream.range(0, 100)
                .mapToObj(index -> "SET LOCAL application_name = '%4000d'; SAVEPOINT s;".formatted(index))
                .collect(Collectors.joining());
        try (SqlClient client = new SqlClient(cluster.openConnection());
                SqlClient otherClient = new SqlClient(cluster.openConnection())) {
            client.execute("BEGIN");
            assertThatThrownBy(() -> {
                        for (int round = 0; round < 100; round++) {
                            client.execute(savepoints);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200")
                    .hasMessageContaining("another savepoint");
            otherClient.execute("BEGIN;" + "SAVEPOINT s;".repeat(8) + "COMMIT");
            client.execute("ROLLBACK TO SAVEPOINT s");
            client.execute("COMMIT");
            otherClient.execute("BEGIN;" + savepoints + "COMMIT");
        }
    }

    /** An eighth of the heap holds about 900 of these names. */
    @Test
    void countsTheNamesOfPreparedStatements() throws IOException {
        try (WireClient client = openSession()) {
            for (int index = 0; index < 1000; index++) {
                client.sendBytes(WireClient.createMessage('P', index + "x".repeat(60_000), "SELECT 1", (short) 0));
            }
            client.sendBytes(WireClient.createMessage('S'));
            assertThat(client.readUntil('E')).asString(StandardCharsets.UTF_8).contains("C53200");
        }
    }

    /** A quarter of the heap holds the readers of about 60 of these loads. The transaction's 100 MB exceed the pool of writes. */
    @Test
    void onlyWideLoadsOfSmallTransactionsWaitForOpenOnes() throws IOException, SQLException {
        cluster.execute("CREATE TABLE narrow (value text)");
        List<WireClient> clients = new ArrayList<>();
        try (Connection transaction = cluster.openConnection();
                Connection other = cluster.openConnection()) {
            fillReaderAccount(clients);

            assertThat(copyRows(other, "narrow", "a\n")).isOne();
            transaction.setAutoCommit(false);
            Random random = new Random(1);
            byte[] value = new byte[1_500_000];
            for (int load = 0; load < 55; load++) {
                random.nextBytes(value);
                copyRows(transaction, "narrow", Base64.getEncoder().encodeToString(value));
            }
            assertThat(copyRows(transaction, "wide (c1)", "a\n")).isOne();
        } finally {
            closeCopies(clients);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void idleCopiesDelayNoWideLoad(int sentRowCount) throws IOException, SQLException {
        List<WireClient> clients = new ArrayList<>();
        try (Connection other = cluster.openConnection()) {
            startCopies(clients, sentRowCount);
            assertThat(copyRows(other, "wide (c1)", "a\n")).isOne();
        } finally {
            closeCopies(clients);
        }
    }

    @Test
    @ExpectedToFail(
            value = "the upload waits up to 2 minutes for the account of readers",
            withExceptions = ConditionTimeoutException.class)
    void answersAWideUploadBehindStalledCopies() throws IOException {
        List<WireClient> clients = new ArrayList<>();
        try {
            fillReaderAccount(clients);
            await().atMost(Duration.ofSeconds(3))
                    .until(
                            () -> cluster.sendPost(
                                            TestCluster.FIRST_GATEWAY,
                                            "/v1/tables/wide/events",
                                            "c1\na\n",
                                            "Content-Type",
                                            "text/csv")
                                    .statusCode(),
                            status -> status == 200 || status == 503);
        } finally {
            closeCopies(clients);
        }
    }

    private static void fillReaderAccount(List<WireClient> clients) throws IOException {
        startCopies(clients, 4000);
        waitForMetric("sonmar_memory_queued.* [1-9].*");
    }

    /** Adds 80 sessions to {@code clients}, each of which sends {@code rowCount} rows of a COPY and then stalls. */
    private static void startCopies(List<WireClient> clients, int rowCount) throws IOException {
        while (clients.size() < 80) {
            WireClient client = openSession();
            clients.add(client);
            client.sendBytes(WireClient.createMessage('Q', "COPY wide (c1) FROM STDIN"));
            client.readUntil('G');
            client.sendBytes(
                    WireClient.createMessage('d', "a\n".repeat(rowCount).getBytes(StandardCharsets.UTF_8)));
        }
    }

    private static void closeCopies(List<WireClient> clients) throws IOException {
        for (WireClient client : clients) {
            client.close();
        }
        waitForMetric("sonmar_memory_bytes.*load_readers.* 0(\\.0)?");
    }

    private static void waitForMetric(String linePattern) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.sendGet(TestCluster.FIRST_GATEWAY, "/metrics")
                        .body()
                        .lines()
                        .anyMatch(line -> line.matches(linePattern)));
    }

    private static long copyRows(Connection connection, String table, String rows) throws IOException, SQLException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + table + " FROM STDIN", new StringReader(rows));
    }

    private static WireClient openSession() throws IOException {
        WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
        client.sendBytes(WireClient.STARTUP);
        client.readUntil('Z');
        return client;
    }
}
