package com.sonmar.objectstore;

import com.google.common.primitives.Ints;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A path-style request. {@code key} is empty in a request to the bucket. */
record S3Request(
        String method, String bucket, String key, Map<String, String> parameters, Headers headers, InputStream body) {
    static S3Request parse(HttpExchange exchange) {
        String[] path = exchange.getRequestURI().getPath().substring(1).split("/", 2);
        Map<String, String> parameters = new HashMap<>();
        String query = exchange.getRequestURI().getRawQuery();
        if (query != null && !query.isEmpty()) {
            for (String parameter : query.split("&")) {
                String[] pair = parameter.split("=", 2);
                parameters.put(pair[0], pair.length == 1 ? "" : URLDecoder.decode(pair[1], StandardCharsets.UTF_8));
            }
        }
        // Some SDKs name the operation in this parameter, which S3 ignores.
        parameters.remove("x-id");
        return new S3Request(
                exchange.getRequestMethod(),
                path[0],
                path.length == 1 ? "" : path[1],
                parameters,
                exchange.getRequestHeaders(),
                exchange.getRequestBody());
    }

    static int parseInteger(String name, String text, int min, int max) {
        Integer value = Ints.tryParse(text);
        if (value == null || value < min || value > max) {
            throw S3Error.INVALID_ARGUMENT.toException(
                    "%s is \"%s\"; expected an integer from %d to %d", name, text, min, max);
        }
        return value;
    }

    ObjectName getObjectName() {
        return new ObjectName(bucket, key);
    }

    /** Returns a query parameter, or the empty string if it is absent. */
    String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    /** Returns a header, or the empty string if it is absent. */
    String getHeader(String name) {
        return Objects.requireNonNullElse(headers.getFirst(name), "");
    }
}
