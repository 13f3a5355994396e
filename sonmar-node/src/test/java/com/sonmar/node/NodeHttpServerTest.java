package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.settings.Settings;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHttpServerTest {
    @Test
    void aGatewayAnswersHealthChecksWhileAllCarriersAreBusy() throws IOException {
        AtomicBoolean isBusy = new AtomicBoolean(true);
        try (NodeHttpServer server = new NodeHttpServer(
                        new NodeAddress("127.0.0.1", 0), new Settings(Map.of("node.role", "gateway")));
                Socket socket = new Socket("127.0.0.1", server.getAddress().port())) {
            for (int count = 0; count < 4 * Runtime.getRuntime().availableProcessors(); count++) {
                Thread.startVirtualThread(() -> {
                    while (isBusy.get()) {
                        Thread.onSpinWait();
                    }
                });
            }
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write("GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream()).asString(StandardCharsets.UTF_8).contains("not ready");
        } finally {
            isBusy.set(false);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "object-store, /health, not ready",
        "object-store, /metrics, jvm_memory_used_bytes",
        "gateway, /health?source=balancer, not ready",
        "object-store, /healthcare/key, role handler",
        "object-store, /metrics/key, role handler",
        "object-store, /metrics?list-type=2, role handler"
    })
    void passesEveryOtherPathToTheRole(String role, String path, String expectedText)
            throws IOException, InterruptedException {
        try (NodeHttpServer server =
                        new NodeHttpServer(new NodeAddress("127.0.0.1", 0), new Settings(Map.of("node.role", role)));
                HttpClient client = HttpClient.newHttpClient()) {
            server.setRoleHandler(exchange -> NodeHttpServer.sendResponse(exchange, 200, "text/plain", "role handler"));
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + server.getAddress().port() + path))
                    .build();

            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains(expectedText);
        }
    }
}
