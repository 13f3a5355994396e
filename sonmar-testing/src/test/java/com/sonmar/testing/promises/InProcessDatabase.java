package com.sonmar.testing.promises;

import static org.awaitility.Awaitility.await;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.settings.Settings;
import com.sonmar.dispatch.WorkerProtocol;
import com.sonmar.gateway.GatewayNode;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.logserver.LogNode;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.objectstore.FaultInjector;
import com.sonmar.objectstore.ObjectStoreHandler;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.testing.SqlClient;
import com.sonmar.tiering.TieringNode;
import com.sonmar.worker.WorkerNode;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Every role in this JVM, with the clients that a test needs to play one more gateway or worker. */
final class InProcessDatabase implements AutoCloseable {
    private static final List<RpcMethod<?, ?>> ROW_READ_METHODS =
            List.of(WorkerProtocol.START, WorkerProtocol.CALL_CACHE, WorkerProtocol.START_EXCHANGE);

    final NodeContext node;
    final RemoteLogClient log;
    final Archive archive;
    final SqlClient client;
    final int sqlPort;
    final String httpAddress;

    private final InProcessCluster cluster;
    private final Map<String, String> endpoints;
    private final AtomicInteger rowReadCount = new AtomicInteger();
    private volatile Consumer<String> uploadListener = _ -> {};

    InProcessDatabase(Path directory, Map<String, String> settings) throws SQLException {
        cluster = InProcessCluster.start(directory, settings);
        NodeContext store = cluster.startNode("object-store", Role.OBJECT_STORE, this::startObjectStore)
                .getContext();
        endpoints =
                Map.of(ArchiveSettings.ENDPOINTS.key(), "http://" + store.self().httpAddress());
        for (int index = 1; index <= 3; index++) {
            cluster.startNode("log-" + index, Role.LOG, LogNode::start);
        }
        cluster.startNode("worker-1", Role.WORKER, endpoints, WorkerNode::start);
        cluster.startNode("worker-2", Role.WORKER, endpoints, WorkerNode::start);
        cluster.startNode("tiering", Role.TIERING, endpoints, TieringNode::start);
        Node gateway = cluster.startNode("gateway", Role.GATEWAY, endpoints, this::startGateway);
        await().atMost(Duration.ofMinutes(1)).until(gateway::isReady);

        node = cluster.startClient("client");
        log = RemoteLogClient.start(node.rpcClient(), node.metadata(), node.settings());
        archive = new Archive(new ObjectStore(new Settings(endpoints)));
        sqlPort = gateway.getContext().getSqlAddress().getPort();
        httpAddress = gateway.getContext().self().httpAddress().toString();
        client = openClient();
    }

    /** Returns a client that sends all statements of a text in one message. */
    SqlClient openSimpleQueryClient() throws SQLException {
        return new SqlClient(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + sqlPort + "/sonmar?user=sonmar&preferQueryMode=simple"));
    }

    SqlClient openClient() throws SQLException {
        return new SqlClient(
                DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + sqlPort + "/sonmar?user=sonmar"));
    }

    /** Calls {@code listener} with the path of each object before it is stored. It may block. */
    void setUploadListener(Consumer<String> listener) {
        uploadListener = listener;
    }

    /** Returns how many requests for rows, from a scan or a cache, the gateway has sent to workers. */
    int getRowReadCount() {
        return rowReadCount.get();
    }

    static NodeContext replaceRpcClient(NodeContext context, RpcClient rpcClient) {
        return new NodeContext(
                context.self(),
                context.dataDirectory(),
                context.settings(),
                context.rpcServer(),
                rpcClient,
                context.metadata(),
                context.meterRegistry(),
                context.httpServer());
    }

    void restartTieringNode() {
        cluster.stopNode("tiering");
        cluster.startNode("tiering", Role.TIERING, endpoints, TieringNode::start);
    }

    /** Empties the workers' tails and caches. */
    void restartWorkers() {
        for (String name : List.of("worker-1", "worker-2")) {
            cluster.stopNode(name);
            cluster.startNode(name, Role.WORKER, endpoints, WorkerNode::start);
        }
    }

    /** Restarts one worker with {@code overrides}, and with the context that {@code contextMapper} returns. */
    Node restartWorker(String name, Map<String, String> overrides, UnaryOperator<NodeContext> contextMapper) {
        Map<String, String> settings = new HashMap<>(endpoints);
        settings.putAll(overrides);
        cluster.stopNode(name);
        return cluster.startNode(name, Role.WORKER, settings, contextMapper.andThen(WorkerNode::start));
    }

    void execute(String sql) {
        try {
            client.execute(sql);
        } catch (SQLException e) {
            throw new AssertionError(sql, e);
        }
    }

    TableEntry readHead(String table) {
        return node.metadata().getCatalogStore().readLatest().getTable(table);
    }

    List<Long> readEndPositions() {
        return log.runCutRound().join().positions();
    }

    @Override
    public void close() throws SQLException {
        try (cluster;
                log;
                client) {
            archive.getStore().close();
        }
    }

    private RoleService startGateway(NodeContext context) {
        return GatewayNode.start(replaceRpcClient(context, new RpcClient() {
            @Override
            public <Q, R> CompletableFuture<R> call(
                    NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
                if (ROW_READ_METHODS.contains(method)) {
                    rowReadCount.incrementAndGet();
                }
                return context.rpcClient().call(address, method, request, timeout);
            }
        }));
    }

    private RoleService startObjectStore(NodeContext context) {
        ObjectStoreHandler handler =
                new ObjectStoreHandler(context.dataDirectory(), new FaultInjector(context.settings()));
        context.httpServer().setRoleHandler(exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
                uploadListener.accept(exchange.getRequestURI().getPath());
            }
            handler.handle(exchange);
        });
        return Node.NO_SERVICE;
    }
}
