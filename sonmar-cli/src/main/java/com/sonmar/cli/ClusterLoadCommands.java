package com.sonmar.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.benchmark.ClusterLoad;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.LoadPart;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.GatewayAddress;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that run the {@code dashboards} workload on an existing cluster. */
final class ClusterLoadCommands {
    private ClusterLoadCommands() {}

    abstract static class ClusterWorkload extends BenchCommand.Benchmark {
        @Option(
                names = "--gateways",
                required = true,
                paramLabel = "HOST:SQL_PORT:HTTP_PORT",
                split = ",",
                description = "The cluster's gateways.")
        List<String> gatewayAddresses = new ArrayList<>();

        @Option(
                names = "--credentials",
                paramLabel = "DIR",
                description = "A gateway host's directory of `sonmar configure`, unless the cluster is on loopback.")
        @Nullable
        Path credentialsDirectory;

        @Option(
                names = "--temp-dir",
                paramLabel = "DIR",
                description = "Where temporary files are created (default: ${DEFAULT-VALUE}).")
        Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

        abstract boolean runOnCluster(ClusterLoad load) throws IOException;

        @Override
        boolean runWorkload(Console console) {
            List<GatewayAddress> gateways =
                    gatewayAddresses.stream().map(GatewayAddress::parseAddress).toList();
            try {
                GatewayAccess access = GatewayAccess.readCredentials(credentialsDirectory);
                Path stagingDirectory = Files.createTempDirectory(parentDirectory, "sonmar-");
                try (ClusterLoad load = new ClusterLoad(gateways, access, stagingDirectory, console)) {
                    return runOnCluster(load);
                } finally {
                    MoreFiles.deleteRecursively(stagingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            } catch (IOException e) {
                throw new SonmarException(SqlState.IO_ERROR, "the benchmark failed: " + e, e);
            }
        }
    }

    @Command(
            name = "prepare",
            description =
                    "Create the dashboards' tables in an existing cluster and import their history, for `bench load`.")
    static final class Prepare extends ClusterWorkload {
        @Option(names = "--seed", paramLabel = "N", description = "The seed of the data (default 1).")
        long seed = 1;

        @Option(names = "--history-scale", paramLabel = "FACTOR", description = "Multiplies the history (default 1).")
        double historyScale = 1;

        @Option(
                names = "--change-rate",
                paramLabel = "N",
                description = "The changes a second that `bench load` will send (default 3000000).")
        double changeRate = 3_000_000;

        @Override
        boolean runOnCluster(ClusterLoad load) throws IOException {
            checkRange("--history-scale", historyScale, 0.00001, 100);
            checkRange("--change-rate", changeRate, 100, 100_000_000);
            load.prepareCluster(seed, Dataset.Size.FULL.multiply(historyScale).withChangeRate(changeRate));
            return true;
        }
    }

    @Command(
            name = "load",
            description =
                    "Send one host's part of the dashboards workload to a prepared cluster. Part 1 prints the figures of all parts.")
    static final class Load extends ClusterWorkload {
        @Option(
                names = "--run",
                paramLabel = "NAME",
                description = "The same for all parts, and new for each run; it seeds the queries (default main).")
        String runName = "main";

        @Option(names = "--part", paramLabel = "N", description = "Which part this host sends, from 1 (default 1).")
        int partNumber = 1;

        @Option(names = "--parts", paramLabel = "N", description = "The number of parts (default 1).")
        int partCount = 1;

        @Option(
                names = "--queries-only",
                description = "Send no changes. Only one run at a time may; it continues where the last one stopped.")
        boolean sendsOnlyQueries;

        @Option(
                names = "--query-rate",
                paramLabel = "N",
                description = "Panel queries a second of all parts together (default 2400).")
        double queryRate = 2400;

        @Option(
                names = "--analysts",
                paramLabel = "N",
                description = "Concurrent ad hoc queries of all parts together (default 40).")
        int analystCount = 40;

        @Option(
                names = "--warm-up",
                paramLabel = "DURATION",
                description = "Full load before measuring (default 10m, which fills the dashboards' windows).")
        Duration warmUp = Duration.ofMinutes(10);

        @Option(names = "--duration", paramLabel = "DURATION", description = "The measured interval (default 120s).")
        Duration duration = Duration.ofSeconds(120);

        @Option(
                names = "--timeout",
                paramLabel = "DURATION",
                description = "When a panel query fails, from its intended send time (default 30s).")
        Duration timeout = Duration.ofSeconds(30);

        @Override
        boolean runOnCluster(ClusterLoad load) throws IOException {
            checkRange("--parts", partCount, 1, 256);
            checkRange("--part", partNumber, 1, partCount);
            checkRange("--query-rate", queryRate, 0, 1_000_000);
            checkRange("--analysts", analystCount, 0, 500);
            checkRange("--warm-up in seconds", warmUp.toSeconds(), 0, 3600);
            checkRange("--duration in seconds", duration.toSeconds(), 1, 3600);
            checkRange("--timeout in seconds", timeout.toSeconds(), 1, 3600);
            return load.runLoad(
                    new ClusterLoad.Options(runName, queryRate, analystCount, warmUp, duration, timeout),
                    new LoadPart(partNumber - 1, partCount, !sendsOnlyQueries));
        }
    }
}
