package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each kind of large request fills its own limit, all at once. Those limits sum to twice the gateway's heap. */
class MixedHeapTest {
    private static final int CLIENT_COUNT = 4;
    private static final int LIST_ROW_COUNT = 30_000;
    private static final int WIDE_ROW_COUNT = 1000;
    private static final int BLOB_COUNT = 200;
    private static final int BLOB_BYTES = 500_000;
    private static final String LARGE_VALUE = "x".repeat(3_000_000);
    private static final String OUT_OF_MEMORY = "53200";

    private final TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
            .addJvmOption(Role.GATEWAY, "-Xmx320m")
            .addJvmOption(Role.WORKER, "-Xmx512m")
            .putSetting("log.shards", "4"));

    /** @param parameter null for a statement without one */
    private record Request(String sql, @Nullable String parameter, long expectedResult) {}

    private interface Attempt {
        long runOn(Connection connection) throws SQLException;
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void servesAllKindsOfLargeRequestBesideSmallOnes() throws SQLException {
        cluster.execute(
                "CREATE TABLE lists (id int, a int, b int, c int, d int)",
                "CREATE TABLE documents (id int, body text) WITH (buckets = 4)",
                "CREATE TABLE ticks (id int)",
                "CREATE TABLE blobs (content bytea) WITH (buckets = 4)",
                "CREATE TABLE members AS SELECT id FROM generate_series(1, 600000) id");
        try (SqlClient idleClient = new SqlClient(cluster.openConnection());
                SqlClient smallClient = new SqlClient(cluster.openConnection());
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            retainUntilRefused(idleClient);
            List<Future<?>> clients = new ArrayList<>();
            for (Request request : createRequests()) {
                for (int index = 0; index < CLIENT_COUNT; index++) {
                    clients.add(executor.submit(() -> {
                        assertThat(retryUntilAdmitted(connection -> executeRequest(connection, request)))
                                .isEqualTo(request.expectedResult());
                        return null;
                    }));
                }
            }

            for (int index = 0; index < CLIENT_COUNT; index++) {
                clients.add(executor.submit(() -> {
                    assertThat(retryUntilAdmitted(MixedHeapTest::insertBlobs)).isEqualTo(BLOB_COUNT);
                    return null;
                }));
            }

            for (int tickCount = 1; !clients.stream().allMatch(Future::isDone); tickCount++) {
                smallClient.execute("INSERT INTO ticks VALUES (1)");
                assertThat(smallClient.queryValue("SELECT count(*) FROM ticks")).isEqualTo(Integer.toString(tickCount));
                Futures.sleep(Duration.ofMillis(50));
            }

            clients.forEach(Futures::getResult);
            assertThat(smallClient.queryRows("SELECT (SELECT count(*) FROM lists), (SELECT count(*) FROM documents)"))
                    .containsExactly(List.of(
                            Integer.toString(CLIENT_COUNT * LIST_ROW_COUNT),
                            Integer.toString(CLIENT_COUNT * WIDE_ROW_COUNT)));
        }
    }

    private static List<Request> createRequests() {
        String valuesList = IntStream.range(0, LIST_ROW_COUNT)
                .mapToObj("(%d,2,3,4,5)"::formatted)
                .collect(Collectors.joining(",", "INSERT INTO lists VALUES ", ""));
        String array = IntStream.rangeClosed(1, 100_000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",", "{", "}"));
        String document = IntStream.range(0, 600)
                .mapToObj("md5((id * 1000 + %d)::text)"::formatted)
                .collect(Collectors.joining(",", "array_to_string(ARRAY[", "], '')"));
        return List.of(
                new Request(valuesList, null, LIST_ROW_COUNT),
                new Request(
                        "INSERT INTO documents SELECT id, %s FROM generate_series(1, %d) id"
                                .formatted(document, WIDE_ROW_COUNT),
                        null,
                        WIDE_ROW_COUNT),
                new Request("SELECT length('" + LARGE_VALUE + "')", null, LARGE_VALUE.length()),
                new Request("SELECT length(?::text)", LARGE_VALUE, LARGE_VALUE.length()),
                new Request("SELECT count(*) FROM members WHERE id = ANY (?::int[])", array, 100_000),
                new Request("SELECT jsonb_array_length(?::jsonb)", "[" + "{},".repeat(400_000) + "{}]", 400_001),
                new Request(
                        "SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY id % 8 ORDER BY md5(id::text)) n FROM members) ranks WHERE n > 1",
                        null, 599_992),
                new Request("SELECT count(DISTINCT md5(id::text)) FROM members", null, 600_000));
    }

    /** Fills the limits of prepared statements and of cursors, which {@code client} then holds. */
    private static void retainUntilRefused(SqlClient client) throws SQLException {
        for (String template : List.of(
                "PREPARE text_%1$d AS SELECT length('%2$s%1$d')",
                "DECLARE cursor_%1$d CURSOR WITH HOLD FOR SELECT left('%2$s%1$d', i) FROM generate_series(1, 3) i")) {
            try {
                for (int index = 0; ; index++) {
                    client.execute(template.formatted(index, LARGE_VALUE));
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(OUT_OF_MEMORY);
            }
        }
    }

    /** Returns the query's value or the write's row count. */
    private static long executeRequest(Connection connection, Request request) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(request.sql())) {
            if (request.parameter() != null) {
                statement.setObject(1, request.parameter(), Types.OTHER);
            }
            if (!statement.execute()) {
                return statement.getUpdateCount();
            }
            try (ResultSet rows = statement.getResultSet()) {
                assertThat(rows.next()).isTrue();
                return rows.getLong(1);
            }
        }
    }

    /** Holds a third of the gateway's heap in one transaction, which it does not commit. Returns its row count. */
    private static long insertBlobs(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        Random random = new Random(1);
        byte[] content = new byte[BLOB_BYTES];
        long rowCount = 0;
        try (PreparedStatement statement = connection.prepareStatement("INSERT INTO blobs VALUES (?)")) {
            for (int index = 0; index < BLOB_COUNT; index++) {
                random.nextBytes(content);
                statement.setBytes(1, content);
                rowCount += statement.executeUpdate();
            }
        }
        Futures.sleep(Duration.ofSeconds(2));
        connection.rollback();
        return rowCount;
    }

    private long retryUntilAdmitted(Attempt attempt) throws SQLException {
        while (true) {
            try (Connection connection = cluster.openConnection()) {
                return attempt.runOn(connection);
            } catch (SQLException e) {
                if (!OUT_OF_MEMORY.equals(e.getSQLState())
                        || !String.valueOf(e.getMessage()).contains("retry later")) {
                    throw e;
                }
                Futures.sleep(Duration.ofMillis(500));
            }
        }
    }
}
