package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An older cut gives no access that has ended since, also to objects that were dropped, moved or replaced. */
class WithdrawnAccessTest {
    private static final String DENIED = "42501";

    @RegisterExtension
    static final ComparedServers SERVERS = new ComparedServers();

    @Test
    void keepsTheLastSchemaOfADroppedTable() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute(
                    "CREATE USER ivo; CREATE SCHEMA sealed; CREATE TABLE retired AS SELECT 1 AS n; GRANT SELECT ON retired TO ivo");
            String query = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ TABLE retired";
            admin.execute("ALTER TABLE retired SET SCHEMA sealed");
            admin.execute("DROP TABLE sealed.retired");
            try (SqlClient ivo = openClient("ivo")) {
                ivo.assertFails(DENIED, query);
                admin.execute("GRANT USAGE ON SCHEMA sealed TO ivo");
                assertThat(ivo.queryValue(query)).isEqualTo("1");
                admin.execute("DROP SCHEMA sealed");
                assertThat(ivo.queryValue(query)).isEqualTo("1");
                admin.execute("REVOKE USAGE ON SCHEMA sealed FROM ivo");
                ivo.assertFails(DENIED, query);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE mart.people DROP email; ALTER TABLE mart.people ADD email text | REVOKE SELECT (email) ON mart.people FROM eve | 42501
            ALTER TABLE mart.people DROP email                                         | REVOKE SELECT (email) ON mart.people FROM eve | 42501
            DROP TABLE mart.people; CREATE TABLE mart.people (id int)                  | REVOKE SELECT (email) ON mart.people FROM eve | 42501
            DROP SCHEMA mart CASCADE; CREATE SCHEMA mart                               | REVOKE USAGE ON SCHEMA mart FROM eve          | 42501
            DROP TABLE mart.people; $table                                             | DROP POLICY support ON mart.people            |
            DROP TABLE mart.people; $table                                             | ALTER POLICY support ON mart.people TO sonmar |
            """)
    void withdrawsAccessToAReplacedObject(String replacement, String withdrawal, @Nullable String sqlState)
            throws Exception {
        String table = """
                CREATE TABLE mart.people AS SELECT 1 AS id, 'a' AS email; GRANT SELECT (email) ON mart.people TO eve;
                ALTER TABLE mart.people ENABLE ROW LEVEL SECURITY; CREATE POLICY support ON mart.people USING (true)""";
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("CREATE USER eve; CREATE SCHEMA mart; GRANT USAGE ON SCHEMA mart TO eve;" + table);
            String query = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()")
                    + "') */ SELECT email FROM mart.people";
            admin.execute(replacement.replace("$table", table));
            try (SqlClient eve = openClient("eve")) {
                assertThat(eve.queryValue(query)).isEqualTo("a");
                assertThat(admin.queryRows("SELECT privilege FROM sonmar.grants WHERE user_name = 'eve'"))
                        .containsExactly(List.of("READ (email)"));

                admin.execute(withdrawal);

                if (sqlState == null) {
                    assertThat(eve.queryRows(query)).isEmpty();
                } else {
                    eve.assertFails(sqlState, query);
                }
            } finally {
                admin.execute("DROP SCHEMA mart CASCADE; DROP USER eve");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pg_has_role(team, 'member')",
                "team IN (SELECT r.rolname FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.roleid JOIN pg_roles u ON u.oid = m.member WHERE u.rolname = current_user)"
            })
    void hidesTheRowsOfAViewByTheLatestRoles(String condition) throws Exception {
        assertViewIsEmptyAtAnOldCut(condition, "REVOKE auditing FROM gil");
    }

    @Test
    void readsMembershipsInATransactionAsPostgresDoes() throws Exception {
        String query = "SELECT (SELECT count(*) FROM by_catalog) || ',' || (SELECT count(*) FROM by_function)";
        String rowCounts = SERVERS.compareObservations(url -> {
            try (SqlClient admin = new SqlClient(ComparedServers.openConnection(url))) {
                admin.execute("""
                        CREATE ROLE payroll; CREATE USER hal IN ROLE payroll; CREATE TABLE salaries AS SELECT 'payroll'::text AS team;
                        CREATE VIEW by_function AS SELECT team FROM salaries WHERE pg_has_role(team, 'member');
                        CREATE VIEW by_catalog AS SELECT team FROM salaries WHERE team IN (SELECT r.rolname FROM pg_auth_members m
                            JOIN pg_roles r ON r.oid = m.roleid JOIN pg_roles u ON u.oid = m.member WHERE u.rolname = current_user);
                        GRANT SELECT ON by_function, by_catalog TO hal""");
                try (SqlClient hal = new SqlClient(ComparedServers.openConnection(url, "hal"))) {
                    hal.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
                    String before = hal.queryValue(query);
                    admin.execute("REVOKE payroll FROM hal");
                    String during = hal.queryValue(query);
                    hal.execute("COMMIT");
                    return before + " " + during + " " + hal.queryValue(query);
                }
            }
        });
        assertThat(rowCounts).isEqualTo("1,1 1,0 0,0");
    }

    @Test
    @ExpectedToFail(
            value = "a view reads all of its tables at the statement's cut",
            withExceptions = AssertionError.class)
    void hidesTheRowsOfAViewByTheLatestRowsOfAMappingTable() throws Exception {
        assertViewIsEmptyAtAnOldCut(
                "team IN (SELECT team FROM teams.members WHERE name = current_user)", "TRUNCATE teams.members");
    }

    private static void assertViewIsEmptyAtAnOldCut(String condition, String withdrawal) throws SQLException {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE ROLE auditing; CREATE USER gil IN ROLE auditing; CREATE SCHEMA teams; GRANT USAGE ON SCHEMA teams TO gil;
                    CREATE TABLE teams.members AS SELECT 'gil' AS name, 'auditing' AS team; CREATE TABLE teams.plans AS SELECT 'auditing' AS team;
                    CREATE VIEW teams.own_plans AS SELECT team FROM teams.plans WHERE %s; GRANT SELECT ON teams.own_plans TO gil""".formatted(condition));
            String query =
                    "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ TABLE teams.own_plans";
            try (SqlClient gil = openClient("gil")) {
                assertThat(gil.queryValue(query)).isEqualTo("auditing");
                admin.execute(withdrawal);
                assertThat(gil.queryRows(query)).isEmpty();
            } finally {
                admin.execute("DROP SCHEMA teams CASCADE; DROP USER gil; DROP ROLE auditing");
            }
        }
    }

    private static SqlClient openClient(String user) throws SQLException {
        return new SqlClient(ComparedServers.openConnection(SERVERS.getSonmarUrl(), user));
    }
}
