package com.sonmar.testing.formats;

import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.net.PortRange;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A cluster whose directory is kept as a fixture. */
record StoredCluster(PortRange ports, LocalCluster processes) implements AutoCloseable {
    /** The shard records hold the log nodes' addresses, so the ports are fixed. No other test uses them. */
    private static final int BASE_PORT = 6900;

    static StoredCluster start(Path directory, String offloadInterval) {
        PortRange ports = await().atMost(Duration.ofMinutes(10))
                .until(() -> PortRange.tryReserve(BASE_PORT), Optional::isPresent)
                .orElseThrow();
        ClusterOptions options = new ClusterOptions()
                .disableOptimizingCompiler()
                .setBasePort(BASE_PORT)
                .setHeapBytes(4L << 30)
                .setNodeCount(Role.METADATA, 1)
                .putSetting("log.shards", "2")
                .putSetting("log.segment-size", "1MiB")
                .putSetting("tiering.interval", "24h")
                .putSetting("tiering.offload-interval", offloadInterval);
        return new StoredCluster(ports, LocalCluster.startOwned(directory, options));
    }

    static void extractFixture(int version, Path directory) throws IOException {
        extractFixture("stored-cluster-v%d.zip".formatted(version), directory);
    }

    static void extractFixture(String fileName, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", fileName))) {
            copyData(zip.getPath("/"), directory);
        }
    }

    static void writeFixture(Path directory, Path outputFile) throws IOException {
        Files.deleteIfExists(outputFile);
        try (FileSystem zip = FileSystems.newFileSystem(outputFile, Map.of("create", true))) {
            copyData(directory, zip.getPath("/"));
        }
    }

    /** Copies the nodes' data directories from one cluster directory to another. */
    private static void copyData(Path source, Path target) throws IOException {
        for (String name : listDataFiles(source)) {
            Path file = target.resolve(name);
            Files.createDirectories(requireNonNull(file.getParent()));
            Files.copy(source.resolve(name), file);
        }
    }

    static List<String> listDataFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
            return Stream.concat(
                            Stream.of("cluster.json"),
                            paths.filter(file -> Files.isRegularFile(file)
                                            && !file.toString().contains("/native/"))
                                    .map(file -> directory.relativize(file).toString()))
                    .toList();
        }
    }

    SqlClient openClient(String userName) throws SQLException {
        return openClient(userName, "");
    }

    SqlClient openClient(String userName, String password) throws SQLException {
        return new SqlClient(DriverManager.getConnection(processes
                .getNode(TestCluster.FIRST_GATEWAY)
                .getJdbcUrl()
                .replace("user=sonmar", "user=" + userName + "&password=" + password)));
    }

    @Override
    public void close() {
        try (ports) {
            processes.close();
        }
    }
}
