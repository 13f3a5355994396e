package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The column versions of partial updates, beside other late changes, SQL writes and DDL. */
class ColumnVersionsTest extends VersionedTableFixture {
    private static final String CURRENT_YEAR = "extract(year FROM now())::bigint";

    @Test
    void lateWholeRowDoesNotHideALaterUpdateOfItsRequest() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        String events = """
                {"id": 1, "v": 2, "a": "second", "b": "late"}
                {"_op": "update", "id": 1, "v": 3, "a": "%s"}""";

        assertThat(postEvents("t", JSON, events.formatted("third")))
                .startsWith("400")
                .contains("23000", "row 2");
        assertRows("t", "1:5:a:B");
        assertThat(postEvents("t", JSON, events.formatted("second"))).startsWith("200");
        assertRows("t", "1:5:second:B");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES (1, 5, 'a', 'B') ON CONFLICT (id) DO UPDATE SET v = excluded.v, a = excluded.a, b = excluded.b",
                "MERGE INTO t USING (VALUES (1)) s (id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET a = 'a'",
                "UPDATE t SET a = 'a'",
                "BEGIN; UPDATE t SET a = 'other'; COMMIT; UPDATE t SET a = 'a'",
                "BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 5, 'a', 'B'); COMMIT",
                "BEGIN; DELETE FROM t; INSERT INTO t VALUES (1, 5, 'a', 'B') ON CONFLICT DO NOTHING; COMMIT",
                "BEGIN; UPDATE t SET a = 'a'; INSERT INTO t VALUES (1, 2, 'stale', 'stale'); COMMIT",
                "BEGIN; INSERT INTO t VALUES (1, 2, 'a', 'late'); UPDATE t SET a = 'a'; COMMIT"
            })
    void sqlWriteOfAnEqualRowClearsTheColumnVersions(String statements) throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute(statements);

        assertThat(first.execute("INSERT INTO t VALUES (1, 3, 'stale', 'stale')"))
                .isZero();
        assertRows("t", "1:5:a:B");
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, a", "ROLLBACK TO start; COMMIT, A"})
    void replayedUpdateClearsTheColumnVersionsUnlessRolledBack(String ending, String expectedValue)
            throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 2, \"b\": \"second\"}");
        first.execute("BEGIN; SAVEPOINT start; UPDATE t SET a = 'a'");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute(ending);

        first.execute("INSERT INTO t VALUES (1, 3, 'A', 'late')");

        assertRows("t", "1:5:" + expectedValue + ":B");
    }

    @Test
    void replayedInsertMergesALateRowWhoseVersionIsNotTheTime() throws SQLException {
        first.execute("CREATE TABLE staged AS SELECT 1 AS id, 3::bigint AS v");
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"fifth\"}");

        first.execute("BEGIN; INSERT INTO t SELECT id, coalesce(v, " + CURRENT_YEAR + "), 'A', 'late' FROM staged");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 6, \"b\": \"B\"}");
        first.execute("COMMIT");

        assertRows("t", "1:6:A:B");
    }

    @Test
    void replayedInsertAtTheCurrentTimeClearsTheColumnVersions() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");

        first.execute("BEGIN; INSERT INTO t VALUES (1, sign(" + CURRENT_YEAR + ")::bigint * 5, 'a', 'B')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute("COMMIT");
        first.execute("INSERT INTO t VALUES (1, 3, 'stale', 'stale')");

        assertRows("t", "1:5:a:B");
    }

    @Test
    void replayedInsertMergesARowWhoseVersionTheTimeDoesNotAdvance() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");

        first.execute("BEGIN; INSERT INTO t VALUES (1, sign(" + CURRENT_YEAR + ")::bigint * 3, 'A', 'late')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute("COMMIT");

        assertRows("t", "1:5:A:B");
    }

    @Test
    void versionThatAdvancesToThatOfAnUpdateClearsTheColumnVersions() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        String limit = Instant.now().plusSeconds(3).toString();

        first.execute(
                "BEGIN; INSERT INTO t VALUES (1, least(5, 5 + sign(extract(epoch FROM now() - timestamptz '%s')))::bigint, 'a', 'B')"
                        .formatted(limit));
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        await().until(() -> Instant.now().isAfter(Instant.parse(limit).plusSeconds(1)));
        first.execute("COMMIT");
        first.execute("INSERT INTO t VALUES (1, 3, 'stale', 'stale')");

        assertRows("t", "1:5:a:B");
    }

    @ParameterizedTest
    @CsvSource({"12, -1.50", "12, 0", "20, 123456789012345678.50"})
    void lateWholeRowIsMergedAfterADecimalIsWidened(int precision, String total) throws SQLException {
        first.execute("ALTER TABLE t ADD total numeric(%d,2)".formatted(precision));
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b', %s)".formatted(total));
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute("ALTER TABLE t ALTER total TYPE numeric(30,2)");

        first.execute("INSERT INTO t VALUES (1, 3, 'A', 'late', 2.5)");

        assertRows("t", "1:5:A:B:2.50");
    }
}
