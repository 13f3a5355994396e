package com.sonmar.localcluster;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.net.PortRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.NodeProcess.Launch;
import com.sonmar.localcluster.NodeProcess.Lifetime;
import com.sonmar.metadata.Role;
import com.sonmar.node.DrainClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A cluster with one process per node on loopback, kept in one directory. Nodes run on this JVM's class path, which must
 * include {@code sonmar-cli}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration NODE_READY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ClusterDirectory directory;
    private final Lifetime lifetime;
    private volatile ClusterSpec spec;

    private LocalCluster(ClusterDirectory directory, ClusterSpec spec, Lifetime lifetime) {
        this.directory = directory;
        this.spec = spec;
        this.lifetime = lifetime;
    }

    /**
     * Creates the cluster in {@code path}, or starts the stopped nodes of the one that is there. It returns when every
     * node is healthy and SQL works, and the nodes outlive this JVM. A failure leaves none of the new processes.
     */
    public static LocalCluster startDetached(Path path, ClusterOptions options) {
        return start(path, options, Lifetime.DETACHED);
    }

    /** Is like {@link #startDetached}, but the nodes exit at the latest when this JVM does. */
    public static LocalCluster startOwned(Path path, ClusterOptions options) {
        return start(path, options, Lifetime.OWNED);
    }

    /** Returns the existing cluster in {@code path}, whether or not it runs. */
    public static LocalCluster open(Path path) {
        ClusterDirectory directory = ClusterDirectory.open(path);
        return new LocalCluster(directory, directory.readSpec().orElseThrow(), Lifetime.DETACHED);
    }

    private static LocalCluster start(Path path, ClusterOptions options, Lifetime lifetime) {
        ClusterDirectory directory = ClusterDirectory.create(path);
        ClassArchive.findConfigured().ifPresent(ClassArchive::refreshArchive);
        List<Launch> launches = new CopyOnWriteArrayList<>();
        Thread cleanup = new Thread(() -> killLaunches(launches));
        Runtime.getRuntime().addShutdownHook(cleanup);
        try {
            LocalCluster cluster =
                    directory.runExclusively(() -> launchCluster(directory, options, lifetime, launches));
            cluster.waitUntilReady(launches);
            // Options with which an existing cluster does not start are not stored.
            directory.runExclusively(() -> {
                directory.writeSpec(cluster.spec);
                return cluster;
            });
            return cluster;
        } catch (RuntimeException e) {
            killLaunches(launches);
            throw e;
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
        }
    }

    private static LocalCluster launchCluster(
            ClusterDirectory directory, ClusterOptions options, Lifetime lifetime, List<Launch> launches)
            throws IOException {
        ClusterSpec stored = directory.readSpec().orElse(null);
        ClusterSpec spec = stored == null ? ClusterSpec.create(options) : stored.withOptions(options);
        LocalCluster cluster = new LocalCluster(directory, spec, lifetime);
        List<NodeSpec> stoppedNodes =
                spec.nodes().stream().filter(node -> !cluster.isRunning(node)).toList();
        if (stored != null
                && !spec.equals(stored)
                && stoppedNodes.size() < spec.nodes().size()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the cluster in %s is running with other options; stop it first", directory.root());
        }
        stoppedNodes.forEach(cluster::checkPortsFree);
        if (stored == null) {
            directory.writeSpec(spec);
        }
        for (NodeSpec node : stoppedNodes) {
            launches.add(cluster.getProcess(node).start(spec, lifetime));
        }
        return cluster;
    }

    private static void killLaunches(List<Launch> launches) {
        launches.forEach(launch -> launch.process().destroyForcibly());
        launches.forEach(launch -> launch.process().onExit().join());
    }

    public List<NodeStatus> getNodes() {
        return spec.nodes().stream().map(this::getStatus).toList();
    }

    public List<NodeStatus> getNodes(Role role) {
        return spec.getNodes(role).stream().map(this::getStatus).toList();
    }

    /** Returns the node with a name such as {@code log-1}. */
    public NodeStatus getNode(String name) {
        return getStatus(spec.getNode(name));
    }

    /** Waits until every node is healthy, except for a full disk, and SQL works on every gateway. */
    public void waitUntilReady() {
        waitUntilReady(List.of());
    }

    /**
     * Starts a node unless it is running, and returns whether it became healthy. It waits only briefly for that, because
     * a node's health may depend on others that are still down.
     */
    public boolean startNode(String name) {
        NodeSpec node = spec.getNode(name);
        List<Launch> launches = directory.runExclusively(() -> {
            if (isRunning(node)) {
                return List.of();
            }
            checkPortsFree(node);
            return List.of(getProcess(node).start(spec, lifetime));
        });
        requireCheck(node, Readiness::checkHttp, launches, computeDeadline(START_TIMEOUT));
        return pollCheck(node, Readiness::checkHealth, launches, computeDeadline(NODE_READY_TIMEOUT))
                .isEmpty();
    }

    /** Adds a node and waits until it is healthy. If its process fails to start, the cluster is left as it was. */
    public NodeStatus addNode(Role role) {
        role.checkResizable();
        if (spec.getNodes(Role.METADATA).stream().noneMatch(this::isRunning)) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "the cluster in %s is not running", directory.root());
        }
        NodeSpec node = updateSpec(stored -> stored.withNewNode(role)).nodes().getLast();
        try {
            startNode(node.name());
        } catch (SonmarException e) {
            // A node that is running may already hold data.
            if (!isRunning(node)) {
                updateSpec(stored -> stored.withoutNode(node));
            }
            throw e;
        }
        requireCheck(node, Readiness::checkHealth, List.of(), computeDeadline(START_TIMEOUT));
        return getStatus(node);
    }

    /** Moves a running node's data and work to the others, and then stops it and deletes its data directory. */
    public void drainNode(String name, Duration timeout) {
        NodeSpec node = spec.getNode(name);
        node.role().checkResizable();
        if (!isRunning(node)) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot drain %s: it is not running; start it first, if need be with an empty data directory",
                    name);
        }
        try (NettyTransport transport = new NettyTransport(Settings.DEFAULTS)) {
            DrainClient.drainNode(
                    transport,
                    name,
                    new NodeAddress(ClusterSpec.HOST, spec.getLayout(node).getRpcPort()),
                    timeout);
        }
        stopNodes(List.of(node));
        directory.deleteNodeFiles(node);
        updateSpec(stored -> stored.withoutNode(node));
    }

    private ClusterSpec updateSpec(UnaryOperator<ClusterSpec> change) {
        return directory.runExclusively(() -> {
            ClusterSpec changed = change.apply(directory.readSpec().orElseThrow());
            directory.writeSpec(changed);
            spec = changed;
            return changed;
        });
    }

    /** Stops a node with SIGTERM, and with SIGKILL if it does not exit. */
    public void stopNode(String name) {
        stopNodes(List.of(spec.getNode(name)));
    }

    /** Ends a node with SIGKILL. */
    public void killNode(String name) {
        killNode(spec.getNode(name));
    }

    public void pauseNode(String name) {
        getProcess(spec.getNode(name)).sendSignal("STOP");
    }

    public void resumeNode(String name) {
        getProcess(spec.getNode(name)).sendSignal("CONT");
    }

    /** Stops all nodes, each before those that it uses, and keeps their data. */
    @Override
    public void close() {
        spec.nodes().stream()
                .collect(Collectors.groupingBy(node -> getStopPhase(node.role()), TreeMap::new, Collectors.toList()))
                .values()
                .forEach(this::stopNodes);
    }

    private static int getStopPhase(Role role) {
        return switch (role) {
            case GATEWAY, WORKER, SCANNER, TIERING -> 0;
            case LOG, OBJECT_STORE -> 1;
            case METADATA -> 2;
        };
    }

    private void stopNodes(List<NodeSpec> nodes) {
        List<NodeSpec> runningNodes = nodes.stream().filter(this::isRunning).toList();
        runningNodes.forEach(node -> getProcess(node).findProcess().ifPresent(ProcessHandle::destroy));
        long deadline = computeDeadline(STOP_TIMEOUT);
        for (NodeSpec node : runningNodes) {
            if (getProcess(node).waitForExit(deadline)) {
                findBusyPort(node);
            } else {
                killNode(node);
            }
        }
    }

    private void killNode(NodeSpec node) {
        NodeProcess process = getProcess(node);
        process.findProcess().ifPresent(ProcessHandle::destroyForcibly);
        if (!process.waitForExit(computeDeadline(STOP_TIMEOUT))) {
            throw SqlState.SYSTEM_ERROR.toException("node %s is still running after SIGKILL", node.name());
        }
        findBusyPort(node);
    }

    private void checkPortsFree(NodeSpec node) {
        findBusyPort(node).ifPresent(port -> {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "port %d, which node %s needs, is in use; free it or choose another base port", port, node.name());
        });
    }

    /** Waits for the ports of a node that is exiting, which the kernel releases last. */
    private OptionalInt findBusyPort(NodeSpec node) {
        long deadline = computeDeadline(PORT_RELEASE_TIMEOUT);
        while (true) {
            boolean isExiting = getProcess(node).isExiting();
            OptionalInt port =
                    spec.listPorts(node).filter(each -> !PortRange.isFree(each)).findFirst();
            if (port.isEmpty() || !isExiting || System.nanoTime() - deadline > 0) {
                return port;
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    private void waitUntilReady(List<Launch> launches) {
        long deadline = computeDeadline(START_TIMEOUT);
        spec.nodes().forEach(node -> requireCheck(node, Readiness::checkServesReads, launches, deadline));
        spec.getNodes(Role.GATEWAY).forEach(node -> requireCheck(node, Readiness::checkSql, launches, deadline));
    }

    private void requireCheck(
            NodeSpec node, Function<NodeStatus, Optional<String>> check, List<Launch> launches, long deadlineNanos) {
        pollCheck(node, check, launches, deadlineNanos).ifPresent(problem -> {
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "node %s is not ready after %d s: %s. See %s",
                    node.name(), START_TIMEOUT.toSeconds(), problem, directory.getLogFile(node));
        });
    }

    /** Returns the check's last problem if it never passed. Throws as soon as one of {@code launches} exits. */
    private Optional<String> pollCheck(
            NodeSpec node, Function<NodeStatus, Optional<String>> check, List<Launch> launches, long deadlineNanos) {
        NodeStatus status = getStatus(node);
        while (true) {
            launches.forEach(Launch::checkAlive);
            Optional<String> problem = check.apply(status);
            if (problem.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
                return problem;
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    private NodeStatus getStatus(NodeSpec node) {
        return new NodeStatus(
                node.name(),
                node.role(),
                getProcess(node).findProcess().map(ProcessHandle::pid).orElse(null),
                directory.getDataDirectory(node),
                directory.getLogFile(node),
                node.role() == Role.GATEWAY ? Integer.valueOf(spec.getSqlPort(node)) : null,
                spec.getHttpPort(node));
    }

    private boolean isRunning(NodeSpec node) {
        return getProcess(node).findProcess().isPresent();
    }

    private NodeProcess getProcess(NodeSpec node) {
        return new NodeProcess(directory, node);
    }

    private static long computeDeadline(Duration timeout) {
        return System.nanoTime() + timeout.toNanos();
    }
}
