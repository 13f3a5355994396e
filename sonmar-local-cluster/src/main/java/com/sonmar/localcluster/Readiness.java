package com.sonmar.localcluster;

import com.sonmar.node.Health;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Checks whether a node serves. Each check returns what is wrong, or nothing. */
final class Readiness {
    private static final int TIMEOUT_SECONDS = 5;

    private Readiness() {}

    static Optional<String> checkHttp(NodeStatus node) {
        return checkHealthBody(node, _ -> true);
    }

    static Optional<String> checkHealth(NodeStatus node) {
        return checkHealthBody(node, Health.READY.getBody()::equals);
    }

    /** Accepts a full disk, which only a running cluster can trim. */
    static Optional<String> checkServesReads(NodeStatus node) {
        return checkHealthBody(node, Set.of(Health.READY.getBody(), Health.READ_ONLY.getBody())::contains);
    }

    static Optional<String> checkSql(NodeStatus gateway) {
        try (Connection connection =
                        DriverManager.getConnection(gateway.getJdbcUrl() + "&socketTimeout=" + TIMEOUT_SECONDS);
                Statement statement = connection.createStatement()) {
            statement.execute("SELECT 1");
            return Optional.empty();
        } catch (SQLException e) {
            return Optional.of("SELECT 1 failed: " + e.getMessage());
        }
    }

    private static Optional<String> checkHealthBody(NodeStatus node, Predicate<String> isExpected) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) node.getHttpUri("/health").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_SECONDS * 1000);
            connection.setReadTimeout(TIMEOUT_SECONDS * 1000);
            try {
                int status = connection.getResponseCode();
                InputStream content =
                        status == HttpURLConnection.HTTP_OK ? connection.getInputStream() : connection.getErrorStream();
                String body = content == null ? "" : new String(content.readAllBytes(), StandardCharsets.UTF_8);
                return isExpected.test(body) ? Optional.empty() : Optional.of("GET /health returned " + status);
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return Optional.of("GET /health failed: " + e.getMessage());
        }
    }
}
