package com.sonmar.localcluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Checks whether a node serves. Each check returns what is wrong, or nothing. */
final class Readiness {
    private static final int TIMEOUT_SECONDS = 5;

    private Readiness() {}

    static Optional<String> checkHttp(NodeStatus node) {
        return checkHealthStatus(node, _ -> true);
    }

    static Optional<String> checkHealth(NodeStatus node) {
        return checkHealthStatus(node, status -> status == HttpURLConnection.HTTP_OK);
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

    private static Optional<String> checkHealthStatus(NodeStatus node, IntPredicate isExpected) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) node.getHttpUri("/health").toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_SECONDS * 1000);
            connection.setReadTimeout(TIMEOUT_SECONDS * 1000);
            try {
                int status = connection.getResponseCode();
                return isExpected.test(status) ? Optional.empty() : Optional.of("GET /health returned " + status);
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return Optional.of("GET /health failed: " + e.getMessage());
        }
    }
}
