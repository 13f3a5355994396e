package com.sonmar.benchmark.chaos.fault;

import com.sonmar.benchmark.chaos.workload.Waits;
import com.sonmar.benchmark.chaos.workload.Workload;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SqlState;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Injects faults into a local cluster, and requires that it recovers from each round without an operator. */
public final class FaultRunner implements AutoCloseable {

    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_START_DELAY_MILLIS = 1500;

    private final LocalCluster cluster;
    private final NodeDisks disks;
    private final FaultPlanner planner;
    private final Duration recoveryTimeout;
    private final Workload workload;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Creates a runner that keeps old copies of disks in {@code copyDirectory}. */
    public FaultRunner(
            LocalCluster cluster, Path copyDirectory, long seed, Duration recoveryTimeout, Workload workload) {
        this.cluster = cluster;
        this.disks = new NodeDisks(copyDirectory);
        this.planner = new FaultPlanner(cluster.getNodes(), seed);
        this.recoveryTimeout = recoveryTimeout;
        this.workload = workload;
    }

    /** Takes the first copy of each node's disk. A kill may replace it with a later one. */
    public void copyDisks() throws IOException {
        for (NodeStatus node : cluster.getNodes()) {
            if (node.role() != Role.OBJECT_STORE) {
                cluster.pauseNode(node.name());
                disks.saveCopy(node);
                cluster.resumeNode(node.name());
            }
        }
    }

    public List<Fault> drawRound() {
        return planner.drawRound();
    }

    /** Runs faults concurrently, and returns when every node is healthy and the cluster serves. Throws if it does not. */
    public void runRound(List<Fault> faults) {
        runConcurrently(faults, fault -> {
            try {
                runFault(fault);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        waitUntilRecovered();
    }

    public void waitUntilRecovered() {
        Waits.waitUntilEmpty(recoveryTimeout, "unhealthy nodes", this::listUnhealthyNodes);
        long startMicros = Micros.readClock();
        waitUntilServed("after every node was healthy");
        Waits.waitUntilEmpty(
                recoveryTimeout, "healthy gateways that do not serve", () -> workload.listStalledGateways(startMicros));
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    private void runFault(Fault fault) throws IOException {
        Random random = new Random(fault.seed());
        NodeStatus node = cluster.getNode(fault.nodeNames().getFirst());
        Futures.sleep(Duration.ofMillis(random.nextInt(MAX_START_DELAY_MILLIS)));
        switch (fault.kind()) {
            case PAUSE -> {
                cluster.pauseNode(node.name());
                holdFault(fault);
                cluster.resumeNode(node.name());
            }
            case SLOW_REQUESTS -> degradeObjectStore(fault, node, random.nextInt(100, 1000), 0);
            case FAILING_REQUESTS -> degradeObjectStore(fault, node, 10, random.nextDouble(0.1, 0.6));
            case ALL_REQUESTS_FAIL -> degradeObjectStore(fault, node, 0, 1);
            case KILL, KILL_ALL, EMPTY_DISK, OLD_DISK, CORRUPT_DISK -> {
                fault.nodeNames().forEach(this::checkRunning);
                runConcurrently(fault.nodeNames(), cluster::killNode);
                changeDisk(fault.kind(), node, random);
                holdFault(fault);
                runConcurrently(fault.nodeNames(), cluster::startNode);
            }
        }
    }

    private void changeDisk(Fault.Kind kind, NodeStatus node, Random random) throws IOException {
        switch (kind) {
            case EMPTY_DISK -> NodeDisks.deleteTree(node.dataDirectory());
            case OLD_DISK -> disks.restoreCopy(node);
            case CORRUPT_DISK -> NodeDisks.corruptFiles(node.dataDirectory(), random);
            default -> {
                if (node.role() != Role.OBJECT_STORE && random.nextBoolean()) {
                    disks.saveCopy(node);
                }
            }
        }
    }

    private void degradeObjectStore(Fault fault, NodeStatus node, int latencyMillis, double failureRate)
            throws IOException {
        setObjectStoreFaults(node, latencyMillis, failureRate);
        // Lasts for at least one tiering round.
        Futures.sleep(Duration.ofSeconds(2));
        holdFault(fault);
        setObjectStoreFaults(node, 0, 0);
    }

    private void setObjectStoreFaults(NodeStatus node, int latencyMillis, double failureRate) throws IOException {
        URI uri = node.getHttpUri("/_admin/faults?latency=" + latencyMillis + "ms&failure-rate=" + failureRate);
        int status = sendRequest("PUT", uri);
        if (status != 200) {
            throw new IOException("PUT " + uri + " returned " + status);
        }
    }

    private void holdFault(Fault fault) {
        if (fault.requiresService()) {
            runConcurrently(
                    List.<Runnable>of(
                            () -> Futures.sleep(fault.minDuration()), () -> waitUntilServed("during " + fault)),
                    Runnable::run);
        } else {
            Futures.sleep(fault.minDuration());
        }
    }

    private void waitUntilServed(String phase) {
        long startMicros = Micros.readClock();
        Waits.waitUntilEmpty(
                recoveryTimeout, "operations without a success " + phase, () -> workload.listStalledTypes(startMicros));
    }

    private List<String> listUnhealthyNodes() {
        List<String> problems = new ArrayList<>();
        for (NodeStatus node : cluster.getNodes()) {
            checkRunning(node.name());
            try {
                if (sendRequest("GET", node.getHttpUri("/health")) != 200) {
                    problems.add(node.name());
                }
            } catch (IOException e) {
                problems.add(node.name() + " (" + e + ")");
            }
        }
        return problems;
    }

    private void checkRunning(String nodeName) {
        NodeStatus node = cluster.getNode(nodeName);
        if (!node.isRunning()) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "node %s exited without being killed; see %s", nodeName, node.logFile());
        }
    }

    private int sendRequest(String method, URI uri) throws IOException {
        HttpRequest request = HttpRequest.newBuilder(uri)
                .timeout(HTTP_TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        try {
            return httpClient
                    .send(request, HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }

    private static <T> void runConcurrently(List<T> items, Consumer<T> action) {
        try (TaskGroup tasks = new TaskGroup(items.size())) {
            items.forEach(item -> tasks.submit(() -> action.accept(item)));
            tasks.awaitCompletion();
        }
    }
}
