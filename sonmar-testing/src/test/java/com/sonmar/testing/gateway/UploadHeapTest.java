package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uploads that wait for their clients do not end a gateway with a small heap. */
class UploadHeapTest {
    private final TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.GATEWAY, "-Xmx400m"));

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** About 500 uploads fit, whose declared bodies are more than twice the heap. */
    @Test
    void refusesOpenUploadsThatExceedTheirMemory() throws IOException, InterruptedException, SQLException {
        cluster.execute("CREATE TABLE open_uploads (id int)");
        URI uri = getUri("/v1/tables/missing/events");
        HttpRequest probe = HttpRequest.newBuilder(uri)
                .POST(HttpRequest.BodyPublishers.ofString("{}"))
                .build();
        byte[] prefix =
                "POST /v1/tables/open_uploads/events HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000000\r\n\r\n{\"id\":1}\n"
                        .getBytes(StandardCharsets.UTF_8);
        List<Socket> sockets = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            try {
                String reply = "";
                while (!reply.contains("open HTTP requests") && sockets.size() < 1500) {
                    sockets.add(new Socket(uri.getHost(), uri.getPort()));
                    sockets.getLast().getOutputStream().write(prefix);
                    reply = client.send(probe, HttpResponse.BodyHandlers.ofString())
                            .body();
                }
                assertThat(reply).contains("53000", "open HTTP requests");
            } finally {
                for (Socket socket : sockets) {
                    socket.close();
                }
            }
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.send(probe, HttpResponse.BodyHandlers.discarding())
                                    .statusCode()
                            == HttpURLConnection.HTTP_NOT_FOUND);
        }
    }

    /** The account has room for about 2,000 requests. Half of the stalled ones have not completed their headers. */
    @Test
    void answersMonitoringWhileStalledRequestsFillTheirMemory() throws IOException, InterruptedException {
        List<Socket> sockets = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            try {
                while (sockets.size() < 2600) {
                    String end = sockets.size() % 2 == 0 ? "" : "Content-Length: 100\r\n\r\n";
                    sockets.add(sendRequest("POST /v1/tables/missing/events HTTP/1.1\r\nHost: localhost\r\n" + end));
                    if (sockets.size() % 10 == 0) {
                        assertThat(getPath(client, "/health").body()).contains("ready");
                    }
                }
                assertThat(getPath(client, "/metrics").body()).contains("use=\"http_requests\"");
                HttpResponse<String> refusal = getPath(client, "/");
                assertThat(refusal.statusCode()).isEqualTo(HttpURLConnection.HTTP_UNAVAILABLE);
                assertThat(refusal.body()).contains("53000");
            } finally {
                for (Socket socket : sockets) {
                    socket.close();
                }
            }
        }
    }

    @Test
    void limitsTheSizeOfHeaders() throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(getUri("/health"));
        try (HttpClient client = HttpClient.newHttpClient()) {
            request.setHeader("Cookie", "a".repeat(30_000));
            assertThat(client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("ready");
            request.setHeader("Cookie", "a".repeat(40_000));
            assertThatIOException()
                    .isThrownBy(() -> client.send(request.build(), HttpResponse.BodyHandlers.ofString()));
        }
    }

    /** The readers of each kind of upload would together hold more than the heap. */
    @Test
    void servesConcurrentUploadsOfLongLines() throws SQLException {
        cluster.execute("CREATE TABLE documents (body text, ids int[])");
        String json = "application/x-ndjson";

        assertThat(sendUploads(16, json, "{\"body\": \"" + "x".repeat(7_000_000) + "\"}"))
                .containsOnly(200);
        assertThat(sendUploads(4, json, "{\"ids\": [" + "1,".repeat(10_000_000) + "1]}"))
                .containsOnly(413);
        assertThat(sendUploads(4, "text/csv", "1,".repeat(4_000_000) + "\nbody\na"))
                .containsOnly(200);
        assertThat(cluster.queryRows("SELECT count(*) FROM documents")).containsExactly(List.of("20"));
    }

    /** Returns the status of each upload. */
    private List<Integer> sendUploads(int uploadCount, String contentType, String body) {
        HttpRequest request = HttpRequest.newBuilder(getUri("/v1/tables/documents/events"))
                .header("Content-Type", contentType)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return Stream.generate(() -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
                    .limit(uploadCount)
                    .toList()
                    .stream()
                    .map(response -> response.join().statusCode())
                    .toList();
        }
    }

    private Socket sendRequest(String request) throws IOException {
        URI uri = getUri("/");
        Socket socket = new Socket(uri.getHost(), uri.getPort());
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private HttpResponse<String> getPath(HttpClient client, String path) throws IOException, InterruptedException {
        return client.send(HttpRequest.newBuilder(getUri(path)).build(), HttpResponse.BodyHandlers.ofString());
    }

    private URI getUri(String path) {
        return cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getHttpUri(path);
    }
}
