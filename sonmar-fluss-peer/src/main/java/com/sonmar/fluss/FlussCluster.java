package com.sonmar.fluss;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.net.PortRange;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** ZooKeeper, a coordinator and three tablet servers, each a process on loopback, in a temporary directory. */
final class FlussCluster implements AutoCloseable {
    static final int TABLET_SERVER_COUNT = 3;

    private final PortRange ports = PortRange.reserve();
    private final Map<String, List<ProcessHandle>> processesByRole = new LinkedHashMap<>();
    private final Path serverJar;
    private final Path directory;

    FlussCluster(Path serverJar, Path parentDirectory) throws IOException {
        this.serverJar = serverJar;
        directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "fluss-")
                .toAbsolutePath();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    synchronized void startProcesses() throws IOException {
        Path configuration = Files.writeString(
                directory.resolve("zoo.cfg"), """
                dataDir=%s
                clientPortAddress=127.0.0.1
                clientPort=%d
                admin.enableServer=false
                """.formatted(directory.resolve("zookeeper"), ports.getBasePort()));
        startProcess(
                "zookeeper",
                "shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain",
                configuration.toString());
        startProcess("coordinator", "server.coordinator.CoordinatorServer", "--configDir", writeConfiguration(0));
        for (int index = 1; index <= TABLET_SERVER_COUNT; index++) {
            startProcess("tablet-server", "server.tablet.TabletServer", "--configDir", writeConfiguration(index));
        }
    }

    String getCoordinatorAddress() {
        return "127.0.0.1:" + (ports.getBasePort() + 1);
    }

    Map<String, List<ProcessHandle>> getProcessesByRole() {
        return processesByRole;
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(directory)) {
            return;
        }
        try (ports) {
            processesByRole.values().stream().flatMap(List::stream).forEach(process -> {
                process.destroyForcibly();
                process.onExit().join();
            });
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the configuration's directory. Copying the log to remote storage is off, like Sonmar's tiering. */
    private String writeConfiguration(int serverIndex) throws IOException {
        Path serverDirectory = Files.createDirectory(directory.resolve("server-" + serverIndex));
        Files.writeString(serverDirectory.resolve("server.yaml"), """
                zookeeper.address: 127.0.0.1:%d
                bind.listeners: FLUSS://127.0.0.1:%d
                tablet-server.id: %d
                data.dir: %s
                remote.data.dir: %s
                remote.log.task-interval-duration: 0s
                default.replication.factor: 3
                log.replica.min-in-sync-replicas-number: 2
                """.formatted(
                        ports.getBasePort(),
                        ports.getBasePort() + 1 + serverIndex,
                        serverIndex,
                        serverDirectory.resolve("data"),
                        directory.resolve("remote")));
        return serverDirectory.toString();
    }

    private void startProcess(String role, String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1536m",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // This process's class path has the logging libraries.
                "--class-path=" + serverJar + File.pathSeparator + System.getProperty("java.class.path"),
                "org.apache.fluss." + mainClass));
        command.addAll(List.of(arguments));
        List<ProcessHandle> processes = processesByRole.computeIfAbsent(role, _ -> new ArrayList<>());
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory
                        .resolve(role + "-" + processes.size() + ".log")
                        .toFile())
                .start()
                .toHandle());
    }
}
