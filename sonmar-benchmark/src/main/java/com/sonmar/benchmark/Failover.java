package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.fault.Disturbance;
import com.sonmar.benchmark.load.ColdStart;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.LoadBalancer;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.error.SqlState;
import com.sonmar.localcluster.LocalCluster;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Starts and ends faults and planned changes, one after another under continuous load. */
public final class Failover extends Scenario {
    private static final int NORMAL_P99_MILLIS = 500;
    private static final String ROW_FORMAT = "%-36s %9s %9s %9s %7s %14s %15s";

    private final List<Disturbance> faults;
    private final List<Phase> phases = new ArrayList<>();
    private @Nullable Cluster cluster;
    private @Nullable LoadBalancer loadBalancer;

    /** A loss or a return, and the time until the next one. Times count from the start of the measured interval. */
    private record Phase(
            String label, BiConsumer<LocalCluster, SonmarTarget> action, long startMicros, long endMicros) {}

    /** Each fault lasts for {@code downtime}, and the return is measured for the duration of {@code options}. */
    public Failover(DashboardBenchmark.Options options, List<Disturbance> faults, Duration downtime, Console console) {
        super(options, console);
        this.faults = faults;
        for (Disturbance fault : faults) {
            addPhase(fault.label(), (nodes, target) -> fault.startDisturbance(nodes, target, downtime), downtime);
            addPhase("  " + fault.getEndLabel(), fault::endDisturbance, options.duration());
        }
    }

    private void addPhase(String label, BiConsumer<LocalCluster, SonmarTarget> action, Duration duration) {
        long start = phases.isEmpty() ? 0 : phases.getLast().endMicros;
        phases.add(new Phase(label, action, start, start + Timeline.roundUpToPeriod(Micros.fromDuration(duration))));
    }

    private Duration getMeasuredDuration() {
        return Duration.of(phases.getLast().endMicros, ChronoUnit.MICROS);
    }

    @Override
    Duration getLoadDuration() {
        return options.warmUp().plus(getMeasuredDuration());
    }

    @Override
    Target attachCluster(Cluster attached) {
        cluster = attached;
        for (Disturbance fault : faults) {
            if (fault.needsNodes()
                    && fault.nodes().listNodes(attached.nodes().getProcesses()).isEmpty()) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "the fault %s selects no node of the cluster", fault.label());
            }
        }
        if (faults.stream().noneMatch(fault -> fault.nodes().hasSingleGateway())) {
            return attached.target();
        }
        loadBalancer = new LoadBalancer(
                attached.nodes().getGateways(),
                GatewayAccess.PLAIN_TEXT,
                attached.nodes().getStagingDirectory(),
                console);
        return loadBalancer;
    }

    @Override
    String measureLoad(DashboardRun run) {
        DashboardRun.Measurement measurement =
                run.measureInterval(options.queryRate(), options.warmUp(), getMeasuredDuration(), _ -> runPhases());
        run.printReport(measurement);
        if (loadBalancer != null) {
            console.printLine("Requests moved off the lost gateway's connections: %,d", loadBalancer.getMovedCount());
        }
        console.printLine(
                "%n" + ROW_FORMAT,
                "panels due after",
                "p50 ms",
                "p99 ms",
                "max ms",
                "errors",
                "normal after s",
                "write stall ms");
        double worstP99Millis = 0;
        for (Phase phase : phases) {
            worstP99Millis = Math.max(worstP99Millis, printPhase(phase, run, measurement));
        }
        return "p99 %s ms, %d errors, longest write stall %s ms"
                .formatted(
                        Latencies.formatMillis(Math.max(worstP99Millis, run.getP99Millis(measurement))),
                        measurement.getQueryLatencies().getFailureCount(),
                        Latencies.formatMillis(measurement.acknowledgements().getMillis(100)));
    }

    /** Returns the p99 of the phase's panels, in milliseconds. */
    private double printPhase(Phase phase, DashboardRun run, DashboardRun.Measurement measurement) {
        long start = measurement.interval().startMicros() + phase.startMicros;
        long end = measurement.interval().startMicros() + phase.endMicros;
        Timeline timeline = measurement.dashboards().getTimeline();
        Latencies panels = timeline.mergePeriods(start, end);
        OptionalLong settlingSeconds =
                ColdStart.fromTimeline(timeline, start, end).findSettlingSeconds(NORMAL_P99_MILLIS);
        console.printLine(
                ROW_FORMAT,
                phase.label,
                Latencies.formatMillis(panels.getMillis(50)),
                Latencies.formatMillis(panels.getMillis(99)),
                Latencies.formatMillis(panels.getMillis(100)),
                panels.getFailureCount(),
                settlingSeconds.isPresent() ? settlingSeconds.getAsLong() : "-",
                Latencies.formatMillis(
                        run.getIngest().getTimeline().mergePeriods(start, end).getMillis(100)));
        return panels.getMillis(99);
    }

    /** A fault waits for the nodes that the previous return is still starting. */
    private void runPhases() {
        long startMicros = Micros.readClock();
        for (Phase phase : phases) {
            long dueMicros = startMicros + phase.startMicros;
            Micros.sleepUntil(dueMicros);
            console.printProgress(
                    "Fault: %s, %.1f s late", phase.label.strip(), Micros.toSeconds(Micros.readClock() - dueMicros));
            phase.action.accept(requireNonNull(cluster).nodes().getProcesses(), cluster.target());
        }
    }
}
