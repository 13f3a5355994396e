package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A {@code numeric} column of CREATE TABLE AS is an Iceberg decimal, which rounds only quotients. */
class DerivedNumericTest {
    private static TestCluster cluster;
    private static SqlClient client;

    @BeforeAll
    static void startCluster() throws SQLException {
        cluster = TestCluster.start(_ -> {});
        client = new SqlClient(cluster.openConnection());
        client.execute("CREATE TABLE sales (id bigint, amount numeric(10,2), rate numeric(30,5))");
        client.execute("INSERT INTO sales VALUES (1, 9.25, 0.00001), (2, -10.01, 1.23456)");
        client.execute("CREATE TABLE measures (id integer, plain numeric)");
        client.execute("INSERT INTO measures VALUES (1, 1e-25), (2, 0.1234567890123456789012), (3, 1e30)");
    }

    @AfterAll
    static void stopCluster() throws SQLException {
        try (var _ = cluster) {
            client.close();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | SELECT sum(amount) FROM sales GROUP BY id HAVING count(*) > 0 ORDER BY id LIMIT 5
            0 | SELECT sum(id) FROM sales
            2 | SELECT amount * 2 FROM sales
            7 | SELECT sum(a.amount * b.rate) FROM sales a JOIN sales b USING (id)
            3 | SELECT round(avg(amount), 3) FROM sales
            2 | SELECT coalesce((SELECT sum(amount) FROM sales b WHERE b.id = a.id), 0) FROM sales a
            5 | SELECT sum(rate - 1.5) OVER (ORDER BY id) FROM sales
            2 | SELECT sum(CASE WHEN id = 1 THEN amount END) FROM sales GROUP BY ROLLUP (id)
            2 | SELECT sum(amount) FROM sales UNION SELECT 1.25
            2 | SELECT max(amount) FROM sales
            2 | SELECT -amount FROM sales
            1 | VALUES (1.5), (NULL)
            20 | SELECT rate * rate * rate * rate FROM sales
            """)
    void archivesTheValuesOfTheQueryAsDecimals(int expectedScale, String query) throws Exception {
        assertThat(createTotals(query)).isEqualTo("decimal(38, " + expectedScale + ")");
        assertThat(client.queryRows("TABLE totals")).containsExactlyInAnyOrderElementsOf(client.queryRows(query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "avg(amount)",
                "max(rate) / 7e12",
                "avg(amount) * 1e15",
                "sum((id / rate) * (rate / id))",
                "1e-39"
            })
    void storesAndCopiesEveryDigitOfACastToNumeric(String expression) throws SQLException {
        String query = "SELECT (" + expression + ")::numeric FROM sales";
        client.execute("DROP TABLE IF EXISTS quotients, copied");
        client.execute("CREATE TABLE quotients AS " + query);
        client.execute("CREATE TABLE copied AS TABLE quotients");

        assertThat(client.queryRows("TABLE copied")).isEqualTo(client.queryRows(query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(plain) FROM measures GROUP BY id",
                "SELECT sum(plain) FROM measures",
                "SELECT avg(plain) FROM measures GROUP BY id",
                "SELECT -plain * 2 FROM measures",
                "SELECT lag(plain) OVER (ORDER BY id) FROM measures",
                "SELECT (ARRAY[plain])[1] FROM measures",
                "SELECT round(plain, 25 + id) FROM measures",
                "SELECT power(0.5, 20 + id) * 1e-10 FROM measures",
                "SELECT 1e-30 UNION ALL SELECT id / 4.0 FROM measures",
                "SELECT CASE WHEN id = 1 THEN 1e-30 ELSE id / 4.0 END FROM measures"
            })
    void storesEveryDigitOfAnExactValue(String query) throws SQLException {
        client.execute("DROP TABLE IF EXISTS exact");
        client.execute("CREATE TABLE exact AS " + query);

        assertThat(client.queryRows("TABLE exact")).containsExactlyInAnyOrderElementsOf(client.queryRows(query));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -0.380000000000000000 | avg(amount)
            0.666666666666666667 | sum(id) / 4.5
            9223372036854775807.000000000000000000 | avg(9223372036854775807)
            0.000000000000000000 | max(rate) / 7e20
            """)
    void archivesAQuotientAsADecimal(String expectedValue, String expression) throws Exception {
        String query = "SELECT " + expression + " FROM sales";
        assertThat(createTotals(query)).isEqualTo("decimal(38, 18)");
        client.execute("INSERT INTO totals " + query);

        assertThat(client.queryRows("SELECT DISTINCT total::text FROM totals")).containsExactly(List.of(expectedValue));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            avg(amount) * 1e21 | less than 10^20
            1e-39 | more decimals than the type numeric(38,38)
            """)
    void refusesAValueThatDoesNotFit(String expression, String expectedMessage) {
        assertThatThrownBy(() -> client.execute("CREATE TABLE refused AS SELECT " + expression + " FROM sales"))
                .hasMessageContaining(expectedMessage);
        client.assertFails("42P01", "TABLE refused");
    }

    @Test
    void aViewSwitchesFromAnAverageToItsStoredResult() throws SQLException {
        client.execute("CREATE VIEW mean AS SELECT avg(amount) FROM sales; CREATE TABLE stored_mean AS TABLE mean");

        client.execute("CREATE OR REPLACE VIEW mean AS TABLE stored_mean");

        assertThat(client.queryValue("TABLE mean")).isEqualTo("-0.380000000000000000");
    }

    @Test
    void keepsOnlyADeclaredPrecision() throws SQLException {
        client.execute(
                "CREATE TABLE mixed AS SELECT amount, NULL::numeric(7,1) AS declared, 0.0 AS literal FROM (SELECT DISTINCT b.amount FROM sales a JOIN sales b USING (id)) s WITH NO DATA");
        client.execute("INSERT INTO mixed VALUES (1.234, 1.25, 100.5)");
        client.assertFails("22003", "INSERT INTO mixed (literal) VALUES (0.25)");

        assertThat(client.queryRows("TABLE mixed")).containsExactly(List.of("1.23", "1.3", "100.5"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1.125 | SELECT NULL::numeric
            1.125 | SELECT 0::numeric FROM sales WITH NO DATA
            1.125 | SELECT DISTINCT amount::numeric FROM sales
            1.125 | SELECT * FROM (SELECT sum(amount)::numeric FROM sales) s
            1.125 | VALUES (0::numeric), (1)
            1.125 | SELECT 0::numeric UNION SELECT id FROM sales
            1.125 | SELECT round(amount, 1)::numeric FROM sales GROUP BY 1 ORDER BY round(amount, 1)
            1.125 | SELECT DISTINCT sum(amount)::numeric FROM sales GROUP BY id ORDER BY sum(amount)
            1.125 | SELECT id::numeric FROM sales GROUP BY ROLLUP (1)
            1.125 | SELECT (SELECT s.id::numeric) FROM sales s
            1.125 | SELECT coalesce(id::numeric, 0) FROM sales
            1.125 | SELECT CASE WHEN id = 1 THEN id::numeric END FROM sales
            1.125 | SELECT -1::numeric
            1.13  | SELECT amount::numeric(10,2) FROM sales GROUP BY 1 HAVING amount > 0
            1.13  | SELECT max(amount)::numeric(10,2) FROM sales
            1.13  | SELECT coalesce(amount, 0::numeric(10,2)) FROM sales
            1.13  | SELECT CASE WHEN id = 1 THEN amount ELSE 0::numeric(10,2) END FROM sales
            1.13  | VALUES ('1'::numeric(30,2))
            """)
    void aCastDeclaresTheTypeOfItsColumn(String expectedValue, String query) throws SQLException {
        client.execute("DROP TABLE IF EXISTS declared");
        client.execute("CREATE TABLE declared AS " + query);
        client.execute("INSERT INTO declared VALUES (1.125)");

        assertThat(client.queryRows("TABLE declared")).contains(List.of(expectedValue));
    }

    @Test
    void sortsByTheStoredValueOfAVolatileCast() throws SQLException {
        client.execute(
                "CREATE TABLE smallest AS SELECT random()::numeric AS r FROM generate_series(1, 10000) ORDER BY 1 LIMIT 50");

        assertThat(client.queryRows("SELECT count(*) FROM smallest WHERE r < 0.5"))
                .containsExactly(List.of("50"));
    }

    @Test
    void aCastDeclaresNoOtherColumn() throws SQLException {
        client.execute("CREATE TABLE extremes AS SELECT avg(amount)::numeric(10,2), max(amount) FROM sales");

        client.assertFails("22003", "INSERT INTO extremes VALUES (1, 1.125)");
    }

    @Test
    void aViewSwitchesBetweenAQueryAndItsStoredResult() throws SQLException {
        String query = "SELECT sum(amount) AS total, max(amount) AS maximum FROM sales";
        client.execute("CREATE TABLE summary AS " + query);
        for (String definition :
                List.of(query, "TABLE summary", "SELECT coalesce(total, 0) AS total, maximum FROM summary", query)) {
            client.execute("CREATE OR REPLACE VIEW report AS " + definition);
            assertThat(client.queryRows("TABLE report")).containsExactly(List.of("-0.76", "9.25"));
        }
        client.assertFails("42P16", "CREATE OR REPLACE VIEW report AS SELECT 1 AS total, maximum FROM summary");
    }

    @Test
    void roundsNoLaterValueUntilTheTypeIsDeclared() throws SQLException {
        client.execute("CREATE TABLE later AS SELECT sum(amount) AS total FROM sales");
        client.assertFails("22003", "INSERT INTO later VALUES (1.234)");
        client.assertFails("22003", "INSERT INTO later VALUES ('1.234')");
        client.assertFails("22003", "INSERT INTO later SELECT amount * 0.1 FROM sales");
        assertThatThrownBy(() -> client.connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY later FROM STDIN", new StringReader("1.234\n")))
                .hasMessageContaining("more decimals");
        assertThat(
                        client.queryRows(
                                "SELECT coalesce(total, '1.234'), total IN ('1.234', 5.678), greatest(total, '1.234') FROM later"))
                .containsExactly(List.of("-0.76", "f", "1.234"));
        client.execute("INSERT INTO later VALUES (1.500)");
        client.execute("ALTER TABLE later ALTER total TYPE numeric(38,2)");
        client.execute("INSERT INTO later VALUES (1.234)");

        assertThat(client.queryValue("SELECT string_agg(total::text, ' ' ORDER BY total) FROM later"))
                .isEqualTo("-0.76 1.23 1.50");
    }

    /** Returns the Iceberg type of the column. */
    private static String createTotals(String query) throws Exception {
        client.execute("DROP TABLE IF EXISTS totals");
        client.execute("CREATE TABLE totals (total) AS " + query);
        client.execute("CALL sonmar.tier('totals')");

        String metadata = cluster.sendGet(TestCluster.FIRST_GATEWAY, "/iceberg/v1/namespaces/public/tables/totals")
                .body();
        return new ObjectMapper()
                .readTree(metadata)
                .at("/metadata/schemas/0/fields/0/type")
                .asText();
    }
}
