package com.sonmar.testing.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A worker with the smallest heap that {@code sonmar cluster} gives one. */
class SmallWorkerTest {
    private static final int ROW_COUNT = 12;
    private static final int CLIENT_COUNT = 8;

    /** Each value has 7.7 MB. */
    @Test
    @ExpectedToFail(
            value = "the copies of one value that a step holds are in no budget",
            withExceptions = AssertionError.class)
    void survivesDistinctValuesOfTheLargestSize() throws SQLException {
        try (TestCluster cluster = TestCluster.start(
                        options -> options.setNodeCount(Role.WORKER, 2).addJvmOption(Role.WORKER, "-Xmx128m"));
                SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE TABLE documents (id int, body text) WITH (buckets = 1)");
            for (int id = 0; id < ROW_COUNT; id++) {
                client.execute(
                        "INSERT INTO documents SELECT %1$d, string_agg(md5(n || '-%1$d'), '') FROM generate_series(1, 240000) n"
                                .formatted(id));
            }
            for (int attempt = 0; attempt < 10; attempt++) {
                List<String> outcomes = TaskGroup.mapConcurrently(
                        IntStream.range(0, CLIENT_COUNT).boxed().toList(),
                        CLIENT_COUNT,
                        index -> countValues(cluster, index));
                assertThat(cluster.getProcesses().getNodes())
                        .as("the nodes after the outcomes %s", outcomes)
                        .allMatch(NodeStatus::isRunning);
            }
        }
    }

    /** Returns the count or the SQLSTATE. The timeout ends a query whose workers have exited. */
    private static String countValues(TestCluster cluster, int index) {
        try (SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("SET statement_timeout = '15s'");
            return client.queryValue("SELECT count(DISTINCT body || '%d') FROM documents".formatted(index));
        } catch (SQLException e) {
            return String.valueOf(e.getSQLState());
        }
    }
}
