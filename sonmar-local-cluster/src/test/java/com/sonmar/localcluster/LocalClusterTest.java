package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.net.PortRange;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path path;

    @Test
    void portInUseIsReportedBeforeAnythingIsStored() throws IOException {
        try (PortRange ports = PortRange.reserve();
                ServerSocket occupant =
                        new ServerSocket(ports.getBasePort() + 1, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(
                            () -> LocalCluster.startOwned(path, new ClusterOptions().setBasePort(ports.getBasePort())))
                    .hasMessageStartingWith("port %d, which node gateway-1 needs, is in use", occupant.getLocalPort());
            assertThatThrownBy(() -> LocalCluster.open(path)).hasMessageStartingWith("there is no cluster in");
        }
    }

    @Test
    void nodeThatExitsIsReportedWithItsOutputAndNoProcessIsLeft() {
        try (PortRange ports = PortRange.reserve()) {
            // This module's class path lacks the nodes' main class.
            assertThatThrownBy(
                            () -> LocalCluster.startOwned(path, new ClusterOptions().setBasePort(ports.getBasePort())))
                    .hasMessageContaining("exited with status 1 while starting")
                    .hasMessageContaining("ClassNotFoundException");
            assertThat(ProcessHandle.current().children()).isEmpty();
        }
    }

    @Test
    void onlyTheOwnerCanReadFilesWithSettings() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(path);
        ClusterSpec spec = ClusterSpec.create(new ClusterOptions());
        NodeSpec node = spec.getNode("tiering-1");

        directory.writeSpec(spec);
        directory.writeConfiguration(spec, node);

        assertThat(List.of(path.resolve("cluster.json"), directory.getConfigFile(node)))
                .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .isEqualTo("rw-------"));
    }

    @Test
    void reusedPidIsNeitherListedNorSignaled() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(path);
        Process foreign = new ProcessBuilder("sleep", "60").start();
        try (PortRange ports = PortRange.reserve()) {
            ClusterSpec spec = ClusterSpec.create(new ClusterOptions().setBasePort(ports.getBasePort()));
            directory.writeSpec(spec);
            ClusterDirectory.replaceFile(directory.getPidFile(spec.getNode("log-1")), foreign.pid() + "\n");

            LocalCluster cluster = LocalCluster.open(path);
            cluster.killNode("log-1");
            cluster.close();

            assertThat(cluster.getNodes()).noneMatch(NodeStatus::isRunning);
            assertThat(foreign.isAlive()).isTrue();
        } finally {
            foreign.destroyForcibly().onExit().join();
        }
    }

    /** A zombie stands for a process whose memory is still being unmapped: it has a pid and no command line. */
    @Test
    void killWaitsUntilAnExitingProcessReleasesItsPorts() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(path);
        Process parent = new ProcessBuilder("sh", "-c", "sleep 0.5 & echo $!; exec sleep 600").start();
        try (PortRange ports = PortRange.reserve()) {
            ServerSocket occupant = new ServerSocket(ports.getBasePort(), 1, InetAddress.getLoopbackAddress());
            ClusterSpec spec = ClusterSpec.create(new ClusterOptions().setBasePort(ports.getBasePort()));
            directory.writeSpec(spec);
            NodeSpec node = spec.getNode("gateway-1");
            ClusterDirectory.replaceFile(
                    directory.getPidFile(node), parent.inputReader().readLine());
            while (!new NodeProcess(directory, node).isExiting() && parent.isAlive()) {
                Futures.sleep(Duration.ofMillis(50));
            }

            CompletableFuture<Void> kill =
                    CompletableFuture.runAsync(() -> LocalCluster.open(path).killNode("gateway-1"));

            assertThatThrownBy(() -> kill.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            occupant.close();
            kill.join();
        } finally {
            parent.destroyForcibly().onExit().join();
        }
    }

    @Test
    void closeStopsTheNodesOfEveryRole() throws IOException {
        ClusterDirectory directory = ClusterDirectory.create(path);
        List<Process> processes = new ArrayList<>();
        try (PortRange ports = PortRange.reserve()) {
            ClusterSpec spec = ClusterSpec.create(
                    new ClusterOptions().setBasePort(ports.getBasePort()).setNodeCount(Role.SCANNER, 1));
            directory.writeSpec(spec);
            for (NodeSpec node : spec.nodes()) {
                // The shell has a node's arguments, and waits for input.
                processes.add(new ProcessBuilder(
                                "sh",
                                "-c",
                                "echo; read line",
                                "node",
                                "--config",
                                directory.getConfigFile(node).toString())
                        .start());
                assertThat(processes.getLast().getInputStream().read()).isEqualTo('\n');
                ClusterDirectory.replaceFile(
                        directory.getPidFile(node), processes.getLast().pid() + "\n");
            }
            LocalCluster cluster = LocalCluster.open(path);
            assertThat(cluster.getNodes()).allMatch(NodeStatus::isRunning);

            cluster.close();

            assertThat(cluster.getNodes()).noneMatch(NodeStatus::isRunning);
        } finally {
            processes.forEach(process -> process.destroyForcibly().onExit().join());
        }
    }
}
