package com.sonmar.testing.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Panels that have views are served while the object store is down. */
class StoreOutageTest {
    private static final String OBJECT_STORE = "object-store-1";
    private static final int ROW_COUNT = 200_000;

    /** Workers preload files every 2 s. */
    private static final Duration PRELOAD_DELAY = Duration.ofSeconds(15);

    private static TestCluster cluster;
    private SqlClient client;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.putSetting("log.shards", "4")
                .putSetting("tiering.interval", "1h")
                .putSetting("worker.tail-retention", "2s")
                .putSetting("object-store.request-timeout", "2s"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        client = new SqlClient(cluster.openConnection());
        client.execute("SET statement_timeout = '2min'");
        client.execute(
                "CREATE TABLE orders (id bigint PRIMARY KEY, t timestamptz, amount bigint, note text) WITH (time_column = 't', buckets = 16)");
        client.execute("""
                INSERT INTO orders SELECT i, timestamptz '2024-06-01 00:00+00' + i * interval '10 seconds', 1, md5(i::text)
                FROM generate_series(0, %d) i""".formatted(ROW_COUNT - 1));
        client.execute("CALL sonmar.tier('orders')");
    }

    @AfterEach
    void dropTable() throws SQLException {
        cluster.getProcesses().startNode(OBJECT_STORE);
        cluster.getProcesses().waitUntilReady();
        client.close();
        cluster.execute("DROP TABLE orders", "DROP TABLE IF EXISTS rates", "DROP TABLE IF EXISTS visits");
    }

    @Test
    void panelWithAnotherColumnDoesNotStopTheExistingViews() throws SQLException {
        String panel = "SELECT count(*), sum(amount) FROM orders";
        createView(panel);
        // These changes cache every row group, without a wait for the preload.
        client.execute("INSERT INTO orders (id, amount) SELECT i, 1 FROM generate_series(1, %d, 199) i"
                .formatted(ROW_COUNT - 1));
        assertRefreshed(panel);

        cluster.getProcesses().killNode(OBJECT_STORE);
        for (int round = 1; round <= 2; round++) {
            client.assertFails("58030", "SELECT max(note) FROM orders");
            client.execute("INSERT INTO orders (id, amount) VALUES (%d, 2)".formatted(60_000 * round));

            assertRefreshed(panel);
            assertThat(client.queryRows(panel))
                    .containsExactly(List.of(Integer.toString(ROW_COUNT), Integer.toString(ROW_COUNT + round)));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinedTableChangesAfterItWasTiered(boolean isKeyed) throws SQLException {
        client.execute("CREATE TABLE rates (amount bigint %s, rate numeric(8,0)) WITH (buckets = 1)"
                .formatted(isKeyed ? "PRIMARY KEY" : ""));
        client.execute("INSERT INTO rates SELECT i, 1 FROM generate_series(1, 9) i");
        String panel = "SELECT sum(amount * rate) FROM orders JOIN rates USING (amount)";
        createView(panel);
        client.execute("CALL sonmar.tier('rates')");
        Futures.sleep(PRELOAD_DELAY);

        cluster.getProcesses().killNode(OBJECT_STORE);
        client.execute("INSERT INTO rates VALUES (1, 2)");

        assertThat(client.queryValue(panel)).isEqualTo(Integer.toString((isKeyed ? 2 : 3) * ROW_COUNT));
    }

    /** Each year has its own file, which no query reads before the window reaches it. */
    @Test
    @ExpectedToFail(
            value = "a worker holds only the next 90 s beyond a window's bound",
            withExceptions = SQLException.class)
    void windowJumpsToOtherFiles() throws SQLException {
        client.execute("CREATE TABLE visits (t timestamptz) WITH (time_column = 't', buckets = 16)");
        client.execute("""
                INSERT INTO visits SELECT timestamptz '2020-06-01 00:00+00' + i % 2 * interval '2 years' + i * interval '10 milliseconds'
                FROM generate_series(1, 100000) i""");
        client.execute("CALL sonmar.tier('visits')");
        String panel = "SELECT count(*) FROM visits WHERE t >= '2010-01-01' AND t < '%d-01-01'";
        createView(panel.formatted(2021));

        cluster.getProcesses().killNode(OBJECT_STORE);

        assertThat(client.queryValue(panel.formatted(2023))).isEqualTo("100000");
    }

    @Test
    @ExpectedToFail(
            value = "a worker needs the snapshot and its key index before it can copy a peer's rows",
            withExceptions = AssertionError.class)
    void restartedWorkerWarmsUpFromItsPeer() throws SQLException {
        cluster.getProcesses().killNode("worker-2");
        createView("SELECT count(*), sum(amount) FROM orders");
        cluster.getProcesses().killNode(OBJECT_STORE);

        assertThat(cluster.getProcesses().startNode("worker-2")).isTrue();
    }

    private void createView(String panel) throws SQLException {
        for (int round = 0; round < 3; round++) {
            client.queryRows(panel);
        }
        assertRefreshed(panel);
    }

    private void assertRefreshed(String panel) throws SQLException {
        assertThat(client.queryRows("EXPLAIN ANALYZE " + panel).toString()).contains("a view was refreshed");
    }
}
