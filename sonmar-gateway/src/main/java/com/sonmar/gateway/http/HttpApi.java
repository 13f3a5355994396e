package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.ByteStreams;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.gateway.session.StatementMetrics;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the gateway's HTTP requests, and turns errors into {@code {"error": {"code", "message"}}}. */
public final class HttpApi implements HttpHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);
    private static final Pattern EVENTS_PATH = Pattern.compile("/v1/tables/(.+)/events");
    private static final String JSON = "application/json";
    private static final long MAX_DISCARDED_BODY_BYTES = 1L << 30;
    private static final String INDEX = """
            Sonmar gateway

            POST /v1/query                  {"sql": "...", "cut": "<optional token>"}
            POST /v1/tables/{table}/events  JSON Lines, CSV or an Arrow IPC stream, by Content-Type
            GET  /metrics                   Prometheus metrics
            GET  /health                    readiness
            """;

    private final StatementMetrics metrics;

    private final QueryEndpoint queryEndpoint;
    private final EventsEndpoint eventsEndpoint;

    /** The largest request and the largest result of {@code /v1/query}. */
    public record Limits(int maxRequestBytes, int maxResultBytes) {}

    public HttpApi(SessionServices services, Limits limits) {
        metrics = services.metrics();

        queryEndpoint = new QueryEndpoint(services, limits);
        eventsEndpoint = new EventsEndpoint(services);
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            try {
                routeRequest(exchange);
            } catch (RuntimeException | StackOverflowError e) {
                sendError(exchange, SonmarException.from(e));
            }
        }
    }

    private void routeRequest(HttpExchange exchange) throws IOException {

        String path = exchange.getRequestURI().getPath();
        Matcher eventsPath = EVENTS_PATH.matcher(path);
        if (path.equals("/")) {
            requireMethod(exchange, "GET");
            sendResponse(
                    exchange,
                    HttpURLConnection.HTTP_OK,
                    "text/plain; charset=utf-8",
                    INDEX.getBytes(StandardCharsets.UTF_8));
        } else if (path.equals("/v1/query")) {
            requireMethod(exchange, "POST");
            sendResponse(exchange, HttpURLConnection.HTTP_OK, JSON, queryEndpoint.runQuery(exchange.getRequestBody()));
        } else if (eventsPath.matches()) {
            requireMethod(exchange, "POST");
            long rowCount = eventsEndpoint.writeEvents(
                    eventsPath.group(1), exchange.getRequestHeaders(), exchange.getRequestBody());
            sendJson(
                    exchange,
                    HttpURLConnection.HTTP_OK,
                    JsonNodeFactory.instance.objectNode().put("rows", rowCount));
        } else {
            throw new HttpFailure(
                    HttpURLConnection.HTTP_NOT_FOUND,
                    SqlState.UNDEFINED_OBJECT,
                    "path \"" + path + "\" does not exist; GET / lists the endpoints");
        }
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

    private void sendError(HttpExchange exchange, SonmarException error) throws IOException {
        metrics.recordError(error.getState());
        if (error.getState() == SqlState.INTERNAL_ERROR) {
            LOGGER.error("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), error);
        }
        // Closing a socket with unread input resets it, and the client would not receive the error.
        ByteStreams.exhaust(ByteStreams.limit(exchange.getRequestBody(), MAX_DISCARDED_BODY_BYTES));
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error").put("code", error.getState().getCode()).put("message", error.getMessage());
        sendJson(exchange, HttpFailure.getStatus(error), body);
    }

    private static void sendJson(HttpExchange exchange, int status, ObjectNode body) throws IOException {
        sendResponse(exchange, status, JSON, body.toString().getBytes(StandardCharsets.UTF_8));
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, byte[] body)
            throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
