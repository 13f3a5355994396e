package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testing.operations.OutsidePrograms;
import com.sonmar.testsupport.PostgresOracle;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A cluster and a PostgreSQL server with the same user, database, tables and rows. */
final class ComparedServers implements BeforeAllCallback, AfterAllCallback {
    private TestCluster cluster;
    private PostgresOracle oracle;

    /** A client run that returns what it observes of the server at a {@code postgresql://} URL. */
    @FunctionalInterface
    interface ClientRun {
        String observeServer(String url) throws Exception;
    }

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        cluster = TestCluster.start();
        oracle = PostgresOracle.start();
        try (SqlClient administrator = new SqlClient(oracle.connect())) {
            administrator.execute(
                    "CREATE USER sonmar SUPERUSER; ALTER USER sonmar SET TimeZone = 'UTC'; ALTER TABLESPACE pg_default OWNER TO sonmar");
            administrator.execute("CREATE DATABASE sonmar OWNER sonmar");
        }
        try (SqlClient postgres = new SqlClient(openConnection(getPostgresUrl()));
                SqlClient sonmar = new SqlClient(cluster.openConnection())) {
            for (String sql : StatementOutcome.readScript("client-schema.sql")) {
                postgres.execute(sql);
                // A comment holds the clauses that only Sonmar has.
                sonmar.execute(sql.replaceAll("/\\*|\\*/", ""));
            }
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        try (var _ = cluster) {
            oracle.close();
        }
    }

    static Connection openConnection(String url) throws SQLException {
        return openConnection(url, "sonmar");
    }

    static Connection openConnection(String url, String user) throws SQLException {
        return DriverManager.getConnection("jdbc:" + url.replace("sonmar@", ""), user, "");
    }

    /** Asserts that each line of {@code resource} has one outcome on both servers. A line that starts with {@code NAME> } runs in that user's session. */
    void compareScript(String resource) throws Exception {
        List<String> lines = StatementOutcome.readScript(resource);
        List<StatementOutcome> expectedOutcomes = runScript(getPostgresUrl(), lines);
        List<StatementOutcome> outcomes = runScript(getSonmarUrl(), lines);
        SoftAssertions softly = new SoftAssertions();
        for (int index = 0; index < lines.size(); index++) {
            softly.assertThat(expectedOutcomes.get(index).state())
                    .as(lines.get(index))
                    .isNotEqualTo("42601");
            softly.assertThat(outcomes.get(index))
                    .as("line %d: %s", index + 1, lines.get(index))
                    .isEqualTo(expectedOutcomes.get(index));
        }
        softly.assertAll();
    }

    /** Asserts that psql prints the same for {@code commands} on both servers, and returns that. */
    String compareWithPsql(Path directory, List<String> commands) throws Exception {
        Path script = Files.write(directory.resolve("commands.sql"), commands);
        return compareObservations(url -> {
            try (OutsidePrograms.Run run = OutsidePrograms.startProgram(
                    directory,
                    OutsidePrograms.findOnPath("psql").getPath(),
                    "--no-psqlrc",
                    "--file",
                    script.toString(),
                    url)) {
                return run.waitForOutput();
            }
        });
    }

    private List<StatementOutcome> runScript(String url, List<String> lines) throws SQLException {
        Map<String, Connection> connectionsByUser = new HashMap<>();
        List<StatementOutcome> outcomes = new ArrayList<>();
        try {
            for (String line : lines) {
                String[] parts = (line.matches("\\w+> .*") ? line : "sonmar> " + line).split("> ", 2);
                if (!connectionsByUser.containsKey(parts[0])) {
                    connectionsByUser.put(parts[0], openConnection(url, parts[0]));
                }
                if (!parts[1].startsWith("/* CALL ")) {
                    outcomes.add(StatementOutcome.run(connectionsByUser.get(parts[0]), parts[1]));
                    continue;
                }
                // Only Sonmar has the procedures.
                if (url.equals(getSonmarUrl())) {
                    new SqlClient(connectionsByUser.get(parts[0])).execute(parts[1].replaceAll("/\\*|\\*/", ""));
                }
                outcomes.add(new StatementOutcome(StatementOutcome.SUCCESS, 0, List.of(), List.of()));
            }
        } finally {
            for (Connection connection : connectionsByUser.values()) {
                connection.close();
            }
        }
        return outcomes;
    }

    String getSonmarUrl() {
        return toClientUrl(
                cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getJdbcUrl());
    }

    String getPostgresUrl() {
        return toClientUrl(oracle.getJdbcUrl());
    }

    /** Asserts that {@code client} observes the same on both servers, and returns that. */
    String compareObservations(ClientRun client) throws Exception {
        String expected = client.observeServer(getPostgresUrl());
        assertThat(client.observeServer(getSonmarUrl())).isEqualTo(expected);
        return expected;
    }

    private static String toClientUrl(String jdbcUrl) {
        return "postgresql://sonmar@127.0.0.1:"
                + URI.create(jdbcUrl.substring("jdbc:".length())).getPort() + "/sonmar";
    }
}
