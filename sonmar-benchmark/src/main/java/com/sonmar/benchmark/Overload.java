package com.sonmar.benchmark;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.load.RunningLoad;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.load.Timeline;
import com.sonmar.benchmark.overload.ExcessAnalysts;
import com.sonmar.benchmark.overload.ExcessIngest;
import com.sonmar.benchmark.overload.ExcessLoad;
import com.sonmar.benchmark.overload.ExcessQueries;
import com.sonmar.benchmark.target.SonmarTarget;
import java.time.Duration;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Adds an {@link ExcessLoad} to the dashboards' load for a while, and compares the panels before, during and after it. */
public final class Overload extends Scenario {
    private static final Duration CAPACITY_TIME = Duration.ofSeconds(15);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
    private static final double SPILL_BYTES = 10e9;
    private static final double MAX_INGESTED_BYTES_PER_SECOND = 400e6;

    private final Kind kind;
    private @Nullable SonmarTarget target;
    private volatile @Nullable ExcessLoad excess;

    public enum Kind {
        ANALYSTS,
        QUERIES,
        INGEST
    }

    private record Phases(
            MeasuredInterval before, MeasuredInterval capacity, MeasuredInterval during, MeasuredInterval after) {
        static Phases create(long startMicros, Duration duration) {
            long recoveryMicros = Micros.fromDuration(RECOVERY_TIME);
            MeasuredInterval before = createInterval(startMicros, duration);
            MeasuredInterval capacity = createInterval(before.endMicros(), CAPACITY_TIME);
            MeasuredInterval during = createInterval(capacity.endMicros() + recoveryMicros, duration);
            return new Phases(before, capacity, during, createInterval(during.endMicros() + recoveryMicros, duration));
        }

        private static MeasuredInterval createInterval(long startMicros, Duration duration) {
            return new MeasuredInterval(startMicros, startMicros + Micros.fromDuration(duration));
        }
    }

    /** The warm-up and the duration of {@code options} are whole periods of a {@link Timeline}. */
    public Overload(DashboardBenchmark.Options options, Kind kind, Console console) {
        super(options, console);
        this.kind = kind;
    }

    @Override
    Duration getLoadDuration() {
        return options.warmUp().plus(getMeasuredDuration());
    }

    @Override
    double getExtraDiskBytes() {
        return switch (kind) {
            case ANALYSTS -> SPILL_BYTES;
            case QUERIES -> 0;
            case INGEST ->
                MAX_INGESTED_BYTES_PER_SECOND
                        * CAPACITY_TIME.plus(options.duration()).toSeconds();
        };
    }

    @Override
    Target attachCluster(Cluster cluster) {
        target = cluster.target();
        return cluster.target();
    }

    @Override
    String measureLoad(DashboardRun run) {
        DashboardRun.Measurement measurement =
                run.measureInterval(options.queryRate(), options.warmUp(), getMeasuredDuration(), this::runPhases);
        run.printReport(measurement);
        Phases phases = Phases.create(measurement.interval().startMicros(), options.duration());
        console.printLine(
                "%nThe normal load before, during and from %d s after the overload, and the added load:",
                RECOVERY_TIME.toSeconds());
        console.printLatencyHeader();
        String panelFigure = printPhases("panels", measurement.dashboards().getTimeline(), phases);
        printPhases("acknowledgement", run.getIngest().getTimeline(), phases);
        return panelFigure + "; " + requireNonNull(excess).printReport(phases.during, console);
    }

    private Duration getMeasuredDuration() {
        return Micros.toDuration(Phases.create(0, options.duration()).after.endMicros());
    }

    private void runPhases(RunningLoad load) {
        Phases phases = Phases.create(load.interval().startMicros(), options.duration());
        Micros.sleepUntil(phases.capacity.startMicros());
        ExcessLoad added = switch (kind) {
            case ANALYSTS -> new ExcessAnalysts(load);
            case QUERIES -> new ExcessQueries(load, requireNonNull(target), options.timeout());
            case INGEST -> new ExcessIngest(requireNonNull(target), options.seed());
        };
        excess = added;
        console.printProgress("Measuring the capacity");
        added.measureCapacity(phases.capacity);
        Micros.sleepUntil(phases.during.startMicros());
        console.printProgress("Overloading for %d s", options.duration().toSeconds());
        added.sendExcess(phases.during);
    }

    /** Returns the p99 of each phase as text. */
    private String printPhases(String label, Timeline timeline, Phases phases) {
        StringJoiner figure = new StringJoiner(", ", "p99 ", "");
        ImmutableMap.of("before", phases.before, "during", phases.during, "after", phases.after)
                .forEach((name, interval) -> {
                    Latencies latencies = timeline.mergePeriods(interval.startMicros(), interval.endMicros());
                    console.printLatencies(label + " " + name, latencies);
                    figure.add(Latencies.formatMillis(latencies.getMillis(99)) + " ms " + name);
                });
        return figure.toString();
    }
}
