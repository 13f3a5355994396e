package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogSettings;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.LogServer;
import com.sonmar.logserver.LogServerSettings;
import com.sonmar.logserver.ServerEnvironment;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedDisk;
import com.sonmar.simulation.environment.SimulatedEpochStore;
import com.sonmar.simulation.environment.SimulatedNetwork;
import com.sonmar.simulation.environment.SimulatedProcess;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production log servers and clients on a simulated clock, network, metadata store and disks. */
public final class LogCluster {
    public static final int SEGMENT_BYTES = 4 << 10;

    private static final Map<String, String> SETTINGS = Map.of(
            LogServerSettings.SEGMENT_SIZE.key(), SEGMENT_BYTES + "B",
            LogServerSettings.MAX_SPARE_SIZE.key(), "16KiB",
            LogServerSettings.MIN_FREE_SIZE.key(), "32KiB",
            LogServerSettings.CACHE_SIZE.key(), "2KiB",
            LogServerSettings.REBALANCE_DELAY.key(), "4s",
            LogSettings.REQUEST_TIMEOUT.key(), "8s");

    public final Scheduler scheduler;
    public final SimulatedNetwork network;
    public final SimulatedEpochStore epochStore;
    public final int shardCount;
    public final List<LogHost> hosts = new ArrayList<>();
    public final List<SimulatedProcess> clientProcesses = new ArrayList<>();

    /** The position of each shard that the archive covers, which a node reads when it starts. */
    long archivedEnd;

    private final Settings settings;
    private final MeterRegistry meters = new SimpleMeterRegistry();

    public LogCluster(Scheduler scheduler, int nodeCount, int shardCount) {
        this(scheduler, nodeCount, shardCount, Map.of());
    }

    public LogCluster(Scheduler scheduler, int nodeCount, int shardCount, Map<String, String> additionalSettings) {
        settings = new Settings(ImmutableMap.<String, String>builder()
                .putAll(SETTINGS)
                .putAll(additionalSettings)
                .buildOrThrow());
        this.scheduler = scheduler;
        this.shardCount = shardCount;
        network = new SimulatedNetwork(scheduler);
        epochStore = new SimulatedEpochStore(scheduler, network);
        for (int index = 0; index < nodeCount; index++) {
            addHost();
        }
    }

    public LogHost addHost() {
        LogHost host = new LogHost("log-" + hosts.size(), "zone-" + hosts.size() % 3);
        hosts.add(host);
        host.start();
        return host;
    }

    public LogClient startClient() {
        return startClient(InstantSource.fixed(Instant.EPOCH));
    }

    LogClient startClient(InstantSource clock) {
        SimulatedProcess process = new SimulatedProcess("client-" + clientProcesses.size(), scheduler);
        clientProcesses.add(process);
        return new RemoteLogClient(
                process,
                clock,
                network.connect(process),
                epochStore.connect(process),
                shardCount,
                scheduler.random.nextLong(),
                settings);
    }

    public boolean isReady() {
        return hosts.stream().allMatch(LogHost::isReady);
    }

    public void waitUntilReady() {
        assertThat(scheduler.runUntil(this::isReady, Duration.ofMinutes(1)))
                .as(() -> "every node becomes ready; records: " + getRecords())
                .isTrue();
    }

    /** Returns those of the data shards and, last, the commit shard. */
    public List<ShardRecord> getRecords() {
        return IntStream.rangeClosed(0, shardCount)
                .mapToObj(epochStore::getRecord)
                .toList();
    }

    public LogHost getHost(Replica replica) {
        return hosts.stream()
                .filter(host -> host.name.equals(replica.name()))
                .findFirst()
                .orElseThrow();
    }

    public List<String> listHostNames() {
        return hosts.stream().map(host -> host.name).toList();
    }

    public LogHost getLeader(int shard) {
        return getHost(epochStore.getRecord(shard).epoch().getLeader());
    }

    /** Returns the number of claims by their reason. */
    public Map<String, Double> getClaimCounts() {
        return meters.find("sonmar.log.claims").counters().stream()
                .collect(Collectors.toMap(counter -> counter.getId().getTag("reason"), Counter::count));
    }

    void isolateFromPeersAndMetadata(LogHost host, Duration duration) {
        Stream.concat(listHostNames().stream(), Stream.of(SimulatedEpochStore.HOST))
                .filter(other -> !other.equals(host.name))
                .forEach(other -> {
                    network.cutLink(host.name, other, duration);
                    network.cutLink(other, host.name, duration);
                });
    }

    List<Map<String, byte[]>> takeSnapshots() {
        return hosts.stream().map(host -> host.disk.takeSnapshot()).toList();
    }

    void restartWithDisks(List<Map<String, byte[]>> disks) {
        hosts.forEach(LogHost::kill);
        for (int index = 0; index < disks.size(); index++) {
            hosts.get(index).disk.restoreSnapshot(disks.get(index));
        }
        hosts.forEach(LogHost::start);
    }

    double getCopiedEntryCount() {
        return meters.counter("sonmar.log.copied.entries").count();
    }

    /** A machine, whose disk outlives its processes. */
    public final class LogHost {
        final String name;
        final SimulatedDisk disk = new SimulatedDisk(scheduler.random);

        private final String zone;
        private final NodeAddress address;
        private Duration maxDiskDelay = Duration.ofMillis(2);
        private Duration maxReadDelay = maxDiskDelay;
        private SimulatedProcess process;
        LogServer server;

        private LogHost(String name, String zone) {
            this.name = name;
            this.zone = zone;
            address = new NodeAddress(name, 1);
        }

        void start() {
            SimulatedProcess newProcess = new SimulatedProcess(name, scheduler);
            process = newProcess;
            SimulatedNetwork.Endpoint endpoint = network.connect(newProcess);
            Executor diskExecutor = task -> newProcess.schedule(scheduler.drawDelay(maxDiskDelay), task);
            ServerEnvironment environment = new ServerEnvironment(
                    newProcess,
                    scheduler.random,
                    endpoint,
                    endpoint,
                    epochStore.connect(newProcess),
                    disk,
                    diskExecutor,
                    task -> newProcess.schedule(scheduler.drawDelay(maxReadDelay), task),
                    () -> hosts.stream().map(host -> host.address).toList(),
                    meters);
            Member member = new Member(name, Role.LOG, scheduler.random.nextLong(), zone, address, address);
            try {
                server = new LogServer(
                        environment,
                        member,
                        new ClusterInfo("simulation", shardCount),
                        Collections.nCopies(shardCount, archivedEnd),
                        settings);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            server.start();
        }

        /** Kills the process. Its unforced writes stay in the page cache. */
        void kill() {
            process.crash();
            disk.setNextForceFault(null);
        }

        void losePower() {
            kill();
            disk.losePower();
        }

        void wipeDisk() {
            kill();
            disk.restoreSnapshot(Map.of());
        }

        void pause(Duration duration) {
            process.pause(duration);
        }

        /** Lets the process run for {@code runTime} of each {@code period}, as a CPU quota does. */
        void throttleProcess(Duration period, Duration runTime, Duration duration) {
            SimulatedProcess throttledProcess = process;
            for (long index = 0; index < duration.dividedBy(period); index++) {
                scheduler.schedule(period.multipliedBy(index), () -> throttledProcess.pause(period.minus(runTime)));
            }
        }

        void setMaxDiskDelay(Duration delay) {
            maxDiskDelay = delay;
            maxReadDelay = delay;
        }

        void setMaxReadDelay(Duration delay) {
            maxReadDelay = delay;
        }

        boolean isRunning() {
            return !process.isCrashed();
        }

        boolean isReady() {
            return isRunning() && server.isReady();
        }
    }
}
