package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import com.sonmar.testsupport.SpillFileFaults;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** F4: a disk that loses the writes of spill files changes no answer, and nothing in the archive. */
@EnabledOnOs(OS.LINUX)
class SpillFaultTest {
    /** The index of this many random keys exceeds the cache of spilled pages. */
    private static final int KEY_COUNT = 400_000;

    private static final String TOTALS = "SELECT count(*), sum(balance) FROM accounts";

    @Test
    void lostWritesAreComputedAgain() throws Exception {
        try (TestCluster cluster =
                        PromiseClusters.startCluster(options -> options.addJvmOption(Role.TIERING, "-Xmx192m")
                                .setNodeCount(Role.WORKER, 2)
                                .putSetting("memory.off-heap-fraction", "0.0001"));
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            client.execute("SET sonmar.cache = off");
            client.execute("CREATE TABLE accounts (id bigint PRIMARY KEY, number bigint, balance bigint)");
            client.execute("INSERT INTO accounts SELECT n::bigint * 2654435761 % 4294967291 * 2147483647, n, 1"
                    + " FROM generate_series(1, " + KEY_COUNT + ") AS n");
            client.execute("DELETE FROM accounts WHERE number % 100 = 0");
            List<List<String>> expectedTotals = computeTotals(99);
            assertThat(client.queryRows(TOTALS)).isEqualTo(expectedTotals);

            assertThat(zeroSpillFiles(cluster, "worker-1")).isPositive();
            assertThat(client.queryRows(TOTALS)).isEqualTo(expectedTotals);

            client.execute("CALL sonmar.tier('accounts')");
            client.execute("DELETE FROM accounts WHERE number % 100 = 1");
            client.execute("CALL sonmar.tier('accounts')");
            client.execute("DELETE FROM accounts WHERE number % 100 = 2");
            client.execute("UPDATE accounts SET balance = 1 WHERE number % 100 = 3");

            assertThat(zeroSpillFiles(cluster, "tiering-1")).isPositive();
            try {
                client.execute("CALL sonmar.tier('accounts')");
            } catch (SQLException e) {
                assertThat(e.getMessage()).contains("cannot read a spill file");
                client.execute("CALL sonmar.tier('accounts')");
            }
            assertThat(client.queryRows(TOTALS)).isEqualTo(computeTotals(97));
        }
    }

    private static List<List<String>> computeTotals(int livePercentage) {
        String rowCount = Integer.toString(KEY_COUNT / 100 * livePercentage);
        return List.of(List.of(rowCount, rowCount));
    }

    private static long zeroSpillFiles(TestCluster cluster, String nodeName) throws IOException {
        NodeStatus node = cluster.getProcesses().getNode(nodeName);
        return SpillFileFaults.zeroSpillFiles(Objects.requireNonNull(node.pid()), node.dataDirectory());
    }
}
