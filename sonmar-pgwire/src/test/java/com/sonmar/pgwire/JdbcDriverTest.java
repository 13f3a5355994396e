package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server as pgjdbc uses it. Statements run ten times, because the driver turns to binary on the fifth. */
class JdbcDriverTest {
    private static final int EXECUTION_COUNT = 10;

    private final FakeSession.Store store = new FakeSession.Store();
    private PgwireServer server;
    private Connection connection;

    @BeforeEach
    void startServer() throws SQLException {
        server = PgwireServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                (_, _, settings, client) -> new FakeSession(store, settings, client),
                new PgwireServer.Limits(10, 1 << 20, "admin"));
        connection =
                DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + server.getPort() + "/sonmar?user=sonmar");
    }

    @AfterEach
    void stopServer() throws SQLException {
        connection.close();
        server.close();
    }

    @Test
    void returnsParametersInTextAndBinary() throws SQLException {
        List<Object> values = List.of(
                true,
                7,
                Long.MIN_VALUE,
                1.5f,
                -0.1,
                new BigDecimal("-12345678901234567890.120"),
                "ü".repeat(200_000),
                new UUID(1, -2));
        for (Object value : values) {
            try (PreparedStatement statement = connection.prepareStatement("echo ?")) {
                for (int i = 0; i < EXECUTION_COUNT; i++) {
                    statement.setObject(1, value);
                    assertThat(readColumn(statement.executeQuery())).containsExactly(value);
                }
            }
        }
    }

    @Test
    void groupsBatchIntoFewCommits() throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("insert ?")) {
            for (int value = 0; value < 1000; value++) {
                statement.setLong(1, value);
                statement.addBatch();
            }
            assertThat(statement.executeBatch())
                    .containsExactly(IntStream.range(0, 1000).toArray());
        }
        assertThat(store.committedGroups).hasSizeLessThan(10);
    }

    @Test
    void fetchesLargeResultInParts() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(7000);
            assertThat(readColumn(statement.executeQuery("series 20000")))
                    .isEqualTo(LongStream.range(0, 20_000).boxed().toList());
        }
        assertThat(store.openStreamCount).hasValue(0);
    }

    @Test
    void preparesAgainAfterResultColumnsChange() throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("series 1")) {
            for (int i = 0; i < EXECUTION_COUNT; i++) {
                statement.executeQuery().close();
            }
            store.seriesLabel = "renamed";
            assertThat(statement.executeQuery().getMetaData().getColumnLabel(1)).isEqualTo("renamed");
        }
        assertThat(store.openStreamCount).hasValue(0);
    }

    @Test
    void cancelsStatementAndKeepsConnection() throws Exception {
        try (Statement statement = connection.createStatement();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Boolean> execution = executor.submit(() -> statement.execute("sleep"));
            store.sleepingStatements.acquire();
            statement.cancel();
            assertThatThrownBy(execution::get).hasMessageContaining("canceling statement due to user request");
            assertThat(readColumn(statement.executeQuery("series 1"))).containsExactly(0L);
        }
    }

    @Test
    void cancelsStatementAtTimeout() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("set statement_timeout 200");
            assertThatThrownBy(() -> statement.execute("sleep"))
                    .hasMessageContaining("canceling statement due to statement timeout");
            assertThat(connection.isValid(10)).isTrue();
        }
    }

    @Test
    void statementOfDisconnectedClientIsCanceled() throws Exception {
        connection.setNetworkTimeout(Runnable::run, 200);
        try (Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.execute("sleep")).hasCauseInstanceOf(SocketTimeoutException.class);
        }
        assertThat(store.endedSleeps.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void connectedClientOutlastsTheChecksOfItsConnection() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("set statement_timeout 2500");
            assertThatThrownBy(() -> statement.execute("sleep")).hasMessageContaining("statement timeout");
            assertThat(readColumn(statement.executeQuery("series 1"))).containsExactly(0L);
        }
    }

    private static List<Object> readColumn(ResultSet rows) throws SQLException {
        List<Object> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getObject(1));
        }
        return values;
    }
}
