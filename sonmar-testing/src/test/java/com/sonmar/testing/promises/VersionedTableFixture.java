package com.sonmar.testing.promises;

import com.sonmar.common.concurrent.Futures;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** Adds the empty keyed tables {@code t}, which has a version column, and {@code plain}. */
abstract class VersionedTableFixture extends TwoSessionFixture {
    static final String JSON = "application/x-ndjson";

    @BeforeEach
    void createOrders() throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS t, plain;
                CREATE TABLE t (id int PRIMARY KEY, v bigint, a text, b text) WITH (version_column = 'v', buckets = 4);
                CREATE TABLE plain (id int PRIMARY KEY, a text, b text NOT NULL)""");
    }

    /** Returns the status and the body of the reply. */
    static String postEvents(String table, String contentType, String body) {
        return postEvents(table, contentType, body, null);
    }

    static String postEvents(String table, String contentType, String body, @Nullable String idempotencyKey) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("http://" + database.httpAddress + "/v1/tables/" + table + "/events"))
                .header("Content-Type", contentType)
                .POST(HttpRequest.BodyPublishers.ofString(body));
        if (idempotencyKey != null) {
            request.header("Idempotency-Key", idempotencyKey);
        }
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpResponse<String> response =
                    Futures.getResult(client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
            return response.statusCode() + " " + response.body().strip();
        }
    }
}
