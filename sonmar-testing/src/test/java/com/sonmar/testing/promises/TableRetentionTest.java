package com.sonmar.testing.promises;

import static com.sonmar.testing.promises.PromiseClusters.addCutHint;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.TableEntry;
import com.sonmar.testing.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table option {@code retention}. */
class TableRetentionTest {
    private static final String AGES_QUERY = "SELECT age, count(*) FROM t GROUP BY age ORDER BY age";

    private static InProcessDatabase database;

    @BeforeAll
    static void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(directory, Map.of("log.shards", "2", "tiering.interval", "1h"));
    }

    @AfterAll
    static void stopDatabase() throws SQLException {
        database.close();
    }

    @AfterEach
    void dropTable() {
        database.execute("DROP TABLE IF EXISTS t");
    }

    @ParameterizedTest
    @CsvSource({"timestamptz, ''", "date, PRIMARY KEY"})
    void removesExpiredRowsFromFreshCutsOnly(String timeType, String key) throws SQLException {
        SqlClient client = database.client;
        database.execute(
                "CREATE TABLE t (id bigint %s, at %s, age integer) WITH (time_column = 'at')".formatted(key, timeType));
        // The first statement gives files of one day, and the second files of several.
        writeRows(0, 10, "800");
        writeRows(10, 50, "CASE id % 4 WHEN 0 THEN 400 WHEN 1 THEN 360 WHEN 2 THEN 0 END");
        if (!key.isEmpty()) {
            database.execute("UPDATE t SET age = age WHERE id IN (1, 12, 13)");
            database.execute("CALL sonmar.tier('t')");
        }
        List<List<String>> allRows = client.queryRows(AGES_QUERY);
        for (int repetition = 0; repetition < 5; repetition++) {
            assertThat(client.queryRows(AGES_QUERY)).hasSize(5).isEqualTo(allRows);
        }
        String token = client.queryValue("SHOW sonmar.last_cut");

        database.execute("ALTER TABLE t SET (retention = '1 year')");
        database.execute("CALL sonmar.expire('t')");

        assertThat(client.queryRows(AGES_QUERY))
                .containsExactly(List.of("0", "10"), List.of("360", "10"), Arrays.asList(null, "10"));
        assertThat(client.queryRows(addCutHint(AGES_QUERY, token))).isEqualTo(allRows);
        TableEntry head = database.readHead("t");
        assertThat(database.archive.findReferencedLocations(List.of(head)))
                .noneMatch(location -> location.endsWith(".puffin"));
        database.execute("CALL sonmar.expire('t')");
        assertThat(database.readHead("t")).isEqualTo(head);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "retention = '1 year'",
                "time_column = 'at', retention = 'soon'",
                "time_column = 'at', retention = '30'",
                "time_column = 'at', retention = '6m'",
                "time_column = 'at', retention = '-1 year'",
                "time_column = 'at', retention = '1 year -364 days'"
            })
    void refusesAnUnusableOption(String options) {
        database.client.assertFails("22023", "CREATE TABLE t (at date) WITH (" + options + ")");
    }

    private static void writeRows(int firstId, int endId, String ageInDays) {
        database.execute("INSERT INTO t SELECT id, current_date - (%1$s), %1$s FROM generate_series(%2$d, %3$d) AS id"
                .formatted(ageInDays, firstId, endId - 1));
        database.execute("CALL sonmar.tier('t')");
    }
}
