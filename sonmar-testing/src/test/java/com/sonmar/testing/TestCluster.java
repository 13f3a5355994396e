package com.sonmar.testing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.net.PortRange;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.testsupport.QueryResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A cluster of real processes with small heaps, on free ports. Nodes are named like {@code log-1} and {@code gateway-2},
 * and exit with this JVM at the latest. The nodes' logs stay in {@code target/clusters}.
 */
public final class TestCluster implements AutoCloseable {
    public static final String FIRST_GATEWAY = "gateway-1";

    private static final long HEAP_BYTES = 4L << 30;
    private static final Duration HTTP_TIMEOUT = Duration.ofMinutes(2);

    private final PortRange ports;
    private final Path directory;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final LocalCluster processes;

    private TestCluster(PortRange ports, Path directory, LocalCluster processes) {
        this.ports = ports;
        this.directory = directory;
        this.processes = processes;
    }

    public static TestCluster start() {
        return start(_ -> {});
    }

    /** Starts a cluster after {@code configure} has changed the default options. */
    public static TestCluster start(Consumer<ClusterOptions> configure) {
        return startOptimized(options -> configure.accept(options.disableOptimizingCompiler()));
    }

    /** Like {@link #start}, but with production's JVM options, so that the nodes run the vectorized code. */
    public static TestCluster startOptimized(Consumer<ClusterOptions> configure) {
        PortRange ports = PortRange.reserve();
        try {
            Path directory = Files.createTempDirectory(Files.createDirectories(Path.of("target", "clusters")), "");
            ClusterOptions options =
                    new ClusterOptions().setBasePort(ports.getBasePort()).setHeapBytes(HEAP_BYTES);
            configure.accept(options);
            return new TestCluster(ports, directory, LocalCluster.startOwned(directory, options));
        } catch (IOException | RuntimeException e) {
            ports.close();
            throw SonmarException.from(e);
        }
    }

    /** Returns the nodes, to list, stop, kill, pause, resume or start them. */
    public LocalCluster getProcesses() {
        return processes;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Kills a node, starts it again and waits until the whole cluster is healthy. */
    public void restartNode(String name) {
        processes.killNode(name);
        processes.startNode(name);
        processes.waitUntilReady();
    }

    /** Kills all nodes and starts them again with their data. */
    public void restartCluster() {
        killAllNodes();
        LocalCluster.startOwned(directory, new ClusterOptions());
    }

    /** Deletes a stopped node's data directory. */
    public void wipeNode(String name) {
        wipeNode(processes.getNode(name));
    }

    static void wipeNode(NodeStatus node) {
        checkState(!node.isRunning(), "node %s is running", node.name());
        try {
            if (Files.exists(node.dataDirectory())) {
                MoreFiles.deleteRecursively(node.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Connection openConnection() throws SQLException {
        return openConnection(FIRST_GATEWAY);
    }

    public Connection openConnection(String gatewayName) throws SQLException {
        return DriverManager.getConnection(processes.getNode(gatewayName).getJdbcUrl());
    }

    /** Runs statements in order on one new connection. */
    public void execute(String... statements) throws SQLException {
        try (Connection connection = openConnection();
                Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** Returns a query's rows from a new connection, with each value as text or null. */
    public List<List<String>> queryRows(String sql) throws SQLException {
        try (Connection connection = openConnection()) {
            return queryRows(connection, sql);
        }
    }

    public static List<List<String>> queryRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return readRows(result);
        }
    }

    public static List<List<String>> readRows(ResultSet result) throws SQLException {
        return QueryResult.readRows(result);
    }

    public HttpResponse<String> sendGet(String nodeName, String path) throws IOException, InterruptedException {
        return httpClient.send(createRequest(nodeName, path).build(), HttpResponse.BodyHandlers.ofString());
    }

    /** Sends a POST request with {@code headers}, which alternate between name and value. */
    public HttpResponse<String> sendPost(String nodeName, String path, String body, String... headers)
            throws IOException, InterruptedException {
        return sendPost(nodeName, path, body.getBytes(StandardCharsets.UTF_8), headers);
    }

    public HttpResponse<String> sendPost(String nodeName, String path, byte[] body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = createRequest(nodeName, path).POST(HttpRequest.BodyPublishers.ofByteArray(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    public HttpResponse<String> sendPut(String nodeName, String path) throws IOException, InterruptedException {
        HttpRequest request = createRequest(nodeName, path)
                .PUT(HttpRequest.BodyPublishers.noBody())
                .build();
        return httpClient.send(request, HttpResponse.BodyHandlers.ofString());
    }

    /** Kills the nodes and deletes their data. */
    @Override
    public void close() {
        try (ports) {
            httpClient.shutdownNow();
            killAllNodes();
            processes.getNodes().forEach(node -> wipeNode(node.name()));
        }
    }

    private void killAllNodes() {
        processes.getNodes().forEach(node -> processes.killNode(node.name()));
    }

    private HttpRequest.Builder createRequest(String nodeName, String path) {
        return HttpRequest.newBuilder(processes.getNode(nodeName).getHttpUri(path))
                .timeout(HTTP_TIMEOUT);
    }
}
