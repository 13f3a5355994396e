package com.sonmar.cli;

import com.sonmar.benchmark.DashboardBenchmark;
import com.sonmar.benchmark.Failover;
import com.sonmar.benchmark.FixedRate;
import com.sonmar.benchmark.LongTail;
import com.sonmar.benchmark.NewLiterals;
import com.sonmar.benchmark.RateSearch;
import com.sonmar.benchmark.clickhouse.ClickHouseTarget;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.fault.Disturbance;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.TemporaryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The commands that run the {@code dashboards} workload. */
final class DashboardCommands {
    private DashboardCommands() {}

    abstract static class DashboardWorkload extends BenchCommand.Workload {
        @Option(
                names = "--scale",
                paramLabel = "FACTOR",
                description = "Multiplies the history and the rate of 1M changes a second (default 1).")
        double scale = 1;

        @Option(
                names = "--change-rate",
                paramLabel = "N",
                description = "Changes a second, in place of those of --scale.")
        @Nullable
        Double changeRate;

        @Option(
                names = "--order-factor",
                paramLabel = "FACTOR",
                description = "Multiplies the history and the change rate of the orders alone (default 1).")
        double orderFactor = 1;

        @Option(
                names = "--query-rate",
                paramLabel = "N",
                description = "Panel queries a second, which sets the number of dashboards (default 2400).")
        double queryRate = 2400;

        @Option(names = "--analysts", paramLabel = "N", description = "Concurrent ad hoc queries (default 4).")
        int analystCount = 4;

        @Option(names = "--warm-up", paramLabel = "DURATION", description = "Full load before measuring (default 60s).")
        Duration warmUp = Duration.ofSeconds(60);

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                description = "The measured interval (default 120s; 30s for failover, long-tail and overload).")
        Duration duration;

        @Option(
                names = "--timeout",
                paramLabel = "DURATION",
                description = "When a panel query fails, from its intended send time (default 30s).")
        Duration timeout = Duration.ofSeconds(30);

        @Option(
                names = "--history",
                paramLabel = "DENSITY",
                description =
                        "sparse (default), or dense: the last 26 hours and the holidays' peak hours at the live rate.")
        DashboardBenchmark.History history = DashboardBenchmark.History.SPARSE;

        @Option(
                names = "--fill",
                paramLabel = "SOURCE",
                description =
                        "How the last ten minutes are loaded: log (default), or import, which needs less time and disk.")
        DashboardBenchmark.Fill fill = DashboardBenchmark.Fill.LOG;

        @Option(
                names = "--checks",
                paramLabel = "N",
                description = "Answers of each query class to check (default 30).")
        int checkCount = 30;

        @Option(
                names = "--history-dir",
                paramLabel = "DIR",
                description = "Saves the imported history there, or reuses that of a run with the same data and nodes.")
        @Nullable
        Path historyDirectory;

        DashboardWorkload(Duration defaultDuration) {
            duration = defaultDuration;
        }

        DashboardBenchmark.Options toOptions() {
            checkRange("--scale", scale, 0.001, 10);
            checkRange("--order-factor", orderFactor, 1, 100);
            checkRange("--query-rate", queryRate, 0, 1_000_000);
            checkRange("--checks", checkCount, 1, 1000);
            checkRange("--analysts", analystCount, 0, 500);
            checkRange("--duration in seconds", duration.toSeconds(), 1, 3600);
            checkRange("--timeout in seconds", timeout.toSeconds(), 1, 3600);
            double changesPerSecond =
                    Objects.requireNonNullElse(changeRate, scale * Dataset.Size.FULL.changesPerSecond());
            checkRange("--change-rate", changesPerSecond, 100, 10_000_000);
            return new DashboardBenchmark.Options(
                    scale,
                    changesPerSecond,
                    orderFactor,
                    queryRate,
                    analystCount,
                    warmUp,
                    duration,
                    timeout,
                    history,
                    fill,
                    checkCount,
                    seed,
                    historyDirectory);
        }
    }

    @Command(
            name = "dashboards",
            description =
                    "Refresh dashboards beside ingest, tiering and analysts. The figure is the p99 query latency.")
    static final class Dashboards extends DashboardWorkload {
        private static final String ROLLUPS_PEER = "clickhouse-rollups";
        private static final String RAW_PEER = "clickhouse-raw";

        @Option(
                names = "--workload",
                paramLabel = "NAME",
                description =
                        "standard (default): panels from 40 templates; varied: panels from a grammar; retail: its mix of composite panels.")
        DashboardBenchmark.Workload workload = DashboardBenchmark.Workload.STANDARD;

        @Option(
                names = "--find-max-rate",
                description = "Search from --query-rate for the highest sustained rate, which becomes the figure.")
        boolean findsMaxRate;

        @Option(
                names = "--p99-limit",
                paramLabel = "DURATION",
                description = "The highest p99 of a sustained rate (default: the timeout).")
        @Nullable
        Duration p99Limit;

        @Option(
                names = "--peer",
                paramLabel = "PEER",
                description = "Measure " + ROLLUPS_PEER + " or " + RAW_PEER + " in place of Sonmar.")
        @Nullable
        String peer;

        @Option(
                names = "--peer-library",
                paramLabel = "FILE",
                description = "The peer's libchdb.so (default: ${DEFAULT-VALUE}).")
        Path peerLibrary = Path.of("target/peers/node_modules/@chdb/lib-linux-x64-gnu/libchdb.so");

        @Option(names = "--peer-set", paramLabel = "KEY=VALUE", description = "A setting for the peer's queries.")
        Map<String, String> peerSettings = new TreeMap<>();

        Dashboards() {
            super(Duration.ofSeconds(120));
        }

        @Override
        boolean runWorkload(Console console) {
            if (peer != null
                    && (fill != DashboardBenchmark.Fill.LOG
                            || workload != DashboardBenchmark.Workload.STANDARD
                            || historyDirectory != null)) {
                throw new ParameterException(
                        Objects.requireNonNull(spec).commandLine(),
                        "--peer %s does not support --fill import, --workload or --history-dir".formatted(peer));
            }
            DashboardBenchmark benchmark = new DashboardBenchmark(
                    findsMaxRate
                            ? new RateSearch(toOptions(), Objects.requireNonNullElse(p99Limit, timeout), console)
                            : new FixedRate(toOptions(), console));
            return switch (peer) {
                case null -> benchmark.runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS), workload);
                case ROLLUPS_PEER, RAW_PEER ->
                    benchmark.runWorkload(new ClickHouseTarget.Options(
                            peerLibrary, cluster.parentDirectory, peer.equals(ROLLUPS_PEER), peerSettings));
                default ->
                    throw new ParameterException(
                            Objects.requireNonNull(spec).commandLine(),
                            "--peer is %s; expected %s or %s".formatted(peer, ROLLUPS_PEER, RAW_PEER));
            };
        }
    }

    @Command(
            name = "failover",
            description =
                    "Lose and bring back nodes under the dashboards' load. The figures are the worst p99, the errors and the longest write stall.")
    static final class FailoverCommand extends DashboardWorkload {
        @Option(
                names = "--faults",
                paramLabel = "KIND:NODES",
                split = ",",
                defaultValue = "kill:log-1",
                description =
                        "The faults in order (default ${DEFAULT-VALUE}). KIND is kill, wipe, stop, slow, restart or add. NODES is all, or"
                                + " nodes and roles joined by +, such as log-1+metadata-1 or object-store. The fault add-column has no nodes.")
        List<Disturbance> faults = new ArrayList<>();

        @Option(
                names = "--downtime",
                paramLabel = "DURATION",
                description = "How long each fault lasts (default 30s). The return is measured for --duration.")
        Duration downtime = Duration.ofSeconds(30);

        FailoverCommand() {
            super(Duration.ofSeconds(30));
        }

        @Override
        boolean runWorkload(Console console) {
            checkRange("--downtime in seconds", downtime.toSeconds(), 1, 3600);
            TemporaryCluster.Options clusterOptions = cluster.toOptions(DashboardBenchmark.SETTINGS);
            faults.forEach(fault -> fault.nodes().requireNodes(clusterOptions.cluster()));
            return new DashboardBenchmark(new Failover(toOptions(), faults, downtime, console))
                    .runWorkload(clusterOptions, DashboardBenchmark.Workload.STANDARD);
        }
    }

    @Command(
            name = "long-tail",
            description =
                    "Pause tiering under the dashboards' load. The figures are the p99 and the speed of catching up.")
    static final class LongTailCommand extends DashboardWorkload {
        @Option(
                names = "--pause",
                paramLabel = "DURATION",
                description =
                        "How long the tail grows before it is measured (default 500s: 50M order changes at scale 1).")
        Duration pauseDuration = Duration.ofSeconds(500);

        @Option(
                names = "--tables",
                paramLabel = "TABLE",
                split = ",",
                description = "The tables whose tiering is paused (default events,orders).")
        List<Table> tables = new ArrayList<>();

        @Option(
                names = "--restart-worker",
                description = "Measure one more interval, which begins with a worker's restart.")
        boolean restartsWorker;

        LongTailCommand() {
            super(Duration.ofSeconds(30));
        }

        @Override
        boolean runWorkload(Console console) {
            checkRange("--pause in seconds", pauseDuration.toSeconds(), 1, 3600);
            List<Table> pausedTables = tables.isEmpty() ? List.of(Table.values()) : tables;
            return new DashboardBenchmark(
                            new LongTail(toOptions(), pauseDuration, pausedTables, restartsWorker, console))
                    .runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS), DashboardBenchmark.Workload.STANDARD);
        }
    }

    @Command(
            name = "new-literals",
            description =
                    "Open panels over dense history for ever new stores, also after a restart. The figures are their p50 and p99.")
    static final class NewLiteralsCommand extends DashboardWorkload {
        NewLiteralsCommand() {
            super(Duration.ofSeconds(30));
            history = DashboardBenchmark.History.DENSE;
            scale = 0.01;
            changeRate = 330.0;
            queryRate = 24;
            warmUp = Duration.ofMinutes(3);
            checkCount = 3;
        }

        @Override
        boolean runWorkload(Console console) {
            long maxSeconds =
                    warmUp.plus(duration.multipliedBy(2)).plusSeconds(10).toSeconds();
            checkRange("--query-rate", queryRate, 1, NewLiterals.countPanels() / maxSeconds);
            return new DashboardBenchmark(new NewLiterals(toOptions(), console))
                    .runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS), DashboardBenchmark.Workload.STANDARD);
        }
    }
}
