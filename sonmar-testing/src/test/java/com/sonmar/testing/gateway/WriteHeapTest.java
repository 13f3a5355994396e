package com.sonmar.testing.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short statements whose rows exceed the gateway's heap. */
class WriteHeapTest {
    private static final int ROW_COUNT = 4500;
    private static final int BODY_LENGTH = 64_000;
    private static final String BODY = "repeat(md5(id::text), %d)".formatted(BODY_LENGTH / 32);

    private static TestCluster cluster;
    private SqlClient client;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                .addJvmOption(Role.GATEWAY, "-Xmx256m")
                .putSetting("log.shards", "4"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** A gateway's exit fails only the test that has caused it. */
    @BeforeEach
    void openClient() throws SQLException {
        if (!cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).isRunning()) {
            cluster.restartNode(TestCluster.FIRST_GATEWAY);
        }
        client = new SqlClient(cluster.openConnection());
    }

    @AfterEach
    void closeClient() throws SQLException {
        client.close();
    }

    /** The statement's order is the reverse of the scan's, and every other one of its keys is new. */
    @Test
    void upsertsLargeStoredRowsInTheOrderOfTheStatement() throws SQLException {
        createTable("upserted", BODY, 1);
        String insert = "INSERT INTO upserted (id, n) SELECT id, 1 FROM generate_series(%d, 1, -1) id ON CONFLICT (id) "
                .formatted(2 * ROW_COUNT);

        assertThat(client.execute(insert + "DO UPDATE SET n = upserted.n + 1")).isEqualTo(2 * ROW_COUNT);
        assertThat(client.execute(insert + "DO NOTHING")).isZero();

        assertTotals("upserted", 2 * ROW_COUNT);
        assertThat(client.queryValue("SELECT count(DISTINCT id + _offset) FROM upserted"))
                .isEqualTo("1");
    }

    @Test
    void expandsArgumentsThatOutgrowTheirBatch() throws SQLException {
        client.execute("""
                CREATE TABLE words AS SELECT word, count(*) n
                FROM generate_series(1, 8000) id, unnest(string_to_array(trim(repeat(md5((id % 10)::text) || ' ', 200)), ' ')) word
                GROUP BY word""");

        assertThat(client.queryValue("SELECT count(*) FROM words WHERE n = 160000"))
                .isEqualTo("10");
    }

    @Test
    void groupsByKeysThatOutgrowTheirBatch() throws SQLException {
        assertThat(
                        client.queryValue(
                                "SELECT count(*) FROM (SELECT DISTINCT repeat(md5((id % 10)::text), 200) FROM generate_series(1, 8000) id) t"))
                .isEqualTo("10");
    }

    @Test
    void evaluatesLargeRowsAgainAfterAConflict() throws SQLException {
        createTable("contended", BODY, 4);
        client.execute("BEGIN");
        client.execute("UPDATE contended SET n = n + 1");
        cluster.execute("UPDATE contended SET n = n + 10");

        client.execute("COMMIT");

        assertTotals("contended", 11 * ROW_COUNT);
    }

    /** The replayed rows fit only because they are held compressed. */
    @Test
    void commitsRowsThatHaveOutgrownTheHeap() throws SQLException {
        createTable("grown", "''", 4);
        client.execute("BEGIN");
        client.execute("UPDATE grown SET n = n + 1");
        cluster.execute("UPDATE grown SET body = " + BODY);

        client.execute("COMMIT");

        assertTotals("grown", ROW_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"appended, ''", "keyed, PRIMARY KEY"})
    void readsLargeRowsThatItsMessageHasInserted(String table, String constraint) throws SQLException {
        client.execute("CREATE TABLE %s (id bigint %s, body text)".formatted(table, constraint));
        client.execute("CREATE TABLE %s_totals (total bigint)".formatted(table));

        client.execute(
                "INSERT INTO %1$s SELECT id, %2$s FROM generate_series(1, %3$d) id; INSERT INTO %1$s_totals SELECT sum(length(body)) FROM %1$s"
                        .formatted(table, BODY, ROW_COUNT));

        assertThat(client.queryValue("SELECT total FROM %s_totals".formatted(table)))
                .isEqualTo(Integer.toString(ROW_COUNT * BODY_LENGTH));
    }

    /** The rows fit in a request, but not with the copies of their keys. */
    @Test
    void countsTheBytesOfLongKeys() throws SQLException {
        client.execute("CREATE TABLE long_keys (body text PRIMARY KEY, n bigint)");
        String upsert = "INSERT INTO long_keys SELECT " + BODY
                + ", 1 FROM generate_series(1, %d) id ON CONFLICT (body) DO UPDATE SET n = long_keys.n + 1";

        client.assertFails("54000", upsert.formatted(1700));
        client.execute(upsert.formatted(200));
        client.execute(upsert.formatted(200));

        assertThat(client.queryValue("SELECT sum(n) FROM long_keys")).isEqualTo("400");
    }

    @Test
    void insertsValuesThatExpand() throws SQLException {
        client.execute("CREATE TABLE expanded (id bigint, n bigint, body text)");

        client.execute(IntStream.rangeClosed(1, ROW_COUNT)
                .mapToObj(id -> "(%d, 0, %s)".formatted(id, BODY.replace("id", Integer.toString(id))))
                .collect(joining(",", "INSERT INTO expanded VALUES ", "")));

        assertTotals("expanded", 0);
    }

    @Test
    void insertsQueryResultsIntoAWideTableConcurrently() throws SQLException {
        createWideTable("selected");

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> inserts = IntStream.range(0, 4)
                    .<Future<?>>mapToObj(_ -> executor.submit(() -> {
                        cluster.execute("INSERT INTO selected (id) SELECT generate_series(1, 8192)");
                        return true;
                    }))
                    .toList();
            inserts.forEach(Futures::getResult);
        }

        assertThat(client.queryRows("SELECT count(*), count(DISTINCT id), count(c1599) FROM selected"))
                .containsExactly(List.of("32768", "8192", "0"));
    }

    @Test
    void insertsAValuesListThatOmitsMostColumns() throws SQLException {
        createWideTable("listed");

        client.execute(IntStream.range(0, 20_000)
                .mapToObj(id -> "(%d, %d)".formatted(id + 7, id))
                .collect(joining(",", "INSERT INTO listed (c7, id) VALUES ", "")));

        assertThat(client.queryRows(
                        "SELECT count(DISTINCT id), count(*) FILTER (WHERE c7 = id + 7), count(c1) FROM listed"))
                .containsExactly(List.of("20000", "20000", "0"));
    }

    /** The IDs are even. */
    private void createTable(String name, String body, int bucketCount) throws SQLException {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY, n bigint, body text) WITH (buckets = %d)"
                .formatted(name, bucketCount));
        client.execute("INSERT INTO %s SELECT id, 0, %s FROM generate_series(2, %d, 2) id"
                .formatted(name, body, 2 * ROW_COUNT));
    }

    private void createWideTable(String name) throws SQLException {
        client.execute(IntStream.range(1, 1600)
                .mapToObj("c%d bigint"::formatted)
                .collect(joining(", ", "CREATE TABLE " + name + " (id bigint, ", ")")));
    }

    private void assertTotals(String table, int expectedSum) throws SQLException {
        assertThat(client.queryRows("SELECT sum(n), count(*) FILTER (WHERE body = %s) FROM %s".formatted(BODY, table)))
                .containsExactly(List.of(Integer.toString(expectedSum), Integer.toString(ROW_COUNT)));
    }
}
