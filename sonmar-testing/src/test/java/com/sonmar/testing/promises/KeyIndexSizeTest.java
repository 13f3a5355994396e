package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import org.junit.jupiter.api.Test;

/** The workers' memory and disk space for a few new keys must not grow with the archive. */
class KeyIndexSizeTest {
    private static final int ARCHIVED_ROW_COUNT = 500_000;
    private static final int NEW_ROW_COUNT = 100;
    private static final int MAX_BYTES_PER_ARCHIVED_ROW = 8;

    @Test
    void randomKeysNeedNoIndexOfTheArchive() throws Exception {
        String insert =
                "INSERT INTO orders SELECT id::bigint * 2654435761 %% 4294967296 FROM generate_series(%d, %d) AS id";
        int rowCount = ARCHIVED_ROW_COUNT + NEW_ROW_COUNT;
        try (TestCluster cluster = PromiseClusters.startCluster(_ -> {});
                ClusterProbe probe = new ClusterProbe(cluster);
                SqlClient client = PromiseClusters.connect(cluster, 0)) {
            client.execute("CREATE TABLE orders (id bigint PRIMARY KEY)");
            client.execute(insert.formatted(1, ARCHIVED_ROW_COUNT));
            client.execute("CALL sonmar.tier('orders')");
            client.execute("CALL sonmar.pause_tiering('orders')");
            // The restart frees the archived rows' tails.
            PromiseClusters.killNodes(cluster, Role.WORKER);
            PromiseClusters.startNodes(cluster, Role.WORKER);

            client.execute(insert.formatted(ARCHIVED_ROW_COUNT + 1, rowCount));

            assertThat(client.queryValue("SELECT count(*) FROM orders")).isEqualTo(Integer.toString(rowCount));
            assertThat(probe.readMetric(Role.WORKER, "sonmar_worker_native_bytes")
                            + probe.readMetric(Role.WORKER, "sonmar_worker_spilled_bytes"))
                    .isLessThan(MAX_BYTES_PER_ARCHIVED_ROW * ARCHIVED_ROW_COUNT);
        }
    }
}
