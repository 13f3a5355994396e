package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.sonmar.node.NodeHttpServer;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;

/** A complete response, whose body of {@code bodyBytes} consists of {@code bodyParts}. */
record HttpReply(int status, String contentType, long bodyBytes, List<Supplier<byte[]>> bodyParts) {
    static final String JSON = "application/json";
    /** The console loads nothing from elsewhere, runs no inline script, and cannot be framed. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

    HttpReply(int status, String contentType, byte[] body) {
        this(status, contentType, body.length, List.of(() -> body));
    }

    static HttpReply ofJson(int status, JsonNode body) {
        return new HttpReply(status, JSON, body.toString().getBytes(StandardCharsets.UTF_8));
    }

    void sendTo(HttpExchange exchange) throws IOException {
        Headers headers = exchange.getResponseHeaders();
        headers.set("Content-Type", contentType);
        headers.set("X-Content-Type-Options", "nosniff");
        headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        headers.set("Cache-Control", "no-store");
        if (bodyBytes == 0 || exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(status, -1);
        } else {
            exchange.sendResponseHeaders(status, bodyBytes);
            for (Supplier<byte[]> part : bodyParts) {
                NodeHttpServer.writeBody(exchange, part.get());
            }
        }
    }
}
