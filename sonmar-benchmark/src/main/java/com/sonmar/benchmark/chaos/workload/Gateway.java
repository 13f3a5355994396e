package com.sonmar.benchmark.chaos.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.GatewayAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A client of one gateway, with a pool of SQL connections. Thread-safe. */
public final class Gateway implements AutoCloseable {

    private static final JsonMapper JSON = new JsonMapper();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final String NOT_CONNECTED = "08001";
    private static final String CONNECTION_FAILURE = "08006";
    private static final String OUTCOME_UNKNOWN = "40003";

    private final String host;
    private final int sqlPort;
    private final int httpPort;
    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
    private final GatewayAccess access;
    private final HttpClient httpClient;

    private final LongAccumulator lastWriteStartMicros = new LongAccumulator(Math::max, 0);
    private final LongAccumulator lastReadStartMicros = new LongAccumulator(Math::max, 0);

    /** Work on one connection, which it leaves with default session settings. */
    interface SessionTask<T> {
        T run(Statement statement) throws SQLException, IOException;
    }

    public Gateway(GatewayAddress address, GatewayAccess access) {
        this.access = access;
        httpClient = access.createHttpClient()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(REQUEST_TIMEOUT)
                .build();
        host = address.host();
        sqlPort = address.sqlPort();
        httpPort = address.httpPort();
    }

    /** Returns whether a write that failed with {@code failure} may have taken effect. */
    static boolean isOutcomeUnknown(SQLException failure) {
        String state = failure.getSQLState();
        return state == null || state.equals(OUTCOME_UNKNOWN) || (state.startsWith("08") && !isUnsent(failure));
    }

    /** Returns whether the request never reached the gateway. */
    static boolean isUnsent(SQLException failure) {
        return NOT_CONNECTED.equals(failure.getSQLState());
    }

    /** Returns a query's rows, with commas between each row's values. */
    static List<String> queryLines(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            int columnCount = result.getMetaData().getColumnCount();
            List<String> lines = new ArrayList<>();
            while (result.next()) {
                StringJoiner line = new StringJoiner(",");
                for (int column = 1; column <= columnCount; column++) {
                    line.add(result.getString(column));
                }
                lines.add(line.toString());
            }
            return lines;
        }
    }

    /** Runs a task on a pooled connection, which is discarded after any failure. */
    <T> T runInSession(SessionTask<T> task) throws SQLException {
        Connection connection = acquireConnection();
        try (Statement statement = connection.createStatement()) {
            T result = task.run(statement);
            idleConnections.addFirst(connection);
            return result;
        } catch (SQLException | IOException e) {
            closeConnection(connection);
            SQLException failure = e instanceof SQLException sqlFailure
                    ? sqlFailure
                    : new SQLException(e.toString(), CONNECTION_FAILURE, e);
            if (CONNECTION_FAILURE.equals(failure.getSQLState())) {
                closeIdleConnections();
            }
            throw failure;
        }
    }

    /** Posts JSON Lines and returns the reported row count. */
    long postEvents(Table table, String body, @Nullable String idempotencyKey) throws SQLException {
        return postEvents(table.getSqlName(), body, idempotencyKey);
    }

    long postEvents(String tableName, String body, @Nullable String idempotencyKey) throws SQLException {
        HttpRequest.Builder request = createPost("/v1/tables/" + tableName + "/events", "application/x-ndjson", body);
        if (idempotencyKey != null) {
            request.header("Idempotency-Key", idempotencyKey);
        }
        return sendRequest(request.build()).path("rows").asLong(-1);
    }

    /** Runs a query over HTTP, and returns the reply's {@code rows} and {@code cut}. */
    JsonNode postQuery(String sql) throws SQLException {
        String body = JSON.createObjectNode().put("sql", sql).toString();
        return sendRequest(createPost("/v1/query", "application/json", body).build());
    }

    void recordWrite(long startMicros) {
        lastWriteStartMicros.accumulate(startMicros);
    }

    void recordRead(long startMicros) {
        lastReadStartMicros.accumulate(startMicros);
    }

    boolean hasServedSince(long startMicros) {
        return Math.min(lastWriteStartMicros.get(), lastReadStartMicros.get()) >= startMicros;
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
        closeIdleConnections();
    }

    @Override
    public String toString() {
        return host + ":" + sqlPort;
    }

    private HttpRequest.Builder createPost(String path, String contentType, String body) {
        return access.createRequest(host + ":" + httpPort + path)
                .timeout(REQUEST_TIMEOUT)
                .header("Content-Type", contentType)
                .POST(HttpRequest.BodyPublishers.ofString(body));
    }

    /** A failure has the SQLSTATE class of its HTTP status. */
    private JsonNode sendRequest(HttpRequest request) throws SQLException {
        try {
            HttpResponse<String> response = httpClient.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200) {
                throw new SQLException(
                        "HTTP " + response.statusCode() + " " + response.body(),
                        response.statusCode() / 100 == 4 ? "22000" : OUTCOME_UNKNOWN);
            }
            return JSON.readTree(response.body());
        } catch (IOException e) {
            throw new SQLException(e.toString(), e instanceof ConnectException ? NOT_CONNECTED : CONNECTION_FAILURE, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SQLException(e.toString(), CONNECTION_FAILURE, e);
        }
    }

    private Connection acquireConnection() throws SQLException {
        Connection idle = idleConnections.pollFirst();
        if (idle != null) {
            return idle;
        }
        try {
            return DriverManager.getConnection(
                    "jdbc:postgresql://%s/sonmar?socketTimeout=%d".formatted(this, REQUEST_TIMEOUT.toSeconds()),
                    access.createJdbcProperties());
        } catch (SQLException e) {
            throw new SQLException(e.getMessage(), NOT_CONNECTED, e);
        }
    }

    private void closeIdleConnections() {
        for (Connection idle = idleConnections.pollFirst(); idle != null; idle = idleConnections.pollFirst()) {
            closeConnection(idle);
        }
    }

    private static void closeConnection(Connection connection) {
        try {
            connection.close();
        } catch (SQLException e) {
            LoggerFactory.getLogger(Gateway.class).debug("A broken connection did not close", e);
        }
    }
}
