package com.sonmar.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** A hint is honored where it stands, or refused. Each table has one row at the cut "old", which {@code @} selects, and two now. */
class CutHintTest {
    private static TestCluster cluster;
    private static SqlClient client;

    @BeforeAll
    static void loadTables() throws SQLException {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1));
        cluster.execute(
                "CREATE TABLE e AS SELECT 1 AS id",
                "CREATE TABLE f AS SELECT 1 AS id",
                "CREATE VIEW v AS SELECT id, now() FROM e",
                "CALL sonmar.save_cut('old', sonmar.current_cut())",
                "INSERT INTO e VALUES (2)",
                "INSERT INTO f VALUES (2)");
        client = new SqlClient(cluster.openConnection());
        client.execute("PREPARE live AS SELECT count(*) FROM e");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @ count(*) FROM e",
                "SELECT DISTINCT @ id FROM e",
                "SELECT count(*) FROM e @",
                "(SELECT @ count(*) FROM v) ORDER BY 1",
                "SELECT @ (SELECT count(*) FROM e) * (SELECT count(*) FROM f)",
                "SELECT (SELECT @ count(*) FROM e) * (SELECT @ count(*) FROM f)",
                "SELECT count(*) FROM (SELECT @ * FROM v) AS virtual_table WHERE date '2024-01-01' + id > '2000-01-01' LIMIT 9",
                "SELECT * FROM (@ SELECT id FROM e INTERSECT SELECT id FROM f) AS virtual_table",
                "WITH w AS (SELECT * FROM e) SELECT @ count(*) FROM w",
                "WITH w AS (SELECT @ * FROM e) SELECT count(*) FROM w",
                "WITH w AS (SELECT * FROM e) SELECT @ id FROM w INTERSECT SELECT @ id FROM f",
                "@ SELECT id FROM e UNION SELECT id FROM e",
                "@ (SELECT id FROM e) INTERSECT (SELECT id FROM f)",
                "SELECT @ id FROM e UNION SELECT id FROM f UNION SELECT id FROM e WHERE id > 0",
                "SELECT @ a.id FROM e a, e b WHERE a.id > 0 UNION SELECT a.id FROM e a, e b WHERE a.id > 0 AND b.id > 0",
                "SELECT @ e.id FROM e, f WHERE e.id > 0 UNION SELECT e.id FROM e, f WHERE f.id > 0",
                "SELECT @ a.id FROM e a JOIN e b ON a.id <= b.id WHERE a.id > 0 UNION SELECT a.id FROM e a JOIN e b ON a.id <= b.id WHERE b.id > 0",
                "SELECT @ id FROM e WHERE NOT (id = 0 AND id > 0) UNION SELECT id FROM e WHERE NOT id = 0 AND id > 0",
                "SELECT @ e.id FROM e LEFT JOIN f ON e.id = f.id UNION SELECT e.id FROM f LEFT JOIN e ON e.id = f.id",
                "SELECT @ (SELECT count(*) FROM e) UNION SELECT (SELECT count(*) FROM f)",
                "WITH a AS (SELECT min(id) FROM e), b AS (SELECT max(id) FROM e) SELECT @ * FROM a UNION TABLE b",
                "SELECT @ id FROM e WHERE id >= 0 UNION SELECT id FROM e WHERE id >= 1 UNION SELECT id FROM e WHERE id <> 0",
                "SELECT @ id FROM v WHERE now > date_trunc('day', now()) UNION SELECT id FROM v WHERE now > date_trunc('month', now())",
                "SELECT @ 1 FROM generate_series(1, 2) UNION SELECT 1 FROM generate_series(1, 2)",
                "SELECT @ id FROM e UNION SELECT id FROM f UNION SELECT @ id FROM e",
                "/*+++ a banner +++*/ SELECT /*+ CUT ( 'old' ) */ count(*) FROM e"
            })
    void readsCutOfHint(String template) throws SQLException {
        assertThat(client.queryRows(insertHint(template))).containsExactly(List.of("1"));
    }

    @Test
    void appliesHintOfQueryInsideOtherStatement() throws SQLException, IOException {
        client.execute(insertHint("PREPARE hinted AS SELECT * FROM (SELECT @ count(*) FROM e) t WHERE $1 > 0"));
        assertThat(client.queryValue("EXECUTE hinted (1)")).isEqualTo("1");
        client.execute(insertHint("DECLARE c CURSOR WITH HOLD FOR SELECT @ count(*) FROM e"));
        assertThat(client.queryValue("FETCH c")).isEqualTo("1");
        assertThat(client.queryRows(insertHint("EXPLAIN ANALYZE SELECT @ * FROM e")))
                .anyMatch(row -> row.getFirst().startsWith("Result: 1 rows"));
        StringWriter output = new StringWriter();
        client.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut(insertHint("COPY (SELECT @ count(*) FROM e) TO STDOUT"), output);
        assertThat(output).hasToString("1\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT @ count(*) FROM e), (SELECT count(*) FROM e)",
                "SELECT (SELECT count(*) FROM v), (SELECT @ count(*) FROM e)",
                "SELECT now(), (SELECT @ now())",
                "SELECT 'now'::timestamptz, count(*) FROM (SELECT @ * FROM e) t",
                "SELECT * FROM sonmar.tables, (SELECT @ 1) t",
                "SELECT * FROM e WHERE id NOT IN (SELECT @ id FROM e)",
                "SELECT * FROM e @ AS a FULL JOIN e AS b USING (id)",
                "WITH w AS (SELECT @ * FROM e) SELECT * FROM e EXCEPT SELECT * FROM w",
                "WITH w AS (SELECT * FROM e) SELECT * FROM w EXCEPT SELECT @ * FROM w",
                "WITH w AS (SELECT * FROM e) SELECT @ * FROM w EXCEPT SELECT * FROM w",
                "SELECT * FROM e EXCEPT SELECT @ * FROM e",
                "SELECT * FROM e EXCEPT SELECT * FROM e @",
                "SELECT @ * FROM e INTERSECT SELECT * FROM f",
                "SELECT * FROM f UNION ALL SELECT @ * FROM e",
                "SELECT @ 'old', count(*) FROM e UNION ALL SELECT 'new', count(*) FROM E ORDER BY 1",
                "SELECT @ count(*) FROM e WHERE id > 0 UNION ALL (SELECT count(*) FROM e WHERE id > 0)",
                "SELECT @ count(*) FROM e a UNION ALL SELECT count(*) FROM public.e AS b WHERE true",
                "SELECT @ count(*) FROM e a WHERE a.id > 0 AND id < 9 UNION ALL SELECT count(*) FROM e WHERE (9 > id) AND id > 0",
                "SELECT @ count(*) FROM e JOIN f ON e.id = f.id UNION ALL SELECT count(*) FROM f x, e y WHERE x.id = y.id",
                "SELECT @ * FROM e UNION ALL TABLE e",
                "SELECT @ count(*) FROM e WHERE id > 0 UNION ALL SELECT count(*) FROM e WHERE id >= 1",
                "SELECT @ count(*) FROM e WHERE id IN (3, 1, 2) UNION ALL SELECT count(*) FROM e WHERE id BETWEEN 0.5 AND 1 + 2",
                "SELECT @ count(*) FROM e WHERE id <> 0 AND id > -1 UNION ALL SELECT count(*) FROM e WHERE NOT (id = 0 OR id < 0)",
                "SELECT @ 1 FROM e WHERE id::text IN ('1', '2') UNION ALL SELECT 2 FROM e WHERE id::text = '2' OR id::text = '1'",
                "SELECT @ 1 FROM v WHERE now > now() - interval '1 day' UNION ALL SELECT 2 FROM v WHERE now > now() - interval '24 hours'",
                "SELECT @ id FROM e UNION SELECT id FROM f UNION ALL SELECT x FROM e t (x)",
                "SELECT @ count(*) FROM e UNION ALL SELECT max(id) FROM (SELECT * FROM e) t",
                "SELECT @ count(*) FROM e UNION ALL SELECT count(*) FROM v",
                "SELECT @ 'old', count(*) FROM e UNION ALL SELECT * FROM (SELECT 'new', count(*) FROM e) t",
                "SELECT @ 'old', (SELECT count(*) FROM e) UNION ALL SELECT 'new', (SELECT count(*) FROM e)",
                "WITH w AS (SELECT * FROM e) SELECT @ * FROM e UNION ALL SELECT * FROM w",
                "SELECT @ 'old', count(*) FROM e UNION ALL SELECT 'new', (SELECT count(*) FROM e)",
                "SELECT @ 'old', count(*) FROM e UNION ALL VALUES ('new', (SELECT count(*) FROM e))",
                "SELECT @ count(*) FROM (SELECT DISTINCT id, -id FROM e) t UNION ALL SELECT count(*) FROM (SELECT DISTINCT -id, id FROM e) t",
                "SELECT @ count(*) FROM e UNION ALL SELECT coalesce((SELECT count(*) FROM e), 0)",
                "SELECT @ count(*) FROM e UNION ALL SELECT (SELECT count(*) FROM e)::numeric",
                "SELECT @ count(*), sum(id) FROM e UNION ALL SELECT (SELECT count(*) FROM e), (SELECT sum(id) FROM e)",
                "SELECT @ now() UNION ALL SELECT now()",
                "SELECT @ 1 FROM e a, e b WHERE a.id < b.id AND a.id > 0 UNION ALL SELECT 2 FROM e b, e a WHERE a.id < b.id AND a.id > 0",
                "SELECT @ 1 FROM e WHERE EXISTS (SELECT FROM f WHERE f.id > e.id LIMIT 1) AND random() < 1 UNION ALL SELECT 2 FROM e WHERE EXISTS (SELECT FROM f WHERE f.id > e.id LIMIT 1) AND random() < 1",
                "(SELECT @ count(*) FROM e) UNION ALL (SELECT count(*) FROM f)"
            })
    void refusesHintForPartOfQuery(String template) throws SQLException {
        // The plan of the query without its hint is cached first.
        client.execute(template.replace("@", ""));
        client.assertFails("0A000", insertHint(template));
    }

    @Test
    @ExpectedToFail(value = "the equivalence of two conditions is undecidable", withExceptions = AssertionError.class)
    void refusesOperandThatIsEquivalentOnlyByArithmetic() throws SQLException {
        client.assertFails(
                "0A000",
                insertHint("SELECT @ count(*) FROM e WHERE id > 0 UNION ALL SELECT count(*) FROM e WHERE id * 2 > 0"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0A000 | SELECT /*+ cuts('old') */ count(*) FROM e
            0A000 | SELECT /*+ sonmar_cut('old') */ count(*) FROM e
            0A000 | SELECT /*+ cut('old') SeqScan(e) */ count(*) FROM e
            42601 | SELECT /*+ cut("old") */ count(*) FROM e
            42601 | SELECT @ count(*), (SELECT /*+ cut('other') */ 1) FROM e
            0A000 | @ EXECUTE live
            0A000 | @ BEGIN
            0A000 | @ FETCH c
            0A000 | SELECT count(*) FROM e; @
            0A000 | INSERT INTO f SELECT @ * FROM e
            0A000 | PREPARE p AS INSERT INTO f SELECT @ * FROM e
            0A000 | CREATE VIEW w AS SELECT @ * FROM e
            """)
    void refusesHintWithoutEffect(String expectedState, String template) throws SQLException {
        try {
            client.assertFails(expectedState, insertHint(template));
        } finally {
            client.execute("ROLLBACK");
        }
    }

    private static String insertHint(String template) {
        return template.replace("@", "/*+ cut('old') */");
    }
}
