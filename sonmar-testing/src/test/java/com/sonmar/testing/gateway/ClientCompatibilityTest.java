package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.operations.OutsidePrograms;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs each client against Sonmar and against PostgreSQL, and compares what it observes. */
class ClientCompatibilityTest {
    @RegisterExtension
    static final ComparedServers SERVERS = new ComparedServers();

    @TempDir
    Path directory;

    @Test
    void answersStatementsOfDashboardTools() throws Exception {
        SoftAssertions softly = new SoftAssertions();
        try (Connection postgres = ComparedServers.openConnection(SERVERS.getPostgresUrl());
                Connection sonmar = ComparedServers.openConnection(SERVERS.getSonmarUrl())) {
            for (String sql : StatementOutcome.readScript("tool-queries.sql")) {
                StatementOutcome expected = StatementOutcome.run(postgres, sql);
                softly.assertThat(expected.state()).as(sql).isIn(StatementOutcome.SUCCESS, "42P01", "42704");
                softly.assertThat(StatementOutcome.run(sonmar, sql)).as(sql).isEqualTo(expected);
            }
        }
        softly.assertAll();
    }

    @Test
    void hasEveryColumnOfEachCatalog() throws Exception {
        try (Connection postgres = ComparedServers.openConnection(SERVERS.getPostgresUrl());
                Connection sonmar = ComparedServers.openConnection(SERVERS.getSonmarUrl())) {
            List<List<String>> tables = TestCluster.queryRows(
                    sonmar,
                    "SELECT oid::regclass FROM pg_class WHERE relnamespace::regnamespace::text IN ('pg_catalog', 'information_schema')");
            assertThat(tables).hasSizeGreaterThan(50);
            for (List<String> table : tables) {
                String sql = "TABLE " + table.getFirst();
                assertThat(StatementOutcome.run(sonmar, sql).labels())
                        .as(sql)
                        .isNotEmpty()
                        .isEqualTo(StatementOutcome.run(postgres, sql).labels());
            }
        }
    }

    @Test
    void servesJdbcMetadata() throws Exception {
        assertThat(SERVERS.compareObservations(url -> {
                    try (Connection connection = ComparedServers.openConnection(url)) {
                        DatabaseMetaData metadata = connection.getMetaData();
                        List<Object> observations = new ArrayList<>(List.of(
                                connection.getSchema(),
                                connection.getCatalog(),
                                metadata.getMaxColumnsInIndex(),
                                metadata.getMaxTableNameLength(),
                                metadata.getDefaultTransactionIsolation(),
                                metadata.getSQLKeywords().contains("ilike"),
                                connection.createArrayOf("uuid", new UUID[0]).getBaseTypeName()));
                        for (ResultSet result : List.of(
                                metadata.getSchemas(null, "p%c"),
                                metadata.getTables(null, "public", "%", null),
                                metadata.getTables(null, null, "%", new String[] {"TABLE"}),
                                metadata.getColumns(null, "public", "%", "%"),
                                metadata.getPrimaryKeys(null, "public", "Order Lines"),
                                metadata.getBestRowIdentifier(null, "public", "Order Lines", 0, false),
                                metadata.getImportedKeys(null, "public", "events"),
                                metadata.getFunctions(null, "public", "%"),
                                metadata.getProcedures(null, "public", "%"),
                                metadata.getUDTs(null, "public", "missing", null))) {
                            observations.addAll(TestCluster.readRows(result));
                        }
                        TestCluster.readRows(metadata.getIndexInfo(null, "public", "Order Lines", false, true))
                                .forEach(row -> observations.add(row.subList(0, 10)));
                        TestCluster.readRows(metadata.getTypeInfo()).stream()
                                .filter(row -> row.getFirst().matches("numeric|timestamptz"))
                                .forEach(observations::add);
                        assertThat(TestCluster.readRows(metadata.getCatalogs())).contains(List.of("sonmar"));
                        assertThat(TestCluster.readRows(metadata.getTablePrivileges(null, "public", "events")))
                                .anyMatch(row -> row.contains("SELECT"));
                        return observations.stream().map(Object::toString).collect(Collectors.joining("\n"));
                    }
                }))
                .contains("The buyer's note", "Order Lines_pkey");
    }

    @Test
    @OutsidePrograms.Required
    void servesPsql() throws Exception {
        assertThat(SERVERS.compareObservations(url -> runProgram(
                        OutsidePrograms.findOnPath("psql").getPath(),
                        "--no-psqlrc",
                        "--file",
                        findScript("psql-session.sql"),
                        url)))
                .contains("PRIMARY KEY, btree", "COPY 4");
    }

    @Test
    @OutsidePrograms.Required
    void servesPythonDriversAndPandas() throws Exception {
        assertThat(SERVERS.compareObservations(
                        url -> runProgram("../../test-clients/bin/python", findScript("python_clients.py"), url)))
                .contains("[1500, 1500, 1000]");
    }

    @Test
    @OutsidePrograms.Required
    void servesAdbcAndPolars() throws Exception {
        assertThat(SERVERS.compareObservations(
                        url -> runProgram("../../test-clients/bin/python", findScript("arrow_clients.py"), url)))
                .contains("Order Lines_pkey", "[(5,)]");
    }

    @Test
    @OutsidePrograms.Required
    void exportsParquetThatPyArrowReads() throws Exception {
        String query =
                "SELECT n, n * 1.5 AS half, 'row ' || n AS label, ARRAY[n] AS ids, NULL::date AS day FROM generate_series(1, 200000) n";
        runProgram(
                OutsidePrograms.findOnPath("psql").getPath(),
                "--no-psqlrc",
                "--command",
                "\\copy (" + query + ") TO 'rows.parquet' (FORMAT parquet)",
                SERVERS.getSonmarUrl());

        assertThat(
                        runProgram(
                                "../../test-clients/bin/python",
                                "-c",
                                "import pyarrow.parquet as p; f = p.ParquetFile('rows.parquet'); t = f.read(); print(f.num_row_groups > 1, t.num_rows, t.to_pylist()[-1])"))
                .contains(
                        "True 200000 {'n': 200000, 'half': Decimal('300000.0'), 'label': 'row 200000', 'ids': '{200000}', 'day': None}");
    }

    @Test
    @OutsidePrograms.Required
    void postgresRestoresTheOutputOfPgDump() throws Exception {
        String restoredUrl = SERVERS.getPostgresUrl().replaceFirst("sonmar$", "restored");
        try (SqlClient sonmar = new SqlClient(ComparedServers.openConnection(SERVERS.getSonmarUrl()));
                SqlClient postgres = new SqlClient(ComparedServers.openConnection(SERVERS.getPostgresUrl()))) {
            postgres.execute("CREATE DATABASE restored");
            sonmar.execute("""
                    CREATE SCHEMA shop; SET search_path = shop;
                    CREATE TABLE items (dropped int, id int PRIMARY KEY, tags text[] DEFAULT '{}', price numeric(5,2) NOT NULL);
                    ALTER TABLE items DROP dropped; INSERT INTO items VALUES (1, '{a,"b c"}', 1.5), (2, NULL, 20);
                    CREATE VIEW report AS SELECT 0 AS id; CREATE VIEW cheap AS SELECT id FROM items WHERE price < 10;
                    CREATE OR REPLACE VIEW report AS TABLE cheap; GRANT SELECT ON report TO analyst;
                    SET TimeZone = 'America/New_York'; CREATE TABLE sales (t timestamptz NOT NULL) WITH (time_column = 't');
                    INSERT INTO sales VALUES ('2024-01-01 23:30'), ('2024-01-02 00:30');
                    CREATE MATERIALIZED VIEW daily AS SELECT t::date AS day, date_trunc('day', t)::text AS label, count(*) FROM sales GROUP BY 1, date_trunc('day', t)""");
            try {
                // The other tables have options that PostgreSQL lacks.
                runProgram(
                        OutsidePrograms.findOnPath("pg_dump").getPath(),
                        "--exclude-schema=public",
                        "--file=dump.sql",
                        SERVERS.getSonmarUrl());
            } finally {
                sonmar.execute("DROP SCHEMA shop CASCADE");
            }
        }
        Path dump = directory.resolve("dump.sql");
        Files.writeString(dump, Files.readString(dump).replaceFirst("\\sWITH \\([^)]*time_column[^)]*\\)", ""));
        runProgram(
                OutsidePrograms.findOnPath("psql").getPath(),
                "--no-psqlrc",
                "--set=ON_ERROR_STOP=1",
                "--file=dump.sql",
                restoredUrl);

        try (SqlClient restored = new SqlClient(ComparedServers.openConnection(restoredUrl))) {
            assertThat(
                            restored.queryRows(
                                    "SELECT i.*, has_table_privilege('analyst', 'shop.report', 'SELECT') FROM shop.items i JOIN shop.report USING (id)"))
                    .containsExactly(List.of("1", "{a,\"b c\"}", "1.50", "t"));
            restored.assertFails("23505", "INSERT INTO shop.items VALUES (2, NULL, 0)");
            for (String statement : List.of("SET TimeZone = 'Asia/Tokyo'", "REFRESH MATERIALIZED VIEW shop.daily")) {
                restored.execute(statement);
                assertThat(restored.queryRows("TABLE shop.daily ORDER BY day"))
                        .containsExactly(
                                List.of("2024-01-01", "2024-01-01 00:00:00-05", "1"),
                                List.of("2024-01-02", "2024-01-02 00:00:00-05", "1"));
                assertThat(restored.queryValue("SHOW TimeZone")).isEqualTo("Asia/Tokyo");
            }
        }
    }

    @Test
    @OutsidePrograms.Required
    void postgresRestoresTheMeaningOfDumpedDefinitions() throws Exception {
        String restoredUrl = SERVERS.getPostgresUrl().replaceFirst("sonmar$", "defined");
        List<String> queries = List.of(
                "INSERT INTO desk.tickets (id) VALUES (9) RETURNING opened, due IS NOT NULL, urgent",
                "INSERT INTO desk.audits (id) VALUES (1) RETURNING subject",
                "TABLE desk.by_key",
                "TABLE desk.described");
        try (SqlClient sonmar = new SqlClient(ComparedServers.openConnection(SERVERS.getSonmarUrl()));
                SqlClient postgres = new SqlClient(ComparedServers.openConnection(SERVERS.getPostgresUrl()))) {
            postgres.execute("CREATE DATABASE defined");
            sonmar.execute("""
                    CREATE SCHEMA desk; SET LOCAL search_path = desk; SET LOCAL TimeZone = 'America/New_York';
                    CREATE TABLE tickets (id int PRIMARY KEY, owner text, opened timestamptz DEFAULT '2024-01-01 00:00', due timestamp, urgent boolean);
                    ALTER TABLE tickets ALTER due SET DEFAULT now() AT TIME ZONE 'utc', ALTER urgent SET DEFAULT true AND false;
                    CREATE TABLE teams (id int, name text); INSERT INTO teams VALUES (3, 'analyst');
                    INSERT INTO tickets (id, owner, opened) VALUES (1, 'analyst', NULL), (2, NULL, NULL), (3, NULL, NULL), (4, NULL, '2023-01-01 00:00');
                    CREATE TABLE audits (id int, subject text DEFAULT 'teams'::regclass::text);
                    CREATE VIEW by_key AS SELECT id, owner FROM "sonmar"."desk"."tickets" GROUP BY id ORDER BY id;
                    CREATE VIEW described AS SELECT relname FROM pg_class WHERE oid = 'teams'::regclass;
                    ALTER TABLE tickets ENABLE ROW LEVEL SECURITY; GRANT USAGE ON SCHEMA desk TO analyst; GRANT SELECT ON tickets, teams TO analyst;
                    CREATE POLICY own ON tickets USING (desk.tickets.owner = current_user OR opened = '2023-01-01 00:00');
                    CREATE POLICY team ON tickets USING (tickets.id IN (SELECT id FROM teams WHERE name = current_user));
                    ALTER TABLE tickets RENAME owner TO author; ALTER TABLE tickets ADD owner text; UPDATE tickets SET owner = 'analyst' WHERE id = 2;
                    ALTER TABLE teams RENAME id TO ticket; ALTER TABLE teams RENAME TO groups""");
            try {
                runProgram(
                        OutsidePrograms.findOnPath("pg_dump").getPath(),
                        "--exclude-schema=public",
                        "--format=custom",
                        "--quote-all-identifiers",
                        "--file=dump",
                        SERVERS.getSonmarUrl());
                runProgram(
                        OutsidePrograms.findOnPath("pg_restore").getPath(),
                        "--exit-on-error",
                        "--dbname=" + restoredUrl,
                        "dump");
                try (SqlClient restored = new SqlClient(ComparedServers.openConnection(restoredUrl))) {
                    for (String query : queries) {
                        assertThat(restored.queryRows(query))
                                .as(query)
                                .isNotEmpty()
                                .isEqualTo(sonmar.queryRows(query));
                    }
                    for (SqlClient client : List.of(sonmar, restored)) {
                        client.execute("SET ROLE analyst");
                        assertThat(client.queryValue("SELECT array_agg(id ORDER BY id) FROM desk.tickets"))
                                .isEqualTo("{1,3,4}");
                    }
                }
            } finally {
                sonmar.execute("RESET ROLE; DROP SCHEMA desk CASCADE");
            }
        }
    }

    @Test
    void servesPostgresFdw() throws Exception {
        String query =
                "SELECT channel, sum(amount), count(*) FROM %s.events WHERE event_time > '2024-03-05' GROUP BY 1 ORDER BY 1";
        try (SqlClient postgres = new SqlClient(ComparedServers.openConnection(SERVERS.getPostgresUrl()))) {
            postgres.execute("""
                    BEGIN; CREATE SCHEMA remote; CREATE EXTENSION postgres_fdw SCHEMA remote;
                    CREATE SERVER sonmar FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'sonmar');
                    CREATE USER MAPPING FOR sonmar SERVER sonmar OPTIONS (user 'sonmar'); IMPORT FOREIGN SCHEMA public FROM SERVER sonmar INTO remote""".formatted(URI.create(SERVERS.getSonmarUrl()).getPort()));

            assertThat(postgres.queryRows(query.formatted("remote")))
                    .hasSize(4)
                    .isEqualTo(postgres.queryRows(query.formatted("public")));
            assertThat(postgres.queryValue(
                            "UPDATE remote.\"Order Lines\" SET note = 'changed' WHERE line = 1 RETURNING note"))
                    .isEqualTo("changed");
            postgres.execute("ROLLBACK");
        }
    }

    @Test
    @OutsidePrograms.Required
    void servesNodePostgres() throws Exception {
        assertThat(SERVERS.compareObservations(url ->
                        runProgram(OutsidePrograms.findOnPath("node").getPath(), findScript("node-client.js"), url)))
                .contains("42703");
    }

    static String findScript(String name) throws URISyntaxException {
        return Path.of(ClientCompatibilityTest.class.getResource(name).toURI()).toString();
    }

    private String runProgram(String name, String... arguments) throws Exception {
        try (OutsidePrograms.Run run = OutsidePrograms.startProgram(directory, name, arguments)) {
            return run.waitForOutput();
        }
    }
}
