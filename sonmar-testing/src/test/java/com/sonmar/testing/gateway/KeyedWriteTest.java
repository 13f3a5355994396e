package com.sonmar.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements on single keys, on a real cluster. */
class KeyedWriteTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void updateProgressesWhileBlindUpsertsRewriteItsKey() throws Exception {
        AtomicBoolean isDone = new AtomicBoolean();
        try (SqlClient client = new SqlClient(cluster.openConnection());
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            client.execute(
                    "CREATE TABLE contended (id bigint PRIMARY KEY, n bigint); INSERT INTO contended VALUES (1, 0)");
            List<Future<Integer>> upsertCounts = Stream.generate(() -> threads.submit(() -> upsertUntil(isDone)))
                    .limit(6)
                    .toList();
            try (Statement statement = client.connection().createStatement()) {
                for (int count = 0; count < 20; count++) {
                    assertThat(statement.executeUpdate("UPDATE contended SET n = n + 1 WHERE id = 1"))
                            .isOne();
                }
            } finally {
                isDone.set(true);
            }
            assertThat(upsertCounts.stream().mapToInt(Futures::getResult).sum()).isGreaterThan(20);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '"',
            value = {"bigint; # * 7919 % 100003", "text; 'key ' || #", "numeric(30,2); # / 10.0"})
    void findsKeysInFilesAndSealedChunks(String type, String keyExpression) throws SQLException {
        String table = "lookup_" + type.substring(0, 4);
        String key = "(" + keyExpression + ")::" + type;
        String insert = "INSERT INTO " + table + " SELECT " + key.replace("#", "n") + ", n FROM generate_series";
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE TABLE " + table + " (k " + type + " PRIMARY KEY, n bigint) WITH (buckets = 1)");
            client.execute(insert + "(1, 20000) n");
            client.execute("CALL sonmar.tier('" + table + "'); CALL sonmar.pause_tiering('" + table + "')");
            client.execute(insert + "(20001, 40000) n");
            for (int number : new int[] {10, 100, 9000, 20_000, 20_001, 30_000, 40_000}) {
                String condition = " WHERE k = " + key.replace("#", Integer.toString(number));
                String select = "SELECT coalesce(sum(n), 0) FROM " + table + condition;
                assertThat(client.queryValue(select)).isEqualTo(Integer.toString(number));
                client.execute("UPDATE " + table + " SET n = -n" + condition);
                assertThat(client.queryValue(select)).isEqualTo(Integer.toString(-number));
                client.execute("DELETE FROM " + table + condition);
                assertThat(client.queryValue(select)).isEqualTo("0");
            }
            assertThat(client.queryValue("SELECT count(*) FROM " + table)).isEqualTo("39993");
        }
    }

    private static int upsertUntil(AtomicBoolean isDone) throws SQLException {
        int count = 0;
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            do {
                client.execute("INSERT INTO contended VALUES (1, 0)");
                count++;
            } while (!isDone.get());
        }
        return count;
    }
}
