package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.operations.OutsidePrograms;
import com.sonmar.union.Cut;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Roles, owners, grants, row policies, and what users define for themselves. What PostgreSQL also has is compared with it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccessControlTest {
    private static final String DENIED = "42501";

    @RegisterExtension
    static final ComparedServers SERVERS = new ComparedServers();

    @Test
    @Order(1)
    void givesPostgresOutcomes() throws Exception {
        SERVERS.compareScript("access-statements.sql");
    }

    @Test
    void givesPostgresOutcomesOfReturning() throws Exception {
        SERVERS.compareScript("returning-statements.sql");
    }

    @Test
    void givesPostgresOutcomesOfMerge() throws Exception {
        SERVERS.compareScript("merge-statements.sql");
    }

    @Test
    void givesPostgresOutcomesOfStoredTypes() throws Exception {
        SERVERS.compareScript("stored-type-statements.sql");
    }

    @Test
    void givesPostgresOutcomesOfDbtModels() throws Exception {
        SERVERS.compareScript("model-statements.sql");
    }

    @Test
    void readsTheCutOfATime() throws Exception {
        try (SqlClient client = new SqlClient(ComparedServers.openConnection(SERVERS.getSonmarUrl()))) {
            client.execute(
                    "CREATE TABLE timed (id int PRIMARY KEY); INSERT INTO timed VALUES (1); SET TimeZone = 'Asia/Tokyo'");
            String time = client.queryValue("SELECT localtimestamp::text");
            client.execute("DROP TABLE timed");

            client.execute("SET sonmar.cut = '" + time + "'");
            assertThat(client.queryRows("TABLE timed")).containsExactly(List.of("1"));
            assertThat(client.queryValue("SHOW sonmar.cut")).isEqualTo(client.queryValue("SHOW sonmar.last_cut"));
            client.assertFails("72000", "SET sonmar.cut = '2020-01-01'");
        }
    }

    @Test
    @Order(2)
    @OutsidePrograms.Required
    void listsAccessInPsql(@TempDir Path directory) throws Exception {
        List<String> commands = List.of(
                "\\du (ann|bob|hr|analysts|readers)",
                "\\dp (wages|totals|drafts|own_sales)",
                "\\ddp",
                "\\drds ann",
                "\\dt",
                "\\dv",
                "\\d notes");
        assertThat(SERVERS.compareWithPsql(directory, commands))
                .contains("{analysts}", "bob=arwdDxt/ann", "readers=r/sonmar", "statement_timeout=5min");
    }

    @Test
    @Order(3)
    void givesPostgresOutcomesInSchemas() throws Exception {
        SERVERS.compareScript("schema-statements.sql");
        assertThat(sendAs("sonmar", "/iceberg/v1/namespaces/work/tables/copied"))
                .isEqualTo(200);
        assertThat(sendAs("sonmar", "/iceberg/v1/namespaces/public/tables/copied_new"))
                .isEqualTo(404);
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("CALL sonmar.tier('work.items')");
            assertThat(admin.queryValue("SELECT pg_get_viewdef('work.origins')"))
                    .contains("FROM work.items w JOIN public.items p");
        }
    }

    @Test
    @Order(4)
    @OutsidePrograms.Required
    void listsSchemasInPsql(@TempDir Path directory) throws Exception {
        List<String> commands =
                List.of("\\dn+ (work|carl)", "\\dt work.*", "\\d work.items", "SET search_path = work;", "\\d");
        assertThat(SERVERS.compareWithPsql(directory, commands)).contains("carl=U/dora", "items_pkey");
    }

    @Test
    void keepsTemporaryTablesForTheirSession() throws Exception {
        SERVERS.compareScript("temporary-statements.sql");
        try (SqlClient admin = openClient("sonmar")) {
            try (SqlClient other = openClient("sonmar")) {
                other.execute("CREATE TEMP TABLE own AS SELECT 1 AS one");
                other.assertFails("0A000", "CREATE VIEW permanent AS TABLE own");
                other.assertFails("0A000", "CREATE KAFKA SOURCE feed INTO own WITH (topic = 'own')");
                admin.assertFails(
                        "0A000", "TABLE " + other.queryValue("SELECT pg_my_temp_schema()::regnamespace") + ".own");
            }
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(admin.queryRows("""
                    SELECT table_name FROM sonmar.tables WHERE starts_with(table_name, 'pg_temp')
                    UNION ALL SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'pg_temp')""")).isEmpty());
        }
    }

    @Test
    void appliesColumnDefaults() throws Exception {
        SERVERS.compareScript("default-statements.sql");
        try (SqlClient admin = openClient("sonmar")) {
            admin.assertFails("0A000", "COPY counters (id) FROM STDIN");
        }
    }

    @Test
    void appliesRoleAttributesAtLogin() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("CREATE ROLE kim CONNECTION LIMIT 1; ALTER ROLE kim SET default_transaction_read_only = on");
            admin.assertFails("22023", "ALTER ROLE kim SET statement_timeout = 'soon'");
            assertThat(findLoginError("kim")).isEqualTo("28000");
            admin.execute("ALTER ROLE kim LOGIN");
            try (SqlClient kim = openClient("kim")) {
                assertThat(kim.queryValue("SHOW default_transaction_read_only")).isEqualTo("on");
                assertThat(findLoginError("kim")).isEqualTo("53300");
            }
            await().ignoreExceptions().untilAsserted(() -> openClient("kim").close());
        }
    }

    @Test
    void keepsPanelsIncrementalAndApartUnderAPolicy() throws Exception {
        String panel =
                "SELECT sum(code::integer) FROM visits WHERE at > now() - interval '1 hour' AND code::integer > 0";
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE TABLE visits (at timestamptz NOT NULL, store integer, code text) WITH (time_column = 'at');
                    CREATE TABLE managers (name text PRIMARY KEY, store integer);
                    INSERT INTO managers VALUES ('north', 1), ('south', 2);
                    CREATE USER north; CREATE USER south;
                    GRANT SELECT, INSERT, UPDATE, DELETE ON visits TO north, south;
                    GRANT SELECT ON managers TO north, south;
                    ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY own ON visits USING (store IN (SELECT store FROM managers WHERE name = current_user))""");
            try (SqlClient north = openClient("north");
                    SqlClient south = openClient("south");
                    PreparedStatement prepared = north.connection().prepareStatement(panel)) {
                AtomicInteger roundCount = new AtomicInteger();
                await().atMost(Duration.ofMinutes(2)).until(() -> {
                    int round = roundCount.incrementAndGet();
                    admin.execute("INSERT INTO visits VALUES (now(), 1, '1'), (now(), 2, '100'), (now(), 3, 'secret')");
                    assertThat(TestCluster.readRows(prepared.executeQuery())).containsExactly(List.of("" + round));
                    assertThat(south.queryValue(panel)).isEqualTo("" + 100 * round);
                    return round > 10
                            && north.queryRows("EXPLAIN ANALYZE " + panel)
                                    .toString()
                                    .contains("Cache: used");
                });
                north.queryValue(panel);
                String rerun = "/*+ cut('" + north.queryValue("SHOW sonmar.last_cut") + "') */ " + panel;
                admin.execute("TRUNCATE managers; INSERT INTO managers VALUES ('north', 2)");
                assertThat(TestCluster.readRows(prepared.executeQuery()))
                        .containsExactly(List.of("" + 100 * roundCount.get()));
                assertThat(north.queryValue(rerun)).isEqualTo("" + 100 * roundCount.get());
                north.assertFails("0A000", "INSERT INTO visits VALUES (now(), 3, '1')");
                north.assertFails("0A000", "COPY visits FROM STDIN");
                assertThat(sendAs("north", "/iceberg/v1/namespaces/public/tables/visits"))
                        .isEqualTo(403);
                admin.assertFails(
                        "0A000",
                        "CREATE POLICY other ON visits USING (EXISTS (SELECT FROM managers m WHERE m.store = visits.store))");
                admin.execute("DROP POLICY own ON visits; DROP TABLE visits");
                assertThat(north.queryRows(rerun.replace("sum(code::integer)", "count(*)")))
                        .containsExactly(List.of("0"));
            }
        }
    }

    @Test
    void givesAnOldCutNoRightsOfAReplacedView() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER lee; CREATE TABLE bonuses AS SELECT n FROM generate_series(1, 3) n;
                    CREATE VIEW inner_bonuses AS TABLE bonuses; CREATE VIEW outer_bonuses AS TABLE inner_bonuses""");
            String hint = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ ";
            admin.execute(
                    "CREATE OR REPLACE VIEW inner_bonuses AS SELECT n FROM bonuses WHERE n = 1; GRANT SELECT ON outer_bonuses TO lee");
            try (SqlClient lee = openClient("lee")) {
                assertThat(lee.queryValue("SELECT count(*) FROM outer_bonuses")).isEqualTo("1");
                lee.assertFails(DENIED, hint + "SELECT count(*) FROM outer_bonuses");
                admin.execute("GRANT SELECT ON bonuses TO lee");
                assertThat(lee.queryValue(hint + "SELECT count(*) FROM inner_bonuses"))
                        .isEqualTo("3");
            }
        }
    }

    @Test
    void givesAnOldCutNoPolicyOfAReplacedView() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER uma; CREATE TABLE regions AS SELECT n FROM generate_series(1, 3) n;
                    CREATE VIEW open_regions AS SELECT n FROM generate_series(1, 3) n;
                    GRANT SELECT ON regions TO uma; ALTER TABLE regions ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY listed ON regions USING (n IN (TABLE open_regions))""");
            String token = admin.queryValue("SELECT sonmar.current_cut()");
            admin.execute("CREATE OR REPLACE VIEW open_regions AS SELECT 1 AS n");
            try (SqlClient uma = openClient("uma")) {
                assertThat(uma.queryValue("TABLE regions")).isEqualTo("1");
                uma.assertFails(DENIED, "/*+ cut('" + token + "') */ TABLE regions");
            }
        }
    }

    @Test
    void givesAnOldCutNoEarlierSchema() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute(
                    "CREATE USER ida; CREATE SCHEMA locked; CREATE TABLE moved (n integer); GRANT SELECT ON moved TO ida");
            String token = admin.queryValue("SELECT sonmar.current_cut()");
            admin.execute("ALTER TABLE moved SET SCHEMA locked");
            try (SqlClient ida = openClient("ida")) {
                ida.assertFails(DENIED, "/*+ cut('" + token + "') */ TABLE moved");
            }
        }
    }

    @Test
    void filtersASummaryByAPolicy() throws Exception {
        String panel = "SELECT sum(amount) FROM archived.receipts WHERE at >= '2024-01-01+00' AND at < '2024-02-01+00'";
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER east; CREATE SCHEMA archived; GRANT USAGE ON SCHEMA archived TO east; SET search_path = archived;
                    CREATE TABLE receipts (at timestamptz NOT NULL, store integer, amount bigint) WITH (time_column = 'at');
                    CREATE MATERIALIZED VIEW by_store AS SELECT store, sum(amount) FROM receipts GROUP BY 1;
                    INSERT INTO receipts SELECT '2024-01-02+00', n % 2, 1 + n % 2 FROM generate_series(1, 1000) n;
                    GRANT SELECT ON receipts TO east; ALTER TABLE receipts ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY own ON receipts USING (store = 1)""");
            admin.execute("CALL sonmar.tier('receipts')");

            try (SqlClient east = openClient("east")) {
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> admin.queryValue(
                                        "SELECT backfilling FROM sonmar.summaries WHERE table_name = 'archived.receipts'")
                                .equals("f"));
                assertThat(east.queryRows("EXPLAIN ANALYZE " + panel).toString())
                        .contains("summary");
                assertThat(admin.queryValue(panel)).isEqualTo("1500");
                assertThat(east.queryValue(panel)).isEqualTo("1000");
                assertThat(east.queryRows("TABLE archived.by_store")).containsExactly(List.of("1", "1000"));
            }
        }
    }

    @Test
    void endsARoleWhenItsMembershipIsRevoked() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("CREATE ROLE auditors; CREATE USER max IN ROLE auditors");
            try (SqlClient max = openClient("max")) {
                max.execute("SET ROLE auditors");
                admin.execute("REVOKE auditors FROM max");
                max.assertFails(DENIED, "SELECT 1");
                max.execute("DISCARD ALL");
                assertThat(max.queryValue("SELECT current_user")).isEqualTo("max");
            }
        }
    }

    @Test
    void storesARetriedLoadThroughATemporaryTableOnce() throws Exception {
        String load = """
                BEGIN; SET sonmar.idempotency_key = 'staged'; CREATE TEMP TABLE staged AS SELECT 1 AS n;
                INSERT INTO staged VALUES (2); INSERT INTO loaded TABLE staged; COMMIT""";
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("CREATE TABLE loaded (n integer)");
            for (int attempt = 0; attempt < 2; attempt++) {
                try (SqlClient loader = openClient("sonmar")) {
                    loader.execute(load);
                    loader.execute("DROP TABLE IF EXISTS staged");
                }
                assertThat(admin.queryValue("SELECT sum(n) FROM loaded")).isEqualTo("3");
            }
        }
    }

    @Test
    void refusesARetryThatLeavesATemporaryTableEmpty() throws Exception {
        String load = """
                BEGIN; SET sonmar.idempotency_key = 'kept'; INSERT INTO kept VALUES (1);
                INSERT INTO copied_once TABLE kept; COMMIT""";
        try (SqlClient first = openClient("sonmar");
                SqlClient second = openClient("sonmar")) {
            first.execute("CREATE TABLE copied_once (n integer); CREATE TEMP TABLE kept (n integer)");
            second.execute("CREATE TEMP TABLE kept (n integer)");
            first.execute(load);

            second.assertFails("55000", load);

            assertThat(first.queryValue("SELECT count(*) FROM copied_once")).isEqualTo("1");
        }
    }

    @Test
    void evaluatesAPolicyWithTheCurrentTimeAtAnOldCut() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER pat; CREATE TABLE offers AS SELECT n AS hours FROM generate_series(0, 1) n;
                    GRANT SELECT ON offers TO pat; ALTER TABLE offers ENABLE ROW LEVEL SECURITY""");
            List<String> cut =
                    admin.queryRows("SELECT sonmar.current_cut(), now()").getFirst();
            String query = "/*+ cut('" + cut.getFirst() + "') */ SELECT count(*) FROM offers";
            String start = "timestamptz '" + cut.getLast() + "'";
            admin.execute("CREATE POLICY valid ON offers USING (" + start + " + hours * interval '1 hour' >= now())");
            await().until(() -> admin.queryValue("SELECT now() > " + start).equals("t"));
            try (SqlClient pat = openClient("pat")) {
                assertThat(pat.queryValue("SELECT count(*) FROM offers")).isEqualTo("1");
                assertThat(pat.queryValue(query)).isEqualTo("1");
                admin.execute("CREATE POLICY recent ON offers USING (age(" + start
                        + " + hours * interval '1 hour') < interval '1 day')");
                pat.assertFails("0A000", query);
            }
        }
    }

    @Test
    void explainsNoPolicySubqueryOfAnotherRole() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER author; CREATE USER visitor; CREATE TABLE blocked AS SELECT 'hidden' AS store;
                    CREATE TABLE tickets AS SELECT 1 AS id, 'open' AS store; GRANT SELECT ON tickets, blocked TO author;
                    ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY allowed ON tickets USING (store NOT IN (TABLE blocked));
                    CREATE VIEW ticket_ids AS SELECT id FROM tickets; ALTER VIEW ticket_ids OWNER TO author;
                    GRANT SELECT ON ticket_ids TO visitor""");
            try (SqlClient author = openClient("author");
                    SqlClient visitor = openClient("visitor")) {
                assertThat(visitor.queryValue("TABLE ticket_ids")).isEqualTo("1");
                visitor.assertFails("0A000", "EXPLAIN SELECT * FROM ticket_ids");
                assertThat(author.queryRows("EXPLAIN SELECT * FROM ticket_ids").toString())
                        .contains("hidden");
            }
        }
    }

    @Test
    void requiresUsageOfADroppedSchemaAtAnOldCut() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER outsider; CREATE USER insider; CREATE SCHEMA closed; CREATE TABLE closed.files AS SELECT 1 AS n;
                    GRANT SELECT ON closed.files TO outsider, insider; GRANT USAGE ON SCHEMA closed TO insider""");
            String query = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ TABLE closed.files";
            admin.execute("DROP SCHEMA closed CASCADE");
            try (SqlClient outsider = openClient("outsider");
                    SqlClient insider = openClient("insider")) {
                outsider.assertFails(DENIED, query);
                assertThat(insider.queryValue(query)).isEqualTo("1");
                admin.execute("CREATE SCHEMA closed AUTHORIZATION outsider");
                outsider.assertFails(DENIED, query);
            }
        }
    }

    @Test
    void resolvesANameAsASchemaAndAName() throws Exception {
        SERVERS.compareScript("name-statements.sql");
        try (SqlClient admin = openClient("sonmar");
                SqlClient postgres = new SqlClient(ComparedServers.openConnection(SERVERS.getPostgresUrl()))) {
            assertThat(postgres.queryRows(admin.queryValue("SELECT pg_get_viewdef('depot.restaged')")))
                    .containsExactly(List.of("1", "25"));
            admin.assertFails("42939", "CREATE TABLE _sonmar_staging_1_a (n integer)");
        }
    }

    @Test
    void endsASessionThatHasLostItsTemporaryTables() throws Exception {
        try (SqlClient admin = openClient("sonmar");
                SqlClient other = openClient("sonmar")) {
            admin.execute("CREATE TABLE shadowed AS SELECT 1 AS n");
            other.execute("CREATE TEMP TABLE shadowed AS TABLE shadowed");
            String name =
                    admin.queryValue("SELECT table_name FROM sonmar.tables WHERE table_name LIKE 'pg_temp%.shadowed'");
            admin.assertFails("42P01", "DROP TABLE \"" + name + "\"");
            admin.assertFails("0A000", "CALL sonmar.tier('" + name + "')");
            assertThat(sendRequest(
                            "sonmar",
                            "/v1/tables/" + name + "/events",
                            request -> request.header("Content-Type", "application/x-ndjson")
                                    .POST(HttpRequest.BodyPublishers.ofString("{\"n\": 2}"))))
                    .isEqualTo(400);
            admin.execute("DROP SCHEMA " + name.replace(".shadowed", "") + " CASCADE");

            other.assertFails("57P01", "DELETE FROM shadowed");

            assertThat(other.connection().isValid(60)).isFalse();
            assertThat(admin.queryValue("TABLE shadowed")).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE placed.t AS SELECT 1 AS n | DROP SCHEMA placed
            CREATE TABLE placed.t (n integer)      | DROP SCHEMA placed; CREATE SCHEMA placed
            CREATE VIEW placed.t AS SELECT 1 AS n  | DROP SCHEMA placed
            ALTER TABLE unplaced SET SCHEMA placed | DROP SCHEMA placed
            CREATE TABLE "later.t" (n integer)     | CREATE SCHEMA later
            """)
    void commitsNoRelationToAnotherSchema(String statement, String concurrentStatement) throws Exception {
        try (SqlClient admin = openClient("sonmar");
                SqlClient other = openClient("sonmar")) {
            admin.execute("CREATE SCHEMA IF NOT EXISTS placed; CREATE TABLE IF NOT EXISTS unplaced (n integer)");
            admin.execute("BEGIN; " + statement);
            other.execute(concurrentStatement);

            admin.assertFails("40001", "COMMIT");

            assertThat(other.queryRows("SELECT relname FROM pg_class WHERE relname ~ '^(t|placed[.].*|later[.].*)$'"))
                    .isEmpty();
        }
    }

    @Test
    void endsOwnershipWithATableThatHasRowSecurity() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER former; CREATE USER clerk; CREATE TABLE payroll AS SELECT n FROM generate_series(1, 2) n;
                    ALTER TABLE payroll OWNER TO former; ALTER TABLE payroll ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY first ON payroll USING (n = 1); GRANT SELECT (n) ON payroll TO clerk""");
            String query =
                    "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ SELECT n FROM payroll";
            admin.execute("DROP TABLE payroll");
            try (SqlClient former = openClient("former");
                    SqlClient clerk = openClient("clerk")) {
                former.assertFails(DENIED, query);
                assertThat(clerk.queryRows(query)).containsExactly(List.of("1"));
                assertThat(admin.queryRows(
                                "SELECT privilege, table_dropped FROM sonmar.grants WHERE table_name = 'payroll'"))
                        .containsExactly(List.of("READ (n)", "t"));
                admin.execute("REVOKE SELECT (n) ON payroll FROM clerk");
                clerk.assertFails(DENIED, query);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT store FROM stores WHERE region IN (SELECT region FROM heads)",
                "SELECT store FROM stores WHERE region IN (SELECT region FROM (TABLE heads) h)",
                "SELECT store FROM stores NATURAL JOIN heads",
                "SELECT store FROM (SELECT * FROM heads, stores) s (a, b) WHERE b = s.region",
                "SELECT store FROM stores, heads h (a, b) WHERE b = region"
            })
    void keepsThePolicyOfAColumnThatIsAddedOrDropped(String subquery) throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER head; CREATE SCHEMA chain; GRANT USAGE ON SCHEMA chain TO head; SET search_path = chain;
                    CREATE TABLE sales AS SELECT store FROM generate_series(1, 2) store;
                    CREATE TABLE stores AS SELECT store, store AS region, 0 AS unused FROM sales;
                    CREATE TABLE heads AS SELECT 'head' AS name; GRANT SELECT ON sales, stores, heads TO head""");
            String oldQuery = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ TABLE chain.sales";
            admin.execute("ALTER TABLE heads ADD region integer; UPDATE heads SET region = 1");
            admin.execute("ALTER TABLE sales ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING (store IN ("
                    + subquery + "))");
            try (SqlClient head = openClient("head")) {
                admin.assertFails("2BP01", "ALTER TABLE heads DROP region");
                admin.execute("ALTER TABLE stores DROP unused");
                assertThat(head.queryRows("TABLE chain.sales")).containsExactly(List.of("1"));
                assertThat(head.queryRows(oldQuery)).containsExactly(List.of("1"));

                admin.execute("DROP TABLE sales; ALTER TABLE heads DROP region");
                assertThatThrownBy(() -> head.queryRows(oldQuery)).isInstanceOf(SQLException.class);
            } finally {
                admin.execute("DROP SCHEMA chain CASCADE; DROP USER head");
            }
        }
    }

    @Test
    void evaluatesAPolicyWithTheLatestCatalogsAndTypes() throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE ROLE legal; CREATE USER vic IN ROLE legal; CREATE TABLE codes (code varchar(3));
                    CREATE TABLE papers AS SELECT unnest(ARRAY['legal', 'commented', 'listed']) AS topic;
                    GRANT SELECT ON papers, codes TO vic; COMMENT ON TABLE papers IS 'commented';
                    ALTER TABLE papers ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY member ON papers USING (topic IN (SELECT r.rolname FROM pg_auth_members m
                        JOIN pg_roles r ON r.oid = m.roleid JOIN pg_roles u ON u.oid = m.member WHERE u.rolname = current_user));
                    CREATE POLICY commented ON papers USING (topic = obj_description('public.papers'::regclass));
                    CREATE POLICY listed ON papers USING (topic IN (TABLE codes))""");
            String query = "/*+ cut('" + admin.queryValue("SELECT sonmar.current_cut()") + "') */ TABLE papers";
            try (SqlClient vic = openClient("vic")) {
                vic.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
                assertThat(vic.queryRows("TABLE papers"))
                        .containsExactlyInAnyOrder(List.of("legal"), List.of("commented"));
                admin.execute("""
                        REVOKE legal FROM vic; COMMENT ON TABLE papers IS NULL;
                        ALTER TABLE codes ALTER code TYPE varchar(10); INSERT INTO codes VALUES ('listed')""");

                assertThat(vic.queryRows("TABLE papers")).containsExactly(List.of("listed"));
                vic.execute("COMMIT");
                assertThat(vic.queryRows(query)).containsExactly(List.of("listed"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n FROM embargoed WHERE at <= now()",
                "SELECT n FROM embargoed WHERE at <= now() AND at::text::date <= 'today' AND age(at) > '-1 day' AND random() < 2",
                "SELECT n FROM embargoed e WHERE EXISTS (SELECT WHERE e.at::timestamp <= localtimestamp)",
                "SELECT n FROM embargoed WHERE at <= (CASE WHEN n > 0 THEN 'now' END)::timestamptz",
                "SELECT n FROM embargoed GROUP BY n HAVING max(at) <= 'now'"
            })
    void hidesTheRowsOfAViewByTheCurrentTime(String query) throws Exception {
        try (SqlClient admin = openClient("sonmar")) {
            admin.execute("""
                    CREATE USER reader; CREATE SCHEMA press; GRANT USAGE ON SCHEMA press TO reader; SET search_path = press;
                    CREATE TABLE embargoed AS SELECT 1 AS n, now() - interval '1 second' AS at UNION ALL SELECT 2, now() + interval '3 days';
                    CREATE VIEW published AS %s; CREATE VIEW listed AS TABLE published; GRANT SELECT ON published, listed TO reader""".formatted(query));
            Cut cut = Cut.parseToken(admin.queryValue("SELECT sonmar.current_cut()"));
            String token = new Cut(
                            cut.catalogVersion(),
                            cut.positions(),
                            cut.timestampMicros() - Duration.ofMinutes(10).toNanos() / 1000)
                    .toToken();
            try (SqlClient reader = openClient("reader")) {
                reader.execute("SET sonmar.cut = '" + token + "'");
                assertThat(reader.queryRows("TABLE press.published")).containsExactly(List.of("1"));
                assertThat(reader.queryRows("TABLE press.listed")).containsExactly(List.of("1"));
                admin.execute("GRANT SELECT ON embargoed TO reader");
                assertThat(reader.queryRows("TABLE press.listed")).isEmpty();
            } finally {
                admin.execute("DROP SCHEMA press CASCADE; DROP USER reader");
            }
        }
    }

    private static SqlClient openClient(String user) throws SQLException {
        return new SqlClient(ComparedServers.openConnection(SERVERS.getSonmarUrl(), user));
    }

    private static String findLoginError(String user) {
        return catchThrowableOfType(SQLException.class, () -> openClient(user).close())
                .getSQLState();
    }

    private static int sendAs(String user, String path) throws Exception {
        return sendRequest(user, path, HttpRequest.Builder::GET);
    }

    private static int sendRequest(String user, String path, UnaryOperator<HttpRequest.Builder> method)
            throws Exception {
        URI uri = URI.create(
                "http://127.0.0.1:" + (URI.create(SERVERS.getSonmarUrl()).getPort() + 1) + path);
        String credentials = Base64.getEncoder().encodeToString((user + ":").getBytes(StandardCharsets.UTF_8));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                            method.apply(HttpRequest.newBuilder(uri))
                                    .header("Authorization", "Basic " + credentials)
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
