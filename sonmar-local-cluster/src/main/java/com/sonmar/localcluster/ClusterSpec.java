package com.sonmar.localcluster;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored description of a local cluster.
 *
 * @param initialNodeCounts the numbers of nodes at creation, which a restart may repeat after nodes were added or drained
 * @param heapBytes null for a share of the machine's memory
 */
record ClusterSpec(
        int formatVersion,
        int basePort,
        List<NodeSpec> nodes,
        Map<Role, Integer> initialNodeCounts,
        Map<String, String> settings,
        @Nullable Long heapBytes,
        Map<Role, List<String>> jvmOptions) {
    static final int FORMAT_VERSION = 1;
    static final String HOST = "127.0.0.1";

    private static final int DEFAULT_BASE_PORT = 5433;
    private static final int MAX_PORT = 65_535;
    private static final int ZONE_COUNT = 3;

    /** Gateways come first, so that the first one has the base port. */
    static final List<Role> PORT_ORDER =
            List.of(Role.GATEWAY, Role.METADATA, Role.LOG, Role.WORKER, Role.TIERING, Role.OBJECT_STORE, Role.SCANNER);

    static ClusterSpec create(ClusterOptions options) {
        List<NodeSpec> nodes = new ArrayList<>();
        Map<Role, Integer> nodeCounts = new TreeMap<>();
        int portOffset = 0;
        for (Role role : PORT_ORDER) {
            nodeCounts.put(role, options.getNodeCountOrDefault(role));
            for (int index = 0; index < options.getNodeCountOrDefault(role); index++) {
                nodes.add(new NodeSpec(role.getLabel() + "-" + (index + 1), role, getZone(index), portOffset));
                portOffset += NodeSpec.countPorts(role);
            }
        }
        return new ClusterSpec(FORMAT_VERSION, DEFAULT_BASE_PORT, nodes, nodeCounts, Map.of(), null, Map.of())
                .withOptions(options);
    }

    /** Returns this cluster with one more node, listed last: in the role's smallest zone, on the first free ports. */
    ClusterSpec withNewNode(Role role) {
        List<NodeSpec> peers = getNodes(role);
        int number = 1
                + peers.stream()
                        .mapToInt(node -> Integer.parseInt(
                                node.name().substring(role.getLabel().length() + 1)))
                        .max()
                        .orElse(0);
        String zone = IntStream.range(0, ZONE_COUNT)
                .mapToObj(ClusterSpec::getZone)
                .min(Comparator.comparingLong(candidate -> peers.stream()
                        .filter(node -> node.zone().equals(candidate))
                        .count()))
                .orElseThrow();
        // Only a gateway may take the base port.
        int portOffset = role == Role.GATEWAY ? 0 : NodeSpec.countPorts(Role.GATEWAY);
        for (NodeSpec node : nodes.stream()
                .sorted(Comparator.comparingInt(NodeSpec::portOffset))
                .toList()) {
            if (node.portOffset() < portOffset + NodeSpec.countPorts(role)) {
                portOffset = Math.max(portOffset, node.getEndPortOffset());
            }
        }
        NodeSpec added = new NodeSpec(role.getLabel() + "-" + number, role, zone, portOffset);
        return withNodes(Stream.concat(nodes.stream(), Stream.of(added)).toList());
    }

    ClusterSpec withoutNode(NodeSpec removed) {
        return withNodes(nodes.stream().filter(node -> !node.equals(removed)).toList());
    }

    private ClusterSpec withNodes(List<NodeSpec> newNodes) {
        return new ClusterSpec(formatVersion, basePort, newNodes, initialNodeCounts, settings, heapBytes, jvmOptions)
                .withOptions(new ClusterOptions());
    }

    private static String getZone(int index) {
        return "zone-" + (index % ZONE_COUNT + 1);
    }

    /** Returns this cluster with {@code options} applied, or throws if they ask for other nodes. */
    ClusterSpec withOptions(ClusterOptions options) {
        options.getNodeCounts().forEach((role, count) -> {
            if (getNodes(role).size() != count && !count.equals(initialNodeCounts.get(role))) {
                throw SqlState.CONFIG_FILE_ERROR.toException(
                        "the existing cluster has %d %s nodes, and cannot be started with %d",
                        getNodes(role).size(), role.getLabel(), count);
            }
        });
        int newBasePort = options.getBasePort().orElse(basePort);
        int portCount =
                nodes.stream().mapToInt(NodeSpec::getEndPortOffset).max().orElse(0);
        if (newBasePort < 1 || newBasePort > MAX_PORT - portCount + 1) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the base port is %d; expected 1 to %d for this cluster", newBasePort, MAX_PORT - portCount + 1);
        }
        Map<String, String> newSettings = new TreeMap<>(settings);
        newSettings.putAll(options.getSettings());
        Map<Role, List<String>> newJvmOptions = new TreeMap<>(jvmOptions);
        newJvmOptions.putAll(options.getJvmOptions());
        Long newHeapBytes = options.getHeapBytes().isPresent()
                ? Long.valueOf(options.getHeapBytes().getAsLong())
                : heapBytes;
        return new ClusterSpec(
                formatVersion, newBasePort, nodes, initialNodeCounts, newSettings, newHeapBytes, newJvmOptions);
    }

    boolean isOversubscribed() {
        return nodes.size() > Runtime.getRuntime().availableProcessors();
    }

    List<NodeSpec> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    NodeSpec getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException(
                        "the cluster has no node \"%s\"; its nodes are %s",
                        name, nodes.stream().map(NodeSpec::name).toList()));
    }

    IntStream listPorts(NodeSpec node) {
        return IntStream.range(0, NodeSpec.countPorts(node.role())).map(index -> basePort + node.portOffset() + index);
    }

    int getSqlPort(NodeSpec gateway) {
        return basePort + gateway.portOffset();
    }

    int getHttpPort(NodeSpec node) {
        return getLayout(node).getHttpPort();
    }

    /** Returns the content of a node's configuration file. */
    Map<String, String> createConfiguration(NodeSpec node, Path dataDirectory) {
        return getLayout(node)
                .createConfiguration(nodes.stream().map(this::getLayout).toList(), dataDirectory, settings);
    }

    NodeLayout getLayout(NodeSpec node) {
        return new NodeLayout(node.name(), node.role(), node.zone(), HOST, basePort + node.portOffset());
    }
}
