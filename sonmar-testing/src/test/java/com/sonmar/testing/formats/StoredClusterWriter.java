package com.sonmar.testing.formats;

import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import com.sonmar.union.Cut;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the fixture of {@link StoredClusterTest}. It runs only when it is named; see docs/storage-format.md. */
class StoredClusterWriter {
    private static final Path OUTPUT_FILE = Path.of("target/stored-cluster.zip");

    static final String INSERT_EVENTS = "INSERT INTO events SELECT * FROM expected_events WHERE id BETWEEN %d AND %d";

    static final String UPDATE_ORDERS = "UPDATE orders SET total = 5, note = 'logged' WHERE id BETWEEN 11 AND 30";

    @Test
    void writeFixture(@TempDir Path directory) throws IOException, SQLException {
        try (StoredCluster cluster = StoredCluster.start(directory, "300ms");
                SqlClient client = cluster.openClient("sonmar")) {
            executeAll(
                    client,
                    """
                    CREATE VIEW expected_events AS SELECT n::bigint id, timestamptz '2024-01-01' + n * interval '1 hour' event_time,
                        n % 2 = 0 flag, (n % 100)::smallint small_count, nullif(n % 7, 0) store_id, (n / 4.0)::real ratio,
                        n / 8::float8 weight, (n / 100.0)::numeric(12, 2) amount, (n * 1e25)::numeric(38, 4) wide_amount,
                        'channel ' || n % 3 channel, n::varchar(8) code, date '2020-01-01' + n due_date,
                        timestamp '2020-01-01' + n * interval '1.5 seconds' local_time, md5((n % 50)::text)::uuid session_id,
                        convert_to(n::text, 'UTF8') payload, jsonb_build_object('n', n) properties
                    FROM generate_series(1, 3000) n""",
                    "CREATE TABLE events WITH (buckets = 8, time_column = 'event_time') AS TABLE expected_events WITH NO DATA",
                    INSERT_EVENTS.formatted(1, 2000),
                    "CALL sonmar.tier('events')",
                    "CALL sonmar.pause_tiering('events')",
                    "SET sonmar.idempotency_key = 'offloaded'",
                    INSERT_EVENTS.formatted(2001, 2500),
                    "CREATE TABLE orders (id bigint PRIMARY KEY, dropped text, total integer) WITH (buckets = 8)",
                    "INSERT INTO orders SELECT n, 'x', 1 FROM generate_series(1, 1000) n",
                    "CALL sonmar.tier('orders')",
                    "ALTER TABLE orders DROP dropped, ALTER total TYPE bigint, ADD note text",
                    "DELETE FROM orders WHERE id > 990",
                    "UPDATE orders SET total = 2, note = 'archived' WHERE id <= 20",
                    "CALL sonmar.tier('orders')",
                    "CALL sonmar.pause_tiering('orders')",
                    "CALL sonmar.save_cut('month_end', sonmar.current_cut())",
                    "COMMENT ON TABLE orders IS 'One row for each order'",
                    "CREATE USER analyst PASSWORD 'example'",
                    "GRANT READ ON orders TO analyst");
            List<Long> positions = Cut.parseToken(client.queryValue("SELECT sonmar.current_cut()"))
                    .positions();
            for (int shard = 0; shard < positions.size(); shard++) {
                String query = "SELECT trim_position >= %d FROM sonmar.shards WHERE shard = %d"
                        .formatted(positions.get(shard), shard);
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> client.queryValue(query).equals("t"));
            }
        }
        try (StoredCluster cluster = StoredCluster.start(directory, "1h");
                SqlClient client = cluster.openClient("sonmar")) {
            executeAll(
                    client,
                    "SET sonmar.idempotency_key = 'logged'",
                    INSERT_EVENTS.formatted(2501, 3000),
                    "DELETE FROM orders WHERE id > 900",
                    "SET sonmar.idempotency_key = 'updated'",
                    UPDATE_ORDERS);
        }
        StoredCluster.writeFixture(directory, OUTPUT_FILE);
    }

    static void executeAll(SqlClient client, String... statements) throws SQLException {
        for (String sql : statements) {
            client.execute(sql);
        }
    }
}
