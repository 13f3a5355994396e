package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.objectstore.Faults;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
    private ArchiveFixture fixture;

    @BeforeEach
    void startStore(@TempDir Path directory) throws IOException {
        fixture = new ArchiveFixture(directory);
    }

    @AfterEach
    void stopStore() {
        fixture.close();
    }

    @Test
    void retriesEveryOperationWhenOneRequestInFiveFails() {
        fixture.faults.setFaults(new Faults(Duration.ZERO, 0.2));
        ObjectStore store = fixture.store;
        List<String> locations = IntStream.range(0, 40)
                .mapToObj(index -> store.toLocation("a/" + index))
                .toList();
        for (String location : locations) {
            byte[] bytes = location.getBytes(StandardCharsets.UTF_8);
            store.write(location, bytes);
            assertThat(store.read(location)).isEqualTo(bytes);
            assertThat(store.readRange(location, 2, 3)).isEqualTo(Arrays.copyOfRange(bytes, 2, 5));
        }
        locations.subList(0, 20).forEach(store::delete);
        assertThat(store.list(store.toLocation("a/"))).containsExactlyInAnyOrderElementsOf(locations.subList(20, 40));
    }

    @Test
    void retriesARequestTimeoutAndReportsAMissingBucketAsAnOutage() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                boolean isFirst = requestCount.incrementAndGet() == 1;
                byte[] body = "<Error><Code>%s</Code></Error>"
                        .formatted(isFirst ? "RequestTimeout" : "NoSuchBucket")
                        .getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(isFirst ? 400 : 404, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
        try (ObjectStore store = new ObjectStore(new Settings(Map.of("object-store.endpoints", endpoint)))) {
            assertThatThrownBy(() -> store.write(store.toLocation("key"), new byte[1]))
                    .hasFieldOrPropertyWithValue("state", SqlState.IO_ERROR);
            assertThat(requestCount).hasValue(2);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void distinguishesMissingObjectFromOutage() {
        String location = fixture.store.toLocation("absent");
        assertThatThrownBy(() -> fixture.store.read(location))
                .hasFieldOrPropertyWithValue("state", SqlState.UNDEFINED_FILE);
        fixture.faults.setFaults(new Faults(Duration.ZERO, 1));
        assertThatThrownBy(() -> fixture.store.read(location))
                .hasFieldOrPropertyWithValue("state", SqlState.IO_ERROR)
                .hasMessageContaining(location);
    }
}
