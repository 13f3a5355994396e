package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Retries of statements that name columns which have changed since their first attempt. */
class AlteredRetryTest extends TwoSessionFixture {
    private static final String SET_KEY = "SET sonmar.idempotency_key = 'key';";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO target (id, n) VALUES (2, 20)       | ALTER TABLE target RENAME n TO m | 1:10 2:20
            INSERT INTO target VALUES (2, 20)               | ALTER TABLE target DROP n        | 1 2
            UPDATE target SET n = n + 1                     | ALTER TABLE target RENAME n TO m | 1:11
            DELETE FROM target WHERE n = 10                 | ALTER TABLE target DROP n        | ''
            INSERT INTO target SELECT 2, count(n) FROM source | DROP TABLE source              | 1:10 2:0
            INSERT INTO target VALUES (2, 20)               | ALTER TABLE target DROP n; TRUNCATE target | ''
            """)
    void retryReportsItsRowCount(String write, String change, String expectedRows) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10)");
        first.execute(SET_KEY + write);
        second.execute(change);

        first.execute(SET_KEY);
        assertThat(first.execute(write)).isOne();

        assertRows("target", expectedRows);
    }

    @Test
    void copyAndParametersKeepTheirColumns() throws Exception {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(copyRow("COPY target (id, n) FROM STDIN")).isOne();
            first.execute("SET sonmar.idempotency_key = 'insert'");
            try (PreparedStatement insert =
                    first.connection().prepareStatement("INSERT INTO target (id, n) VALUES (2, ?)")) {
                insert.setLong(1, 20);
                assertThat(insert.executeUpdate()).isOne();
            }
            if (attempt == 0) {
                second.execute("DELETE FROM target; ALTER TABLE target DROP n");
            }
        }
        assertRows("target", "");
    }

    @Test
    void otherRequestCannotNameAnEarlierColumn() throws SQLException {
        String write = "INSERT INTO target (id, n) VALUES (1, 10)";
        first.execute(SET_KEY + write);
        second.execute("ALTER TABLE target DROP n");

        first.assertFails("22023", SET_KEY + "INSERT INTO target (id, n) VALUES (2, 20)");
        first.assertFails("0A000", SET_KEY + write + "; DELETE FROM target");
        first.assertFails("42703", "SET sonmar.idempotency_key = 'unused';" + write);
        assertRows("target", "1");
    }

    @Test
    void retryCompletesACopyAfterItsSourceIsAltered() throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        String copy = SET_KEY + "INSERT INTO target SELECT * FROM source";
        interruptBeforeAppend(copy);
        assertRows("target", "");
        second.execute("ALTER TABLE source DROP n");

        first.execute(copy);

        assertRows("target", "1:10");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO target (id, n) VALUES (1, 10)   | ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n bigint | 1:10:null
            INSERT INTO target VALUES (1, 10)           | ALTER TABLE target DROP n; ALTER TABLE target ADD m bigint        | 1:null
            INSERT INTO target SELECT id, n FROM source | ALTER TABLE source RENAME n TO x; ALTER TABLE source RENAME m TO n | 1:10
            """)
    void retryFillsTheColumnsOfItsFirstAttempt(String write, String change, String expectedRows) throws SQLException {
        first.execute("ALTER TABLE source ADD m bigint; INSERT INTO source VALUES (1, 10, 20)");
        interruptBeforeAppend(SET_KEY + write);
        second.execute(change);

        first.execute(SET_KEY + write);

        assertRows("target", expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD m bigint", "DROP n"})
    void copyWithoutAColumnListKeepsItsColumns(String change) throws Exception {
        assertThat(copyRow("COPY target FROM STDIN")).isOne();
        second.execute("ALTER TABLE target " + change);

        assertThat(copyRow("COPY target FROM STDIN")).isOne();

        assertRows("(SELECT count(*) FROM target) counts", "1");
    }

    @Test
    @ExpectedToFail(value = "a retry keeps its first attempt's columns", withExceptions = AssertionError.class)
    void retryAfterASwapAndItsBackfillFillsTheNewColumn() throws SQLException {
        String write = SET_KEY + "INSERT INTO target (id, n) VALUES (1, 10)";
        interruptBeforeAppend(write);
        second.execute("ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n bigint; UPDATE target SET n = m");

        first.execute(write);

        assertRows("(SELECT id, n FROM target) swapped", "1:10");
    }

    @Test
    void retryKeepsTheMeaningThatItsTransactionsDdlGaveItsNames() throws SQLException {
        String write = SET_KEY + "INSERT INTO target (id, n) VALUES (1, 10)";
        interruptBeforeAppend("ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n bigint;" + write);

        first.execute(write);

        assertRows("target", "1:null:10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET n = n + 1",
                "INSERT INTO target (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = target.n + 1"
            })
    void retryCompletesAnUpdateOfAChangedRowAfterANameIsReused(String write) throws SQLException {
        first.execute("INSERT INTO target VALUES (1, 10)");
        interruptBeforeAppend(SET_KEY + write);
        second.execute("ALTER TABLE target RENAME n TO m; ALTER TABLE target ADD n bigint; UPDATE target SET n = 5");

        first.execute(SET_KEY + write);

        assertRows("target", "1:11:5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE target SET audit = row_to_json(target)::text                                                  | ADD m int | {"id":1,"n":10,"audit":null}
            UPDATE target SET audit = row_to_json(target)::text                                                  | DROP n    | {"id":1,"n":10,"audit":null}
            UPDATE target SET audit = to_jsonb(target)::text                                                     | ADD m int | {"n": 10, "id": 1, "audit": null}
            UPDATE target SET audit = (SELECT max(row_to_json(t)::text) FROM (TABLE target) t)                   | ADD m int | {"id":1,"n":10,"audit":null}
            INSERT INTO target (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET audit = row_to_json(target)::text   | ADD m int | {"id":1,"n":10,"audit":null}
            INSERT INTO target (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET audit = row_to_json(excluded)::text | ADD m int | {"id":1,"n":null,"audit":null}
            """)
    void wholeRowHasTheColumnsOfItsFirstAttempt(String write, String change, String expectedJson) throws SQLException {
        first.execute("ALTER TABLE target ADD audit text; INSERT INTO target VALUES (1, 10)");
        interruptBeforeAppend(SET_KEY + write);
        second.execute("ALTER TABLE target " + change);

        first.execute(SET_KEY + write);

        assertRows("(SELECT audit FROM target) audits", expectedJson);
    }

    @Test
    @ExpectedToFail(
            value = "the changed row no longer has the first attempt's columns",
            withExceptions = SQLException.class)
    void wholeRowRetryCompletesAChangedRow() throws SQLException {
        String write = SET_KEY + "UPDATE target SET audit = row_to_json(target)::text";
        first.execute("ALTER TABLE target ADD audit text; INSERT INTO target VALUES (1, 10)");
        interruptBeforeAppend(write);
        second.execute("ALTER TABLE target ADD m int; UPDATE target SET m = 5");

        first.execute(write);

        assertRows("(SELECT count(audit), max(m) FROM target) audits", "1:5");
    }

    @Test
    void retryReadsTheViewOfItsFirstAttempt() throws SQLException {
        String write = SET_KEY + "INSERT INTO target TABLE constants";
        first.execute("CREATE VIEW constants AS SELECT 1 AS id, 10 AS n");
        interruptBeforeAppend(write);
        second.execute("CREATE OR REPLACE VIEW constants AS SELECT 1 AS id, 20 AS n");

        first.execute(write);

        assertRows("target", "1:10");
    }

    @Test
    void truncatingReloadIsRetriedAfterAColumnIsRenamed() throws SQLException {
        String reload = "BEGIN; TRUNCATE target;" + SET_KEY + "INSERT INTO target (id, n) VALUES (1, 10); COMMIT";
        first.execute(reload);
        second.execute("ALTER TABLE target RENAME n TO m");

        first.execute(reload);

        assertRows("target", "1:10");
    }

    @Test
    void reloadIsRetriedAfterAColumnIsAdded() throws SQLException {
        String reload = "DELETE FROM target;" + SET_KEY + "INSERT INTO target VALUES (1, 10)";
        first.execute(reload);
        second.execute("ALTER TABLE target ADD m bigint");

        first.execute(reload);

        assertRows("target", "1:10:null");
    }

    private long copyRow(String copy) throws SQLException, IOException {
        first.execute(SET_KEY);
        return first.connection().unwrap(PGConnection.class).getCopyAPI().copyIn(copy, new StringReader("1\t10\n"));
    }
}
