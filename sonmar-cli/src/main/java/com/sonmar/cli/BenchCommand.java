package com.sonmar.cli;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.IngestBenchmark;
import com.sonmar.benchmark.IngestBenchmark.Tiering;
import com.sonmar.benchmark.chaos.ChaosCommand;
import com.sonmar.benchmark.ingest.IngestMode;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.SonmarTarget;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Run a benchmark. The last line is its figure.",
        subcommands = {
            DashboardCommands.Dashboards.class,
            DashboardCommands.FailoverCommand.class,
            DashboardCommands.LongTailCommand.class,
            DashboardCommands.NewLiteralsCommand.class,
            OverloadCommand.class,
            BenchCommand.Ingest.class,
            ClusterLoadCommands.Prepare.class,
            ClusterLoadCommands.Load.class,
            ScanCommand.class,
            TpchCommand.class,
            MetadataCommand.class,
            TablesCommand.class,
            ChaosCommand.class
        })
final class BenchCommand {
    /** What the workloads' commands share. */
    abstract static class Benchmark implements Callable<Integer> {
        @Spec
        @Nullable
        CommandSpec spec;

        /** Returns whether every checked answer was right. */
        abstract boolean runWorkload(Console console);

        @Override
        public Integer call() {
            return runWorkload(new Console(requireNonNull(spec).commandLine().getOut()))
                    ? ExitCode.OK
                    : ExitCode.SOFTWARE;
        }

        void checkRange(String option, Number value, Number min, Number max) {
            if (!(value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue())) {
                throw new ParameterException(
                        requireNonNull(spec).commandLine(),
                        "%s is %s; expected %s to %s".formatted(option, value, min, max));
            }
        }
    }

    /** A benchmark on a temporary cluster. */
    abstract static class Workload extends Benchmark {
        @Option(
                names = "--seed",
                paramLabel = "N",
                description = "The seed of the data and the queries (default: ${DEFAULT-VALUE}).")
        long seed = 1;

        @Mixin
        TemporaryClusterOptions cluster = new TemporaryClusterOptions();
    }

    @Command(
            name = "ingest",
            description = "Write rows with random keys. The figure is the acknowledged rows a second.")
    static final class Ingest extends Workload {

        enum Peer {
            FLUSS
        }

        @Option(
                names = "--mode",
                paramLabel = "MODE",
                description = "append (default), upsert, or update or delete of one row by its key.")
        IngestMode mode = IngestMode.APPEND;

        @Option(
                names = "--format",
                paramLabel = "FORMAT",
                description = "arrow (default), json, copy, insert (literal rows) or batch (JDBC).")
        SonmarTarget.WriteFormat format = SonmarTarget.WriteFormat.ARROW;

        @Option(
                names = "--tiering",
                paramLabel = "STATE",
                description = "paused (default), on, or catch_up: paused, and timed afterwards.")
        Tiering tiering = Tiering.PAUSED;

        @Option(names = "--peer", paramLabel = "PEER", description = "Measure fluss instead of Sonmar.")
        @Nullable
        Peer peer;

        @Option(
                names = "--rate",
                paramLabel = "N",
                description = "Rows a second, sent open loop (default: as fast as they are acknowledged).")
        double rowsPerSecond;

        @Option(names = "--clients", paramLabel = "N", description = "Concurrent requests (default 16).")
        int clientCount = 16;

        @Option(names = "--request-rows", paramLabel = "N", description = "Rows in a request (default 10000).")
        int requestRowCount = 10_000;

        @Option(
                names = "--keys",
                paramLabel = "N",
                description =
                        "The keys that upserts choose from (default 50M), or the rows to update or delete (default 5M).")
        @Nullable
        Integer keyCount;

        @Option(names = "--warm-up", paramLabel = "DURATION", description = "Full load before measuring (default 10s).")
        Duration warmUp = Duration.ofSeconds(10);

        @Option(names = "--duration", paramLabel = "DURATION", description = "The measured interval (default 20s).")
        Duration duration = Duration.ofSeconds(20);

        @Override
        boolean runWorkload(Console console) {
            checkRange("--rate", rowsPerSecond, 0, 1_000_000_000);
            checkRange("--clients", clientCount, 1, 1000);
            checkRange("--request-rows", requestRowCount, 1, 1_000_000);
            int usedKeyCount = Objects.requireNonNullElse(keyCount, mode.isPointStatement() ? 5_000_000 : 50_000_000);
            checkRange("--keys", usedKeyCount, 1, Integer.MAX_VALUE);
            checkRange("--duration in seconds", duration.toSeconds(), 1, 3600);
            IngestBenchmark.Options options = new IngestBenchmark.Options(
                    mode,
                    format,
                    tiering,
                    rowsPerSecond,
                    clientCount,
                    mode.isPointStatement() ? 1 : requestRowCount,
                    usedKeyCount,
                    warmUp,
                    duration,
                    seed);
            if (peer != null && (mode.isPointStatement() || tiering != Tiering.PAUSED)) {
                throw new ParameterException(
                        requireNonNull(spec).commandLine(),
                        "--peer needs --mode append or upsert, and --tiering paused");
            }
            IngestBenchmark benchmark = new IngestBenchmark(options, console);
            return peer == Peer.FLUSS
                    ? benchmark.runOnFluss(cluster.parentDirectory)
                    : benchmark.runWorkload(cluster.toOptions(Map.of()));
        }
    }
}
