package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.archive.ArchiveSettings;
import com.sonmar.common.error.SqlState;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of two workers answers its callers, but cannot reach what its work needs. No query fails. */
class IsolatedWorkerTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private InProcessDatabase database;
    private volatile boolean isLogUnreachable;
    private int batchCount;

    @BeforeEach
    void startDatabase(@TempDir Path directory) throws SQLException {
        database = new InProcessDatabase(
                directory,
                Map.of(
                        "log.shards",
                        "16",
                        "log.request-timeout",
                        "60s",
                        "object-store.request-timeout",
                        "60s",
                        "query.retry-timeout",
                        "60s"));
        database.execute("CREATE TABLE events (id bigint) WITH (buckets = 16, bucket_key = 'id')");
    }

    @AfterEach
    void stopDatabase() throws SQLException {
        database.close();
    }

    @Test
    void workerWithoutTheLogGivesUpItsWorkUntilItReachesIt() {
        Node worker = database.restartWorker("worker-2", Map.of(), this::interceptLogCalls);
        await().atMost(TIMEOUT).until(worker::isReady);

        isLogUnreachable = true;
        queryUntilUnhealthy(worker);

        isLogUnreachable = false;
        await().atMost(TIMEOUT).until(worker::isReady);
    }

    @Test
    void workerWithASilentObjectStoreGivesUpItsWork() throws IOException {
        try (ServerSocket silentStore = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Node worker = database.restartWorker(
                    "worker-2",
                    Map.of(ArchiveSettings.ENDPOINTS.key(), "http://127.0.0.1:" + silentStore.getLocalPort()),
                    context -> context);
            await().atMost(TIMEOUT).until(worker::isReady);

            queryUntilUnhealthy(worker);
        }
    }

    private void queryUntilUnhealthy(Node worker) {
        await().atMost(TIMEOUT).pollInSameThread().until(() -> {
            boolean isUnhealthy = !worker.isReady();
            database.execute("INSERT INTO events SELECT generate_series(1, 100)");
            database.execute("CALL sonmar.tier('events')");
            database.execute("INSERT INTO events SELECT generate_series(1, 100)");
            batchCount += 2;
            for (String cacheMode : List.of("off", "on")) {
                database.execute("SET sonmar.cache = " + cacheMode);
                assertThat(database.client.queryValue("SELECT sum(id) FROM events"))
                        .isEqualTo(Integer.toString(5050 * batchCount));
            }
            return isUnhealthy;
        });
    }

    private NodeContext interceptLogCalls(NodeContext context) {
        RpcClient client = new RpcClient() {
            @Override
            public <Q, R> CompletableFuture<R> call(
                    NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
                return isLogUnreachable && method.name().startsWith("log.")
                        ? CompletableFuture.failedFuture(
                                SqlState.CANNOT_CONNECT_NOW.toException("the test dropped the call"))
                        : context.rpcClient().call(address, method, request, timeout);
            }
        };
        return InProcessDatabase.replaceRpcClient(context, client);
    }
}
