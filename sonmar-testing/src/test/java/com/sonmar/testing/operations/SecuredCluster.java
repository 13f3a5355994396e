package com.sonmar.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.cli.Sonmar;
import com.sonmar.common.net.PortRange;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.localcluster.Deployment;
import com.sonmar.localcluster.NodeLayout;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The processes of {@code sonmar configure} for the one host 127.0.0.1. They exit with this JVM at the latest. */
final class SecuredCluster implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    private final PortRange ports = PortRange.reserve();
    private final Path directory;
    private final Deployment deployment;
    private final HttpClient httpClient;
    private final Map<NodeLayout, Process> processes = new HashMap<>();

    SecuredCluster(Path directory) throws Exception {
        this.directory = directory;
        deployment = new Deployment(
                List.of(HOST + " east metadata*3 log*3 gateway*2 worker tiering object-store"),
                ports.getBasePort(),
                Map.of("tiering.interval", "2s"));
        writeFiles(directory);
        httpClient = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(ClusterTls.createClientContext(directory.resolve("ca.pem")))
                .build();
    }

    void writeFiles(Path outputDirectory) throws Exception {
        deployment.writeFiles(outputDirectory, outputDirectory.resolve("data"));
    }

    List<NodeLayout> getNodes() {
        return deployment.getNodes();
    }

    List<NodeLayout> getNodes(Role role) {
        return deployment.getNodes(role);
    }

    String readAdminPassword() throws IOException {
        return Files.readString(directory.resolve("admin-password")).strip();
    }

    /** Kills those of {@code nodes} that run, starts them all, and waits until the cluster is healthy. */
    void restartNodes(List<NodeLayout> nodes) throws IOException {
        for (NodeLayout node : nodes) {
            killNode(node);
            Path files = directory.resolve(HOST);
            ProcessBuilder builder = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "@" + files.resolve(node.name() + ".jvm-options"),
                    "-Xmx384m",
                    Sonmar.class.getName(),
                    "node",
                    "--exit-on-eof",
                    "--config",
                    files.resolve(node.name() + ".properties").toString());
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            processes.put(
                    node,
                    builder.redirectErrorStream(true)
                            .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                    getLogFile(node).toFile()))
                            .start());
        }
        for (NodeLayout node : getNodes()) {
            await("readiness in " + getLogFile(node))
                    .atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> sendRequest(createRequest(node, "/health")).statusCode() == 200);
        }
    }

    /** Sends the signal {@code signalName}, such as STOP, to a node. */
    void signalNode(NodeLayout node, String signalName) throws IOException, InterruptedException {
        String processId = Long.toString(processes.get(node).pid());
        assertThat(new ProcessBuilder("kill", "-" + signalName, processId)
                        .start()
                        .waitFor())
                .isZero();
    }

    Path getLogFile(NodeLayout node) {
        return directory.resolve(node.name() + ".log");
    }

    String getJdbcUrl(int gatewayIndex) {
        return "jdbc:postgresql://%s:%d/sonmar?sslmode=verify-full&sslrootcert=%s"
                .formatted(HOST, getNodes(Role.GATEWAY).get(gatewayIndex).firstPort(), directory.resolve("ca.pem"));
    }

    SqlClient openClient(int gatewayIndex, String user, String password) throws SQLException {
        return new SqlClient(DriverManager.getConnection(getJdbcUrl(gatewayIndex), user, password));
    }

    static HttpRequest.Builder createRequest(NodeLayout node, String path) {
        return HttpRequest.newBuilder(URI.create("https://" + node.formatAddress(node.getHttpPort()) + path))
                .timeout(Duration.ofMinutes(1));
    }

    HttpResponse<String> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            httpClient.shutdownNow();
            getNodes().forEach(this::killNode);
            MoreFiles.deleteRecursively(directory.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void killNode(NodeLayout node) {
        Process process = processes.remove(node);
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }
}
