package com.sonmar.benchmark.target;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sonmar.benchmark.load.Console;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.net.PortRange;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster on free ports in a new directory. Closing it ends its processes and deletes the directory. SIGINT and
 * SIGTERM interrupt the thread that created it, and the JVM exits once that thread has closed it.
 */
public final class TemporaryCluster implements AutoCloseable {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(60);
    private static final double GIGABYTE = 1e9;

    private final Path directory;
    private final PortRange ports = PortRange.reserve();
    private final CountDownLatch closed = new CountDownLatch(1);
    private @Nullable LocalCluster cluster;
    private boolean keepsData;

    /** The cluster's directory is created in {@code parentDirectory}; {@code keepsData} leaves it there, with the logs. */
    public record Options(ClusterOptions cluster, Path parentDirectory, boolean keepsData) {}

    private TemporaryCluster(Options options, Path directory) {
        this.keepsData = options.keepsData;
        this.directory = directory;
    }

    /** Starts the cluster, unless the machine lacks the free disk space or the memory that the workload needs. */
    public static TemporaryCluster startCluster(
            Options options, double diskBytes, double memoryBytes, Console console) {
        TemporaryCluster result;
        try {
            Path parent = Files.createDirectories(options.parentDirectory);
            checkCapacity(
                    "free disk space in " + parent,
                    diskBytes,
                    Files.getFileStore(parent).getUsableSpace());
            checkCapacity("memory", memoryBytes, getMachineMemoryBytes());
            result = new TemporaryCluster(options, Files.createTempDirectory(parent, "sonmar-"));
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.SYSTEM_ERROR, "cannot create a directory in " + options.parentDirectory + ": " + e, e);
        }
        Thread owner = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> result.interruptOwner(owner)));
        console.printProgress(
                "Starting a cluster in %s (needs %.1f GB of disk and %.1f GB of memory)",
                result.directory, diskBytes / GIGABYTE, memoryBytes / GIGABYTE);
        try {
            result.cluster = LocalCluster.startOwned(
                    result.getClusterDirectory(), options.cluster.setDefaultBasePort(result.ports.getBasePort()));
        } catch (RuntimeException e) {
            result.close();
            throw e;
        }
        return result;
    }

    public static long getMachineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    public List<NodeStatus> getNodes() {
        return requireNonNull(cluster).getNodes();
    }

    public List<NodeStatus> getNodes(Role role) {
        return requireNonNull(cluster).getNodes(role);
    }

    public List<GatewayAddress> getGateways() {
        return getNodes(Role.GATEWAY).stream()
                .map(node -> new GatewayAddress(
                        node.getHttpUri("/").getHost(), requireNonNull(node.sqlPort()), node.httpPort()))
                .toList();
    }

    /** Returns the nodes' processes, to kill, pause or start them. */
    public LocalCluster getProcesses() {
        return requireNonNull(cluster);
    }

    /** Stops all nodes, runs {@code action} and starts them again. */
    public void runStopped(Runnable action) {
        getProcesses().close();
        action.run();
        cluster = LocalCluster.startOwned(getClusterDirectory(), new ClusterOptions());
    }

    private Path getClusterDirectory() {
        return directory.resolve("cluster");
    }

    public Path getDirectory() {
        return directory;
    }

    /** Leaves the directory, with the logs, when the cluster is closed. */
    public void retainDirectory() {
        keepsData = true;
    }

    public Path getStagingDirectory() {
        return directory.resolve("staging");
    }

    @Override
    public void close() {
        boolean wasInterrupted = Thread.interrupted();
        try (ports) {
            // The nodes are stopped on another thread, which a signal that arrives now does not interrupt.
            CompletableFuture.runAsync(this::stopAndDelete).join();
        } finally {
            closed.countDown();
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void stopAndDelete() {
        LocalCluster running = cluster;
        if (running != null) {
            running.getNodes().parallelStream().forEach(node -> running.killNode(node.name()));
        }
        try {
            if (!keepsData) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void interruptOwner(Thread owner) {
        if (closed.getCount() > 0) {
            owner.interrupt();
            if (!Uninterruptibles.awaitUninterruptibly(closed, SHUTDOWN_TIMEOUT)) {
                System.err.println("sonmar: the cleanup timed out; delete " + directory);
            }
        }
    }

    private static void checkCapacity(String resource, double requiredBytes, long availableBytes) {
        if (requiredBytes > availableBytes) {
            throw SqlState.INSUFFICIENT_RESOURCES.toException(
                    "the workload needs %.1f GB of %s, but there are %.1f GB",
                    requiredBytes / GIGABYTE, resource, availableBytes / GIGABYTE);
        }
    }
}
