package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Large statements and large HTTP results, which together exceed the gateway's heap, are all served. */
class GatewayHeapTest {
    private static final int CLIENT_COUNT = 16;
    private static final int ROW_COUNT = 60_000;
    private static final String LARGE_VALUE = "x".repeat(5_000_000);
    private static final String PREFIX_QUERY = "SELECT left(?, i) FROM generate_series(1, 3) i";
    private static final byte[] PARSE_LENGTH_QUERY =
            WireClient.createMessage('P', "", "SELECT length($1::text)", (short) 0);

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).addJvmOption(Role.GATEWAY, "-Xmx400m"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** The connections stay open, and so do their unnamed prepared statements. */
    @Test
    void servesConcurrentLargeInserts() throws SQLException {
        cluster.execute("CREATE TABLE events (id int, a int, b int, c int, d int)");
        String sql = IntStream.range(0, ROW_COUNT)
                .mapToObj("(%d,2,3,4,5)"::formatted)
                .collect(Collectors.joining(",", "INSERT INTO events VALUES ", ""));
        List<SqlClient> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(new SqlClient(cluster.openConnection()));
        }

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> rowCounts = clients.stream()
                    .map(client -> executor.submit(() -> client.execute(sql)))
                    .toList();
            assertThat(rowCounts).map(Futures::getResult).containsOnly(ROW_COUNT);
        }

        assertThat(clients.getFirst().queryValue("SELECT count(*) FROM events"))
                .isEqualTo(Integer.toString(CLIENT_COUNT * ROW_COUNT));
        for (SqlClient client : clients) {
            client.close();
        }
    }

    @Test
    void executesPreparedStatementWithLargeArgument() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("PREPARE measure (text) AS SELECT length($1)");

            assertThat(client.queryValue("EXECUTE measure ('" + "x".repeat(100_000) + "')"))
                    .isEqualTo("100000");
        }
    }

    /** The syntax trees and plans exceed the heap, so the first ones are rebuilt, in another time zone. */
    @ParameterizedTest
    @ValueSource(ints = {2500, 20_000})
    void keepsMorePreparedStatementsThanTheirPlansFit(int listLength) throws SQLException {
        String query = IntStream.range(0, listLength)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(
                        ",", "SELECT extract(epoch FROM timestamptz '1970-01-02')::int WHERE $1::int IN (", ")"));
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("SET TIME ZONE 'UTC'");
            for (int index = 0; index < 3_000_000 / listLength; index++) {
                client.execute("PREPARE lookup_%d AS %s".formatted(index, query));
            }
            client.execute("SET TIME ZONE 'Asia/Tokyo'");

            assertThat(client.queryValue("EXECUTE lookup_0 (1)")).isEqualTo("86400");
        }
    }

    @Test
    void refusesPreparedTextsThatExceedTheirMemory() throws SQLException {
        String prepare = "PREPARE text_%d AS SELECT length('" + "x".repeat(5_000_000) + "')";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 100; index++) {
                            client.execute(prepare.formatted(index));
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            client.execute("DEALLOCATE text_0");
            client.execute(prepare.formatted(0));

            assertThat(client.queryValue("EXECUTE text_0")).isEqualTo("5000000");
            client.execute("DEALLOCATE ALL");
        }
    }

    @Test
    void connectionsShareTheTextOfEqualPreparedStatements() throws IOException {
        short zero = 0;
        byte[] parse = WireClient.createMessage('P', "large", "SELECT length('" + LARGE_VALUE + "')", zero);
        List<WireClient> clients = new ArrayList<>();
        try {
            for (int index = 0; index < 90; index++) {
                WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
                clients.add(client);
                client.sendBytes(WireClient.STARTUP);
                client.sendBytes(parse);
                client.sendBytes(WireClient.createMessage('B', "", "large", zero, zero, zero));
                assertThat(executeUnnamedPortal(client)).endsWith("5000000");
            }
        } finally {
            for (WireClient client : clients) {
                client.close();
            }
        }
    }

    /** Each connection's last query is its unnamed statement. */
    @Test
    void idleConnectionsDoNotRetainTheirLargeQueries() throws SQLException {
        String query = "SELECT length('" + "x".repeat(5_000_000) + "')";
        List<SqlClient> clients = new ArrayList<>();
        try {
            for (int index = 0; index < 90; index++) {
                clients.add(new SqlClient(cluster.openConnection()));
                assertThat(clients.getLast().queryValue(query)).isEqualTo("5000000");
            }
        } finally {
            for (SqlClient client : clients) {
                client.close();
            }
        }
    }

    @Test
    void idleTransactionsDoNotRetainTheirLargeParameters() throws SQLException {
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < 90; index++) {
                connections.add(cluster.openConnection());
                connections.getLast().setAutoCommit(false);
                assertThat(queryInteger(connections.getLast(), "SELECT length(?::text)", LARGE_VALUE))
                        .isEqualTo(LARGE_VALUE.length());
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    /** The parameters of all clients exceed the heap. No client sends Execute until the gateway has stopped binding more. */
    @Test
    void servesConcurrentLargeParameters() {
        byte[] bind = createLargeBind("");
        AtomicInteger boundCount = new AtomicInteger();
        CountDownLatch executeSignal = new CountDownLatch(1);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<String>> rows = IntStream.range(0, 90)
                    .mapToObj(_ -> executor.submit(() -> {
                        try (WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY)) {
                            client.sendBytes(WireClient.STARTUP);
                            client.sendBytes(PARSE_LENGTH_QUERY);
                            client.sendBytes(bind);
                            client.sendBytes(WireClient.createMessage('H'));
                            client.readUntil('2');
                            boundCount.incrementAndGet();
                            executeSignal.await();
                            return executeUnnamedPortal(client);
                        }
                    }))
                    .toList();
            for (int lastCount = -1; lastCount != boundCount.get(); Futures.sleep(Duration.ofSeconds(2))) {
                lastCount = boundCount.get();
            }
            executeSignal.countDown();

            assertThat(rows).map(Futures::getResult).allMatch(row -> row.endsWith("5000000"));
        }
    }

    @Test
    void refusesUnexecutedPortalsThatExceedTheirMemory() throws IOException {
        try (WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY)) {
            client.sendBytes(WireClient.STARTUP);
            client.sendBytes(PARSE_LENGTH_QUERY);
            for (int index = 0; index < 90; index++) {
                client.sendBytes(createLargeBind("portal_" + index));
            }
            client.sendBytes(WireClient.createMessage('S'));

            assertThat(client.readUntil('E')).asString(StandardCharsets.UTF_8).contains("C53200");
        }
    }

    @Test
    void refusesPortalsOfClosedStatementsThatExceedTheirMemory() throws IOException {
        short zero = 0;
        try (WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY)) {
            client.sendBytes(WireClient.STARTUP);
            for (int index = 0; index < 90; index++) {
                client.sendBytes(
                        WireClient.createMessage('P', "large", "SELECT length('" + LARGE_VALUE + index + "')", zero));
                client.sendBytes(WireClient.createMessage('B', "portal_" + index, "large", zero, zero, zero));
                client.sendBytes(WireClient.createMessage('C', "Slarge"));
            }
            client.sendBytes(WireClient.createMessage('S'));

            assertThat(client.readUntil('E')).asString(StandardCharsets.UTF_8).contains("C53200");
        }
    }

    @Test
    void refusesCursorsWhoseParametersExceedTheirMemory() throws SQLException {
        try (Connection connection = cluster.openConnection()) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 90; index++) {
                            declareLargeCursor(connection, "cursor_" + index);
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            connection.rollback();

            declareLargeCursor(connection, "after_rollback");
            connection.rollback();
        }
    }

    @Test
    void servesConcurrentLargeArrayParameters() throws SQLException {
        cluster.execute("CREATE TABLE members (id int)", "INSERT INTO members VALUES (-1), (4), (5)");
        String ids = IntStream.range(0, 200_000)
                .mapToObj(id -> Integer.toString(2 * id))
                .collect(Collectors.joining(",", "{", "}"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> counts = IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(_ -> executor.submit(
                            () -> queryInteger("SELECT count(*) FROM members WHERE id = ANY (?::int[])", ids)))
                    .toList();

            assertThat(counts).map(Futures::getResult).containsOnly(1);
        }
    }

    @Test
    void refusesArrayWhoseElementsExceedTheHeap() {
        assertThatThrownBy(() -> queryInteger("SELECT cardinality(?::text[])", "{" + "a,".repeat(10_000_000) + "a}"))
                .hasFieldOrPropertyWithValue("SQLState", "53200");
    }

    /** One thread uses all connections, so none of them may wait for the memory of another. */
    @Test
    void suspendedPortalsDoNotBlockOtherSessions() throws SQLException {
        List<Connection> connections = new ArrayList<>();
        try {
            for (int index = 0; index < 12; index++) {
                connections.add(cluster.openConnection());
                connections.getLast().setAutoCommit(false);
                PreparedStatement statement = connections.getLast().prepareStatement(PREFIX_QUERY);
                statement.setFetchSize(1);
                statement.setString(1, LARGE_VALUE);
                assertThat(statement.executeQuery().next()).isTrue();
            }
        } finally {
            for (Connection connection : connections) {
                connection.rollback();
                connection.close();
            }
        }
    }

    /** The first statement can still be executed after later ones have been refused. */
    @Test
    void refusesUnexecutedUnnamedStatementsThatExceedTheirMemory() throws IOException {
        short zero = 0;
        byte[] parse = WireClient.createMessage('P', "", "SELECT length('" + LARGE_VALUE + "')", zero);
        List<WireClient> clients = new ArrayList<>();
        try {
            for (int index = 0; index < 90; index++) {
                WireClient client = new WireClient(cluster, TestCluster.FIRST_GATEWAY);
                clients.add(client);
                client.sendBytes(WireClient.STARTUP);
                client.readUntil('Z');
                client.sendBytes(parse);
                client.sendBytes(WireClient.createMessage('S'));
                if (index == 89) {
                    assertThat(client.readUntil('E'))
                            .asString(StandardCharsets.UTF_8)
                            .contains("C53200");
                }
                client.readUntil('Z');
            }
            WireClient first = clients.getFirst();
            first.sendBytes(WireClient.createMessage('B', "", "", zero, zero, zero));

            assertThat(executeUnnamedPortal(first)).endsWith("5000000");
            for (WireClient client : clients) {
                // The gateway releases a session's memory before it closes the socket.
                client.readToEnd();
            }
        } finally {
            for (WireClient client : clients) {
                client.close();
            }
        }
    }

    private static void declareLargeCursor(Connection connection, String name) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("DECLARE " + name + " CURSOR FOR " + PREFIX_QUERY)) {
            statement.setString(1, LARGE_VALUE);
            statement.execute();
        }
    }

    private static byte[] createLargeBind(String portalName) {
        byte[] value = LARGE_VALUE.getBytes(StandardCharsets.UTF_8);
        return WireClient.createMessage('B', portalName, "", (short) 0, (short) 1, value.length, value, (short) 0);
    }

    /** Returns the body of the first DataRow message. */
    private static String executeUnnamedPortal(WireClient client) throws IOException {
        client.sendBytes(WireClient.createMessage('E', "", 0));
        client.sendBytes(WireClient.createMessage('S'));
        return new String(client.readUntil('D'), StandardCharsets.UTF_8);
    }

    private static int queryInteger(String sql, String parameter) throws SQLException {
        try (Connection connection = cluster.openConnection()) {
            return queryInteger(connection, sql, parameter);
        }
    }

    private static int queryInteger(Connection connection, String sql, String parameter) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, parameter, Types.OTHER);
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                return rows.getInt(1);
            }
        }
    }

    /** Each stalled request has reserved as much as a message can, so the next one waits for it. */
    @Test
    void disconnectsStalledClientsForWhichOthersWait() throws IOException, SQLException {
        int declaredBytes = 30 << 20;
        byte[] prefix = new byte[20 << 20];
        URI httpUri = cluster.getProcesses().getNode(TestCluster.FIRST_GATEWAY).getHttpUri("/");
        try (Socket httpSocket = new Socket(httpUri.getHost(), httpUri.getPort());
                SqlClient client = new SqlClient(cluster.openConnection())) {
            URI sqlUri = URI.create(client.connection().getMetaData().getURL().substring("jdbc:".length()));
            try (Socket sqlSocket = new Socket(sqlUri.getHost(), sqlUri.getPort())) {
                DataOutputStream sqlOutput = new DataOutputStream(sqlSocket.getOutputStream());
                byte[] parameters = "user\0sonmar\0\0".getBytes(StandardCharsets.UTF_8);
                sqlOutput.writeInt(2 * Integer.BYTES + parameters.length);
                sqlOutput.writeInt(3 << 16);
                sqlOutput.write(parameters);
                sqlOutput.writeByte('Q');
                sqlOutput.writeInt(declaredBytes);
                // It exceeds the socket's buffers, so a write returns only once the gateway has reserved the message.
                sqlOutput.write(prefix);
                httpSocket
                        .getOutputStream()
                        .write("POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
                                .formatted(declaredBytes)
                                .getBytes(StandardCharsets.UTF_8));
                httpSocket.getOutputStream().write(prefix);

                assertThat(client.queryValue("SELECT length('" + "x".repeat(5_000_000) + "')"))
                        .isEqualTo("5000000");
            }
        }
    }

    /** No client reads its result until all results are complete. */
    @Test
    void servesLargeHttpResultsToSlowReaders() throws IOException, InterruptedException {
        int valueCount = 30_000;
        HttpRequest request = HttpRequest.newBuilder(cluster.getProcesses()
                        .getNode(TestCluster.FIRST_GATEWAY)
                        .getHttpUri("/v1/query"))
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"sql\": \"SELECT repeat('~', 1000) FROM generate_series(1, " + valueCount + ")\"}"))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            List<HttpResponse<InputStream>> responses = new ArrayList<>();
            try {
                for (int index = 0; index < CLIENT_COUNT; index++) {
                    responses.add(client.send(request, HttpResponse.BodyHandlers.ofInputStream()));
                }
                for (HttpResponse<InputStream> response : responses) {
                    assertThat(response.statusCode()).isEqualTo(HttpURLConnection.HTTP_OK);
                    String body = new String(response.body().readAllBytes(), StandardCharsets.UTF_8);
                    assertThat(body.chars()
                                    .filter(character -> character == '~')
                                    .count())
                            .isEqualTo(1000L * valueCount);
                }
            } finally {
                client.shutdownNow();
            }
        }
    }

    /** The inputs fit in mirrors, but their join has about 6 million groups. */
    @Test
    void compositePanelWhoseStateExceedsTheHeapRunsItsOrdinaryPlan() throws SQLException {
        cluster.execute(
                "CREATE TABLE baskets (t timestamptz NOT NULL, customer int, product int) WITH (time_column = 't')",
                "INSERT INTO baskets SELECT now(), n / 1000, n FROM generate_series(0, 11999) n",
                "CALL sonmar.tier('baskets')");
        assertRefreshesReturn(List.of("0", "1", "1"), """
                SELECT a.product, b.product, count(*) FROM baskets a JOIN baskets b ON a.customer = b.customer AND a.product < b.product
                WHERE a.t > now() - interval '1 hour' AND b.t > now() - interval '1 hour' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 1
                """);
    }

    /** The view has one counted row for each store, and their copies take 500 MB. */
    @Test
    void rankPanelWhoseTiesExceedTheHeapRunsItsOrdinaryPlan() throws SQLException {
        cluster.execute("CREATE TABLE ties (t timestamptz NOT NULL, store int, note text) WITH (time_column = 't')");
        for (int load = 0; load < 10; load++) {
            cluster.execute(
                    "INSERT INTO ties SELECT now(), n % 400, repeat('x', 1000) FROM generate_series(1, 50000) n");
        }
        assertRefreshesReturn(List.of("500000", "1000"), """
                SELECT count(*), max(length(note)) FROM (SELECT note, dense_rank() OVER (PARTITION BY store ORDER BY t > '2000-01-01') AS day_rank
                FROM ties WHERE t > now() - interval '1 hour') s WHERE day_rank = 1
                """);
    }

    private static void assertRefreshesReturn(List<String> expectedRow, String panel) throws SQLException {
        for (int execution = 0; execution < 3; execution++) {
            assertThat(cluster.queryRows(panel)).containsExactly(expectedRow);
        }
    }

    /** Each query computes batches of 4 MB. Its alias gives it a shape of its own, which starts without admission. */
    @Test
    void servesConcurrentQueriesWithWideBatches() {
        String columns = IntStream.range(0, 100).mapToObj("n + %d"::formatted).collect(Collectors.joining(", "));
        runConcurrently(
                200,
                (connection, index) -> assertThat(new SqlClient(connection)
                                .queryRows(
                                        "SELECT %s FROM generate_series(1::bigint, 20000) AS series_%s (n) ORDER BY n %% 977, n LIMIT 1"
                                                .formatted(columns, "x".repeat(index % 20) + "y".repeat(index / 20))))
                        .singleElement()
                        .satisfies(row -> assertThat(row).startsWith("977", "978")));
    }

    /** The input of each load has 6 KB, and its rows take 20 MB. */
    @Test
    void servesConcurrentLoadsWhoseRowsExceedTheirInput() throws SQLException {
        cluster.execute(IntStream.range(0, 800)
                .mapToObj("c%d bigint"::formatted)
                .collect(Collectors.joining(", ", "CREATE TABLE sparse (", ")")));
        runConcurrently(
                40,
                (connection, _) -> connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY sparse (c0) FROM STDIN", new StringReader("1\n".repeat(3000))));
        assertThat(cluster.queryRows("SELECT count(*) FROM sparse")).containsExactly(List.of("120000"));
    }

    /** The privileges of all roles on all relations exceed the heap. */
    @Test
    void computesOnlyThePrivilegesOfTheNamedRole() throws SQLException {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE ROLE analysts; CREATE SCHEMA reports; CREATE TABLE reports.source (id int)");
            for (int start = 0; start < 1000; start += 100) {
                client.execute(IntStream.range(start, start + 100)
                        .mapToObj(
                                "CREATE VIEW reports.view_%1$d AS TABLE reports.source; CREATE USER analyst_%1$d IN ROLE analysts"
                                        ::formatted)
                        .collect(Collectors.joining(";")));
            }
            client.execute("GRANT SELECT ON ALL TABLES IN SCHEMA reports TO analysts");
            assertThat(client.queryValue("SELECT has_table_privilege('reports.view_1', 'select')"
                            + " AND NOT has_table_privilege('analyst_1', 'reports.source', 'insert')"))
                    .isEqualTo("t");
            // The second call has the cached plan of the first.
            String insertCheck = "SELECT has_table_privilege('%s', 'reports.source', 'insert')";
            assertThat(client.queryValue(insertCheck.formatted("analyst_1"))).isEqualTo("f");
            assertThat(client.queryValue(insertCheck.formatted("sonmar"))).isEqualTo("t");
            try (PreparedStatement statement = client.connection()
                    .prepareStatement("SELECT has_column_privilege(?, 'reports.source', 'id', 'select')")) {
                statement.setString(1, "analyst_2");
                ResultSet rows = statement.executeQuery();
                assertThat(rows.next() && rows.getBoolean(1)).isTrue();
            }
            for (String query : List.of(
                    "SELECT count(*) FROM information_schema.table_privileges",
                    "SELECT bool_and(has_table_privilege(rolname, 'reports.source', 'select')) FROM pg_roles")) {
                assertThatThrownBy(() -> client.queryValue(query)).hasFieldOrPropertyWithValue("SQLState", "53200");
            }
        }
    }

    /** A quarter of the heap holds about 3,000 connections. */
    @Test
    void refusesConnectionsThatExceedTheirMemory() throws SQLException {
        List<Connection> connections = new ArrayList<>();
        try {
            assertThatThrownBy(() -> {
                        while (connections.size() < 4000) {
                            connections.add(cluster.openConnection());
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53300");
            assertThat(new SqlClient(connections.getFirst()).queryValue("SELECT 1"))
                    .isEqualTo("1");
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void refusesLongValueOfSessionVariable() throws SQLException {
        String query = "SELECT set_config('application_name', repeat('x', %d), false)";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            assertThat(client.queryValue(query.formatted(4096))).hasSize(4096);
            client.assertFails("54000", query.formatted(4097));
        }
    }

    private interface ClientTask {
        void run(Connection connection, int index) throws SQLException, IOException;
    }

    private static void runConcurrently(int clientCount, ClientTask task) {
        CyclicBarrier start = new CyclicBarrier(clientCount);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, clientCount)
                    .mapToObj(index -> executor.submit(() -> {
                        try (Connection connection = cluster.openConnection()) {
                            start.await(5, TimeUnit.MINUTES);
                            task.run(connection, index);
                        }
                        return index;
                    }))
                    .toList()
                    .forEach(Futures::getResult);
        }
    }
}
