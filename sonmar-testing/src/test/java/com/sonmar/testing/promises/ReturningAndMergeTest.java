package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** RETURNING and MERGE beside concurrent writes, and in retries. */
class ReturningAndMergeTest extends TwoSessionFixture {
    private static final String MERGE =
            "MERGE INTO target t USING source s ON %s WHEN MATCHED THEN UPDATE SET n = t.n + s.n WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.n)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET n = n + 1 WHERE id = 1 RETURNING n",
                "UPDATE target SET n = target.n + source.n FROM source WHERE source.id = target.id RETURNING target.n * source.n",
                "INSERT INTO target VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = target.n + 1 RETURNING n"
            })
    void concurrentIncrementsReturnEachValueOnce(String increment) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 0); INSERT INTO source VALUES (1, 1)");

        assertThat(runConcurrently(increment, 25)).containsExactlyInAnyOrderElementsOf(listNumbers(100));
    }

    @Test
    void concurrentDeletesReturnEachRowOnce() throws SQLException {
        first.execute("INSERT INTO target SELECT id, id FROM generate_series(1, 3000) id");

        assertThat(runConcurrently("DELETE FROM target RETURNING n", 1))
                .containsExactlyInAnyOrderElementsOf(listNumbers(3000));
    }

    @Test
    void concurrentErasuresReturnEachRowOnce() throws SQLException {
        first.execute("CREATE TABLE first_copy AS SELECT n FROM generate_series(1, 100) n");

        assertThat(runConcurrently("DELETE FROM first_copy RETURNING n", 1))
                .containsExactlyInAnyOrderElementsOf(listNumbers(100));
    }

    @Test
    void aConflictFailsABlockThatHasReturnedTheRow() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10), (2, 20)");
        first.execute("BEGIN");
        assertThat(first.queryValue("UPDATE target SET n = n + 1 WHERE id = 1 RETURNING n"))
                .isEqualTo("11");
        second.execute("UPDATE target SET n = 100");

        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:100 2:100");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET sonmar.idempotency_key = 'k'; INSERT INTO target VALUES (1, 11) RETURNING now()",
                "SET sonmar.idempotency_key = 'k'; UPDATE target SET n = n + 1 RETURNING n",
                "BEGIN; UPDATE target SET n = n + 1 RETURNING n; SET sonmar.idempotency_key = 'k'; INSERT INTO source VALUES (1, 1); COMMIT"
            })
    void aRetryReportsThatItsRowsAreNotRecorded(String template) throws SQLException {
        String message = template.replace("'k'", "'" + UUID.randomUUID() + "'");
        first.execute("INSERT INTO target VALUES (1, 10)");
        first.execute(message);

        assertThatThrownBy(() -> second.execute(message))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("55000"))
                .hasMessageContaining("was applied");
        assertRows("target", "1:11");
    }

    @Test
    @ExpectedToFail(value = "an idempotency key records no returned rows", withExceptions = SQLException.class)
    void retryReturnsTheRowsOfTheFirstAttempt() throws SQLException {
        for (int attempt = 0; attempt < 2; attempt++) {
            first.execute("SET sonmar.idempotency_key = 'returned-rows'");
            assertThat(first.queryRows("INSERT INTO target VALUES (1, 10) RETURNING n"))
                    .containsExactly(List.of("10"));
        }
    }

    @Test
    void staleVersionsAreNeitherReturnedNorMerged() throws SQLException {
        first.execute("CREATE TABLE first_copy (id int PRIMARY KEY, v int) WITH (version_column = 'v')");
        first.execute("INSERT INTO first_copy VALUES (1, 5), (2, 5), (3, 5)");

        assertThat(first.queryRows("INSERT INTO first_copy VALUES (1, 4), (2, 6) RETURNING id"))
                .containsExactly(List.of("2"));
        assertThat(first.queryRows("DELETE FROM first_copy WHERE id = 2 RETURNING v"))
                .containsExactly(List.of("6"));
        assertThat(first.execute("""
                MERGE INTO first_copy t USING generate_series(1, 4) g ON id = g WHEN MATCHED AND id = 3 THEN DELETE
                WHEN MATCHED THEN UPDATE SET v = 4 WHEN NOT MATCHED THEN INSERT VALUES (g, 4)""")).isEqualTo(2);
        assertRows("first_copy", "1:5 4:4");
    }

    @Test
    void mergeByKeyIsAppliedToConcurrentChanges() throws SQLException {
        first.execute(
                "INSERT INTO target VALUES (1, 10), (2, 20), (4, 40); INSERT INTO source SELECT id, 1 FROM generate_series(1, 4) id");
        first.execute("BEGIN; " + MERGE.formatted("t.id = s.id"));
        second.execute(
                "INSERT INTO target VALUES (1, 100), (3, 300); DELETE FROM target WHERE id = 2; UPDATE source SET n = 7");
        first.execute("COMMIT");

        assertRows("target", "1:101 2:1 3:301 4:41");
    }

    @Test
    void mergeByAnotherConditionFailsAfterAConflict() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 1)");
        first.execute("BEGIN; " + MERGE.formatted("t.n = s.n"));
        second.execute("INSERT INTO target VALUES (1, 100)");

        first.assertFails("40001", "COMMIT");
        assertRows("target", "1:100");
    }

    @Test
    void aRetriedMergeIsAppliedOnce() throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10); INSERT INTO source VALUES (1, 1), (2, 2)");
        for (SqlClient client : List.of(first, second)) {
            client.execute("SET sonmar.idempotency_key = 'k'");
            assertThat(client.execute(MERGE.formatted("t.id = s.id"))).isEqualTo(2);
        }

        assertRows("target", "1:11 2:2");
    }

    /** Returns the first column of all results of four sessions, each of which runs {@code sql} {@code repetitionCount} times. */
    private static List<String> runConcurrently(String sql, int repetitionCount) {
        Callable<List<String>> session = () -> {
            List<String> values = new ArrayList<>();
            try (SqlClient client = database.openSimpleQueryClient()) {
                for (int index = 0; index < repetitionCount; index++) {
                    client.queryRows(sql).forEach(row -> values.add(row.getFirst()));
                }
            }
            return values;
        };
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return Stream.generate(() -> executor.submit(session)).limit(4).toList().stream()
                    .flatMap(future -> Futures.getResult(future).stream())
                    .toList();
        }
    }

    private static List<String> listNumbers(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
    }
}
