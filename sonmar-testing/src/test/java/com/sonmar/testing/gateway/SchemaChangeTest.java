package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.PostgresOracle;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** DDL on two gateways. */
class SchemaChangeTest {
    /** A worker caches a query from its second or third execution on. */
    private static final int REPETITION_COUNT = 4;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.GATEWAY, 2).putSetting("tiering.interval", "1h"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Each query outside a transaction is repeated on the other gateway, and rerun at its cut after all later DDL. */
    @Test
    void matchesPostgresAndKeepsOldCuts() throws Exception {
        SoftAssertions softly = new SoftAssertions();
        Map<String, StatementOutcome> outcomesByRerun = new LinkedHashMap<>();
        try (PostgresOracle oracle = PostgresOracle.start();
                Connection postgres = oracle.connect();
                SqlClient first = new SqlClient(cluster.openConnection());
                Connection second = cluster.openConnection("gateway-2")) {
            boolean isInBlock = false;
            for (String sql : StatementOutcome.readScript("schema-changes.sql")) {
                if (sql.startsWith("CALL sonmar.")) {
                    first.execute(sql);
                    continue;
                }
                // A comment holds the clauses that only Sonmar has.
                StatementOutcome expected = StatementOutcome.run(postgres, sql);
                softly.assertThat(StatementOutcome.run(first.connection(), sql.replaceAll("/\\*|\\*/", "")))
                        .as(sql)
                        .isEqualTo(expected);
                isInBlock = sql.equals("BEGIN") || (isInBlock && !sql.equals("COMMIT") && !sql.equals("ROLLBACK"));
                if (!isInBlock && !expected.labels().isEmpty()) {
                    outcomesByRerun.put(
                            "/*+ cut('" + first.queryValue("SHOW sonmar.last_cut") + "') */ " + sql, expected);
                    for (int i = 0; i < REPETITION_COUNT; i++) {
                        softly.assertThat(StatementOutcome.run(second, sql))
                                .as("repeated %s", sql)
                                .isEqualTo(expected);
                    }
                }
            }
            outcomesByRerun.forEach((sql, expected) ->
                    softly.assertThat(StatementOutcome.run(second, sql)).as(sql).isEqualTo(expected));
        }
        softly.assertAll();
    }

    @Test
    void hidesUncommittedDdl() throws SQLException {
        try (SqlClient first = new SqlClient(cluster.openConnection());
                SqlClient second = new SqlClient(cluster.openConnection("gateway-2"))) {
            first.execute("CREATE TABLE swapped AS SELECT 1 AS a");
            first.execute("BEGIN; DROP TABLE swapped; CREATE TABLE swapped AS SELECT 2 AS a");
            assertThat(second.queryValue("SELECT a FROM swapped")).isEqualTo("1");
            first.execute("ROLLBACK");

            first.execute("BEGIN; ALTER TABLE swapped ADD b text; INSERT INTO swapped VALUES (3, 'text')");
            second.execute("ALTER TABLE swapped ADD c integer");
            first.assertFails("40001", "COMMIT");
            assertThat(second.queryRows("SELECT * FROM swapped")).containsExactly(Arrays.asList("1", null));
            first.execute("BEGIN; INSERT INTO swapped VALUES (4); TRUNCATE swapped");
            assertThat(first.queryRows("SELECT * FROM swapped")).isEmpty();
            assertThat(second.queryRows("SELECT * FROM swapped")).hasSize(1);
        }
    }

    @Test
    void refusesChangesThatWouldInvalidateStoredRows() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute(
                    "CREATE TABLE fixed (id numeric(9) PRIMARY KEY, day date, total numeric(9,2), label text) WITH (time_column = 'day')");
            for (String action : List.of(
                    "DROP id",
                    "DROP day",
                    "ALTER id TYPE numeric(20)",
                    "ALTER total TYPE numeric(12,3)",
                    "ALTER total TYPE numeric(8,2)",
                    "ALTER label TYPE varchar(9)",
                    "ALTER day TYPE timestamp",
                    "ALTER label SET NOT NULL",
                    "ADD a integer NOT NULL",
                    "ADD a integer DEFAULT 0",
                    "SET (buckets = 8)")) {
                client.assertFails("0A000", "ALTER TABLE fixed " + action);
            }
            client.assertFails("22023", "ALTER TABLE fixed SET (tiering_interval = 'often')");
            client.execute(
                    "CREATE VIEW inner_view AS SELECT 1 AS a; CREATE VIEW outer_view AS SELECT a FROM inner_view");
            client.assertFails("42P17", "CREATE OR REPLACE VIEW inner_view AS SELECT a FROM outer_view");
        }
    }

    @Test
    void appliesUpdateOnlyToTheRowsThatItRead() throws SQLException {
        try (SqlClient first = new SqlClient(cluster.openConnection());
                SqlClient second = new SqlClient(cluster.openConnection("gateway-2"))) {
            first.execute(
                    "CREATE TABLE raced (id integer PRIMARY KEY, amount integer); INSERT INTO raced VALUES (1, 1)");
            first.execute("BEGIN; UPDATE raced SET amount = amount + 1");
            second.execute("ALTER TABLE raced ADD note text; UPDATE raced SET note = 'kept'");
            first.assertFails("40001", "COMMIT");
            assertThat(second.queryRows("SELECT * FROM raced")).containsExactly(List.of("1", "1", "kept"));
            first.execute("BEGIN; UPDATE raced SET amount = amount + 1");
            second.execute("TRUNCATE raced");
            first.assertFails("40001", "COMMIT");
            assertThat(second.queryRows("SELECT * FROM raced")).isEmpty();
        }
    }

    @Test
    void recognizesRetriedWriteAfterAddColumnAndTruncate() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            String write = "SET sonmar.idempotency_key = 'load'; INSERT INTO retried (id) VALUES (1), (2)";
            for (String sql :
                    List.of("CREATE TABLE retried (id integer)", write, "ALTER TABLE retried ADD note text", write)) {
                client.execute(sql);
            }
            assertThat(client.queryValue("SELECT count(*) FROM retried")).isEqualTo("2");
            client.execute("TRUNCATE retried");
            client.assertFails("55000", write);
            assertThat(client.queryValue("SELECT count(*) FROM retried")).isEqualTo("0");
        }
    }

    /** No insert or query may fail, and each query lies between the batches acknowledged before it and started after it. */
    @Test
    void keepsEveryRowWhileColumnsChange() throws Exception {
        cluster.execute(
                "CREATE TABLE live (id integer PRIMARY KEY, filler_0 text, at timestamptz, amount numeric(9,2)) WITH (buckets = 32, time_column = 'at')",
                "ALTER TABLE live SET (tiering_interval = '100ms')");
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger batchCount = new AtomicInteger();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                SqlClient writer = new SqlClient(cluster.openConnection("gateway-2"));
                SqlClient reader = new SqlClient(cluster.openConnection("gateway-2"));
                SqlClient client = new SqlClient(cluster.openConnection())) {
            Future<?> writes = repeatWhile(executor, isRunning, () -> {
                int start = batchCount.get() * 50;
                writer.execute("INSERT INTO live (id, at, amount) SELECT n, now(), 0.5 FROM generate_series(%d, %d) n"
                        .formatted(start, start + 49));
                return batchCount.incrementAndGet();
            });
            Future<?> reads = repeatWhile(executor, isRunning, () -> checkTotals(reader, batchCount));
            try {
                for (int round = 1; round <= 12; round++) {
                    int startCount = batchCount.get();
                    client.execute("ALTER TABLE live ADD filler_%d text, ALTER amount TYPE numeric(%d,2)"
                            .formatted(round, 12 + round));
                    client.execute("UPDATE live SET filler_%d = 'set' WHERE id < 50".formatted(round));
                    client.execute("ALTER TABLE live DROP filler_" + (round - 1));
                    if (round % 4 == 0) {
                        client.execute("CALL sonmar.compact('live')");
                    }
                    await().atMost(Duration.ofMinutes(1))
                            .until(() -> batchCount.get() > startCount + 2 || writes.isDone());
                }
            } finally {
                isRunning.set(false);
            }
            writes.get();
            reads.get();
            // Only the table's own interval tiers it, since the cluster's is an hour.
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.queryValue(
                                    "SELECT sum(end_offset - archive_offset) FROM sonmar.cut_offsets(sonmar.current_cut()) WHERE table_name = 'live'")
                            .equals("0"));
            assertThat(checkTotals(client, batchCount)).isEqualTo(batchCount.get() * 50);
            assertThat(client.queryValue("SELECT count(filler_12) FROM live")).isEqualTo("50");
        }
    }

    @Test
    void writeDoesNotReachATableThatACatalogHides() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE TABLE pg_tables AS SELECT 1 AS id");
            for (String sql : List.of(
                    "INSERT INTO pg_tables VALUES (2)", "UPDATE pg_tables SET id = 2", "DELETE FROM pg_tables")) {
                client.assertFails("0A000", sql);
            }
            assertThat(client.queryRows("TABLE public.pg_tables")).containsExactly(List.of("1"));
            client.execute("DROP TABLE public.pg_tables");
        }
    }

    private static int checkTotals(SqlClient client, AtomicInteger batchCount) throws SQLException {
        int minCount = batchCount.get() * 50;
        List<String> totals = client.queryRows(
                        "SELECT count(*), coalesce(sum(amount), 0) * 2 FROM live WHERE at > now() - interval '1 day'")
                .getFirst();
        assertThat(Integer.parseInt(totals.getFirst())).isBetween(minCount, batchCount.get() * 50 + 50);
        assertThat(new BigDecimal(totals.getLast())).isEqualByComparingTo(totals.getFirst());
        return Integer.parseInt(totals.getFirst());
    }

    private static Future<?> repeatWhile(ExecutorService executor, AtomicBoolean isRunning, Callable<Integer> step) {
        return executor.submit(() -> {
            while (isRunning.get()) {
                step.call();
            }
            return null;
        });
    }
}
