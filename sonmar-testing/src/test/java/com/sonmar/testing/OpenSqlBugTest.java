package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sonmar.metadata.Role;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues that plain SQL shows. Only the last assertion of a test may fail. */
class OpenSqlBugTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    @ExpectedToFail(value = "a statement is planned before its key is looked up", withExceptions = SQLException.class)
    void retryAfterRenameColumnReportsItsRowCount() throws SQLException {
        String write = "SET sonmar.idempotency_key = 'order'; INSERT INTO orders (amount) VALUES (1)";
        cluster.execute("CREATE TABLE orders (amount int)", write, "ALTER TABLE orders RENAME amount TO total", write);
        assertThat(cluster.queryRows("TABLE orders")).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "a write with a key that reads an earlier one's table commits that first",
            withExceptions = AssertionError.class)
    void failedMessageKeepsNoWriteThatAWriteWithAKeyRead() throws SQLException {
        cluster.execute(
                "CREATE TABLE stock (id int PRIMARY KEY, n int)",
                "CREATE TABLE shares (n int)",
                "INSERT INTO stock VALUES (1, 1)");
        catchThrowableOfType(
                SQLException.class,
                () -> cluster.execute(
                        "UPDATE stock SET n = 0; SET sonmar.idempotency_key = 'shares'; INSERT INTO shares SELECT 1 / n FROM stock"));
        assertThat(cluster.queryRows("SELECT n FROM stock")).containsExactly(List.of("1"));
    }

    @Test
    @ExpectedToFail(value = "operands are compared by their tokens", withExceptions = AssertionError.class)
    void cutHintDoesNotCoverAnEquivalentUnionOperand() throws SQLException {
        cluster.execute("CREATE TABLE visits (id int)", "CALL sonmar.save_cut('earlier', sonmar.current_cut())");
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.assertFails(
                    "0A000",
                    "SELECT /*+ cut('earlier') */ count(*) FROM visits UNION ALL SELECT count(*) FROM (SELECT * FROM visits) v");
        }
    }

    @Test
    @ExpectedToFail(
            value = "the whole row has the columns of the outer view's creation",
            withExceptions = AssertionError.class)
    void wholeRowOfAViewHasItsAddedColumn() throws SQLException {
        cluster.execute(
                "CREATE VIEW base AS SELECT 1 AS a",
                "CREATE VIEW documents AS SELECT to_json(base)::text FROM base",
                "CREATE OR REPLACE VIEW base AS SELECT 1 AS a, 2 AS b");
        assertThat(cluster.queryRows("TABLE documents")).containsExactly(List.of("{\"a\":1,\"b\":2}"));
    }

    @Test
    @ExpectedToFail(
            value = "the definition is the view's text, without its zone",
            withExceptions = AssertionError.class)
    void viewDefinitionGivesItsViewsInstant() throws SQLException {
        cluster.execute(
                "SET TimeZone = 'Pacific/Chatham'", "CREATE VIEW start AS SELECT timestamptz '2024-01-01' AS t");
        String definition =
                cluster.queryRows("SELECT pg_get_viewdef('start')").getFirst().getFirst();
        assertThat(cluster.queryRows(definition)).isEqualTo(cluster.queryRows("TABLE start"));
    }

    @Test
    @ExpectedToFail(value = "the result has too few digits", withExceptions = SQLException.class)
    void hourOfAFarDateIsComputed() throws SQLException {
        cluster.execute("CREATE TABLE events (t timestamptz)", "INSERT INTO events VALUES ('56971-01-01 00:00+00')");
        assertThat(cluster.queryRows("SELECT floor(extract(epoch FROM t) / 3600) * 3600 FROM events"))
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "the exact sums have no NaN", withExceptions = SQLException.class)
    void correlationWithNanIsNan() throws SQLException {
        assertThat(cluster.queryRows("SELECT corr(x, y) FROM (VALUES (1::float8, 1::float8), ('NaN', 2)) t (x, y)"))
                .containsExactly(List.of("NaN"));
    }
}
