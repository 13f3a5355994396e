package com.sonmar.benchmark.target;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.node.GcPauses;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Samples the processes' resource use, the tiering lag and the object store's reads during a measured interval. */
public final class ClusterMonitor implements AutoCloseable {
    private static final String LOAD_GENERATOR = "load generator";
    private static final double MEBIBYTE = 1 << 20;

    private final Map<String, RoleUsage> usageByRole = new LinkedHashMap<>();
    private final Map<String, StallTimes> stallsByCause = new LinkedHashMap<>();
    private final MeasuredInterval interval;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("monitor").daemon().factory());
    private final FailureLog failures = new FailureLog();
    private final LongSummaryStatistics ioStallMicros = new LongSummaryStatistics();
    private final DoubleSummaryStatistics tieringLagSeconds = new DoubleSummaryStatistics();

    /** A restarted node has a new process ID, and its counter starts at 0. */
    private final Map<Long, Double> objectStoreReadBytesByPid = new HashMap<>();

    private final DoubleSummaryStatistics objectStoreReadBytes = new DoubleSummaryStatistics();

    public ClusterMonitor(TemporaryCluster cluster, SonmarTarget target, MeasuredInterval interval) {
        this.interval = interval;
        for (NodeStatus node : cluster.getNodes()) {
            usageByRole.computeIfAbsent(
                    node.role().getLabel(), _ -> new RoleUsage(() -> listProcesses(cluster, node.role())));
        }
        startProcessSampling();
        // A paused node delays only the samples of its own role's metrics.
        startSampling(() -> sampleTieringLag(cluster, target));
        startSampling(() -> sampleObjectStoreReads(cluster, target));
        for (Role role : List.of(Role.GATEWAY, Role.LOG, Role.WORKER)) {
            startStallSampling(cluster, target, role, "GC", "sonmar_gc_pause_seconds_total");
        }
        startStallSampling(cluster, target, Role.LOG, "slow syncs", "sonmar_log_slow_sync_seconds_total");
    }

    /** Monitors only this process, which holds an embedded peer too. */
    public ClusterMonitor(MeasuredInterval interval) {
        this(Map.of(), interval);
    }

    /** Monitors this process and a peer's processes. */
    public ClusterMonitor(Map<String, List<ProcessHandle>> peerProcessesByRole, MeasuredInterval interval) {
        this.interval = interval;
        peerProcessesByRole.forEach((role, processes) -> usageByRole.put(role, new RoleUsage(() -> processes)));
        startProcessSampling();
    }

    /** Returns the CPU time that each role has used so far. */
    public Map<String, Duration> readCpuTimes() {
        return ImmutableMap.copyOf(Maps.transformValues(usageByRole, RoleUsage::readCpuTime));
    }

    /** Returns the mean number of cores that each role used in the interval. */
    public Map<String, Double> getCoreCounts() {
        return ImmutableMap.copyOf(
                Maps.transformValues(usageByRole, usage -> usage.getSummary().coreCount()));
    }

    /** Prints the usage. Call it after {@link #close}, while the cluster still runs. */
    public void printReport(Console console) {
        console.printLine(
                "%-16s %9s %7s %9s %17s %11s %13s",
                "role", "processes", "exited", "CPU cores", "peak resident MiB", "disk wait s", "written MiB/s");
        usageByRole.forEach((role, usage) -> {
            RoleUsage.Summary summary = usage.getSummary();
            console.printLine(
                    "%-16s %9d %7d %9.2f %,17d %11.1f %13.1f",
                    role,
                    summary.processCount(),
                    summary.exitedCount(),
                    summary.coreCount(),
                    summary.maxResidentKibibytes() / 1024,
                    summary.waitingThreadCount() * interval.getSeconds(),
                    summary.writtenBytes() / MEBIBYTE / interval.getSeconds());
        });
        if (ioStallMicros.getMax() > 0) {
            console.printLine(
                    "At least one thread of the machine waited for a disk during %.1f of %.0f s",
                    Micros.toSeconds(ioStallMicros.getMax() - ioStallMicros.getMin()), interval.getSeconds());
        }
        console.printLine(
                "Longest stalls of a process within a second, as ms@second: %s",
                Joiner.on("; ")
                        .withKeyValueSeparator(" ")
                        .join(Maps.transformValues(stallsByCause, StallTimes::formatLongest)));
        if (objectStoreReadBytes.getCount() > 0) {
            console.printLine(
                    "Read from the object store: %,.1f MiB",
                    (objectStoreReadBytes.getMax() - objectStoreReadBytes.getMin()) / MEBIBYTE);
        }
        if (tieringLagSeconds.getCount() > 0) {
            console.printLine("Maximum tiering lag: %.1f s", tieringLagSeconds.getMax());
        }
        console.printFailures("Monitoring failures", failures);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void startProcessSampling() {
        usageByRole.put(LOAD_GENERATOR, new RoleUsage(() -> List.of(ProcessHandle.current())));
        StallTimes stalls = new StallTimes();
        stallsByCause.put(LOAD_GENERATOR + " GC", stalls);
        startSampling(() -> {
            stalls.recordSample(ProcessHandle.current().pid(), getElapsedSeconds(), GcPauses.readTotalSeconds());
            usageByRole.values().forEach(RoleUsage::takeSample);
            ioStallMicros.accept(ProcFiles.readIoStallMicros());
        });
    }

    private void startStallSampling(
            TemporaryCluster cluster, SonmarTarget target, Role role, String cause, String metricName) {
        StallTimes stalls = new StallTimes();
        stallsByCause.put(role.getLabel() + " " + cause, stalls);
        startSampling(() -> listRunningNodes(cluster, role)
                .forEach(node -> stalls.recordSample(
                        requireNonNull(node.pid()), getElapsedSeconds(), target.sumMetric(List.of(node), metricName))));
    }

    private long getElapsedSeconds() {
        return (Micros.readClock() - interval.startMicros()) / Micros.SECOND;
    }

    /** Runs {@code sampler} at each second of the interval, on a new thread. */
    private void startSampling(Runnable sampler) {
        threads.submit(() -> {
            for (long time = interval.startMicros(); time <= interval.endMicros(); time += Micros.SECOND) {
                Micros.sleepUntil(time);
                try {
                    sampler.run();
                } catch (RuntimeException e) {
                    if (!threads.isShutdown()) {
                        failures.recordFailure(e);
                    }
                }
            }
        });
    }

    private void sampleTieringLag(TemporaryCluster cluster, SonmarTarget target) {
        for (NodeStatus node : listRunningNodes(cluster, Role.TIERING)) {
            for (double lag : target.readMetric(node, "sonmar_tiering_lag_seconds")) {
                tieringLagSeconds.accept(lag);
            }
        }
    }

    private void sampleObjectStoreReads(TemporaryCluster cluster, SonmarTarget target) {
        for (NodeStatus node : listRunningNodes(cluster, Role.OBJECT_STORE)) {
            objectStoreReadBytesByPid.put(
                    requireNonNull(node.pid()),
                    target.sumMetric(List.of(node), "sonmar_object_store_read_bytes_total"));
        }
        if (!objectStoreReadBytesByPid.isEmpty()) {
            objectStoreReadBytes.accept(objectStoreReadBytesByPid.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum());
        }
    }

    private static List<ProcessHandle> listProcesses(TemporaryCluster cluster, Role role) {
        return listRunningNodes(cluster, role).stream()
                .map(node -> ProcessHandle.of(requireNonNull(node.pid())))
                .flatMap(Optional::stream)
                .toList();
    }

    private static List<NodeStatus> listRunningNodes(TemporaryCluster cluster, Role role) {
        return cluster.getNodes(role).stream().filter(NodeStatus::isRunning).toList();
    }
}
