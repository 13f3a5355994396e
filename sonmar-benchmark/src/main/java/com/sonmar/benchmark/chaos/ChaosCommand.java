package com.sonmar.benchmark.chaos;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.chaos.workload.Gateway;
import com.sonmar.benchmark.chaos.workload.Workload;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.GatewayAddress;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/sonmar bench chaos}. */
@Command(
        name = "chaos",
        description =
                "Inject random faults under load, and check the clients' history against each promise. The figure is the number of violations.")
public final class ChaosCommand implements Callable<Integer> {
    private static final long HEAP_BYTES = 5L << 30;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    /** On fewer cores, the optimizing compilers of 13 restarted JVMs leave none for the workload. */
    private static final int MIN_OPTIMIZED_CORE_COUNT = 8;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "The seed of the faults and the operations (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long faults are started (default 2m, or at most 1h with --faults).")
    @Nullable
    Duration duration;

    @Option(
            names = "--faults",
            paramLabel = "N",
            description = "Stop after the round that reaches this number of faults.")
    @Nullable
    Integer faultCount;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Operations a second, sent open loop (default: ${DEFAULT-VALUE}).")
    int operationsPerSecond = 80;

    @Option(
            names = "--events-per-write",
            paramLabel = "N",
            description = "The mean size of a write of events (default: ${DEFAULT-VALUE}).")
    int eventsPerWrite = 100;

    @Option(
            names = "--cut-retention",
            paramLabel = "DURATION",
            description = "The cluster's cut.retention (default 20s). A cut that expires sooner is a violation.")
    Duration cutRetention = Duration.ofSeconds(20);

    @Option(
            names = "--gateways",
            paramLabel = "HOST:SQL_PORT:HTTP_PORT",
            split = ",",
            description =
                    "Use this existing cluster and inject no faults. It replaces the tables chaos_events, chaos_orders, chaos_counters, chaos_checking, chaos_savings, chaos_ledger, chaos_erasures and chaos_versions.")
    List<String> gatewayAddresses = new ArrayList<>();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "With --gateways: a directory of `sonmar configure` that has ca.pem and admin-password.")
    @Nullable
    Path credentialsDirectory;

    @Option(
            names = "--log-servers",
            paramLabel = "N",
            description = "Log nodes (default: 3 for an odd seed, 4 for an even one).")
    @Nullable
    Integer logCount;

    @Option(names = "--workers", paramLabel = "N", description = "Workers (default: ${DEFAULT-VALUE}).")
    int workerCount = 2;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node; see `sonmar settings`.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--temp-dir",
            paramLabel = "DIR",
            description = "Where the cluster's directory is created (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--keep-data",
            description = "Leave the cluster's directory, with its logs and the history, also after a run that passes.")
    boolean keepsData;

    @Option(
            names = "--history-file",
            paramLabel = "FILE",
            description = "Where to list the operations (default: in the cluster's directory).")
    @Nullable
    Path historyFile;

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Duration maxDuration =
                Objects.requireNonNullElse(duration, faultCount == null ? Duration.ofMinutes(2) : MAX_DURATION);
        checkRange("--duration in seconds", maxDuration.toSeconds(), 1, MAX_DURATION.toSeconds());
        checkRange("--rate", operationsPerSecond, 10, 10_000);
        checkRange("--events-per-write", eventsPerWrite, 1, 100_000);
        checkRange(
                "--cut-retention in seconds",
                cutRetention.toSeconds(),
                1,
                Duration.ofDays(365).toSeconds());
        ChaosRun run = new ChaosRun(
                new Workload.Options(seed, operationsPerSecond, eventsPerWrite, cutRetention, RECOVERY_TIMEOUT),
                maxDuration,
                new Console(requireNonNull(spec).commandLine().getOut()));
        boolean hasPassed;
        if (gatewayAddresses.isEmpty()) {
            hasPassed = run.runWithFaults(
                    createClusterOptions(), Objects.requireNonNullElse(faultCount, Integer.MAX_VALUE), historyFile);
        } else if (faultCount == null) {
            GatewayAccess access = GatewayAccess.readCredentials(credentialsDirectory);
            hasPassed = run.runOnGateways(
                    gatewayAddresses.stream()
                            .map(GatewayAddress::parseAddress)
                            .map(address -> new Gateway(address, access))
                            .toList(),
                    historyFile);
        } else {
            throw new ParameterException(
                    spec.commandLine(), "--faults cannot be used with --gateways, which injects none");
        }
        return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private TemporaryCluster.Options createClusterOptions() {
        int logNodeCount = Objects.requireNonNullElse(logCount, 4 - Math.floorMod(seed, 2));
        checkRange("--log-servers", logNodeCount, 3, 8);
        checkRange("--workers", workerCount, 2, 8);
        ClusterOptions options = new ClusterOptions()
                .setHeapBytes(HEAP_BYTES)
                .setNodeCount(Role.LOG, logNodeCount)
                .setNodeCount(Role.WORKER, workerCount)
                .setNodeCount(Role.GATEWAY, 2)
                .setNodeCount(Role.TIERING, 2)
                // Snapshots are committed and expired, and log segments reused, many times within a run.
                .putSetting("tiering.interval", "2s")
                .putSetting("tiering.shared-round-rows", "100")
                .putSetting("log.segment-size", "1MiB");
        if (Runtime.getRuntime().availableProcessors() < MIN_OPTIMIZED_CORE_COUNT) {
            options.disableOptimizingCompiler();
        }
        options.putSetting("tiering.purge-delay", "5s");
        settings.forEach(options::putSetting);
        options.putSetting("cut.retention", cutRetention.toMillis() + "ms");
        return new TemporaryCluster.Options(options, parentDirectory, keepsData);
    }

    private void checkRange(String option, long value, long min, long max) {
        if (value < min || value > max) {
            throw new ParameterException(
                    requireNonNull(spec).commandLine(),
                    "%s is %d; expected %d to %d".formatted(option, value, min, max));
        }
    }
}
