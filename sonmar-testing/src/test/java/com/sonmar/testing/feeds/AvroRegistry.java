package com.sonmar.testing.feeds;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Ints;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** A loopback stand-in for a schema registry, and the encoding of its records by Avro's own library. */
final class AvroRegistry implements AutoCloseable {
    private final List<Schema> schemas;
    private final HttpServer server;

    /** The ID of a schema is its index. A request needs the header value {@code authorization}. */
    AvroRegistry(List<Schema> schemas, String authorization) throws IOException {
        this.schemas = schemas;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/schemas/ids/", exchange -> {
            int id = Integer.parseInt(exchange.getRequestURI().getPath().replaceAll("\\D", ""));
            int status = !authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"))
                    ? 401
                    : id < schemas.size() ? 200 : 404;
            byte[] body = new ObjectMapper()
                    .writeValueAsBytes(
                            status == 200
                                    ? Map.of("schema", schemas.get(id).toString())
                                    : Map.of("error_code", 100 * status + 3));
            try (exchange) {
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    byte[] encodeRecord(int schemaId, Object... values) throws IOException {
        Schema schema = schemas.get(schemaId);
        GenericRecord record = new GenericData.Record(schema);
        IntStream.range(0, values.length).forEach(index -> record.put(index, values[index]));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(0);
        bytes.write(Ints.toByteArray(schemaId));
        BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        new GenericDatumWriter<>(schema).write(record, encoder);
        return bytes.toByteArray();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
