package com.sonmar.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.metadata.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. */
final class ClusterStartOptions {
    private static final int MAX_NODE_COUNT = 2000;

    @Option(names = "--base-port", paramLabel = "P", description = "The first gateway's SQL port (default 5433).")
    @Nullable
    Integer basePort;

    @Option(names = "--log-servers", paramLabel = "N", description = "Log nodes, at least 3 (default 3).")
    @Nullable
    Integer logCount;

    @Option(names = "--workers", paramLabel = "N", description = "Workers (default 2).")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--scanners",
            paramLabel = "N",
            description = "Scanners, which take archive scans off the workers (default 0).")
    @Nullable
    Integer scannerCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways (default 1).")
    @Nullable
    Integer gatewayCount;

    @Option(names = "--tiering-nodes", paramLabel = "N", description = "Tiering nodes (default 1).")
    @Nullable
    Integer tieringCount;

    @Option(names = "--object-stores", paramLabel = "N", description = "Object-store nodes (default 1).")
    @Nullable
    Integer objectStoreCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node; see `sonmar settings`.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "The sum of all nodes' heaps, such as 8GiB (default: 55%% of the machine's memory).")
    @Nullable
    String heapSize;

    @Option(
            names = "--jvm-option",
            paramLabel = "ROLE=OPTION",
            description = "A JVM option for the nodes of a role, such as worker=-Xmx8g.")
    List<String> jvmOptions = new ArrayList<>();

    /** Validates the options and converts them. */
    ClusterOptions toClusterOptions() {
        ClusterOptions options = new ClusterOptions();
        if (basePort != null) {
            options.setBasePort(basePort);
        }
        setNodeCount(options, Role.LOG, logCount);
        setNodeCount(options, Role.WORKER, workerCount);
        setNodeCount(options, Role.SCANNER, scannerCount);
        setNodeCount(options, Role.GATEWAY, gatewayCount);
        setNodeCount(options, Role.TIERING, tieringCount);
        setNodeCount(options, Role.OBJECT_STORE, objectStoreCount);
        new Settings(settings).validate(NodeAssembly.listSettings());
        settings.forEach(options::putSetting);
        if (heapSize != null) {
            options.setHeapBytes(Settings.DEFAULTS.get(Setting.ofByteSize("--heap", heapSize, "")));
        }
        jvmOptions.forEach(text -> addJvmOption(options, text));
        return options;
    }

    private static void setNodeCount(ClusterOptions options, Role role, @Nullable Integer count) {
        if (count == null) {
            return;
        }
        int minCount = role.getMinNodeCount();
        if (count < minCount || count > MAX_NODE_COUNT) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the number of %s nodes is %d; expected %d to %d",
                    role.getLabel(), count, minCount, MAX_NODE_COUNT);
        }
        options.setNodeCount(role, count);
    }

    private static void addJvmOption(ClusterOptions options, String text) {
        String[] parts = text.split("=", 2);
        try {
            checkArgument(parts.length == 2, "expected ROLE=OPTION");
            options.addJvmOption(Role.parseLabel(parts[0]), parts[1]);
        } catch (IllegalArgumentException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("invalid --jvm-option \"%s\": %s", text, e.getMessage());
        }
    }
}
