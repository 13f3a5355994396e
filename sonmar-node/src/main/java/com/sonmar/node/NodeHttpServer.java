package com.sonmar.node;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.ByteStreams;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A node's HTTP server, with {@code /health}, {@code /metrics} and the role's handler. */
public final class NodeHttpServer implements AutoCloseable {
    private static final int ACCEPT_BACKLOG = 4096;
    private static final int MAX_WRITE_BYTES = 16 << 10;
    private static final long MAX_DISCARDED_BODY_BYTES = 1L << 30;
    /** Two stream buffers of 8 KiB, and twice the longest write. */
    private static final int IDLE_CONNECTION_BYTES = (16 << 10) + 2 * MAX_WRITE_BYTES;
    /** The object store writes 128 KiB at once. */
    private static final int IDLE_S3_CONNECTION_BYTES = 272 << 10;

    private static final int TLS_CONNECTION_BYTES = 64 << 10;

    /** A starting node must not answer 404, which tells an S3 client that the object does not exist. */
    private static final HttpHandler STARTING_HANDLER =
            exchange -> sendText(exchange, HttpURLConnection.HTTP_UNAVAILABLE, "the node is starting\n");

    static {
        // The JDK takes these only as system properties. Nagle's algorithm would delay each reply's body by 40 ms, and
        // by default all idle connections after the 200th are closed, which fails a client's next request.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "16384");
        // The default of 380 KiB is far more than a request counts in the memory budget.
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    }

    private final HttpServer server;
    private final NodeAddress address;
    private final IdleConnectionLimit idleConnectionLimit;
    private final PrometheusMeterRegistry meterRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private volatile Supplier<Health> healthCheck = () -> Health.NOT_READY;
    private final AtomicReference<HttpHandler> roleHandler = new AtomicReference<>(STARTING_HANDLER);

    NodeHttpServer(NodeAddress bindAddress, Settings settings) {
        Role role = settings.get(NodeSettings.ROLE);
        Optional<ClusterTls> tls = ClusterTls.load(settings);
        try {
            server = tls.isPresent()
                    ? createTlsServer(tls.get().getContext(), requiresCertificate(role))
                    : HttpServer.create();
            server.bind(new InetSocketAddress(bindAddress.host(), bindAddress.port()), ACCEPT_BACKLOG);
        } catch (IOException e) {
            throw SqlState.SYSTEM_ERROR.toException("cannot listen for HTTP on %s: %s", bindAddress, e);
        }
        address = new NodeAddress(bindAddress.host(), server.getAddress().getPort());
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new UptimeMetrics(),
                        new GcPauses(),
                        new RefreshStageMetrics())
                .forEach(binder -> binder.bindTo(meterRegistry));
        server.setExecutor(
                role == Role.GATEWAY
                        ? new RequestMemoryExecutor(
                                new BacklogBypassExecutor(),
                                MemoryTree.PROCESS.getAccount(MemoryUse.HTTP_REQUESTS),
                                tls.isPresent())
                        : Thread::startVirtualThread);
        HttpContext context = server.createContext("/", exchange -> routeRequest(exchange, role));
        idleConnectionLimit = new IdleConnectionLimit(
                context,
                MemoryTree.PROCESS.getAccount(MemoryUse.IDLE_HTTP_CONNECTIONS),
                (role == Role.OBJECT_STORE ? IDLE_S3_CONNECTION_BYTES : IDLE_CONNECTION_BYTES)
                        + (tls.isPresent() ? TLS_CONNECTION_BYTES : 0));
        context.getFilters().addAll(List.of(idleConnectionLimit, new OriginGuard(!(server instanceof HttpsServer))));
        server.start();
    }

    /** Serves all other paths with {@code handler}, which may block, until the node stops. */
    public void setRoleHandler(HttpHandler handler) {
        roleHandler.set(handler);
    }

    NodeAddress getAddress() {
        return address;
    }

    MeterRegistry getMeterRegistry() {
        return meterRegistry;
    }

    Health getHealth() {
        return healthCheck.get();
    }

    void finishStart(Supplier<Health> healthCheck) {
        roleHandler.compareAndSet(
                STARTING_HANDLER, exchange -> sendText(exchange, HttpURLConnection.HTTP_NOT_FOUND, "not found\n"));
        this.healthCheck = healthCheck;
    }

    @Override
    public void close() {
        server.stop(0);
        idleConnectionLimit.close();
        meterRegistry.close();
    }

    private static HttpsServer createTlsServer(SSLContext context, boolean requestsCertificate) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(context) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = context.getDefaultSSLParameters();
                parameters.setWantClientAuth(requestsCertificate);
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }

    private static boolean hasClientCertificate(HttpsExchange exchange) {
        try {
            return exchange.getSSLSession().getPeerCertificates().length > 0;
        } catch (SSLPeerUnverifiedException e) {
            return false;
        }
    }

    /** A gateway authenticates users itself, and a browser would ask its user for a certificate. */
    private static boolean requiresCertificate(Role role) {
        return role != Role.GATEWAY;
    }

    /** The JDK's contexts match by prefix, and would take the requests for a bucket such as {@code metrics}. */
    private void routeRequest(HttpExchange exchange, Role role) throws IOException {
        URI uri = exchange.getRequestURI();
        boolean isS3Operation = role == Role.OBJECT_STORE && uri.getRawQuery() != null;
        if (uri.getPath().equals("/health") && !isS3Operation) {
            RequestMemoryExecutor.cancelEviction();
            sendHealth(exchange);
        } else if (uri.getPath().equals("/metrics") && !isS3Operation) {
            RequestMemoryExecutor.cancelEviction();
            sendText(exchange, HttpURLConnection.HTTP_OK, meterRegistry.scrape());
        } else if (RequestMemoryExecutor.isOverflowRequest()) {
            discardBody(exchange);
            exchange.getResponseHeaders().set("Retry-After", "1");
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_UNAVAILABLE,
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the gateway is overloaded: its open HTTP requests have filled their share of its heap; retry later");
        } else if (requiresCertificate(role)
                && exchange instanceof HttpsExchange secured
                && !hasClientCertificate(secured)) {
            sendText(
                    exchange,
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "this path needs a client certificate of the cluster's authority\n");
        } else {
            roleHandler.get().handle(exchange);
        }
    }

    private void sendHealth(HttpExchange exchange) throws IOException {
        Health health = getHealth();
        sendText(
                exchange,
                health == Health.READY ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
                health.getBody());
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        sendResponse(exchange, status, "text/plain; version=0.0.4; charset=utf-8", text);
    }

    static void sendError(HttpExchange exchange, int status, SqlState state, String message) throws IOException {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error").put("code", state.getCode()).put("message", message);
        sendResponse(exchange, status, "application/json", body.toString());
    }

    /** Precedes an error reply. Closing a socket with unread input resets it, and the client would not receive the error. */
    public static void discardBody(HttpExchange exchange) throws IOException {
        ByteStreams.exhaust(ByteStreams.limit(exchange.getRequestBody(), MAX_DISCARDED_BODY_BYTES));
    }

    /** Writes in slices, because the JDK's server keeps a buffer of twice the longest write for each connection. */
    public static void writeBody(HttpExchange exchange, byte[] bytes) throws IOException {
        for (int start = 0; start < bytes.length; start += MAX_WRITE_BYTES) {
            exchange.getResponseBody().write(bytes, start, Math.min(MAX_WRITE_BYTES, bytes.length - start));
        }
    }

    static void sendResponse(HttpExchange exchange, int status, String contentType, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", contentType);
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(status, -1);
            } else {
                exchange.sendResponseHeaders(status, body.length);
                writeBody(exchange, body);
            }
        }
    }
}
