package com.sonmar.objectstore;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;

/** A reply whose body is the first {@code length} bytes of {@code body}. */
record S3Response(int status, Map<String, String> headers, InputStream body, long length) implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 * 1024;

    static S3Response ofHeaders(int status, Map<String, String> headers) {
        return new S3Response(status, headers, InputStream.nullInputStream(), 0);
    }

    static S3Response ofBytes(int status, String contentType, byte[] bytes) {
        return new S3Response(
                status, Map.of("Content-Type", contentType), new ByteArrayInputStream(bytes), bytes.length);
    }

    static S3Response ofXml(int status, XmlDocument document) {
        return ofBytes(status, "application/xml", document.toBytes());
    }

    void send(HttpExchange exchange) throws IOException {
        headers.forEach(exchange.getResponseHeaders()::set);
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().set("Content-Length", Long.toString(length));
            exchange.sendResponseHeaders(status, -1);
            return;
        }
        exchange.sendResponseHeaders(status, length == 0 ? -1 : length);
        OutputStream output = exchange.getResponseBody();
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, length)];
        for (long remaining = length; remaining > 0; ) {
            int count = body.read(buffer, 0, (int) Math.min(buffer.length, remaining));
            if (count < 0) {
                throw new EOFException("the object's file ended " + remaining + " bytes early");
            }
            output.write(buffer, 0, count);
            remaining -= count;
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
