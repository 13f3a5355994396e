package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.gateway.audit.AuditEvent;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.gateway.session.StatementMetrics;
import com.sonmar.node.NodeHttpServer;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the gateway's HTTP requests, and turns errors into {@code {"error": {"code", "message"}}}. */
public final class HttpApi implements HttpHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);
    private static final Pattern EVENTS_PATH = Pattern.compile("/v1/tables/(.+)/events");

    private final StatementMetrics metrics;

    private final AuditLog auditLog;
    private final BasicAuthentication authentication;
    private final QueryEndpoint queryEndpoint;
    private final EventsEndpoint eventsEndpoint;
    private final IcebergCatalog icebergCatalog;
    private final MemoryPool queryMemory;
    private final AtomicInteger activeRequestCount = new AtomicInteger();

    /** The largest request and the largest result of {@code /v1/query}. */
    public record Limits(int maxRequestBytes, int maxResultBytes) {}

    public HttpApi(SessionServices services, IcebergCatalog icebergCatalog, Limits limits, MemoryPool queryMemory) {
        this.queryMemory = queryMemory;
        this.icebergCatalog = icebergCatalog;
        metrics = services.metrics();
        auditLog = services.auditLog();
        authentication = new BasicAuthentication(services.authenticator(), auditLog);

        queryEndpoint = new QueryEndpoint(services, limits);
        eventsEndpoint = new EventsEndpoint(services);
    }

    public boolean hasActiveRequest() {
        return activeRequestCount.get() > 0;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        activeRequestCount.incrementAndGet();
        try (exchange;
                MemoryBudget resultBudget = queryMemory.createBudget()) {
            HttpReply reply;
            try {
                reply = routeRequest(exchange, resultBudget);
            } catch (RuntimeException | StackOverflowError e) {
                reply = handleError(exchange, SonmarException.from(e));
            }
            reply.sendTo(exchange);
        } finally {
            activeRequestCount.decrementAndGet();
        }
    }

    private HttpReply routeRequest(HttpExchange exchange, MemoryBudget resultBudget) throws IOException {
        User user = authentication.authenticateRequest(exchange);
        String path = exchange.getRequestURI().getPath();
        if (path.equals("/v1/query")) {
            requireMethod(exchange, "POST");
            return queryEndpoint.runQuery(user, exchange, resultBudget);
        }
        try {
            return routeRequestWithoutSession(exchange, user, path);
        } catch (SonmarException e) {
            if (e.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
                auditLog.recordEvent(AuditEvent.forDeniedRequest(user.name(), exchange.getRequestMethod(), path));
            }
            throw e;
        }
    }

    /** No session reports these requests to the audit log. */
    private HttpReply routeRequestWithoutSession(HttpExchange exchange, User user, String path) throws IOException {
        Matcher eventsPath = EVENTS_PATH.matcher(path);
        if (eventsPath.matches()) {
            requireMethod(exchange, "POST");

            return HttpReply.ofJson(
                    HttpURLConnection.HTTP_OK,
                    eventsEndpoint.writeEvents(
                            user, eventsPath.group(1), exchange.getRequestHeaders(), exchange.getRequestBody()));
        }
        if (isIcebergRequest(exchange)) {
            return icebergCatalog.serveRequest(user, exchange.getRequestMethod(), exchange.getRequestURI());
        }
        HttpReply file = ConsoleFiles.findFile(path)
                .orElseThrow(
                        () -> new HttpFailure(
                                HttpURLConnection.HTTP_NOT_FOUND,
                                SqlState.UNDEFINED_OBJECT,
                                "path \"" + path
                                        + "\" does not exist; expected /, /v1/query, /v1/tables/{table}/events or /iceberg/v1"));
        requireMethod(exchange, "GET");
        return file;
    }

    private static boolean isIcebergRequest(HttpExchange exchange) {
        return exchange.getRequestURI().getRawPath().startsWith(IcebergCatalog.PATH_PREFIX);
    }

    private static void requireMethod(HttpExchange exchange, String method) {
        if (!exchange.getRequestMethod().equals(method)) {
            exchange.getResponseHeaders().set("Allow", method);
            throw new HttpFailure(
                    HttpURLConnection.HTTP_BAD_METHOD,
                    SqlState.PROTOCOL_VIOLATION,
                    "method " + exchange.getRequestMethod() + " is not allowed; use " + method);
        }
    }

    private HttpReply handleError(HttpExchange exchange, SonmarException error) throws IOException {
        metrics.recordError(error.getState());
        if (error.getState() == SqlState.INTERNAL_ERROR) {
            LOGGER.error("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), error);
        }
        NodeHttpServer.discardBody(exchange);
        if (HttpFailure.getStatus(error) == HttpURLConnection.HTTP_UNAUTHORIZED) {
            exchange.getResponseHeaders().set("WWW-Authenticate", BasicAuthentication.CHALLENGE);
        }
        if (error.getState() == SqlState.INSUFFICIENT_RESOURCES) {
            exchange.getResponseHeaders().set("Retry-After", "1");
        }
        if (isIcebergRequest(exchange)) {
            return IcebergCatalog.createErrorReply(error);
        }
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error").put("code", error.getState().getCode()).put("message", error.getMessage());
        return HttpReply.ofJson(HttpFailure.getStatus(error), body);
    }
}
