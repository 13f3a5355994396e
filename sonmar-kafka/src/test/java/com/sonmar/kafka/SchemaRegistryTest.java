package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.SourceOptions;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class SchemaRegistryTest {
    @Test
    void schemasOfABatchOutlastTheCache() throws IOException {
        byte[] reply = ("{\"schema\": \"\\\"long\\\"" + " ".repeat(512 << 10) + "\"}").getBytes(StandardCharsets.UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/schemas/ids/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, reply.length);
                exchange.getResponseBody().write(reply);
            }
        });
        server.start();
        try {
            SchemaRegistry registry = new SchemaRegistry(
                    "http://127.0.0.1:" + server.getAddress().getPort(),
                    new SourceOptions(Map.of("brokers", "127.0.0.1:1", "topic", "changes")),
                    new ClientSecrets(""));

            var firstSchemas = registry.loadSchemas(createBatch(1));

            for (int schemaId = 2; schemaId < 20; schemaId++) {
                assertThat(registry.loadSchemas(createBatch(schemaId))).containsKey(schemaId);
            }
            assertThat(firstSchemas).containsOnlyKeys(1);
        } finally {
            server.stop(0);
        }
    }

    private static List<ConsumerRecord<byte[], byte[]>> createBatch(int schemaId) {
        return List.of(
                new ConsumerRecord<>("changes", 0, 0, null, Bytes.concat(new byte[1], Ints.toByteArray(schemaId))));
    }
}
