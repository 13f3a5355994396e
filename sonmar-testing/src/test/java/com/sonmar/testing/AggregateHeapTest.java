package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregations with wide groups or large results succeed on nodes with small heaps. */
class AggregateHeapTest {
    private static final int COLUMN_COUNT = 800;

    private final TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
            .addJvmOption(Role.WORKER, "-Xmx700m")
            .addJvmOption(Role.GATEWAY, "-Xmx400m"));

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The repetitions try to start a view. */
    @ParameterizedTest
    @ValueSource(strings = {"numeric(12,2)", "float8"})
    void spillsPivotWithManyGroups(String type) throws SQLException {
        cluster.execute(
                "CREATE TABLE sales (t timestamptz, customer int, day int, amount %s) WITH (time_column = 't', buckets = 2)"
                        .formatted(type),
                """
                INSERT INTO sales SELECT now() - interval '20 days' + n * interval '1 ms', n % 8009, n % 200, 3
                FROM generate_series(0, 15999) n""",
                "CALL sonmar.tier('sales')");
        String query = "SELECT count(*), sum(greatest(%s))::int FROM (SELECT %s FROM sales GROUP BY customer) pivot"
                .formatted(
                        joinColumns("day_%d"),
                        joinColumns("sum(CASE WHEN day = %1$d THEN amount ELSE 0 END) AS day_%1$d"));

        for (int execution = 0; execution < 3; execution++) {
            assertThat(cluster.queryRows(query)).containsExactly(List.of("8009", "24027"));
        }
    }

    @Test
    void buildsLargeJsonObject() throws SQLException {
        assertThat(cluster.queryRows("""
                        SELECT length(jsonb_object_agg(n::text, ('[' || repeat('{},', 99) || '{}]')::jsonb)::text)
                        FROM generate_series(100000, 219999) n""")).containsExactly(List.of(Integer.toString(412 * 120_000)));
    }

    @Test
    void buildsJsonObjectWithManyKeys() throws SQLException {
        assertThat(cluster.queryRows("""
                        SELECT length(jsonb_object_agg(md5(n::text), 12345)::text)
                        FROM generate_series(1, 1100000) n""")).containsExactly(List.of(Integer.toString(43 * 1_100_000)));
    }

    @Test
    void refusesAJsonTreeThatExceedsTheHeap() throws SQLException {
        String query =
                "SELECT jsonb_array_length(jsonb_agg(('[' || repeat('{},', 99) || '{}]')::jsonb)) FROM generate_series(1, %d) n";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails("53200", query.formatted(100_000));

            assertThat(client.queryValue(query.formatted(10_000))).isEqualTo("10000");
        }
    }

    /** Each tree takes over a quarter of the gateway's heap. */
    @ParameterizedTest
    @ValueSource(
            strings = {"jsonb_array_length(value)", "jsonb_array_length(jsonb_build_object('rows', value) -> 'rows')"})
    void survivesConcurrentLargeJsonTrees(String expression) throws InterruptedException, ExecutionException {
        checkOutcomes(queryConcurrently(expression));
    }

    @Test
    void survivesConcurrentSubqueriesOfLargeJsonValues() throws InterruptedException, ExecutionException {
        checkOutcomes(queryConcurrently("(SELECT count(*) FROM jsonb_array_elements(value))"));
    }

    private List<String> queryConcurrently(String expression) throws InterruptedException, ExecutionException {
        String query =
                "SELECT %s FROM (SELECT jsonb_agg(('[' || repeat('{},', 99) || '{}]')::jsonb) AS value FROM generate_series(1, 20000) n) q"
                        .formatted(expression);
        Callable<String> client = () -> {
            try {
                return cluster.queryRows(query).getFirst().getFirst();
            } catch (SQLException e) {
                return e.getSQLState();
            }
        };
        List<String> outcomes = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> outcome : executor.invokeAll(Collections.nCopies(16, client))) {
                outcomes.add(outcome.get());
            }
        }
        return outcomes;
    }

    private void checkOutcomes(List<String> outcomes) {
        assertThat(outcomes).contains("20000").isSubsetOf("20000", "53200");
        assertThat(cluster.getProcesses().getNodes()).allMatch(NodeStatus::isRunning);
    }

    @Test
    void ordersEscapesAndDeduplicatesJsonKeys() throws SQLException {
        assertThat(cluster.queryRows("""
                        SELECT jsonb_object_agg(k, v::jsonb ORDER BY n), jsonb_agg(v::jsonb ORDER BY n)
                        FROM (VALUES (1, 'é', '1'), (2, 'z', '2'), (3, 'a"', NULL), (4, 'z', '{"b":[1e2],"a":0}'), (5, '', '"x"')) r (n, k, v)"""))
                .containsExactly(List.of(
                        "{\"\": \"x\", \"z\": {\"a\": 0, \"b\": [100]}, \"a\\\"\": null, \"é\": 1}",
                        "[1, 2, null, {\"a\": 0, \"b\": [100]}, \"x\"]"));
    }

    private static String joinColumns(String template) {
        return IntStream.range(0, COLUMN_COUNT).mapToObj(template::formatted).collect(Collectors.joining(", "));
    }
}
