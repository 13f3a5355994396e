package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class GatewayStopTest {
    /** A load balancer moves a failed request only if the gateway no longer passes its check. */
    @Test
    void stoppingGatewayFailsItsHealthCheckWhileAStatementStillRuns() throws Exception {
        try (TestCluster cluster = TestCluster.start();
                SqlClient client = new SqlClient(cluster.openConnection())) {
            FutureTask<Integer> statement = new FutureTask<>(() -> client.execute("SELECT pg_sleep(600)"));
            Thread.startVirtualThread(statement);
            waitForSleepingStatement(cluster);

            Thread stop = Thread.startVirtualThread(() -> cluster.getProcesses().stopNode(TestCluster.FIRST_GATEWAY));
            int status = 200;
            while (status == 200) {
                status = getHealthStatus(cluster);
            }

            assertThat(status).isEqualTo(503);
            assertThat(statement).isNotDone();
            stop.join();
        }
    }

    @Test
    void stoppingGatewayWaitsForAnHttpStatement() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            FutureTask<?> request = new FutureTask<>(() ->
                    cluster.sendPost(TestCluster.FIRST_GATEWAY, "/v1/query", "{\"sql\": \"SELECT pg_sleep(600)\"}"));
            Thread client = Thread.startVirtualThread(request);
            waitForSleepingStatement(cluster);

            long startNanos = System.nanoTime();
            Thread stop = Thread.startVirtualThread(() -> cluster.getProcesses().stopNode(TestCluster.FIRST_GATEWAY));
            client.join();

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
            stop.join();
        }
    }

    private static void waitForSleepingStatement(TestCluster cluster) {
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.queryRows("SELECT 1 FROM sonmar.queries WHERE query LIKE 'SELECT pg_sleep%'")
                                .size()
                        == 1);
    }

    private static int getHealthStatus(TestCluster cluster) throws InterruptedException {
        try {
            return cluster.sendGet(TestCluster.FIRST_GATEWAY, "/health").statusCode();
        } catch (IOException e) {
            return -1;
        }
    }
}
