package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** No call to a worker times out here, as with one that is overloaded but answers its heartbeats. */
class TailCountTimeoutTest {
    @Test
    void tieringTableIsAnsweredWhileNoWorkerCountsATail() throws SQLException {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1)
                        .putSetting("tiering.interval", "1h")
                        .putSetting("query.worker-timeout", "10m")
                        .putSetting("metadata.session-timeout", "1m"));
                SqlClient client = new SqlClient(cluster.openConnection())) {
            cluster.execute(
                    "CREATE TABLE sales (id bigint)",
                    "CALL sonmar.pause_tiering('sales')",
                    "INSERT INTO sales VALUES (1), (2)");
            String query = "SELECT coalesce(tail_rows, -1) FROM sonmar.tiering WHERE paused";
            assertThat(client.queryValue(query)).isEqualTo("2");

            client.execute("SET statement_timeout = '40s'");
            cluster.getProcesses().pauseNode("worker-1");
            try {
                assertThat(client.queryValue(query)).isEqualTo("-1");
            } finally {
                cluster.getProcesses().resumeNode("worker-1");
            }
        }
    }
}
