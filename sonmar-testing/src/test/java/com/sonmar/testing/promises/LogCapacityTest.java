package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Log nodes at the limits of their heaps and disks. */
class LogCapacityTest {
    private static final int KEY_COUNT = 8000;
    private static final int CLIENT_COUNT = 16;

    /** The table's only shard may use 384 KiB of heap, and its keys would take 500 KiB. */
    @Test
    void remembersMoreKeysThanFitInTheHeapThroughAFailoverAndARestart() throws Exception {
        try (TestCluster cluster = PromiseClusters.startCluster(options -> options.putSetting("log.shards", "128")
                .putSetting("log.segment-size", "1MiB")
                .addJvmOption(Role.LOG, "-Xmx96m"))) {
            cluster.execute("CREATE TABLE events (id bigint) WITH (buckets = 1)");
            insertWithKeys(cluster, 1);
            cluster.getProcesses().killNode("log-1");
            insertWithKeys(cluster, 7);
            cluster.restartCluster();
            insertWithKeys(cluster, 11);

            assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM events")
                            .getFirst())
                    .containsOnly(Integer.toString(KEY_COUNT));
        }
    }

    @Test
    void clusterStartsWithFullLogDisksAndHealthShowsThem() throws Exception {
        try (TestCluster cluster = TestCluster.start(options -> options.putSetting("log.min-free-size", "1000000GiB"));
                SqlClient client = new SqlClient(cluster.openConnection())) {
            client.execute("CREATE TABLE events (id bigint)");
            client.assertFails("53100", "INSERT INTO events VALUES (1)");

            HttpResponse<String> health = cluster.sendGet("log-1", "/health");
            assertThat(health.statusCode()).isEqualTo(503);
            assertThat(health.body()).contains("the disk is full");
        }
    }

    /** Inserts every ID that is a multiple of {@code step}, each with a key of its own. */
    private static void insertWithKeys(TestCluster cluster, int step) throws Exception {
        List<Callable<Boolean>> tasks = IntStream.range(0, CLIENT_COUNT)
                .<Callable<Boolean>>mapToObj(clientIndex -> () -> {
                    try (SqlClient client = PromiseClusters.connect(cluster, clientIndex)) {
                        for (int id = clientIndex * step; id < KEY_COUNT; id += CLIENT_COUNT * step) {
                            client.execute("SET sonmar.idempotency_key = 'key-" + id + "'");
                            assertThat(client.execute("INSERT INTO events VALUES (" + id + ")"))
                                    .isEqualTo(1);
                        }
                    }
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Boolean> result : threads.invokeAll(tasks)) {
                result.get();
            }
        }
    }
}
