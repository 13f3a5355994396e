package com.sonmar.testsupport;

import io.zonky.test.db.postgres.embedded.EmbeddedPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** A temporary PostgreSQL 15 with the C collation and UTF8, on a free loopback port. */
public final class PostgresOracle implements AutoCloseable {
    private final EmbeddedPostgres server;

    private PostgresOracle(EmbeddedPostgres server) {
        this.server = server;
    }

    public static PostgresOracle start() {
        try {
            return new PostgresOracle(EmbeddedPostgres.builder()
                    .setLocaleConfig("locale", "C")
                    .setServerConfig("listen_addresses", "localhost")
                    .setServerConfig("unix_socket_directories", "")
                    .setServerConfig("jit", "off")
                    .setServerConfig("wal_level", "logical")
                    .setPGStartupWait(Duration.ofMinutes(1))
                    .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String getJdbcUrl() {
        return server.getJdbcUrl("postgres", "postgres");
    }

    /** Opens a session whose time zone is UTC. */
    public Connection connect() throws SQLException {
        Connection connection = DriverManager.getConnection(getJdbcUrl());
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = 'UTC'");
        }
        return connection;
    }

    @Override
    public void close() {
        try {
            server.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
