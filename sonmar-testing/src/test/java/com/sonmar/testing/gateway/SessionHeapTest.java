package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What sessions retain between their messages does not end a gateway with a small heap. */
class SessionHeapTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.GATEWAY, "-Xmx400m"));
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

    /** A quarter of the heap holds the readers of about 60 of these loads. */
    @Test
    void furtherLoadsWaitForTheReadersOfOpenOnes() throws IOException, SQLException {
        cluster.execute(IntStream.range(0, 1500)
                .mapToObj("c%d text"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
        List<WireClient> clients = new ArrayList<>();
        try {
            while (clients.size() < 80) {
                clients.add(openSession());
                clients.getLast().sendBytes(WireClient.createMessage('Q', "COPY wide (c1) FROM STDIN"));
            }
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.sendGet(TestCluster.FIRST_GATEWAY, "/metrics")
                            .body()
                            .lines()
                            .anyMatch(line -> line.matches("sonmar_memory_queued.* [1-9].*")));
        } finally {
            for (WireClient client : clients) {
                client.close();
            }
        }
    }

    private static WireClient openSession() throws IOException {
        WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
        client.sendBytes(WireClient.STARTUP);
        client.readUntil('Z');
        return client;
    }
}
