package com.sonmar.gateway.http;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sonmar.common.error.SqlState;
import com.sun.net.httpserver.Headers;
import java.net.HttpURLConnection;

/**
 * Refuses requests that a page of another web origin makes a browser send. A cross-site request has a foreign Origin
 * header; a request after DNS rebinding has a foreign Host header, which only a loopback gateway can recognize.
 */
record OriginGuard(boolean loopbackOnly) {
    void checkRequest(Headers headers) {
        String host = headers.getFirst("Host");
        if (loopbackOnly && host != null && !isLoopbackHost(host)) {
            throw toRefusal("Host", host);
        }
        String origin = headers.getFirst("Origin");
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host)) {
            throw toRefusal("Origin", origin);
        }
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

    private static HttpFailure toRefusal(String header, String value) {
        return new HttpFailure(
                HttpURLConnection.HTTP_FORBIDDEN,
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                "the " + header + " header \"" + value + "\" names another web origin");
    }
}
