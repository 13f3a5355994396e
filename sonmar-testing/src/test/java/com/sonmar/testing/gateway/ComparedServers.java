package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.PostgresOracle;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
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
        return DriverManager.getConnection("jdbc:" + url.replace("sonmar@", ""), "sonmar", "");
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
