package com.sonmar.testing.gateway;

import static com.sonmar.testing.gateway.WireClient.createMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes of one message or pipeline without BEGIN commit together. */
class WriteGroupTest {
    private static final String DELETE = "DELETE FROM prices WHERE id = 2";
    private static final short NONE = 0;

    private static TestCluster cluster;

    private WireClient client;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1));
        cluster.execute(
                "CREATE TABLE prices (id int PRIMARY KEY, price int NOT NULL)",
                "CREATE TABLE new_prices AS SELECT 1 AS id, NULL::int AS price");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connectClient() throws SQLException, IOException {
        cluster.execute("DELETE FROM prices", "INSERT INTO prices VALUES (1, 10), (2, 20)");
        client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
        client.sendBytes(WireClient.STARTUP);
        client.readUntil('Z');
        client.sendBytes(createMessage('Q', "PREPARE add(int) AS INSERT INTO prices VALUES (3, $1)"));
        client.readUntil('Z');
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO prices SELECT * FROM new_prices",
                "UPDATE prices SET price = n.price FROM new_prices n WHERE n.id = prices.id",
                "EXECUTE add(NULL)",
                "SET sonmar.idempotency_key = 'copy'; INSERT INTO prices SELECT 5, nullif(count(*), 1) FROM prices",
                "SET sonmar.idempotency_key = 'update'; UPDATE prices SET price = nullif(price, 10)",
                "SET sonmar.idempotency_key = 'valid'; UPDATE prices SET price = 0; INSERT INTO prices VALUES (6, NULL)",
                "INSERT INTO prices SELECT 5, nullif(count(*), 1) FROM prices",
                "INSERT INTO prices SELECT 5, sum(price) FROM prices; INSERT INTO prices SELECT 6, nullif(sum(price), 20) FROM prices",
                "INSERT INTO prices SELECT 5, 0 FROM prices; SET TimeZone = 'UTC'; INSERT INTO prices VALUES (6, NULL)",
                "INSERT INTO prices VALUES (5, 0); UPDATE prices SET price = (SELECT nullif(max(id), 5) FROM prices)",
                "INSERT INTO new_prices VALUES (2, 7); INSERT INTO prices SELECT 5, nullif(sum(id), 3) FROM new_prices",
                "INSERT INTO prices SELECT 5, 1 FROM prices; INSERT INTO prices SELECT 6, max(price) FROM prices; INSERT INTO prices SELECT 7, nullif(count(*), 3) FROM prices",
                "INSERT INTO prices VALUES (5, 0); INSERT INTO prices SELECT 6, nullif(count(_offset + _bucket), 2) FROM prices",
                "INSERT INTO prices SELECT 10 + n % 200000, n FROM generate_series(1, 300000) n; INSERT INTO prices SELECT 5, nullif(count(*), 200001) FROM prices"
            })
    void failedWriteDiscardsTheEarlierOnes(String write) throws Exception {
        client.sendBytes(createMessage('Q', DELETE + ";" + write));
        assertOutcome(false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SAVEPOINT s", "RELEASE s", "ROLLBACK TO s", "CLOSE missing", "EXECUTE missing"})
    void failedSessionCommandDiscardsTheGroup(String command) throws SQLException {
        assertThatThrownBy(() -> cluster.execute(DELETE + ";" + command)).isInstanceOf(SQLException.class);
        assertThat(cluster.queryRows("TABLE prices")).hasSize(2);
    }

    @Test
    void writeThatReadsTheGroupsRowsSeesThem() throws Exception {
        client.sendBytes(createMessage('Q', DELETE + "; INSERT INTO prices SELECT 2 + count(*), 0 FROM prices"));
        assertOutcome(true);
    }

    @Test
    void retriedWritesWithKeysThatReadEachOtherAreAppliedOnce() throws Exception {
        for (int attempt = 0; attempt < 2; attempt++) {
            client.sendBytes(createMessage('Q', """
                    SET sonmar.idempotency_key = 'first'; UPDATE prices SET price = price + 1;
                    SET sonmar.idempotency_key = 'second'; UPDATE prices SET price = nullif(price, 12) + 1;
                    SET sonmar.idempotency_key = 'third'; INSERT INTO prices SELECT 3, sum(price) FROM prices;
                    SET sonmar.idempotency_key = 'fourth'; DELETE FROM prices WHERE id = 2"""));
            for (String expectedTag : List.of("UPDATE 2", "UPDATE 2", "INSERT 0 1", "DELETE 1")) {
                assertThat(readText('C')).startsWith("SET");
                assertThat(readText('C')).startsWith(expectedTag);
            }
            assertOutcome(true);
            assertThat(cluster.queryRows("SELECT price FROM prices ORDER BY id"))
                    .containsExactly(List.of("12"), List.of("34"));
        }
    }

    @Test
    void writesThatReadEachOtherAreAppliedOnceWithTheirRowCounts() throws Exception {
        client.sendBytes(createMessage('Q', """
                UPDATE prices SET price = price + 1;
                INSERT INTO prices SELECT id + 2, price FROM prices;
                UPDATE prices SET price = price + (SELECT count(*) FROM prices);
                DELETE FROM prices WHERE id IN (SELECT id FROM prices WHERE price > 20)"""));
        for (String expectedTag : List.of("UPDATE 2", "INSERT 0 2", "UPDATE 4", "DELETE 2")) {
            assertThat(readText('C')).startsWith(expectedTag);
        }
        assertOutcome(true);
        assertThat(cluster.queryRows("SELECT DISTINCT price FROM prices")).containsExactly(List.of("15"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyCommitsWithTheEarlierWrites(boolean isValid) throws Exception {
        client.sendBytes(createMessage('Q', DELETE + "; COPY prices FROM STDIN (FORMAT csv)"));
        assertThat(readText('C')).startsWith("DELETE 1");
        client.readUntil('G');
        client.sendBytes(Bytes.concat(
                createMessage('d', (Object) (isValid ? "3,30\n" : "3,\n").getBytes(UTF_8)), createMessage('c')));
        assertOutcome(isValid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyCommitsWithAnEarlierWriteThatReadsTheGroupsRows(boolean isValid) throws Exception {
        client.sendBytes(createMessage('Q', DELETE + """
                ; UPDATE prices SET price = (SELECT count(*) FROM prices);
                COPY prices FROM STDIN (FORMAT csv);
                DELETE FROM prices WHERE id > (SELECT count(*) - 49999 FROM prices)"""));
        assertThat(readText('C')).startsWith("DELETE 1");
        assertThat(readText('C')).startsWith("UPDATE 1");
        client.readUntil('G');
        String rows = IntStream.range(3, 50_003).mapToObj(id -> id + ",1\n").collect(Collectors.joining());
        client.sendBytes(Bytes.concat(
                createMessage('d', (Object) (rows + (isValid ? "50003,1\n" : "50003,\n")).getBytes(UTF_8)),
                createMessage('c')));
        assertOutcome(isValid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyWritesCommitWithAnEarlierOneThatReadsTheGroupsRows(boolean isValid) throws Exception {
        client.sendBytes(createMessage(
                'Q',
                DELETE + "; INSERT INTO prices SELECT 3, count(*) FROM prices;"
                        + "INSERT INTO prices VALUES (3, 1);".repeat(11_000)
                        + "INSERT INTO prices VALUES (3, %s)".formatted(isValid ? "30" : "NULL")));
        assertOutcome(isValid);
    }

    @Test
    void failedMessageKeepsNoWriteWhoseOffsetsItRead() throws Exception {
        client.sendBytes(createMessage(
                'Q', "UPDATE prices SET price = 0; INSERT INTO new_prices SELECT _offset / price FROM prices"));
        assertThat(readText('E')).contains("22012");
        assertThat(cluster.queryRows("SELECT sum(price) FROM prices")).containsExactly(List.of("30"));
    }

    @Test
    void writeReadsTheOffsetsOfTheGroupsRows() throws Exception {
        cluster.execute("CREATE TABLE visits (id int) WITH (buckets = 1)", "INSERT INTO visits VALUES (1)");
        client.sendBytes(createMessage('Q', DELETE + """
                ; INSERT INTO visits VALUES (2), (3);
                INSERT INTO prices SELECT sum(_offset), 1 / (count(DISTINCT _offset) - 2) FROM visits"""));
        assertOutcome(true);
    }

    @Test
    void argumentOfExecuteReadsTheGroupsRows() throws Exception {
        client.sendBytes(createMessage('Q', DELETE + "; EXECUTE add((SELECT nullif(count(*), 1) FROM prices))"));
        assertOutcome(false);
    }

    /** The first attempt is a pipeline whose Sync is late, so it has evaluated all its writes when the second one commits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overtakenAttemptDeletesNoLoadedRow(boolean hasEarlierWrites) throws Exception {
        String reader = "INSERT INTO new_prices SELECT id, price FROM prices WHERE price < 0";
        String name = "attempt-" + hasEarlierWrites;
        List<String> statements = new ArrayList<>(List.of(
                "DELETE FROM prices",
                reader,
                "SET sonmar.idempotency_key = '%s'".formatted(name),
                "INSERT INTO prices VALUES (1, 11), (3, 33)",
                "SET application_name = '%s'".formatted(name)));
        if (hasEarlierWrites) {
            statements.addAll(0, List.of("UPDATE prices SET price = 0 WHERE id = 9", reader));
        }
        // The time zone is a part of what a retry must repeat, and JDBC sets that of the JVM.
        statements.addFirst("SET TimeZone = 'UTC'");
        for (String statement : statements) {
            client.sendBytes(createExecution(statement));
        }
        await().until(() -> !cluster.queryRows(
                        "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SET application_name%" + name + "%'")
                .isEmpty());
        cluster.execute(String.join(";", statements));
        client.sendBytes(createMessage('S'));
        assertThat(readText('N')).contains(name);
        assertOutcome(true);
        cluster.execute(String.join(";", statements));
        assertThat(cluster.queryRows("SELECT sum(price) FROM prices")).containsExactly(List.of("44"));
    }

    /** The row descriptions between the two writes exceed the output that a connection holds back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelineWithMuchOutputCommitsAsOne(boolean isValid) throws Exception {
        String wideQuery = "SELECT " + String.join(",", Collections.nCopies(1000, "1 AS " + "c".repeat(60)));
        client.sendBytes(Bytes.concat(
                createMessage('P', "wide", wideQuery, NONE),
                createExecution(DELETE),
                Bytes.concat(
                        Collections.nCopies(60, createMessage('D', "Swide")).toArray(byte[][]::new)),
                createExecution("INSERT INTO prices VALUES (3, %s)".formatted(isValid ? "30" : "NULL")),
                createMessage('S')));
        assertOutcome(isValid);
    }

    private static byte[] createExecution(String sql) {
        return Bytes.concat(
                createMessage('P', "", sql, NONE),
                createMessage('B', "", "", NONE, NONE, NONE),
                createMessage('E', "", 0));
    }

    private String readText(char type) throws IOException {
        return new String(client.readUntil(type), UTF_8);
    }

    @Test
    void returningClauseWithoutABinaryFormatWritesNothing() throws Exception {
        short one = 1;
        client.sendBytes(Bytes.concat(
                createMessage('P', "", DELETE + " RETURNING pg_typeof(price)", NONE),
                createMessage('B', "", "", NONE, NONE, one, one),
                createMessage('E', "", 0),
                createMessage('S')));

        assertThat(readText('E')).contains("0A000");
        client.readUntil('Z');
        assertThat(cluster.queryRows("TABLE prices")).hasSize(2);
    }

    @Test
    void skippedCreateTableAsCompletesForARoleThatCannotWriteTheTable() throws Exception {
        cluster.execute(
                "CREATE ROLE loader", "GRANT CREATE ON SCHEMA public TO loader", "GRANT ALL ON prices TO loader");
        String skipped = "CREATE TABLE IF NOT EXISTS new_prices AS SELECT 1 AS id";
        client.sendBytes(createMessage('Q', "SET ROLE loader"));
        client.readUntil('Z');

        client.sendBytes(createMessage('Q', "SET sonmar.idempotency_key = 'unrecorded'; " + skipped));
        assertThat(readText('E')).contains("55000", "unrecorded");
        client.readUntil('Z');
        client.sendBytes(createMessage('Q', DELETE + "; " + skipped));

        assertThat(List.of(readText('C'), readText('C'))).containsExactly("DELETE 1\0", "CREATE TABLE AS\0");
        client.readUntil('Z');
        assertThat(cluster.queryRows("TABLE prices")).hasSize(1);
    }

    @Test
    void createTableAsWithNoDataReportsNoRowCount() throws Exception {
        client.sendBytes(createMessage('Q', "CREATE TEMP TABLE no_prices AS TABLE prices WITH NO DATA"));

        assertThat(readText('C')).isEqualTo("CREATE TABLE AS\0");
        client.readUntil('Z');
    }

    private void assertOutcome(boolean isCommitted) throws IOException, SQLException {
        if (!isCommitted) {
            assertThat(readText('E')).contains("23502");
        }
        client.readUntil('Z');
        assertThat(cluster.queryRows("SELECT id FROM prices ORDER BY id"))
                .containsExactly(List.of("1"), List.of(isCommitted ? "3" : "2"));
    }
}
