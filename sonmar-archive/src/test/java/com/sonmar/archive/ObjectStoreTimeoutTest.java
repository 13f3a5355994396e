package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.common.settings.Settings;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request is retried for the whole of {@code object-store.request-timeout}, and no attempt waits indefinitely. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ObjectStoreTimeoutTest {
    private final AtomicInteger requestCount = new AtomicInteger();
    private final CountDownLatch testEnd = new CountDownLatch(1);
    private HttpServer server;
    private ObjectStore store;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        store = new ObjectStore(new Settings(Map.of(
                "object-store.endpoints",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "object-store.request-timeout",
                "3m")));
    }

    @AfterEach
    void stopServer() {
        testEnd.countDown();
        store.close();
        server.stop(0);
    }

    @Test
    void slowDownIsRetriedWithNoLimitOnTheAttemptCount() {
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(requestCount.incrementAndGet() < 22 ? 503 : 200, -1);
            }
        });

        store.write(store.toLocation("key"), new byte[1]);

        assertThat(requestCount).hasValueGreaterThanOrEqualTo(22);
    }

    @Test
    void onlyTheErrorCodeOfTheStoreMeansAMissingObject() {
        server.createContext("/", exchange -> {
            try (exchange) {
                String body = requestCount.incrementAndGet() < 4
                        ? "404 page not found"
                        : "<Error><Code>NoSuchKey</Code></Error>";
                exchange.sendResponseHeaders(404, body.length());
                exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
        });

        assertThat(store.readIfExists(store.toLocation("key"))).isEmpty();
        assertThat(requestCount).hasValue(4);
    }

    @Test
    void uploadThatTheServerStopsReadingIsRetried() {
        AtomicLong storedBytes = new AtomicLong();
        server.createContext("/", exchange -> {
            try (exchange) {
                if (requestCount.incrementAndGet() == 1) {
                    Uninterruptibles.awaitUninterruptibly(testEnd);
                }
                storedBytes.set(exchange.getRequestBody().transferTo(OutputStream.nullOutputStream()));
                exchange.sendResponseHeaders(200, -1);
            }
        });

        // The object exceeds the socket buffers.
        store.write(store.toLocation("key"), new byte[48 << 20]);

        assertThat(storedBytes).hasValue(48 << 20);
    }
}
