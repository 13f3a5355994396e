package com.sonmar.testing.formats;

import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the fixture of {@link StoredClusterTest} with the features since release 0.4.0. It runs only when it is named; see docs/storage-format.md. */
class StoredFeatureWriter {
    /** One transaction, whose rows stay in the log. */
    static final String KEYED_TRANSACTION = """
            INSERT INTO sales.visits SELECT * FROM sales.generated_visits WHERE id > 2000;
            MERGE INTO sales.orders USING (VALUES (3), (101)) s (key) ON id = key
                WHEN MATCHED THEN UPDATE SET version = 6, total = total + 100
                WHEN NOT MATCHED THEN INSERT (id, version) VALUES (key, 1)""";

    @Test
    void writeFixture(@TempDir Path directory) throws IOException, SQLException {
        try (StoredCluster cluster = StoredCluster.start(directory, "1h");
                SqlClient client = cluster.openClient("sonmar")) {
            StoredClusterWriter.executeAll(
                    client,
                    "CREATE SCHEMA sales",
                    """
                    CREATE VIEW sales.generated_visits AS SELECT n::bigint id, timestamptz '2024-01-01' + n * interval '5 minutes' event_time,
                        n % 4 store_id, n::bigint amount, time '08:00' + n * interval '1 second' local_time, n * interval '1 minute' duration,
                        n::numeric ratio, ARRAY[n, NULL] item_ids
                    FROM generate_series(1, 2100) n""",
                    """
                    CREATE TABLE sales.visits (id bigint, event_time timestamptz, store_id integer, amount bigint, local_time time,
                        duration interval, ratio numeric, item_ids integer[]) WITH (buckets = 4, time_column = 'event_time')""",
                    "INSERT INTO sales.visits SELECT * FROM sales.generated_visits WHERE id <= 2000",
                    """
                    CREATE TABLE sales.orders (id bigint PRIMARY KEY, version bigint, total bigint DEFAULT 7, status text DEFAULT 'new',
                        created_at timestamptz DEFAULT '2024-01-01 12:00+00') WITH (buckets = 4, version_column = 'version', time_column = 'created_at')""",
                    "INSERT INTO sales.orders (id, version, total) SELECT n, 5, 1 FROM generate_series(1, 100) n",
                    "CREATE MATERIALIZED VIEW sales.store_totals AS SELECT store_id, count(*), sum(amount) FROM sales.visits GROUP BY 1",
                    "CREATE MATERIALIZED VIEW sales.order_totals AS SELECT status, count(*), sum(total) FROM sales.orders GROUP BY 1",
                    "CALL sonmar.tier('sales.visits')",
                    "CALL sonmar.tier('sales.orders')",
                    "CALL sonmar.save_cut('before_erasures', sonmar.current_cut())",
                    "DELETE FROM sales.visits WHERE id % 10 = 0",
                    "UPDATE sales.visits SET amount = 0 WHERE id = 1",
                    "DELETE FROM sales.orders WHERE id = 1",
                    "CALL sonmar.tier('sales.visits')",
                    "CALL sonmar.tier('sales.orders')",
                    "CREATE TABLE sales.managers AS SELECT 'ann'::text AS name, 2 AS store_id",
                    "CREATE ROLE managers",
                    "CREATE USER ann PASSWORD 'example' IN ROLE managers",
                    "ALTER ROLE ann SET search_path = sales",
                    "GRANT USAGE ON SCHEMA sales TO managers",
                    "GRANT SELECT ON sales.visits, sales.managers TO managers",
                    "GRANT SELECT (id) ON sales.orders TO managers",
                    "ALTER TABLE sales.visits ENABLE ROW LEVEL SECURITY",
                    "CREATE POLICY own_store ON sales.visits TO managers USING (store_id IN (SELECT store_id FROM sales.managers WHERE name = current_user))",
                    "CREATE POLICY small_amounts ON sales.visits AS RESTRICTIVE USING (amount < 20)");
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.queryValue("SELECT count(*) FROM sonmar.summaries WHERE NOT backfilling")
                            .equals("2"));
            StoredClusterWriter.executeAll(
                    client,
                    "CALL sonmar.pause_tiering('sales.visits')",
                    "CALL sonmar.pause_tiering('sales.orders')",
                    "DELETE FROM sales.orders WHERE id = 2",
                    "SET sonmar.idempotency_key = 'transaction'",
                    KEYED_TRANSACTION,
                    "CALL sonmar.backup()");
        }
        StoredCluster.writeFixture(directory, Path.of("target/stored-features.zip"));
    }
}
