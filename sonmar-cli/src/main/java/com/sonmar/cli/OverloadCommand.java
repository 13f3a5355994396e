package com.sonmar.cli;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.DashboardBenchmark;
import com.sonmar.benchmark.Overload;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Timeline;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "overload",
        description =
                "Overload the cluster under the dashboards' load. The figures are the p99 before, during and after, and what was served.")
final class OverloadCommand extends DashboardCommands.DashboardWorkload {
    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            required = true,
            description =
                    "analysts: 40 whose queries need much memory; queries: 5 times the query rate; ingest: twice the ingest capacity.")
    Overload.Kind kind = Overload.Kind.ANALYSTS;

    OverloadCommand() {
        super(Duration.ofSeconds(30));
    }

    @Override
    boolean runWorkload(Console console) {
        checkRange("--query-rate", queryRate, 1, 1_000_000);
        checkWholePeriods("--warm-up", warmUp);
        checkWholePeriods("--duration", duration);
        return new DashboardBenchmark(new Overload(toOptions(), kind, console))
                .runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS), DashboardBenchmark.Workload.STANDARD);
    }

    private void checkWholePeriods(String option, Duration value) {
        if (Micros.fromDuration(value) % Timeline.PERIOD_MICROS != 0) {
            throw new ParameterException(
                    requireNonNull(spec).commandLine(),
                    "%s is %d ms; expected a multiple of %d s"
                            .formatted(option, value.toMillis(), Timeline.PERIOD_MICROS / Micros.SECOND));
        }
    }
}
