package com.sonmar.nodefixture;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.net.PortRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.Ensemble;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.node.NodeSettings;
import com.sonmar.node.RoleService;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Nodes inside this JVM, with real RPC and one real ZooKeeper server. */
public final class InProcessCluster implements AutoCloseable {
    private static final String METADATA_NODE_NAME = "metadata";

    private final PortRange ports = PortRange.reserve();
    private final Path directory;
    private final Map<String, String> settings;
    private final Map<String, Node> nodesByName = new LinkedHashMap<>();
    private final Map<String, Integer> basePortsByName = new HashMap<>();
    private int nextPort = ports.getBasePort();

    private InProcessCluster(Path directory, Map<String, String> settings) {
        this.directory = directory;
        this.settings = new HashMap<>(settings);
    }

    /** Starts the metadata node. Every node gets {@code settings}, and a data directory inside {@code directory}. */
    public static InProcessCluster start(Path directory, Map<String, String> settings) {
        InProcessCluster cluster = new InProcessCluster(directory, settings);
        int rpcPort = cluster.allocatePorts(METADATA_NODE_NAME, Role.METADATA) + 2;
        cluster.settings.put(MetadataSettings.SERVERS.key(), NodeSettings.HOST.defaultText() + ":" + rpcPort);
        cluster.startNode(METADATA_NODE_NAME, Role.METADATA, _ -> Node.NO_SERVICE);
        return cluster;
    }

    /** Starts a node in a zone of its own. A name that was used before gets the same ports and data directory. */
    public Node startNode(String name, Role role, Function<NodeContext, ? extends RoleService> startRole) {
        return startNode(name, role, Map.of(), startRole);
    }

    /** Starts a node with {@code overrides} in addition to the cluster's settings. */
    public synchronized Node startNode(
            String name,
            Role role,
            Map<String, String> overrides,
            Function<NodeContext, ? extends RoleService> startRole) {
        checkState(!nodesByName.containsKey(name), "node %s is already running", name);
        int basePort = allocatePorts(name, role);
        Map<String, String> values = new HashMap<>(settings);
        values.put(NodeSettings.NAME.key(), name);
        values.put(NodeSettings.ROLE.key(), role.getLabel());
        values.put(NodeSettings.ZONE.key(), name);
        values.put(NodeSettings.SQL_PORT.key(), Integer.toString(basePort));
        values.put(NodeSettings.HTTP_PORT.key(), Integer.toString(basePort + 1));
        values.put(NodeSettings.RPC_PORT.key(), Integer.toString(basePort + 2));
        values.put(NodeSettings.DATA_DIRECTORY.key(), directory.resolve(name).toString());
        values.putAll(overrides);
        Node node = Node.start(new Settings(values), startRole);
        nodesByName.put(name, node);
        return node;
    }

    /** Starts a gateway node that runs nothing, for a test to use its clients. */
    public NodeContext startClient(String name) {
        return startNode(name, Role.GATEWAY, _ -> Node.NO_SERVICE).getContext();
    }

    public synchronized void stopNode(String name) {
        requireNonNull(nodesByName.remove(name), () -> "node " + name + " is not running")
                .close();
    }

    /** Stops the nodes in reverse order of their start. */
    @Override
    public synchronized void close() {
        List.copyOf(nodesByName.keySet()).reversed().forEach(this::stopNode);
        ports.close();
    }

    /** Returns the node's SQL port, which its HTTP and RPC ports follow. */
    private int allocatePorts(String name, Role role) {
        return basePortsByName.computeIfAbsent(name, _ -> {
            int basePort = nextPort;
            nextPort += 2 + (role == Role.METADATA ? Ensemble.PORTS_PER_SERVER : 1);
            checkState(nextPort <= ports.getBasePort() + PortRange.PORT_COUNT, "no ports are left for node %s", name);
            return basePort;
        });
    }
}
