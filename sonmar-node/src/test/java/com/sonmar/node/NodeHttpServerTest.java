package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.settings.Settings;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHttpServerTest {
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
