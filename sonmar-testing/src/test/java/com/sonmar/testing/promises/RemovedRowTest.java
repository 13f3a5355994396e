package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What has been deleted, replaced or released has no effect on later statements. */
class RemovedRowTest extends TwoSessionFixture {
    private static final int SESSION_COUNT = 40;

    /** Row 4 has its invalid version only within the transaction. */
    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", ""})
    void filterDoesNotFailOnRowsThatItsTransactionHasRemoved(String key) throws SQLException {
        first.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int %s, price text)".formatted(key));
        first.execute("INSERT INTO t VALUES (1, 'n/a'), (2, 'NaN'), (3, '30')");

        first.execute("""
                BEGIN;
                INSERT INTO t VALUES (4, 'n/a');
                DELETE FROM t WHERE id = 1;
                UPDATE t SET price = '5' WHERE id IN (2, 4)""");

        assertThat(first.execute("UPDATE t SET price = price::numeric + 1 WHERE price::numeric > 20"))
                .isOne();
        assertThat(first.queryValue("SELECT count(*) FROM t WHERE price::numeric < 20"))
                .isEqualTo("2");
        first.execute("COMMIT");
        assertRows("t", "2:5 3:31 4:5");
    }

    @Test
    void panelDoesNotFailOnADeletedRowWithAnUnsupportedValue() throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS t;
                CREATE TABLE t (id int PRIMARY KEY, sale_end timestamptz, sale_price text, price text);
                INSERT INTO t VALUES (1, now() + interval '1 day', '5', '7'), (2, now() - interval '1 day', '1', '8')""");
        String panel =
                "SELECT count(*) FROM t WHERE (CASE WHEN sale_end > now() THEN sale_price ELSE price END)::numeric > 6";
        for (int execution = 0; execution < 3; execution++) {
            assertThat(first.queryValue(panel)).isEqualTo("1");
        }
        first.execute("INSERT INTO t VALUES (3, now() + interval '1 day', 'NaN', '9')");
        first.assertFails("0A000", panel);

        first.execute("DELETE FROM t WHERE id = 3");

        assertThat(first.queryValue(panel)).isEqualTo("1");
    }

    @Test
    void temporaryTablesOfManySessionsAreDropped() throws SQLException {
        String countQuery = "SELECT count(*) FROM sonmar.tables WHERE table_name LIKE '%scratch'";
        List<SqlClient> sessions = new ArrayList<>();
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(database.openSimpleQueryClient());
            sessions.getLast().execute("CREATE TEMP TABLE scratch (id int)");
        }
        assertThat(first.queryValue(countQuery)).isEqualTo(String.valueOf(SESSION_COUNT));

        for (SqlClient session : sessions) {
            session.close();
        }

        await().atMost(Duration.ofMinutes(2))
                .until(() -> first.queryValue(countQuery).equals("0"));
    }
}
