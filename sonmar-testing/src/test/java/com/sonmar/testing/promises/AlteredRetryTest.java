package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            first.execute(SET_KEY);
            assertThat(first.connection()
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY target (id, n) FROM STDIN", new StringReader("1\t10\n")))
                    .isOne();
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
        first.execute(
                "INSERT INTO source VALUES (1, 10); CREATE TABLE first_copy (id int); CREATE TABLE second_copy (id int)");
        String copy = SET_KEY + "INSERT INTO target SELECT * FROM source";
        // The copy is registered, and the commit fails between the other writes and its append.
        first.execute("BEGIN; INSERT INTO first_copy VALUES (1); INSERT INTO second_copy VALUES (1);" + copy);
        second.execute("DROP TABLE second_copy");
        first.assertFails("40003", "COMMIT");
        assertRows("target", "");
        second.execute("ALTER TABLE source DROP n");

        first.execute(copy);

        assertRows("target", "1:10");
    }
}
