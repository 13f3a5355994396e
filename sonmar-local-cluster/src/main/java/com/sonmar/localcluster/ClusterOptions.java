package com.sonmar.localcluster;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeSettings;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What a caller asks of a local cluster. What is not set keeps its stored value, or in a new cluster its default. */
public final class ClusterOptions {
    private static final Map<Role, Integer> DEFAULT_NODE_COUNTS = Map.of(
            Role.METADATA,
            3,
            Role.LOG,
            3,
            Role.WORKER,
            2,
            Role.GATEWAY,
            1,
            Role.TIERING,
            1,
            Role.OBJECT_STORE,
            1,
            Role.SCANNER,
            0);

    private final Map<Role, Integer> nodeCounts = new EnumMap<>(Role.class);
    private final Map<String, String> settings = new TreeMap<>();
    private final Map<Role, List<String>> jvmOptions = new EnumMap<>(Role.class);
    private OptionalInt basePort = OptionalInt.empty();
    private OptionalLong heapBytes = OptionalLong.empty();

    /** Sets the first gateway's SQL port, which all other ports follow. */
    public ClusterOptions setBasePort(int port) {
        basePort = OptionalInt.of(port);
        return this;
    }

    /** Is like {@link #setBasePort}, unless a base port is already set. */
    public ClusterOptions setDefaultBasePort(int port) {
        return setBasePort(basePort.orElse(port));
    }

    public ClusterOptions setNodeCount(Role role, int count) {
        nodeCounts.put(role, count);
        return this;
    }

    /** Raises the number of nodes of {@code role} to {@code count} if it is lower. */
    public ClusterOptions setMinNodeCount(Role role, int count) {
        return setNodeCount(role, Math.max(count, getNodeCountOrDefault(role)));
    }

    /** Gives every node a setting. */
    public ClusterOptions putSetting(String key, String value) {
        if (key.equals(MetadataSettings.SERVERS.key())
                || SecuritySettings.ALL.stream()
                        .anyMatch(setting -> !setting.equals(SecuritySettings.SECRET_DIRECTORY)
                                && setting.key().equals(key))
                || NodeSettings.ALL.stream().anyMatch(setting -> setting.key().equals(key))) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the setting %s is generated for each node, and cannot be set", key);
        }
        settings.put(key, value);
        return this;
    }

    /** Sets the sum of all nodes' maximum heap sizes, in place of a share of the machine's memory. */
    public ClusterOptions setHeapBytes(long bytes) {
        heapBytes = OptionalLong.of(bytes);
        return this;
    }

    /** Adds a JVM option after a role's default ones. These options replace the stored ones of the role. */
    public ClusterOptions addJvmOption(Role role, String option) {
        jvmOptions.computeIfAbsent(role, _ -> new ArrayList<>()).add(option);
        return this;
    }

    /**
     * Halves the CPU time of the nodes' first minute, and lowers their peak speed. It is for tests, whose nodes do not
     * run for long enough to gain from the optimizing compiler. See journal/jvm-warm-up.md.
     */
    public ClusterOptions disableOptimizingCompiler() {
        for (Role role : Role.values()) {
            JvmOptions.C1_ONLY.forEach(option -> addJvmOption(role, option));
        }
        return this;
    }

    OptionalInt getBasePort() {
        return basePort;
    }

    public int getNodeCountOrDefault(Role role) {
        return nodeCounts.getOrDefault(role, requireNonNull(DEFAULT_NODE_COUNTS.get(role)));
    }

    Map<Role, Integer> getNodeCounts() {
        return nodeCounts;
    }

    public Map<String, String> getSettings() {
        return settings;
    }

    OptionalLong getHeapBytes() {
        return heapBytes;
    }

    Map<Role, List<String>> getJvmOptions() {
        return jvmOptions;
    }
}
