package com.sonmar.benchmark.target;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Samples the processes' CPU time and resident memory, and the tiering lag, during a measured interval. */
public final class ClusterMonitor implements AutoCloseable {
    private static final String LOAD_GENERATOR = "load generator";

    private final @Nullable SonmarTarget target;
    private final List<NodeStatus> tieringNodes;
    private final Map<String, List<ProcessUsage>> processesByRole = new LinkedHashMap<>();
    private final MeasuredInterval interval;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("monitor").daemon().factory());
    private final FailureLog failures = new FailureLog();
    private double maxTieringLagSeconds = Double.NaN;

    public ClusterMonitor(TemporaryCluster cluster, SonmarTarget target, MeasuredInterval interval) {
        this(cluster.getNodes(), Map.of(), target, interval);
    }

    /** Monitors only this process, which holds an embedded peer too. */
    public ClusterMonitor(MeasuredInterval interval) {
        this(Map.of(), interval);
    }

    /** Monitors this process and a peer's processes. */
    public ClusterMonitor(Map<String, List<ProcessHandle>> peerProcessesByRole, MeasuredInterval interval) {
        this(List.of(), peerProcessesByRole, null, interval);
    }

    private ClusterMonitor(
            List<NodeStatus> nodes,
            Map<String, List<ProcessHandle>> peerProcessesByRole,
            @Nullable SonmarTarget target,
            MeasuredInterval interval) {
        this.target = target;
        this.interval = interval;
        tieringNodes =
                nodes.stream().filter(node -> node.role() == Role.TIERING).toList();
        for (NodeStatus node : nodes) {
            processesByRole
                    .computeIfAbsent(node.role().getLabel(), _ -> new ArrayList<>())
                    .add(new ProcessUsage(Optional.ofNullable(node.pid()).flatMap(ProcessHandle::of)));
        }
        peerProcessesByRole.forEach((role, handles) -> processesByRole.put(
                role,
                handles.stream()
                        .map(handle -> new ProcessUsage(Optional.of(handle)))
                        .toList()));
        processesByRole.put(LOAD_GENERATOR, List.of(new ProcessUsage(Optional.of(ProcessHandle.current()))));
        thread.submit(this::takeSamples);
    }

    /** Returns the CPU time that each role's running processes have used since they started. */
    public Map<String, Duration> readCpuTimes() {
        return ImmutableMap.copyOf(Maps.transformValues(
                processesByRole,
                processes -> processes.stream()
                        .flatMap(usage -> usage.readCpuTime().stream())
                        .reduce(Duration.ZERO, Duration::plus)));
    }

    /** Prints the usage. Call it after {@link #close}, while the cluster still runs. */
    public void printReport(Console console) {
        console.printLine("%-16s %9s %7s %9s %17s", "role", "processes", "exited", "CPU cores", "peak resident MiB");
        processesByRole.forEach((role, processes) -> console.printLine(
                "%-16s %9d %7d %9.2f %,17d",
                role,
                processes.size(),
                processes.stream()
                        .filter(usage ->
                                usage.process.filter(ProcessHandle::isAlive).isEmpty())
                        .count(),
                processes.stream().mapToDouble(ProcessUsage::getCoreCount).sum(),
                processes.stream()
                                .mapToLong(usage -> usage.maxResidentKibibytes)
                                .sum()
                        / 1024));
        if (!tieringNodes.isEmpty()) {
            console.printLine("Maximum tiering lag: %.1f s", maxTieringLagSeconds);
        }
        console.printFailures("Monitoring failures", failures);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
    }

    private void takeSamples() {
        for (long time = interval.startMicros(); time <= interval.endMicros(); time += Micros.SECOND) {
            Micros.sleepUntil(time);
            try {
                processesByRole.values().forEach(processes -> processes.forEach(ProcessUsage::takeSample));
                for (NodeStatus node : tieringNodes) {
                    for (double lag : requireNonNull(target).readMetric(node, "sonmar_tiering_lag_seconds")) {
                        maxTieringLagSeconds =
                                Double.isNaN(maxTieringLagSeconds) ? lag : Math.max(maxTieringLagSeconds, lag);
                    }
                }
            } catch (RuntimeException e) {
                if (!thread.isShutdown()) {
                    failures.recordFailure(e);
                }
            }
        }
    }

    private static final class ProcessUsage {
        private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

        private final Optional<ProcessHandle> process;
        private final List<CpuSample> cpuSamples = new ArrayList<>();
        private long maxResidentKibibytes;

        private record CpuSample(long timeMicros, long cpuMicros) {}

        ProcessUsage(Optional<ProcessHandle> process) {
            this.process = process;
        }

        Optional<Duration> readCpuTime() {
            return process.flatMap(handle -> handle.info().totalCpuDuration());
        }

        void takeSample() {
            readCpuTime().ifPresent(cpu -> cpuSamples.add(new CpuSample(Micros.readClock(), Micros.fromDuration(cpu))));
            process.map(handle -> Path.of("/proc", Long.toString(handle.pid()), "status"))
                    .filter(Files::exists)
                    .ifPresent(this::readResidentSize);
        }

        double getCoreCount() {
            return cpuSamples.size() < 2
                    ? Double.NaN
                    : (double) (cpuSamples.getLast().cpuMicros - cpuSamples.getFirst().cpuMicros)
                            / (cpuSamples.getLast().timeMicros - cpuSamples.getFirst().timeMicros);
        }

        private void readResidentSize(Path statusFile) {
            try {
                Matcher matcher = RESIDENT_SIZE.matcher(Files.readString(statusFile));
                if (matcher.find()) {
                    maxResidentKibibytes = Math.max(maxResidentKibibytes, Long.parseLong(matcher.group(1)));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
