package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No two of these statements fit in the gateway's budgets for messages, texts or parameters at once. */
class LargeStatementWaitTest {
    private static final String VALUE = createRandomText();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                .addJvmOption(Role.GATEWAY, "-Xmx400m")
                .putSetting("ingest.memory", "4MiB"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void transactionContinuesWhileAnotherWriteWaitsForIt(boolean usesParameter) throws IOException, SQLException {
        String table = "documents_" + usesParameter;
        cluster.execute("CREATE TABLE " + table + " (body text)");
        String insert = "INSERT INTO " + table + " VALUES ($1)";
        try (WireClient first = connectClient();
                WireClient second = connectClient()) {
            first.sendBytes(WireClient.createMessage('Q', "BEGIN"));
            first.readUntil('Z');
            sendStatement(first, insert, usesParameter);
            assertThat(first.readUntil('Z')).containsExactly('T');
            sendStatement(second, insert, usesParameter);
            Futures.sleep(Duration.ofSeconds(2));

            sendStatement(first, insert, usesParameter);
            assertThat(first.readUntil('Z')).containsExactly('T');
            first.sendBytes(WireClient.createMessage('Q', "COMMIT"));
            first.readUntil('Z');
            second.readUntil('Z');
        }

        assertThat(cluster.queryRows("SELECT count(*) FROM " + table)).containsExactly(List.of("3"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unreadResultDoesNotBlockAnotherStatement(boolean usesParameter) throws IOException {
        try (WireClient reader = connectClient();
                WireClient other = connectClient()) {
            sendStatement(reader, "SELECT left($1, 1000) FROM generate_series(1, 50000)", usesParameter);
            reader.readUntil('D');

            sendStatement(other, "SELECT length($1::text)", usesParameter);

            assertThat(other.readUntil('D')).asString(StandardCharsets.UTF_8).endsWith("7200000");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readProceedsWhileWritesWaitForAnIdleTransaction(boolean usesParameter)
            throws IOException, SQLException, InterruptedException {
        String table = "notes_" + usesParameter;
        cluster.execute("CREATE TABLE " + table + " (body text)");
        String insert = "INSERT INTO " + table + " VALUES ($1)";
        try (WireClient idle = connectClient();
                WireClient reader = connectClient();
                HttpClient httpClient = HttpClient.newHttpClient()) {
            idle.sendBytes(WireClient.createMessage('Q', "BEGIN"));
            idle.readUntil('Z');
            sendStatement(idle, insert, usesParameter);
            assertThat(idle.readUntil('Z')).containsExactly('T');
            // One write waits for ingest.memory, and the other is queued ahead of the reads.
            List<FutureTask<byte[]>> writes =
                    List.of(startStatement(insert, usesParameter), startStatement(insert, usesParameter));
            Futures.sleep(Duration.ofSeconds(2));

            sendStatement(reader, "SELECT length($1::text)", usesParameter);
            assertThat(reader.readUntil('D')).asString(StandardCharsets.UTF_8).endsWith("7200000");
            HttpRequest request = HttpRequest.newBuilder(cluster.getProcesses()
                            .getNode(TestCluster.FIRST_GATEWAY)
                            .getHttpUri("/v1/query"))
                    .POST(HttpRequest.BodyPublishers.ofString(
                            "{\"sql\": \"SELECT length('" + "~".repeat(500_000) + "')\"}"))
                    .build();
            assertThat(httpClient
                            .send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("[[500000]]");

            idle.sendBytes(WireClient.createMessage('Q', "COMMIT"));
            idle.readUntil('Z');
            writes.forEach(Futures::getResult);
        }

        assertThat(cluster.queryRows("SELECT count(*) FROM " + table)).containsExactly(List.of("3"));
    }

    /** The budget for unread results holds three of them, so the fourth keeps its reservations until its client is disconnected. */
    @Test
    void unreadResultsBeyondTheirBudgetDoNotBlockAnotherStatement() throws IOException {
        List<WireClient> readers = new ArrayList<>();
        try (WireClient other = connectClient()) {
            for (int index = 0; index < 4; index++) {
                readers.add(connectClient());
                sendStatement(readers.getLast(), "SELECT left($1, 1000) FROM generate_series(1, 20000)", false);
                readers.getLast().readUntil('D');
            }
            sendStatement(other, "SELECT length($1::text)", false);
            assertThat(other.readUntil('D')).asString(StandardCharsets.UTF_8).endsWith("7200000");
        } finally {
            for (WireClient reader : readers) {
                reader.close();
            }
        }
    }

    private static FutureTask<byte[]> startStatement(String sql, boolean usesParameter) {
        FutureTask<byte[]> task = new FutureTask<>(() -> {
            try (WireClient client = connectClient()) {
                sendStatement(client, sql, usesParameter);
                return client.readUntil('Z');
            }
        });
        Thread.startVirtualThread(task);
        return task;
    }

    private static WireClient connectClient() throws IOException {
        WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
        client.sendBytes(WireClient.STARTUP);
        client.readUntil('Z');
        return client;
    }

    private static void sendStatement(WireClient client, String sql, boolean usesParameter) throws IOException {
        if (!usesParameter) {
            client.sendBytes(WireClient.createMessage('Q', sql.replace("$1", "'" + VALUE + "'")));
            return;
        }
        short zero = 0;
        byte[] value = VALUE.getBytes(StandardCharsets.UTF_8);
        client.sendBytes(WireClient.createMessage('P', "", sql, zero));
        client.sendBytes(WireClient.createMessage('B', "", "", zero, (short) 1, value.length, value, zero));
        client.sendBytes(WireClient.createMessage('E', "", 0));
        client.sendBytes(WireClient.createMessage('S'));
    }

    private static String createRandomText() {
        byte[] bytes = new byte[5_400_000];
        new Random(1).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
