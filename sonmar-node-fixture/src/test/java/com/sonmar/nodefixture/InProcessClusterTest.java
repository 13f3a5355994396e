package com.sonmar.nodefixture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.rpc.RpcMethod;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InProcessClusterTest {
    private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", String.class, String.class);

    @TempDir
    Path directory;

    @Test
    void restartedNodeKeepsItsAddressAndGetsANewIncarnation() {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            NodeContext client = cluster.startClient("client");
            Member first = startEchoNode(cluster);
            cluster.stopNode("echo");
            Member second = startEchoNode(cluster);

            assertThat(second.rpcAddress()).isEqualTo(first.rpcAddress());
            assertThat(second.incarnation()).isNotEqualTo(first.incarnation());
            await().until(() ->
                    client.metadata().getMembership().getMembers(Role.WORKER).equals(List.of(second)));
            assertThat(client.rpcClient()
                            .call(second.rpcAddress(), ECHO, "text", Duration.ofSeconds(30))
                            .join())
                    .isEqualTo("text");
        }
    }

    @Test
    void healthFollowsTheRoleAndMetricsIncludeItsMeters() throws Exception {
        AtomicBoolean ready = new AtomicBoolean();
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            Node node = cluster.startNode("worker", Role.WORKER, context -> {
                context.meterRegistry().counter("sonmar.example").increment();
                return new RoleService() {
                    @Override
                    public boolean isReady() {
                        return ready.get();
                    }

                    @Override
                    public void close() {}
                };
            });

            assertThat(sendGet(node.getContext(), "/health").statusCode()).isEqualTo(503);
            ready.set(true);
            assertThat(sendGet(node.getContext(), "/health").statusCode()).isEqualTo(200);
            assertThat(sendGet(node.getContext(), "/metrics").body())
                    .contains("sonmar_example_total 1.0", "jvm_memory_used_bytes");
        }
    }

    @Test
    void unknownPathIsUnavailableUntilTheRoleHasStarted() throws Exception {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            Node node = cluster.startNode("store", Role.OBJECT_STORE, context -> {
                assertThatCode(() -> assertThat(sendGet(context, "/bucket/key").statusCode())
                                .isEqualTo(503))
                        .doesNotThrowAnyException();
                return Node.NO_SERVICE;
            });

            assertThat(sendGet(node.getContext(), "/bucket/key").statusCode()).isEqualTo(404);
        }
    }

    @Test
    void failedStartReleasesThePorts() {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            assertThatThrownBy(() ->
                            cluster.startNode("echo", Role.WORKER, Map.of("log.shards", "3"), _ -> Node.NO_SERVICE))
                    .hasMessage("setting log.shards is 3, but the cluster was created with 16");

            assertThat(startEchoNode(cluster).name()).isEqualTo("echo");
        }
    }

    private static Member startEchoNode(InProcessCluster cluster) {
        Node node = cluster.startNode("echo", Role.WORKER, context -> {
            context.rpcServer().register(ECHO, CompletableFuture::completedFuture);
            return Node.NO_SERVICE;
        });
        return node.getContext().self();
    }

    private static HttpResponse<String> sendGet(NodeContext node, String path) throws Exception {
        URI uri = URI.create("http://" + node.self().httpAddress() + path);
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
