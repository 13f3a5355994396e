package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.PostgresOracle;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Sessions, transactions and protocol modes, through pgjdbc on two gateways. Each test has tables of its own. */
class SessionTest {
    /** pgjdbc names a statement and asks for binary results from the fifth execution on. */
    private static final int EXECUTION_COUNT = 10;

    private static TestCluster cluster;
    private SqlClient first;
    private SqlClient second;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.GATEWAY, 2));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void openConnections() throws SQLException {
        first = new SqlClient(cluster.openConnection());
        second = new SqlClient(cluster.openConnection("gateway-2"));
    }

    @AfterEach
    void closeConnections() throws SQLException {
        first.close();
        second.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended", "extendedForPrepared"})
    void storesAndReturnsParametersInEveryQueryMode(String mode) throws SQLException {
        first.execute("CREATE TABLE " + mode + "_values (id bigint, a boolean, b integer, c real, d double precision,"
                + " e numeric(12,2), f numeric(38,5), g text, h date, i timestamptz, j uuid, k bytea)");
        List<Object> values = List.of(
                true,
                -7,
                1.5f,
                0.1,
                new BigDecimal("-12.30"),
                new BigDecimal("123456789012345678901234.00001"),
                "it's ü\\",
                LocalDate.of(2019, 12, 25),
                OffsetDateTime.parse("2024-02-29T23:59:59.123456Z"),
                new UUID(1, -2),
                new byte[] {0, -1});
        String url = cluster.getProcesses().getNode("gateway-2").getJdbcUrl();
        try (Connection connection =
                        DriverManager.getConnection(url + (url.contains("?") ? "&" : "?") + "preferQueryMode=" + mode);
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO " + mode + "_values VALUES (?" + ", ?".repeat(values.size()) + ")");
                PreparedStatement select =
                        connection.prepareStatement("SELECT * FROM " + mode + "_values WHERE id = ?")) {
            for (long id = 0; id < EXECUTION_COUNT; id++) {
                insert.setLong(1, id);
                for (int i = 0; i < values.size(); i++) {
                    insert.setObject(i + 2, values.get(i));
                }
                assertThat(insert.executeUpdate()).isOne();
                select.setLong(1, id);
                ResultSet row = select.executeQuery();
                assertThat(row.next()).isTrue();
                for (int i = 0; i < values.size(); i++) {
                    assertThat(row.getObject(i + 2, values.get(i).getClass())).isEqualTo(values.get(i));
                }
            }
        }
    }

    @Test
    void seesRecreatedTableAtOnceOnOtherGateway() throws SQLException {
        try (PreparedStatement select = second.connection().prepareStatement("SELECT * FROM recreated")) {
            for (int i = 0; i < EXECUTION_COUNT; i++) {
                first.execute("DROP TABLE IF EXISTS recreated; CREATE TABLE recreated (column_" + i / 7 + " integer)");
                second.execute("INSERT INTO recreated VALUES (" + i + ")");
                ResultSet rows = select.executeQuery();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt("column_" + i / 7)).isEqualTo(i);
                assertThat(rows.next()).isFalse();
            }
        }
        first.execute("CREATE TABLE IF NOT EXISTS recreated (id integer)");
        first.assertFails("42P07", "CREATE TABLE recreated (id integer)");
        first.assertFails("42P01", "DROP TABLE recreated, missing");
        assertThat(second.queryValue("SELECT count(*) FROM recreated")).isEqualTo("1");
    }

    @Test
    void rereadsCutWithItsSchemaOnOtherGateway() throws SQLException {
        first.execute("CREATE TABLE rerun (id integer); INSERT INTO rerun VALUES (1)");
        String query = "count(*), now(), sonmar.current_cut() FROM rerun";
        List<List<String>> expectedRows = TestCluster.queryRows(first.connection(), "SELECT " + query);
        String token = first.queryValue("SHOW sonmar.last_cut");
        assertThat(expectedRows.getFirst()).endsWith(token);
        first.execute("INSERT INTO rerun VALUES (2); DROP TABLE rerun");

        assertThat(TestCluster.queryRows(second.connection(), "SELECT /*+ cut('" + token + "') */ " + query))
                .isEqualTo(expectedRows);
        second.execute("SET sonmar.cut = '" + token + "'");
        assertThat(TestCluster.queryRows(second.connection(), "SELECT " + query))
                .isEqualTo(expectedRows);
        second.execute("RESET sonmar.cut");
        second.assertFails("42P01", "SELECT " + query);
    }

    @Test
    void appliesIdempotencyKeyToNextWriteOnly() throws SQLException {
        first.execute("CREATE TABLE retried (id integer)");
        for (SqlClient client : List.of(first, second)) {
            client.execute("SET sonmar.idempotency_key = 'load-17'");
            assertThat(client.execute("INSERT INTO retried VALUES (1), (2)")).isEqualTo(2);
        }
        second.execute("INSERT INTO retried VALUES (1), (2)");
        second.assertFails("22023", "SET sonmar.idempotency_key = 'load-17'; INSERT INTO retried VALUES (3)");
        assertThat(first.queryValue("SELECT count(*) FROM retried")).isEqualTo("4");
    }

    @Test
    void preparedParametersIgnoreTypeModifiers() throws SQLException {
        first.execute("PREPARE echo (varchar(3), numeric(5, 1), numeric(5, 1)[]) AS SELECT $1, $2, $3");
        assertThat(first.queryRows("EXECUTE echo ('abcdef', 1.26, '{1.26}')"))
                .containsExactly(List.of("abcdef", "1.26", "{1.26}"));
    }

    @Test
    void rollbackToSavepointClosesOnlyLaterCursors() throws SQLException {
        first.execute("BEGIN; DECLARE earlier CURSOR FOR SELECT 1; SAVEPOINT s; DECLARE later CURSOR FOR SELECT 2");
        first.execute("ROLLBACK TO s; DECLARE later CURSOR FOR SELECT 3");
        assertThat(first.queryValue("FETCH earlier")).isEqualTo("1");
        assertThat(first.queryValue("FETCH later")).isEqualTo("3");
    }

    @Test
    void refusesSubqueriesOfWritesWhileACutIsSet() throws SQLException {
        first.execute("CREATE TABLE rates (id integer PRIMARY KEY, rate integer); INSERT INTO rates VALUES (1, 10)");
        first.execute("SET sonmar.cut = '" + first.queryValue("SELECT sonmar.current_cut()") + "'");
        assertThat(first.execute("UPDATE rates SET rate = 0")).isOne();
        first.assertFails("0A000", "UPDATE rates SET rate = (SELECT max(rate) FROM rates)");
        first.assertFails("0A000", "DELETE FROM rates WHERE id NOT IN (SELECT id FROM rates)");
    }

    @Test
    void buffersWritesUntilCommit() throws SQLException {
        first.execute("CREATE TABLE buffered (id integer PRIMARY KEY, amount integer)");
        first.execute("BEGIN; INSERT INTO buffered VALUES (1, 1); ROLLBACK");
        first.execute("BEGIN; INSERT INTO buffered VALUES (2, 2)");
        assertThat(first.execute("UPDATE buffered SET amount = amount + 1")).isOne();
        assertThat(second.queryValue("SELECT count(*) FROM buffered")).isEqualTo("0");
        first.execute("COMMIT");
        assertThat(second.queryValue("SELECT amount FROM buffered")).isEqualTo("3");
    }

    @Test
    void discardsFailedTransaction() throws SQLException {
        first.execute("CREATE TABLE failed (id integer)");
        first.execute("BEGIN; SET sonmar.cache = off; INSERT INTO failed VALUES (1)");
        first.assertFails("22012", "SELECT id / 0 FROM failed");
        first.assertFails("25P02", "SELECT 1");
        first.execute("COMMIT");
        assertThat(first.queryValue("SELECT count(*) FROM failed")).isEqualTo("0");
        assertThat(first.queryValue("SHOW sonmar.cache")).isEqualTo("on");
    }

    @Test
    void refusesChangesThatTransactionCannotHonor() throws SQLException {
        first.execute("CREATE TABLE guarded (id integer PRIMARY KEY)");
        first.assertFails("25006", "BEGIN READ ONLY; INSERT INTO guarded VALUES (1)");
        first.assertFails("25001", "ROLLBACK; BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    }

    @Test
    void holdsOneCutInRepeatableReadOnly() throws SQLException {
        first.execute("CREATE TABLE isolated (id integer)");
        first.connection().setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        first.execute("BEGIN; SELECT 1");
        second.execute("INSERT INTO isolated VALUES (1)");
        assertThat(first.queryValue("SELECT count(*) FROM isolated")).isEqualTo("0");
        first.execute("COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1");
        second.execute("INSERT INTO isolated VALUES (2)");
        assertThat(first.queryValue("SELECT count(*) FROM isolated")).isEqualTo("2");
    }

    @Test
    void keepsCutOfOpenCursor() throws SQLException {
        first.execute(
                "CREATE TABLE fetched (id integer PRIMARY KEY); INSERT INTO fetched SELECT * FROM generate_series(1, 20000)");
        first.connection().setAutoCommit(false);
        try (Statement statement = first.connection().createStatement()) {
            statement.setFetchSize(500);
            ResultSet rows = statement.executeQuery("SELECT id FROM fetched");
            assertThat(second.execute("DELETE FROM fetched")).isEqualTo(20_000);
            int rowCount = 0;
            while (rows.next()) {
                rowCount++;
            }
            assertThat(rowCount).isEqualTo(20_000);
        }
    }

    @Test
    void writesNothingOfGroupWithBadRow() throws SQLException {
        first.execute("CREATE TABLE batched (id integer NOT NULL)");
        first.assertFails("23502", "INSERT INTO batched VALUES (1); INSERT INTO batched VALUES (NULL)");
        try (PreparedStatement insert = first.connection().prepareStatement("INSERT INTO batched VALUES (100 / ?)")) {
            for (int divisor : new int[] {1, 2, 0}) {
                insert.setInt(1, divisor);
                insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch)
                    .isInstanceOf(BatchUpdateException.class)
                    .hasMessageContaining("division by zero");
            for (int i = 0; i < 1000; i++) {
                insert.setInt(1, 100);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(1000).containsOnly(1);
        }
        first.execute("INSERT INTO batched VALUES (1); INSERT INTO batched SELECT * FROM batched");
        assertThat(second.queryValue("SELECT sum(id) FROM batched")).isEqualTo("2002");
    }

    @Test
    void copiesSpecialCharactersInAndOut() throws Exception {
        first.execute("CREATE TABLE copied (id integer, note text)");
        CopyManager copy = first.connection().unwrap(PGConnection.class).getCopyAPI();
        String csv = "id,note\n1,\n2,\"\"\n3,\"a,\"\"b\"\"\n\t\\\"\n";
        assertThat(copy.copyIn("COPY copied FROM STDIN (FORMAT csv, HEADER)", new StringReader(csv)))
                .isEqualTo(3);
        assertThatThrownBy(() -> copy.copyIn("COPY copied FROM STDIN", new StringReader("4\tgood\nfive\tbad\n")))
                .hasMessageContaining("five");

        StringWriter output = new StringWriter();
        copy.copyOut("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT (FORMAT csv, HEADER)", output);
        copy.copyOut("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT", output);
        assertThat(output).hasToString(csv + "1\t\\N\n2\t\n3\ta,\"b\"\\n\\t\\\\\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void copiesEveryTypeInAndOutAsPostgresDoes(String format) throws Exception {
        String table = "copied_" + format;
        String create =
                "CREATE TABLE " + table + " (id integer, a boolean, b smallint, c bigint, d real, e double precision,"
                        + " f numeric(12,2), g numeric(38,5), h text, i varchar(5), j date, k timestamp, l timestamptz, m uuid, n bytea, o jsonb)";
        String export = "COPY (SELECT * FROM " + table + " ORDER BY id) TO STDOUT (FORMAT " + format + ")";
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (PostgresOracle oracle = PostgresOracle.start();
                SqlClient postgres = new SqlClient(oracle.connect())) {
            postgres.execute("SET TIME ZONE 'UTC'; " + create);
            postgres.execute("INSERT INTO " + table + """
            \sSELECT n, n % 2 = 0, n, n * 92233720368547, n / 7.0, n / 3e9, n * 100.25, n * 1e25 + 0.5,
              repeat(E'é,"\\t\\n\\\\', abs(n)::integer), '', date '2000-01-01' + n::integer,
              timestamp '2000-01-01' + n * interval '1 day 0.001 s', timestamptz '1970-01-01Z' + n * interval '999 h 0.000007 s',
              md5(n::text)::uuid, decode(md5(n::text), 'hex'), jsonb_build_object('n', n)
            FROM generate_series(-500::bigint, 500) n""");
            postgres.execute("INSERT INTO " + table + " (id) VALUES (1000)");
            postgres.connection().unwrap(PGConnection.class).getCopyAPI().copyOut(export, expected);
        }
        first.execute("SET TIME ZONE 'UTC'; " + create);
        CopyManager copy = first.connection().unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream actual = new ByteArrayOutputStream();

        assertThat(copy.copyIn(
                        "COPY " + table + " FROM STDIN (FORMAT " + format + ")",
                        new ByteArrayInputStream(expected.toByteArray())))
                .isEqualTo(1002);
        copy.copyOut(export, actual);
        assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray()))
                .isEqualTo(-1);
    }

    @Test
    void appliesSettings() throws SQLException {
        first.execute("SET TIME ZONE 'Asia/Tokyo'; SET statement_timeout = 120000");
        assertThat(first.queryValue("SELECT timestamptz '2024-01-01 00:00Z'")).isEqualTo("2024-01-01 09:00:00+09");
        assertThat(first.connection().unwrap(PGConnection.class).getParameterStatus("TimeZone"))
                .isEqualTo("Asia/Tokyo");
        assertThat(first.queryValue("SELECT current_setting('statement_timeout')"))
                .isEqualTo("2min");
        first.execute("BEGIN; SET LOCAL statement_timeout = '0.2s'");
        first.assertFails("57014", "SELECT count(*) FROM generate_series(1, 1000000000000)");
        first.execute("ROLLBACK; RESET ALL");
        assertThat(first.queryValue("SHOW statement_timeout")).isEqualTo("0");
    }

    @Test
    void tiersTableUnlessPaused() throws SQLException {
        first.execute(
                "CREATE TABLE tiered (id integer); INSERT INTO tiered VALUES (1), (2); CALL sonmar.pause_tiering('tiered')");
        second.assertFails("55000", "CALL sonmar.tier('tiered')");
        second.execute("CALL sonmar.resume_tiering('tiered'); CALL sonmar.tier('tiered')");
        String token = first.queryValue("SELECT sonmar.current_cut()");
        assertThat(first.queryValue("SELECT sum(archive_offset) FROM sonmar.cut_offsets('" + token
                        + "') WHERE table_name = 'tiered'"))
                .isEqualTo("2");
        first.execute("CALL sonmar.compact('public.tiered'); CALL sonmar.expire('tiered')");
        assertThat(second.queryValue("SELECT sum(id) FROM tiered")).isEqualTo("3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            42601 | SELEC 1
            42704 | SET sonmar.typo = 1
            42704 | SHOW typo
            55P02 | SET sonmar.last_cut = 'x'
            55P02 | SET sonmar.metadata_address = 'x'
            22023 | SET sonmar.cut = 'not a token'
            22023 | SELECT /*+ cut('not a token') */ 1
            22023 | SET sonmar.cache = 'perhaps'
            22023 | SET statement_timeout = '1 week'
            22023 | SET TIME ZONE 'Nowhere/Town'
            0A000 | SET DateStyle = 'German'
            0A000 | SET client_encoding = 'LATIN1'
            0A000 | BEGIN ISOLATION LEVEL SERIALIZABLE
            42704 | CALL sonmar.drop_cut('name')
            42883 | CALL sonmar.typo('name')
            42883 | CALL sonmar.tier(1)
            42P01 | CALL sonmar.tier('missing')
            """)
    void refusesBadStatementAndStaysUsable(String expectedState, String sql) throws SQLException {
        first.assertFails(expectedState, sql);
        assertThat(first.queryValue("SELECT 1")).isEqualTo("1");
    }
}
