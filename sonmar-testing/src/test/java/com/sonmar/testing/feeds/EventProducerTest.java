package com.sonmar.testing.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sonmar.producer.DeliveryException;
import com.sonmar.producer.DeliveryException.Outcome;
import com.sonmar.producer.EventProducer;
import com.sonmar.producer.ProducerOptions;
import com.sonmar.testing.TestCluster;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The producer against a real gateway, behind a proxy that can lose acknowledgements. */
class EventProducerTest {
    private static TestCluster cluster;

    private final AtomicInteger requestCount = new AtomicInteger();
    private HttpServer proxy;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void stopProxy() {
        proxy.stop(0);
    }

    @Test
    void lostAcknowledgementsCauseNoDuplicates() throws Exception {
        cluster.execute("CREATE TABLE \"page views\" (id bigint) WITH (buckets = 1)");
        try (EventProducer producer = new EventProducer(
                startProxy(request -> request % 2 == 1), "page views", new ProducerOptions().setSizes(4096, 16_384))) {
            for (int id = 0; id < 10_000; id++) {
                producer.sendEvent("{\"id\": " + id + "}");
            }
        }
        assertThat(cluster.queryRows("SELECT count(*), bool_and(id = _offset) FROM \"page views\""))
                .containsExactly(List.of("10000", "t"));
        assertThat(requestCount.get()).isBetween(60, 2000);
    }

    @Test
    void anInvalidEventFailsAlone() throws Exception {
        cluster.execute("CREATE TABLE scans (id bigint)");
        try (EventProducer producer = new EventProducer(startProxy(_ -> false), "scans", new ProducerOptions())) {
            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (int id = 0; id < 100; id++) {
                results.add(producer.sendEvent("{\"id\": " + (id == 57 ? "\"x\"" : id) + "}"));
            }
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .hasMessageContaining("22P02")
                    .returns(Outcome.INVALID, DeliveryException::getOutcome);
            assertThat(results)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .containsExactly(results.get(57));
        }
        assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM scans"))
                .containsExactly(List.of("99", "99"));
    }

    @Test
    void anInvalidEventFailsAloneAfterLostReplies() throws Exception {
        cluster.execute("CREATE TABLE retried (id bigint)");
        try (EventProducer producer =
                new EventProducer(startProxy(request -> request % 2 == 1), "retried", new ProducerOptions())) {
            for (int id = 0; id < 20; id++) {
                producer.sendEvent("{\"id\": " + (id == 7 ? "\"x\"" : id) + "}");
            }
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .hasMessageContaining("22P02")
                    .returns(Outcome.INVALID, DeliveryException::getOutcome);
            producer.sendEvent("{\"id\": 20}");
        }
        assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM retried"))
                .containsExactly(List.of("20", "20"));
    }

    /** The gateway writes the first attempt, whose reply is lost, and the proxy makes the second invalid. */
    @Test
    void aWrittenEventWhoseRetryIsRefusedIsNotInvalid() throws Exception {
        cluster.execute("CREATE TABLE written (id bigint)");
        List<URI> gateways = startProxy(request -> request == 1, (request, body) -> request == 2 ? "{" : body);
        try (EventProducer producer = new EventProducer(gateways, "written", new ProducerOptions())) {
            producer.sendEvent("{\"id\": 1}");
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .returns(Outcome.UNKNOWN, DeliveryException::getOutcome);
        }
        assertThat(cluster.queryRows("TABLE written")).containsExactly(List.of("1"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rotated | ALTER TABLE %s RENAME TO %1$s_old; CREATE TABLE %1$s (id bigint) | TABLE %s UNION ALL TABLE %1$s_old
            rebuilt | BEGIN; CREATE TABLE %s_new AS TABLE %1$s; DROP TABLE %1$s; ALTER TABLE %1$s_new RENAME TO %1$s; COMMIT | TABLE %s
            """)
    void aBatchThatIsRetriedAfterItsTableWasReplacedIsStoredOnce(String table, String replacement, String query)
            throws Exception {
        cluster.execute("CREATE TABLE " + table + " (id bigint)");
        List<URI> gateways = startProxy(request -> request == 1, (request, body) -> {
            if (request == 2) {
                assertThatCode(() -> cluster.execute(replacement.formatted(table)))
                        .doesNotThrowAnyException();
            }
            return body;
        });
        try (EventProducer producer = new EventProducer(gateways, table, new ProducerOptions())) {
            producer.sendEvent("{\"id\": 1}");
        }
        assertThat(cluster.queryRows(query.formatted(table))).containsExactly(List.of("1"));
    }

    @Test
    void aBatchThatAnEarlierReleaseHasPartlyStoredIsNotSentAgain() throws Exception {
        proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        proxy.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                requestCount.incrementAndGet();
                exchange.sendResponseHeaders(409, -1);
            }
        });
        proxy.start();
        URI gateway = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        try (EventProducer producer = new EventProducer(List.of(gateway), "replaced", new ProducerOptions())) {
            producer.sendEvent("{\"id\": 1}");
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .returns(Outcome.UNKNOWN, DeliveryException::getOutcome);
        }
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void anEventWithAnUnpairedSurrogateIsInvalid() throws Exception {
        cluster.execute("CREATE TABLE notes (note text)");
        String note = "a" + Character.toString(0x1F600);
        try (EventProducer producer = new EventProducer(startProxy(_ -> false), "notes", new ProducerOptions())) {
            CompletableFuture<Void> truncated = producer.sendEvent("{\"note\": \"" + note.substring(0, 2) + "\"}");
            CompletableFuture<Void> whole = producer.sendEvent("{\"note\": \"" + note + "\"}");
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .returns(Outcome.INVALID, DeliveryException::getOutcome);
            assertThat(truncated).isCompletedExceptionally();
            assertThat(whole).isCompleted();
        }
        assertThat(cluster.queryRows("TABLE notes")).containsExactly(List.of(note));
    }

    @ParameterizedTest
    @CsvSource({"pings, true, UNKNOWN", "absent, false, NOT_WRITTEN"})
    void anyOtherFailureEndsTheProducer(String table, boolean losesReplies, Outcome expectedOutcome) throws Exception {
        cluster.execute("CREATE TABLE IF NOT EXISTS pings (id bigint)");
        try (EventProducer producer = new EventProducer(
                startProxy(_ -> losesReplies),
                table,
                new ProducerOptions().setTimeouts(Duration.ofMinutes(1), Duration.ofMillis(200)))) {
            producer.sendEvent("{\"id\": 1}");
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents)
                            .getOutcome())
                    .isEqualTo(expectedOutcome);
            assertThatThrownBy(() -> producer.sendEvent("{\"id\": 2}")).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void anOverloadedGatewayIsRetriedAfterADelayAndHasWrittenNothing() throws Exception {
        proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                requestCount.incrementAndGet();
                exchange.sendResponseHeaders(503, 0);
                exchange.getResponseBody().write("{\"error\":{\"code\":\"53000\"}}".getBytes(StandardCharsets.UTF_8));
            }
        });
        proxy.start();
        try (EventProducer producer = new EventProducer(
                getProxyUris(),
                "events",
                new ProducerOptions().setTimeouts(Duration.ofMinutes(1), Duration.ofMillis(400)))) {
            producer.sendEvent("{}");
            assertThat(catchThrowableOfType(DeliveryException.class, producer::flushEvents))
                    .returns(Outcome.NOT_WRITTEN, DeliveryException::getOutcome);
        }
        assertThat(requestCount).hasValueBetween(1, 2);
    }

    /** Forwards every request, and closes the connection without a reply if {@code losesReply} accepts its number. */
    private List<URI> startProxy(IntPredicate losesReply) throws IOException {
        return startProxy(losesReply, (_, body) -> body);
    }

    private List<URI> startProxy(IntPredicate losesReply, BiFunction<Integer, String, String> rewriteBody)
            throws IOException {
        proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                HttpResponse<String> reply = cluster.sendPost(
                        TestCluster.FIRST_GATEWAY,
                        exchange.getRequestURI().getRawPath(),
                        rewriteBody.apply(
                                requestCount.get() + 1,
                                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)),
                        "Idempotency-Key",
                        exchange.getRequestHeaders().getFirst("Idempotency-Key"));
                if (!losesReply.test(requestCount.incrementAndGet())) {
                    exchange.sendResponseHeaders(reply.statusCode(), 0);
                    exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
                }
            } catch (InterruptedException e) {
                throw new IOException(e);
            }
        });
        proxy.start();
        return getProxyUris();
    }

    private List<URI> getProxyUris() {
        return List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort()));
    }
}
