package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.union.Cut;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table gives the same answers whichever tier holds its rows, on every gateway, and after a restart. */
class UnionReadTest {
    private static final List<String> RERUN_QUERIES = List.of(
            "SELECT *, _bucket, _offset FROM t",
            "SELECT id FROM t LIMIT 17",
            "SELECT id FROM t LIMIT 10 OFFSET 4000",
            "SELECT id, store FROM t ORDER BY store LIMIT 50",
            "SELECT id FROM t ORDER BY changed_at DESC LIMIT 50",
            "SELECT id FROM t WHERE store = 3 ORDER BY changed_at",
            "SELECT DISTINCT store, id % 5 FROM t",
            "SELECT id % 500, count(*) FROM t GROUP BY 1",
            "SELECT id % 500, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
            "SELECT store, sum(weight), avg(weight), sum(weight::real), stddev(weight) FROM t GROUP BY store",
            "SELECT id, random() FROM t WHERE random() < 0.01",
            "SELECT sum(random()), now(), sonmar.current_cut() FROM t",
            "SELECT id FROM t ORDER BY random() LIMIT 5",
            "SELECT store, approx_count_distinct(id), approx_percentile(weight, 0.9) FROM t GROUP BY store",
            "SELECT a.id, b.id FROM t a JOIN t b ON a.store = b.id LIMIT 100",
            "SELECT a.id, random() FROM t a JOIN t b ON a.id = b.id WHERE a.id < 50",
            "SELECT id FROM t WHERE id < 20 UNION ALL SELECT id FROM t WHERE id < 10");

    private static TestCluster cluster;

    private SqlClient client;
    private SqlClient otherGateway;

    @BeforeAll
    static void startCluster() {
        cluster = PromiseClusters.startCluster(options -> options.putSetting("worker.tail-retention", "1ms"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openClients() throws SQLException {
        client = PromiseClusters.connect(cluster, 0);
        otherGateway = PromiseClusters.connect(cluster, 1);
    }

    @AfterEach
    void dropTables() throws SQLException {
        client.close();
        otherGateway.close();
        cluster.execute("DROP TABLE IF EXISTS t, events");
    }

    @ParameterizedTest
    @CsvSource({"NOT NULL", "PRIMARY KEY"})
    void rerunIsIdenticalOnAnotherGatewayAfterTieringAndCompaction(String idConstraint) throws SQLException {
        client.execute(
                "CREATE TABLE t (id bigint " + idConstraint
                        + ", store integer, weight double precision, changed_at timestamptz) WITH (time_column = 'changed_at')");
        insertMeasurements(0, 6000);
        client.execute("CALL sonmar.tier('t')");
        insertMeasurements(4000, 9000);
        Map<String, List<List<String>>> resultsByRerun = new LinkedHashMap<>();
        for (String query : RERUN_QUERIES) {
            List<List<String>> rows = client.queryRows(query);
            assertThat(rows).as(query).isNotEmpty();
            resultsByRerun.put(addCutHint(query, client.queryValue("SHOW sonmar.last_cut")), rows);
        }

        for (String procedure : List.of("tier", "compact")) {
            callAndCheckNewSnapshot(procedure);
            for (String query : RERUN_QUERIES) {
                if (!query.contains("random()")) {
                    // The rows have only moved, so a fresh cut gives the same order and the same sums too.
                    assertThat(otherGateway.queryRows(query))
                            .as(query)
                            .isEqualTo(List.copyOf(resultsByRerun.values()).get(RERUN_QUERIES.indexOf(query)));
                }
            }
        }
        insertMeasurements(2000, 12_000);
        callAndCheckNewSnapshot("tier");
        callAndCheckNewSnapshot("compact");
        otherGateway.execute("CALL sonmar.expire('t')");
        for (String cache : List.of("on", "off")) {
            otherGateway.execute("SET sonmar.cache = " + cache);
            for (Map.Entry<String, List<List<String>>> result : resultsByRerun.entrySet()) {
                assertThat(otherGateway.queryRows(result.getKey()))
                        .as(result.getKey())
                        .isEqualTo(result.getValue());
            }
        }
    }

    @Test
    void everyColumnTypeKeepsItsValuesInBothTiers() throws SQLException {
        Map<String, List<String>> valuesByType = new LinkedHashMap<>();
        valuesByType.put("boolean", List.of("t", "f", "t", "f"));
        valuesByType.put("smallint", List.of("-32768", "32767", "0", "-1"));
        valuesByType.put("integer", List.of("-2147483648", "2147483647", "0", "-1"));
        valuesByType.put("bigint", List.of("-9223372036854775808", "9223372036854775807", "0", "-1"));
        valuesByType.put("real", List.of("NaN", "-Infinity", "-0", "1.1754944e-38"));
        valuesByType.put("double precision", List.of("NaN", "Infinity", "-0", "1.7976931348623157e+308"));
        valuesByType.put("numeric(9,2)", List.of("-9999999.99", "9999999.99", "0.00", "0.10"));
        valuesByType.put("numeric(18,0)", List.of("-999999999999999999", "999999999999999999", "0", "-1"));
        valuesByType.put(
                "numeric(38,10)",
                List.of(
                        "-" + "9".repeat(28) + ".9999999999",
                        "9".repeat(28) + ".9999999999",
                        "0.0000000000",
                        "-0.0000000001"));
        valuesByType.put("text", List.of("", " ", "żółw 😀\n\"\\", "x".repeat(100_000)));
        valuesByType.put("varchar(3)", List.of("", "😀😀😀", "a ", "abc"));
        valuesByType.put("date", List.of("0001-01-01", "9999-12-31", "1969-12-31", "2024-02-29"));
        valuesByType.put(
                "timestamp",
                List.of(
                        "0001-01-01 00:00:00",
                        "9999-12-31 23:59:59.999999",
                        "1969-12-31 23:59:59.999999",
                        "1970-01-01 00:00:00"));
        valuesByType.put(
                "timestamptz",
                List.of(
                        "0001-01-01 00:00:00+00",
                        "9999-12-31 23:59:59.999999+00",
                        "1969-12-31 23:59:59.999999+00",
                        "2024-03-31 01:00:00+00"));
        valuesByType.put(
                "uuid",
                List.of(
                        "00000000-0000-0000-0000-000000000000",
                        "ffffffff-ffff-ffff-ffff-ffffffffffff",
                        "80000000-0000-0000-0000-000000000001",
                        "7fffffff-0000-0000-8000-000000000000"));
        valuesByType.put("bytea", List.of("\\x", "\\x00", "\\xff00ff", "\\x80"));
        valuesByType.put("jsonb", List.of("null", "{}", "{\"a\": [1, 2.50, \"é\"]}", "\"\""));
        List<String> types = List.copyOf(valuesByType.keySet());
        client.execute("SET TimeZone = 'UTC'");
        client.execute(IntStream.range(0, types.size())
                .mapToObj(column -> "c" + column + " " + types.get(column))
                .collect(Collectors.joining(
                        ", ",
                        "CREATE TABLE t (id integer, ",
                        ") WITH (buckets = 1, time_column = 'c" + types.indexOf("timestamptz") + "')")));
        List<List<String>> expectedRows = new ArrayList<>();
        for (String procedure : List.of("tier", "tier", "compact")) {
            for (int index = 0; index <= 4; index++) {
                List<String> row = new ArrayList<>(List.of("" + expectedRows.size()));
                for (List<String> values : valuesByType.values()) {
                    row.add(index < values.size() ? values.get(index) : null);
                }
                client.execute(row.stream()
                        .map(value -> value == null ? "NULL" : "'" + value + "'")
                        .collect(Collectors.joining(", ", "INSERT INTO t VALUES (", ")")));
                expectedRows.add(row);
            }
            assertThat(client.queryRows("SELECT * FROM t ORDER BY id")).isEqualTo(expectedRows);
            callAndCheckNewSnapshot(procedure);
            assertThat(client.queryRows("SELECT * FROM t ORDER BY id")).isEqualTo(expectedRows);
        }

        // File and row group statistics must not prune an extreme value.
        client.execute("CALL sonmar.tier('t')");
        for (int column = 0; column < types.size(); column++) {
            List<String> values = valuesByType.get(types.get(column));
            for (String value : values) {
                assertThat(client.queryValue("SELECT count(*) FROM t WHERE c%d = '%s'".formatted(column, value)))
                        .as("%s %.40s", types.get(column), value)
                        .isEqualTo("" + 3 * Collections.frequency(values, value));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a text, b text               | 'ab', 'c'               | 'a', 'bc'               | '', 'abc'
            a text, b integer            | 'żółw', 1               | 'żółw', -1              | 'żółw ', 1
            a varchar(300), b boolean    | repeat('x', 200), true  | repeat('x', 201), true  | repeat('x', 200), false
            a bigint, b smallint         | 1, 2                    | 2, 1                    | -9223372036854775807, 2
            a numeric(30,2), b date      | 1.5, '2024-01-01'       | -1.5, '2024-01-01'      | 1e27, '1969-12-31'
            a timestamptz, b bytea       | '2024-01-01 00:00Z', '' | '2024-01-01 00:00Z', 'a'| '1960-01-01 00:00Z', ''
            a uuid, b numeric(5,1)       | md5('a')::uuid, 1       | md5('b')::uuid, 1       | md5('c')::uuid, 1
            """)
    void compositeKeysAreReplacedAndDeletedInBothTiers(String keyColumns, String first, String second, String third)
            throws SQLException {
        client.execute("CREATE TABLE t (" + keyColumns + ", n integer, PRIMARY KEY (a, b))");
        client.execute("INSERT INTO t VALUES (%s, 1), (%s, 2), (%s, 3)".formatted(first, second, third));
        client.execute("CALL sonmar.tier('t')");
        client.execute("INSERT INTO t VALUES (%s, 4), (%s, 10)".formatted(first, first));
        assertThat(otherGateway.execute("UPDATE t SET n = n * 10 WHERE (a, b) = (" + second + ")"))
                .isEqualTo(1);
        assertThat(client.execute("DELETE FROM t WHERE (a, b) = (" + third + ")"))
                .isEqualTo(1);

        for (String procedure : List.of("expire", "tier", "compact")) {
            client.execute("CALL sonmar." + procedure + "('t')");
            assertThat(otherGateway.queryRows("SELECT n FROM t ORDER BY n"))
                    .as("after " + procedure)
                    .containsExactly(List.of("10"), List.of("20"));
            assertThat(otherGateway.queryValue("SELECT n FROM t WHERE (a, b) = (" + first + ")"))
                    .isEqualTo("10");
        }
    }

    @Test
    void offsetsAreDenseInEmptyLogOnlyAndArchiveOnlyBuckets() throws SQLException {
        client.execute("CREATE TABLE t (id bigint) WITH (buckets = 4096, bucket_key = 'id')");
        checkOffsets(0);
        client.execute("INSERT INTO t SELECT id % 1000 FROM generate_series(1, 3000) AS id");
        checkOffsets(3000);
        callAndCheckNewSnapshot("tier");
        client.execute("INSERT INTO t SELECT 500 + id % 1000 FROM generate_series(1, 2000) AS id");
        checkOffsets(5000);
        assertThat(
                        client.queryRows(
                                "SELECT DISTINCT archive_offset > 0, end_offset > archive_offset FROM sonmar.cut_offsets(sonmar.current_cut())"))
                .hasSize(4);
        callAndCheckNewSnapshot("tier");
        callAndCheckNewSnapshot("compact");
        checkOffsets(5000);
    }

    @Test
    void malformedAndImpossibleTokensAreRefused() throws Exception {
        client.execute("CREATE TABLE t (id bigint)");
        client.execute("INSERT INTO t SELECT * FROM generate_series(1, 100)");
        client.execute("CALL sonmar.tier('t')");
        String token = client.queryValue("SELECT sonmar.current_cut()");
        Cut cut = Cut.parseToken(token);
        int middle = token.length() / 2;
        List<String> tokens = List.of(
                "garbage",
                token.substring(0, middle),
                token.substring(0, middle) + (token.charAt(middle) == 'A' ? 'B' : 'A') + token.substring(middle + 1),
                new Cut(cut.catalogVersion() + 1000, cut.positions(), cut.timestampMicros()).toToken(),
                new Cut(cut.catalogVersion(), cut.positions().subList(0, 1), cut.timestampMicros()).toToken(),
                new Cut(
                                cut.catalogVersion(),
                                cut.positions().stream()
                                        .map(position -> position + 1000)
                                        .toList(),
                                cut.timestampMicros())
                        .toToken(),
                new Cut(
                                cut.catalogVersion(),
                                Collections.nCopies(cut.positions().size(), 0L),
                                cut.timestampMicros())
                        .toToken());
        for (String invalidToken : tokens) {
            otherGateway.assertFails("22023", addCutHint("SELECT count(*) FROM t", invalidToken));
            otherGateway.assertFails("22023", "SELECT * FROM sonmar.cut_offsets('" + invalidToken + "')");
            HttpResponse<String> response = cluster.sendPost(
                    "gateway-2",
                    "/v1/query",
                    "{\"sql\": \"SELECT count(*) FROM t\", \"cut\": \"" + invalidToken + "\"}");
            assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
        }
        assertThat(otherGateway.queryValue(addCutHint("SELECT count(*) FROM t", token)))
                .isEqualTo("100");
    }

    @Test
    void importIsVisibleOnceAndKeepsOlderCuts(@TempDir Path directory) throws Exception {
        client.execute("CREATE TABLE t (id bigint, amount bigint)");
        client.execute("INSERT INTO t VALUES (1000, 1)");
        String query = "SELECT count(*), count(_offset), sum(id) FROM t";
        List<List<String>> rowsBefore = client.queryRows(query);
        String token = client.queryValue("SHOW sonmar.last_cut");

        writeParquetFile(directory.resolve("a.parquet"), 1, 2, 3);
        assertThat(runImport(directory, 0)).contains("Imported 3 rows");
        assertThat(otherGateway.queryRows(query)).containsExactly(List.of("4", "1", "1006"));
        writeParquetFile(directory.resolve("b.parquet"), 3, 4);
        assertThat(runImport(directory, 0)).contains("Imported 2 rows", "skipped 1 files");
        callAndCheckNewSnapshot("tier");
        callAndCheckNewSnapshot("compact");
        assertThat(runImport(directory, 0)).contains("Imported 0 rows", "skipped 2 files");

        assertThat(otherGateway.queryRows(query)).containsExactly(List.of("6", "1", "1013"));
        assertThat(otherGateway.queryRows(addCutHint(query, token))).isEqualTo(rowsBefore);
    }

    @Test
    void keyedTableTakesImportsOnlyWithUniqueKeysAndBeforeItsFirstWrite(@TempDir Path directory) throws Exception {
        client.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount bigint)");
        writeParquetFile(directory.resolve("a.parquet"), 1, 2, 3);
        writeParquetFile(directory.resolve("b.parquet"), 3, 4);
        assertThat(runImport(directory, 1)).contains("(id)=(3)");
        assertThat(otherGateway.queryValue("SELECT count(*) FROM t")).isEqualTo("0");

        writeParquetFile(directory.resolve("b.parquet"), 4);
        runImport(directory, 0);
        assertThat(otherGateway.execute("UPDATE t SET amount = 7 WHERE id = 1")).isEqualTo(1);
        assertThat(otherGateway.execute("DELETE FROM t WHERE id = 2")).isEqualTo(1);
        assertThat(runImport(directory, 0)).contains("Imported 0 rows");
        writeParquetFile(directory.resolve("c.parquet"), 5);
        runImport(directory, 1);

        for (String procedure : List.of("expire", "tier", "compact")) {
            client.execute("CALL sonmar." + procedure + "('t')");
            assertThat(client.queryRows("SELECT id, amount FROM t ORDER BY id"))
                    .containsExactly(List.of("1", "7"), List.of("3", "3"), List.of("4", "4"));
        }
    }

    @Test
    void killingEveryNodeKeepsRowsDeletesCutsIdempotencyKeysAndPauses() throws Exception {
        client.execute("CREATE TABLE events (id bigint)");
        client.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount bigint)");
        client.execute("INSERT INTO t SELECT id, 0 FROM generate_series(1, 1000) AS id");
        callAndCheckNewSnapshot("tier");
        client.execute("DELETE FROM t WHERE id <= 100");
        String query = "SELECT *, _bucket, _offset FROM t";
        List<List<String>> oldRows = client.queryRows(query);
        String oldToken = client.queryValue("SHOW sonmar.last_cut");
        // A restarted worker first sees a snapshot whose deletion vectors include deletes after the old cut.
        client.execute("DELETE FROM t WHERE id <= 200");
        callAndCheckNewSnapshot("tier");
        client.execute("CALL sonmar.pause_tiering('t')");
        sendIdempotentWrites(client, "gateway-1");
        client.execute("CALL sonmar.tier('events')");
        List<List<String>> rows = client.queryRows(query);

        client.close();
        otherGateway.close();
        cluster.restartCluster();
        openClients();

        assertThat(otherGateway.queryRows(query)).isEqualTo(rows);
        assertThat(otherGateway.queryRows(addCutHint(query, oldToken)))
                .hasSize(900)
                .isEqualTo(oldRows);
        sendIdempotentWrites(otherGateway, "gateway-2");
        assertThat(client.queryRows("SELECT id FROM events ORDER BY id")).containsExactly(List.of("1"), List.of("2"));
        client.assertFails("55000", "CALL sonmar.tier('t')");
        client.execute("CALL sonmar.resume_tiering('t')");
        callAndCheckNewSnapshot("tier");
        callAndCheckNewSnapshot("compact");
        assertThat(client.queryRows("SELECT count(*), min(id), sum(amount) FROM t"))
                .containsExactly(List.of("800", "201", "500"));
    }

    private void sendIdempotentWrites(SqlClient sqlClient, String gateway) throws Exception {
        sqlClient.execute("SET sonmar.idempotency_key = 'increment'");
        assertThat(sqlClient.execute("UPDATE t SET amount = amount + 1 WHERE id > 500"))
                .isEqualTo(500);
        sqlClient.execute("SET sonmar.idempotency_key = 'insert'");
        assertThat(sqlClient.execute("INSERT INTO events VALUES (1)")).isEqualTo(1);
        sqlClient.execute("SET sonmar.idempotency_key = 'insert'");
        sqlClient.assertFails("22023", "INSERT INTO events VALUES (3)");
        assertThat(cluster.sendPost(gateway, "/v1/tables/events/events", "{\"id\": 2}", "Idempotency-Key", "post")
                        .statusCode())
                .isEqualTo(200);
    }

    /** Many rows share a time or have none, and the weights cancel, so that any other order changes a result. */
    private void insertMeasurements(int firstId, int lastId) throws SQLException {
        client.execute("""
                INSERT INTO t SELECT id, id %% 7, (id %% 2 * 2 - 1) * power(10::float8, id %% 23) / 3 + id,
                  CASE WHEN id %% 13 > 0 THEN timestamptz '2024-03-01 00:00Z' + id %% 40 * interval '2 hours' END
                FROM generate_series(%d, %d) AS id""".formatted(firstId, lastId));
    }

    private void callAndCheckNewSnapshot(String procedure) throws SQLException {
        String query =
                "SELECT DISTINCT snapshot_id FROM sonmar.cut_offsets(sonmar.current_cut()) WHERE table_name = 't'";
        String snapshotId = otherGateway.queryValue(query);
        client.execute("CALL sonmar." + procedure + "('t')");
        assertThat(otherGateway.queryValue(query))
                .as("the snapshot after " + procedure)
                .isNotEqualTo(snapshotId);
    }

    private void checkOffsets(int rowCount) throws SQLException {
        List<List<String>> offsets = otherGateway.queryRows("SELECT _bucket, _offset FROM t ORDER BY 1, 2");
        List<List<String>> ends = client.queryRows("SELECT bucket, end_offset FROM sonmar.cut_offsets('%s') ORDER BY 1"
                .formatted(otherGateway.queryValue("SHOW sonmar.last_cut")));
        assertThat(ends).hasSize(4096);
        assertThat(offsets)
                .hasSize(rowCount)
                .isEqualTo(ends.stream()
                        .flatMap(end -> LongStream.range(0, Long.parseLong(end.get(1)))
                                .mapToObj(offset -> List.of(end.get(0), "" + offset)))
                        .toList());
    }

    private static void writeParquetFile(Path path, long... ids) throws IOException {
        ParquetFileWriter writer = new ParquetFileWriter(
                List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "amount", DataType.BIGINT, false)));
        writer.writeRowGroup(Batch.of(LongVector.of(ids), LongVector.of(ids)));
        Files.write(path, writer.finishFile());
    }

    private static String runImport(Path directory, int expectedExitStatus) {
        return ImportRunner.runImport(cluster, expectedExitStatus, "--table=t", directory.toString());
    }
}
