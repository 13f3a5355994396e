package com.sonmar.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sonmar.common.error.SqlState;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests that a page of another web origin makes a browser send. A cross-site request has a foreign Origin
 * header; a request after DNS rebinding has a foreign Host header, which matters only to a node without TLS.
 */
final class OriginGuard extends Filter {
    private final boolean loopbackOnly;

    OriginGuard(boolean loopbackOnly) {
        this.loopbackOnly = loopbackOnly;
    }

    @Override
    public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        String foreignHeader = findForeignHeader(headers);
        if (foreignHeader == null) {
            chain.doFilter(exchange);
            return;
        }
        NodeHttpServer.sendError(
                exchange,
                HttpURLConnection.HTTP_FORBIDDEN,
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "the %s header \"%s\" names another web origin"
                        .formatted(foreignHeader, headers.getFirst(foreignHeader)));
    }

    @Override
    public String description() {
        return "Refuses requests from other web origins";
    }

    /** Returns the name of a header that names another origin, or null. */
    @Nullable
    String findForeignHeader(Headers headers) {
        String host = headers.getFirst("Host");
        if (loopbackOnly && host != null && !isLoopbackHost(host)) {
            return "Host";
        }
        String origin = headers.getFirst("Origin");
        boolean isOwnOrigin = origin == null
                || origin.equalsIgnoreCase("http://" + host)
                || origin.equalsIgnoreCase("https://" + host);
        return isOwnOrigin ? null : "Origin";
    }

    private static boolean isLoopbackHost(String header) {
        try {
            String name = HostAndPort.fromString(header).getHost();
            return name.equalsIgnoreCase("localhost")
                    || InetAddresses.forString(name).isLoopbackAddress();
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
