package com.sonmar.benchmark.chaos;

import com.sonmar.benchmark.chaos.check.Checker;
import com.sonmar.benchmark.chaos.fault.Fault;
import com.sonmar.benchmark.chaos.fault.FaultRunner;
import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.workload.Gateway;
import com.sonmar.benchmark.chaos.workload.Workload;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.HistoryImport;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of the workload, with or without injected faults, and the check of its history. */
final class ChaosRun {
    private static final double REQUIRED_DISK_BYTES = 2e9;
    private static final double REQUIRED_MEMORY_BYTES = 4e9;

    private final Workload.Options options;
    private final Duration duration;
    private final Console console;
    private final List<ChaosReport.Round> rounds = new ArrayList<>();

    /** What happens while the workload runs. */
    private interface Scenario {
        void run(Workload workload) throws IOException;
    }

    ChaosRun(Workload.Options options, Duration duration, Console console) {
        this.options = options;
        this.duration = duration;
        this.console = console;
    }

    /** Runs against a cluster whose faults come from outside, and returns whether every promise held. */
    boolean runOnGateways(List<Gateway> gateways, @Nullable Path historyFile) throws IOException {
        return runWorkload(gateways, List.of(), _ -> Futures.sleep(duration), historyFile);
    }

    /** Runs on a new cluster until {@code maxFaultCount} faults or the duration, and returns whether every promise held. */
    boolean runWithFaults(TemporaryCluster.Options clusterOptions, int maxFaultCount, @Nullable Path historyFile)
            throws IOException {
        try (TemporaryCluster cluster =
                TemporaryCluster.startCluster(clusterOptions, REQUIRED_DISK_BYTES, REQUIRED_MEMORY_BYTES, console)) {
            List<Gateway> gateways = cluster.getGateways().stream()
                    .map(address -> new Gateway(address, GatewayAccess.PLAIN_TEXT))
                    .toList();
            boolean hasPassed = runWorkload(
                    gateways,
                    cluster.getGateways().stream()
                            .map(address -> new HistoryImport(
                                    address, GatewayAccess.PLAIN_TEXT, cluster.getStagingDirectory(), console))
                            .toList(),
                    workload -> injectFaults(cluster, workload, maxFaultCount),
                    historyFile == null ? cluster.getDirectory().resolve("history.txt") : historyFile);
            if (!hasPassed) {
                cluster.retainDirectory();
            }
            return hasPassed;
        }
    }

    private void injectFaults(TemporaryCluster cluster, Workload workload, int maxFaultCount) throws IOException {
        try (FaultRunner runner = new FaultRunner(
                cluster.getProcesses(),
                cluster.getDirectory().resolve("disk-copies"),
                options.seed(),
                options.recoveryTimeout(),
                workload)) {
            runner.waitUntilRecovered();
            runner.copyDisks();
            runner.waitUntilRecovered();
            long deadlineNanos = System.nanoTime() + duration.toNanos();
            while (countFaults() < maxFaultCount && System.nanoTime() - deadlineNanos < 0) {
                List<Fault> faults = runner.drawRound();
                long startMicros = Micros.readClock();
                console.printProgress("%s %s", Micros.toInstant(startMicros), faults);
                try {
                    runner.runRound(faults);
                } finally {
                    rounds.add(new ChaosReport.Round(faults, Interval.endNow(startMicros)));
                }
            }
        }
    }

    private boolean runWorkload(
            List<Gateway> gateways, List<HistoryImport> importers, Scenario scenario, @Nullable Path historyFile)
            throws IOException {
        History history;
        Exception failure = null;
        try (Workload workload = new Workload(gateways, importers, options)) {
            try {
                workload.start();
                scenario.run(workload);
                console.printProgress("Stopping the load and reading the tables");
                history = workload.finish();
            } catch (SQLException | SonmarException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw SonmarException.from(e);
                }
                failure = e;
                history = workload.getHistory(List.of());
            }
        }
        ChaosReport report = new ChaosReport(history, rounds, console);
        report.printFigures();
        if (historyFile != null) {
            report.writeHistory(historyFile);
        }
        if (failure != null) {
            console.printLine(
                    "FAILED with seed %d after %d faults: %s",
                    options.seed(), countFaults(), String.valueOf(failure.getMessage()));
            return false;
        }
        int violationCount =
                report.printViolations(Checker.createAll(options.cutRetention(), options.recoveryTimeout()));
        console.printLine(
                "%s with seed %d: %d violations in %d operations and %d faults",
                violationCount == 0 ? "PASSED" : "FAILED",
                options.seed(),
                violationCount,
                history.operations().size(),
                countFaults());
        return violationCount == 0;
    }

    private int countFaults() {
        return rounds.stream().mapToInt(round -> round.faults().size()).sum();
    }
}
