package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.testing.SqlClient;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** The table option {@code version_column}, and {@code "_op": "update"}. */
class VersionColumnTest extends VersionedTableFixture {
    @Test
    void highestVersionWinsOnEveryPath() throws Exception {
        assertThat(first.execute("INSERT INTO t VALUES (1, 2, 'new', 'x'), (1, 1, 'old', 'x'), (2, 5, 'first', 'x')"))
                .isEqualTo(2);
        first.execute("CALL sonmar.tier('t')");
        assertThat(first.execute("INSERT INTO t VALUES (1, 1, 'old', 'x')")).isZero();
        assertThat(first.execute("INSERT INTO t SELECT id, v - 1, 'old', b FROM t"))
                .isZero();
        assertThat(
                        first.execute(
                                "INSERT INTO t VALUES (1, 1, 'old', 'x') ON CONFLICT (id) DO UPDATE SET v = excluded.v, a = excluded.a, b = excluded.b"))
                .isZero();
        assertThat(first.execute("UPDATE t SET v = 3, b = 'y'")).isOne();
        assertThat(first.connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader("1,2,old,x\n2,5,tie,x\n")))
                .isOne();
        assertThat(postEvents("t", "text/csv", "id,v,a,b\n2,4,old,x\n3,1,only,x\n"))
                .isEqualTo("200 {\"rows\":1}");

        assertRows("t", "1:3:new:y 2:5:tie:x 3:1:only:x");
        first.assertFails("23502", "INSERT INTO t (id) VALUES (9)");
    }

    @Test
    void deleteKeepsEarlierVersionsOut() throws Exception {
        first.execute("INSERT INTO t VALUES (1, 5, 'a', 'x'), (2, 5, 'a', 'x'), (3, 5, 'a', 'x')");
        postEvents("t", JSON, """
                {"_op": "delete", "id": 1, "v": 4}
                {"_op": "delete", "id": 2, "v": 7}
                {"_op": "delete", "id": 4, "v": 7}""");
        first.execute("DELETE FROM t WHERE id = 3; CALL sonmar.tier('t'); CALL sonmar.compact('t')");
        postEvents("t", JSON, "{\"_op\": \"delete\", \"id\": 2, \"v\": 1}");

        assertThat(first.execute("INSERT INTO t VALUES (2, 6, 'late', 'x'), (3, 4, 'late', 'x')"))
                .isZero();
        assertThat(first.execute("INSERT INTO t VALUES (4, 6, 'late', 'x') ON CONFLICT DO NOTHING"))
                .isZero();
        assertRows("t", "1:5:a:x");
        first.execute("INSERT INTO t VALUES (2, 7, 'tie', 'x')");
        assertRows("t", "1:5:a:x 2:7:tie:x");
        assertThat(postEvents("t", JSON, "{\"_op\": \"delete\", \"id\": 1}"))
                .startsWith("400")
                .contains("column \\\"v\\\"");

        first.execute("TRUNCATE t; INSERT INTO t VALUES (3, 1, 'again', 'x')");
        first.execute("INSERT INTO t VALUES (4, 1, 'again', 'x')");
        assertRows("t", "3:1:again:x 4:1:again:x");
    }

    @Test
    void doNothingInsertsTheFirstRowThatIsNotStale() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 5, 'a', 'x'), (2, 5, 'a', 'x'); DELETE FROM t");

        first.execute("INSERT INTO t (id, v) VALUES (1, 3), (1, 9), (1, 10), (2, 3), (2, 4) ON CONFLICT DO NOTHING");

        assertRows("(SELECT id, v FROM t) versions", "1:9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n + 1, at = now() WHERE id = 1",
                "UPDATE t SET n = n + 1, at = now() + n * interval '0 seconds' WHERE id = 1",
                "MERGE INTO t USING (VALUES (1)) s (id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET n = n + 1, at = now()",
                "INSERT INTO t VALUES (1, 0, now()) ON CONFLICT (id) DO UPDATE SET n = t.n + 1, at = excluded.at"
            })
    void concurrentIncrementsWithTheCurrentTimeAsVersionAllApply(String increment) throws SQLException {
        first.execute(
                "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int, at timestamptz) WITH (version_column = 'at')");
        first.execute("INSERT INTO t VALUES (1, 0, now())");

        TaskGroup.mapConcurrently(Collections.nCopies(40, increment), 8, sql -> {
            try (SqlClient client = database.openSimpleQueryClient()) {
                return client.execute(sql);
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
        });

        assertRows("(SELECT n FROM t) counter", "40");
    }

    /** A block has reported its row count, so its error shows that the replay has skipped the row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET v = 2, a = 'late' WHERE now() > '2020-01-01'",
                "UPDATE t SET v = 2, a = now()::text",
                "UPDATE t SET v = s.v, a = s.a FROM (SELECT id, 2 AS v, now()::text AS a FROM plain) s WHERE s.id = t.id",
                "INSERT INTO t VALUES (1, 2, now()::text) ON CONFLICT (id) DO UPDATE SET v = excluded.v, a = excluded.a",
                "MERGE INTO t USING plain s ON s.id = t.id WHEN MATCHED THEN UPDATE SET v = 2, a = now()::text"
            })
    void overtakenChangeIsSkippedIfItsVersionDoesNotReadTheTime(String change) throws Exception {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b'); INSERT INTO plain VALUES (1, 'a', 'b')");

        first.execute("BEGIN;" + change);
        second.execute("UPDATE t SET v = 3");

        assertThatThrownBy(() -> first.execute("COMMIT")).hasMessageContaining("no longer affects the rows");
        assertRows("t", "1:3:a:b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n + 1, at = now()",
                "UPDATE t SET n = n + 1, at = now() + n * interval '1 microsecond'",
                "UPDATE t SET n = n + 1, at = now() + s.id * interval '1 microsecond' FROM generate_series(1, 2) s (id) WHERE s.id = t.id",
                "INSERT INTO t SELECT id, 0, now() + id * interval '1 microsecond' FROM generate_series(1, 2) id ON CONFLICT (id) DO UPDATE SET n = t.n + 1, at = excluded.at",
                "MERGE INTO t USING generate_series(1, 2) s (id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET n = n + 1, at = now() + n * interval '1 microsecond'",
                "UPDATE t SET n = n + 1, at = CASE WHEN n >= 0 THEN now() ELSE at END",
                "MERGE INTO t USING generate_series(1, 2) s (id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET n = n + 1, at = now() WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, '2020-01-01')",
                "INSERT INTO t VALUES (1, 0, '2020-01-01'), (2, 0, '2020-01-01') ON CONFLICT (id) DO UPDATE SET n = t.n + 1, at = now()",
                "UPDATE t SET n = n + 1, at = s.at FROM (SELECT id, now() AS at FROM generate_series(1, 2) id) s WHERE s.id = t.id",
                "INSERT INTO t VALUES (1, 0, now()), (2, 0, now()) ON CONFLICT (id) DO UPDATE SET n = t.n + 1, at = excluded.at"
            })
    void overtakenVersionOfTheCurrentTimeAdvances(String change) throws SQLException {
        first.execute(
                "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int, at timestamp) WITH (version_column = 'at')");
        first.execute("INSERT INTO t VALUES (1, 0, '2020-01-01'), (2, 0, '2020-01-01')");

        first.execute("BEGIN;" + change);
        second.execute("UPDATE t SET n = 10, at = now() WHERE id = 1");
        first.execute("COMMIT");
        assertRows("(SELECT id, n FROM t) counters", "1:11 2:1");

        first.execute("BEGIN;" + change);
        second.execute("UPDATE t SET n = 20, at = '2999-01-01' WHERE id = 1");
        first.assertFails("40001", "COMMIT");
        assertRows("(SELECT id, n FROM t) counters", "1:20 2:1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (1, 500, now())                        | UPDATE t SET n = 10, at = now()
            INSERT INTO t (id, n) SELECT 1, 500                         | UPDATE t SET n = 10, at = now()
            DELETE FROM t; INSERT INTO t VALUES (1, 500, now())         | UPDATE t SET n = 10, at = now()
            INSERT INTO t VALUES (2, 500, now()) ON CONFLICT DO NOTHING | INSERT INTO t VALUES (2, 10, now()); DELETE FROM t
            INSERT INTO t VALUES (1, 500, now()) ON CONFLICT (id) DO UPDATE SET n = 500, at = now() | UPDATE t SET at = now(); DELETE FROM t
            """)
    void overtakenInsertWithTheCurrentTimeAsVersionApplies(String change, String concurrentChange) throws SQLException {
        first.execute(
                "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int, at timestamptz DEFAULT now()) WITH (version_column = 'at')");
        first.execute("INSERT INTO t VALUES (1, 0, now())");

        first.execute("BEGIN;" + change);
        second.execute(concurrentChange);
        first.execute("COMMIT");

        assertRows("(SELECT n FROM t) t", "500");
    }

    /** The message's sleep lets the other session write between its statements. No row count has been reported at its commit. */
    @ParameterizedTest
    @ValueSource(strings = {"", "DELETE FROM t WHERE id = 1;"})
    void advancedVersionSkipsNoLaterChangeOfItsTransaction(String deletion) throws Exception {
        first.execute(
                "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, n int, at timestamptz) WITH (version_column = 'at')");
        first.execute("INSERT INTO t VALUES (1, 0, now())");
        try (SqlClient client = database.openSimpleQueryClient()) {
            FutureTask<Integer> message =
                    new FutureTask<>(() -> client.execute("UPDATE t SET n = n + 1, at = now(); SELECT pg_sleep(1);"
                            + deletion + "INSERT INTO t VALUES (1, 500, now())"));
            Thread.startVirtualThread(message);
            Thread.sleep(500);
            second.execute("UPDATE t SET n = n + 10, at = now()");

            Throwable failure = catchThrowable(message::get);
            if (failure == null) {
                assertThat(formatRows(second, "(SELECT n FROM t) t")).isIn("500", "510");
            } else {
                assertThat(failure).hasMessageContaining("could not serialize");
                assertRows("(SELECT n FROM t) t", "10");
            }
        }
    }

    /** The delete of key 3 is still in the log, and has a higher version than its expired row. */
    @Test
    void retentionKeepsTheVersionsOfExpiredKeys() throws SQLException {
        first.execute("""
                DROP TABLE t;
                CREATE TABLE t (id int PRIMARY KEY, v int, day date) WITH (version_column = 'v', time_column = 'day', retention = '30 days');
                INSERT INTO t SELECT id, 10, date '2020-01-01' FROM generate_series(1, 3) id; CALL sonmar.tier('t')""");
        postEvents("t", JSON, "{\"_op\": \"delete\", \"id\": 3, \"v\": 20}");
        first.execute("CALL sonmar.expire('t')");
        assertRows("t", "");

        first.execute("INSERT INTO t VALUES (1, 5, current_date), (2, 11, current_date), (3, 15, current_date)");

        assertRows("(SELECT id, v FROM t) versions", "2:11");
    }

    @Test
    void partialUpdatesOfOneRequestApplyInAnyOrder() throws SQLException {
        assertThat(postEvents("t", JSON, """
                {"_op": "update", "id": 1, "v": 3, "b": "B"}
                {"_op": "update", "id": 1, "v": 2, "a": "A", "b": "earlier"}
                {"id": 1, "v": 1, "a": "a", "b": "b"}""")).startsWith("200");

        assertRows("t", "1:3:A:B");
    }

    /** Key 1 has a later version, key 2 has no row yet, and key 3 may get another row before version 2. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void partialUpdateOutOfOrderIsRefused(int id) throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b'), (3, 0, 'a', 'b'); DELETE FROM t WHERE id = 3");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 3, \"b\": \"B\"}");

        assertThat(postEvents("t", JSON, """
                {"id": 9, "v": 1}
                {"_op": "update", "id": %d, "v": 2, "a": "A"}""".formatted(id)))
                .startsWith("400")
                .contains("23000", "row 2", "key (id = " + id + ")");
        assertRows("t", "1:3:a:B");
    }

    @Test
    void concurrentPartialUpdatesAreAppliedOrRefused() throws SQLException {
        first.execute("INSERT INTO t SELECT id, 1, 'a', 'b' FROM generate_series(1, 20) id");
        for (int id = 1; id <= 20; id++) {
            String update = "{\"_op\": \"update\", \"id\": " + id + ", %s}";
            List<String> replies = TaskGroup.mapConcurrently(
                    List.of("\"v\": 3, \"b\": \"B\"", "\"v\": 2, \"a\": \"A\""),
                    2,
                    fields -> postEvents("t", JSON, update.formatted(fields)));

            assertRows(
                    "(SELECT a, b FROM t WHERE id = " + id + ") t",
                    replies.getLast().contains("23000") ? "a:B" : "A:B");
        }
    }

    @Test
    void retryOfAnOvertakenUpdateIsADuplicate() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        String update = "{\"_op\": \"update\", \"id\": 1, \"v\": 2, \"a\": \"A\"}";
        postEvents("t", JSON, update, "overtaken");
        first.execute("UPDATE t SET v = 3, a = 'later'");

        assertThat(postEvents("t", JSON, update, "overtaken")).isEqualTo("200 {\"rows\":1,\"duplicate\":true}");
        assertRows("t", "1:3:later:b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CALL sonmar.tier('t')", "ALTER TABLE t RENAME a TO renamed"})
    void wholeRowAfterALaterPartialUpdateReplacesTheOtherValues(String statement) throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute(statement);

        assertThat(first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')")).isZero();
        assertThat(first.execute("INSERT INTO t VALUES (1, 3, 'A', 'late')")).isOne();
        assertThat(first.execute("INSERT INTO t VALUES (1, 2, 'stale', 'stale')"))
                .isZero();
        assertRows("t", "1:5:A:B");
    }

    /** Key 2 has a skipped update, key 3 a later whole row with the same values, and key 4 a correction by SQL. */
    @Test
    void lateWholeRowReplacesOnlyOlderValues() throws SQLException {
        first.execute("INSERT INTO t SELECT id, 1, 'a', 'b' FROM generate_series(1, 4) id");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 2, \"a\": \"second\"}");
        postEvents("t", JSON, formatEvents(1, 5, "\"_op\": \"update\", \"v\": 5, \"b\": \"B\""));
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 2, \"v\": 4, \"a\": \"a\"}");
        first.execute("INSERT INTO t VALUES (3, 5, 'a', 'B'); UPDATE t SET a = 'corrected' WHERE id = 4");

        assertThat(postEvents("t", JSON, formatEvents(1, 5, "\"v\": 3, \"a\": \"A\", \"b\": \"late\"")))
                .startsWith("200");
        assertRows("t", "1:5:A:B 2:5:a:B 3:5:a:B 4:5:corrected:B");
    }

    @Test
    void lateWholeRowIsMergedWithArchivedValuesOfAnyType() throws SQLException {
        first.execute("""
                DROP TABLE t;
                CREATE TABLE t (id text PRIMARY KEY, v timestamptz, a text, b numeric, c numeric(30,2), d real, e interval, f jsonb, g int[], h bool, i numeric(5,1), j uuid)
                  WITH (version_column = 'v');
                INSERT INTO t (id, v) VALUES ('k', '2024-01-01')""");
        postEvents("t", JSON, """
                {"_op": "update", "id": "k", "v": "2024-03-01T00:00:00Z", "b": 1.50, "c": 2.5, "d": 0.1, "e": "1 mon 25:00", "f": {"y": 1.0, "x": 2}, \
                "g": [1, null], "h": true, "i": 3, "j": "00000000-0000-0000-0000-000000000001"}""");
        first.execute("CALL sonmar.tier('t'); ALTER TABLE t ADD added text");

        first.execute("INSERT INTO t (id, v, a, added) VALUES ('k', '2024-02-01', 'A', 'late')");

        assertRows("(SELECT a, b, c, added FROM t) t", "A:1.50:2.50:late");
    }

    @Test
    void lateWholeRowsOfOneTransactionAreMergedAfterAConflict() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");

        first.execute("BEGIN; INSERT INTO t VALUES (1, 2, 'second', 'late'); INSERT INTO t VALUES (1, 4, 'A', 'late')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 6, \"b\": \"last\"}");
        first.execute("COMMIT");
        first.execute("INSERT INTO t VALUES (1, 3, 'stale', 'stale')");

        assertRows("t", "1:6:A:last");
    }

    /** The larger requests stay staged after a conflict. */
    @ParameterizedTest
    @ValueSource(ints = {3, 3000})
    void concurrentWholeRowsAndPartialUpdatesEndAsInVersionOrder(int keyCount) throws SQLException {
        postEvents("t", JSON, formatEvents(0, keyCount, "\"v\": 0"));
        String padding = "p".repeat(400);

        TaskGroup.mapConcurrently(
                List.of(List.of(11, 12, 13), List.of(9, 1, 4), List.of(2, 7, 3), List.of(5, 8, 6)),
                4,
                versions -> versions.stream()
                        .map(version -> assertThat(postEvents(
                                        "t",
                                        JSON,
                                        formatEvents(
                                                0,
                                                keyCount,
                                                (version > 10
                                                                ? "\"_op\": \"update\""
                                                                : "\"a\": \"" + version + padding + "\"")
                                                        + ", \"v\": %1$d, \"b\": \"%1$d\"".formatted(version))))
                                .startsWith("200"))
                        .toList());

        assertRows("(SELECT count(*), v, rtrim(a, 'p'), b FROM t GROUP BY 2, 3, 4) t", keyCount + ":13:9:13");
    }

    @Test
    @ExpectedToFail(
            value = "the hash that validates the column versions covers the dropped value",
            withExceptions = AssertionError.class)
    void lateWholeRowIsMergedAfterDropColumn() throws SQLException {
        first.execute("ALTER TABLE t ADD dropped text");
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b', 'c')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        first.execute("ALTER TABLE t DROP dropped");

        first.execute("INSERT INTO t VALUES (1, 3, 'A', 'late')");

        assertRows("t", "1:5:A:B");
    }

    @Test
    void deleteAfterALaterPartialUpdateIsRefused() throws SQLException {
        first.execute("INSERT INTO t VALUES (1, 2, 'a', 'b')");
        postEvents("t", JSON, "{\"_op\": \"update\", \"id\": 1, \"v\": 5, \"b\": \"B\"}");
        String delete = "{\"_op\": \"delete\", \"id\": 1, \"v\": %d}\n";

        assertThat(postEvents("t", JSON, delete.formatted(1))).isEqualTo("200 {\"rows\":0}");
        assertThat(postEvents("t", JSON, delete.formatted(3)))
                .startsWith("400")
                .contains("23000", "row 1", "key (id = 1)");
        assertRows("t", "1:5:a:B");
        assertThat(postEvents("t", JSON, delete.formatted(3) + "{\"id\": 1, \"v\": 4, \"a\": \"A\"}"))
                .startsWith("200");
        assertRows("t", "1:5:A:B");
    }

    /** Returns an event with {@code fields} for each ID from {@code startId} to {@code endId}, exclusive. */
    private static String formatEvents(int startId, int endId, String fields) {
        return IntStream.range(startId, endId)
                .mapToObj(id -> "{\"id\": %d, %s}".formatted(id, fields))
                .collect(Collectors.joining("\n"));
    }

    @Test
    void transactionSeesItsOwnVersions() throws SQLException {
        first.execute("""
                BEGIN; DROP TABLE t; CREATE TABLE t (id text PRIMARY KEY, at timestamptz) WITH (version_column = 'at', time_column = 'at');
                INSERT INTO t VALUES ('a', '2024-02-01'), ('b', '2024-02-01'); INSERT INTO t VALUES ('a', '2024-01-01');
                DELETE FROM t WHERE id = 'b'; INSERT INTO t VALUES ('b', '2024-01-01')""");
        String query = "(SELECT id, extract(month FROM at) FROM t) t";
        assertThat(formatRows(first, query)).isEqualTo("a:2");
        first.execute("COMMIT");
        first.execute("INSERT INTO t VALUES ('b', '2024-01-15'); CALL sonmar.tier('t')");

        assertRows(query, "a:2");
    }

    @Test
    void concurrentDeleteFailsAReportedInsertOfAnEarlierVersion() throws Exception {
        first.execute("BEGIN");
        first.execute("INSERT INTO t VALUES (1, 1, 'a', 'x')");
        postEvents("t", JSON, "{\"_op\": \"delete\", \"id\": 1, \"v\": 2}");

        first.assertFails("40001", "COMMIT");
        assertRows("t", "");
    }

    /** The larger requests stay staged after a conflict, and further rows override theirs. */
    @ParameterizedTest
    @ValueSource(ints = {3, 3000})
    void concurrentRequestsEndAtTheHighestVersion(int keyCount) throws SQLException {
        int maxVersion = 24;
        List<Integer> versions =
                new ArrayList<>(IntStream.rangeClosed(1, maxVersion).boxed().toList());
        Collections.shuffle(versions, new Random(keyCount));
        TaskGroup.mapConcurrently(
                versions,
                6,
                version -> assertThat(postEvents(
                                "t",
                                JSON,
                                IntStream.range(0, keyCount)
                                        .mapToObj(id -> "{\"_op\": \"%s\", \"id\": %d, \"v\": %d, \"a\": \"%s\"}"
                                                .formatted(
                                                        (id + version) % 3 == 0 ? "delete" : "upsert",
                                                        id,
                                                        version,
                                                        UUID.randomUUID()
                                                                .toString()
                                                                .repeat(12)))
                                        .collect(Collectors.joining("\n"))))
                        .startsWith("200"));

        assertThat(first.execute("INSERT INTO t SELECT i, %d FROM generate_series(0, %d) i"
                        .formatted(maxVersion - 1, keyCount - 1)))
                .isZero();
        assertRows("(SELECT count(*), min(v), min(id % 3) FROM t) t", keyCount * 2 / 3 + ":" + maxVersion + ":1");
    }

    @Test
    void updateChangesOnlyTheNamedColumns() throws SQLException {
        first.execute("INSERT INTO plain VALUES (1, 'a', 'b'), (2, 'a', 'b'), (3, 'a', 'b')");

        assertThat(postEvents("plain", JSON, """
                {"id": 4, "a": "a", "b": "b"}
                {"_op": "update", "id": 1, "a": null}
                {"_op": "update", "id": 4, "a": "A"}
                {"_op": "update", "id": 4, "b": "B"}
                {"_op": "delete", "id": 3}
                {"_op": "update", "id": 3, "b": "B"}
                {"_op": "update", "id": 5, "b": "B"}""")).isEqualTo("200 {\"rows\":3}");
        assertThat(postEvents("plain", "text/csv", "_op,id,b\nupdate,2,B\n")).startsWith("200");
        assertThat(postEvents("plain", "text/csv", "_op,id,a,b\nupdate,2,,C\n"))
                .startsWith("400")
                .contains("ambiguous");
        assertThat(postEvents("plain", JSON, "{\"_op\": \"update\", \"id\": 1, \"b\": null}"))
                .startsWith("400")
                .contains("23502");
        assertRows("plain", "1:null:b 2:a:B 4:A:B");
    }

    @Test
    void updateAfterManyWholeRowsKeepsThem() throws SQLException {
        String rows = IntStream.range(0, 20_000)
                .mapToObj("{\"id\": %d, \"b\": \"b\"}\n"::formatted)
                .collect(Collectors.joining());

        assertThat(postEvents("plain", JSON, rows + "{\"_op\": \"update\", \"id\": 7, \"a\": \"a\"}"))
                .isEqualTo("200 {\"rows\":20000}");
        assertRows("(SELECT count(b), count(a) FROM plain) t", "20000:1");
    }

    /** The row has the value of key 1, and a later update, a row or a delete replaces the others. */
    @Test
    void updateOfAnEarlierVersionIsSkippedIfNoValueIsLost() throws SQLException {
        first.execute("INSERT INTO t SELECT id, 3, 'a', 'b' FROM generate_series(1, 4) id; DELETE FROM t WHERE id = 4");

        assertThat(postEvents("t", JSON, """
                {"_op": "update", "id": 1, "v": 1, "a": "stale"}
                {"_op": "update", "id": 1, "v": 2, "a": "a"}
                {"_op": "update", "id": 2, "v": 2, "b": "stale"}
                {"_op": "update", "id": 2, "v": 4, "b": "B"}
                {"_op": "update", "id": 3, "v": 2, "a": "stale"}
                {"id": 3, "v": 4, "a": "A", "b": "B"}
                {"_op": "update", "id": 4, "v": 3, "a": "stale"}""")).isEqualTo("200 {\"rows\":2}");
        assertRows("t", "1:3:a:b 2:4:a:B 3:4:A:B");
    }

    @Test
    void concurrentUpdatesOfTwoColumnsKeepBoth() throws SQLException {
        first.execute("INSERT INTO plain VALUES (1, '0', '0')");

        TaskGroup.mapConcurrently(
                List.of("a", "b"),
                2,
                column -> IntStream.rangeClosed(1, 30)
                        .mapToObj(value -> postEvents(
                                "plain",
                                JSON,
                                "{\"_op\": \"update\", \"id\": 1, \"%s\": \"%d\"}".formatted(column, value)))
                        .toList());
        assertRows("plain", "1:30:30");
    }

    @Test
    void retryReportsTheFirstRowCount() throws SQLException {
        String insert = "SET sonmar.idempotency_key = 'first'; INSERT INTO t VALUES (1, 1, 'a', 'b')";
        first.execute(insert);
        first.execute("INSERT INTO t VALUES (1, 2, 'a', 'b')");

        first.execute("SET sonmar.idempotency_key = 'first'");
        assertThat(first.execute("INSERT INTO t VALUES (1, 1, 'a', 'b')")).isOne();
        assertRows("t", "1:2:a:b");
    }

    @Test
    void refusesDefinitionsWithoutAnOrder() throws SQLException {
        first.assertFails("22023", "CREATE TABLE other (v int) WITH (version_column = 'v')");
        first.assertFails("22023", "CREATE TABLE other (id int PRIMARY KEY, v text) WITH (version_column = 'v')");
        first.assertFails("0A000", "ALTER TABLE t DROP COLUMN v");
        first.assertFails("0A000", "ALTER TABLE t RESET (version_column)");
        first.assertFails("42P16", "ALTER TABLE t ALTER COLUMN v DROP NOT NULL");
        first.execute(
                "ALTER TABLE t RENAME COLUMN v TO revision; INSERT INTO t VALUES (1, 2, 'a', 'b'), (1, 1, 'old', 'b')");
        assertRows("t", "1:2:a:b");
        assertRows("(SELECT relname FROM pg_class WHERE relname LIKE '%deleted_keys%') t", "");

        first.execute("DROP TABLE t");
        assertThat(database.node.metadata().getCatalogStore().readLatest().getTables())
                .noneMatch(table -> DeletedKeys.isTableId(table.definition().id()));
    }
}
