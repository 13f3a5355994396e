package com.sonmar.simulation.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.simulation.environment.Datacenter;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.environment.SimulatedObjectStore;
import com.sonmar.simulation.environment.ThreadedProcess;
import com.sonmar.simulation.log.LogCluster;
import com.sonmar.tiering.TieringNode;
import com.sonmar.worker.WorkerNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every production role but the metadata and object-store servers, which are modeled. */
final class SystemCluster implements AutoCloseable {
    static final Duration CUT_RETENTION = Duration.ofSeconds(6);

    private static final int METADATA_SERVER_COUNT = 3;
    private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(10);
    private static final Map<String, String> DEFAULT_SETTINGS = Map.ofEntries(
            Map.entry("metadata.servers", "metadata-0:1,metadata-1:1,metadata-2:1"),
            Map.entry("metadata.session-timeout", "3s"),
            Map.entry("metadata.request-timeout", "3s"),
            Map.entry("object-store.endpoints", "http://" + SimulatedObjectStore.HOST),
            Map.entry("object-store.request-timeout", "3s"),
            Map.entry("log.request-timeout", "4s"),
            Map.entry("query.retry-timeout", "4s"),
            Map.entry("cut.retention", CUT_RETENTION.toSeconds() + "s"),
            Map.entry("tiering.interval", "3s"),
            Map.entry("tiering.expiry-interval", "1s"),
            // Without these caches, a query notices a file or an entry that was deleted too early.
            Map.entry("archive.chunk-cache-fraction", "0"),
            Map.entry("worker.tail-retention", "1ms"));

    final Scheduler scheduler;
    final LogCluster log;
    final SimulatedNetwork network;
    final Datacenter datacenter;
    final Settings settings;
    final ObservedLog observedLog;
    final ThreadedProcess client;
    final List<ThreadedProcess> timeServers = new ArrayList<>();
    final List<RoleHost> gateways;
    final List<RoleHost> workers;
    final List<RoleHost> tieringNodes;

    /** Holds the hosts' real files, which the concurrent simulations must not share. */
    private final Path directory;

    SystemCluster(Scheduler scheduler, int shardCount, Map<String, String> overrides) {
        this.scheduler = scheduler;
        try {
            directory = Files.createTempDirectory(Path.of("target"), "simulation");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        log = new LogCluster(scheduler, 3, shardCount);
        network = log.network;
        datacenter = new Datacenter(scheduler, network);
        observedLog = new ObservedLog(shardCount);
        network.setReplyObserver(observedLog::observeReply);
        Map<String, String> values = new HashMap<>(DEFAULT_SETTINGS);
        values.put("log.shards", Integer.toString(shardCount));
        values.putAll(overrides);
        settings = new Settings(values);
        client = datacenter.startProcess("client");
        IntStream.range(0, METADATA_SERVER_COUNT).forEach(this::startTimeServer);
        gateways = startHosts(Role.GATEWAY, SimulatedGateway::new);
        workers = startHosts(Role.WORKER, WorkerNode::start);
        tieringNodes = startHosts(Role.TIERING, TieringNode::start);
    }

    List<RoleHost> listHosts() {
        return Stream.of(gateways, workers, tieringNodes).flatMap(List::stream).toList();
    }

    RoleHost getHost(String name) {
        return listHosts().stream()
                .filter(host -> host.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    Path getDataDirectory(String hostName) {
        return directory.resolve(hostName);
    }

    boolean isStarted() {
        return log.isReady() && listHosts().stream().allMatch(RoleHost::isStarted);
    }

    /** Runs the simulation until {@code script}, which may block, has ended on a thread of the client. */
    void runScript(Runnable script) {
        CompletableFuture<Boolean> result = client.submit(() -> {
            script.run();
            return true;
        });
        assertThat(scheduler.runUntil(result::isDone, SCRIPT_TIMEOUT))
                .withFailMessage(() -> listHosts().stream()
                        .flatMap(host -> host.getProcess().describeThreads())
                        .collect(Collectors.joining("\n", "a statement never ended; the blocked threads are:\n", "")))
                .isTrue();
        if (result.isCompletedExceptionally()) {
            Throwables.throwIfUnchecked(result.exceptionNow());
        }
    }

    /** Ends the simulation if {@code failure} is a bug and not the effect of a fault. */
    void rejectInternalError(Throwable failure) {
        if (SonmarException.from(failure).getState() == SqlState.INTERNAL_ERROR) {
            scheduler.schedule(Duration.ZERO, () -> {
                throw new AssertionError("internal error: " + failure, failure);
            });
        }
    }

    @Override
    public void close() {
        datacenter.close();
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<RoleHost> startHosts(Role role, Function<NodeContext, AutoCloseable> startRole) {
        return IntStream.range(0, 2)
                .mapToObj(index -> new RoleHost(role.getLabel() + "-" + index, role, this, startRole))
                .toList();
    }

    private void startTimeServer(int index) {
        ThreadedProcess server = datacenter.startProcess("metadata-" + index);
        timeServers.add(server);
        log.clientProcesses.add(server);
        network.connect(server)
                .register(
                        new RpcMethod<>("metadata.getTime", Object.class, Long.class),
                        _ -> CompletableFuture.completedFuture(
                                server.getWallTime().toEpochMilli()));
    }
}
