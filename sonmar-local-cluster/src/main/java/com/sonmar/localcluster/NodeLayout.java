package com.sonmar.localcluster;

import com.google.common.net.HostAndPort;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A node's identity and addresses.
 *
 * @param firstPort a gateway's SQL port comes first, then the HTTP port, the RPC port, and a metadata node's ZooKeeper
 *     ports
 */
public record NodeLayout(String name, Role role, String zone, String host, int firstPort) {
    /**
     * ZooKeeper's client retries a connection after a third of this. With the default, the TLS handshakes of a thousand
     * scanners time out in the servers' queues and are repeated without end. See journal/scale.md.
     */
    private static final String SCANNER_SESSION_TIMEOUT = "40s";

    /** A scanner has no views, and runs the scans of every table's cubes at once. */
    private static final String SCANNER_QUERY_HEAP_FRACTION = "0.55";

    static final String OBJECT_STORE_ENDPOINTS_KEY = "object-store.endpoints";

    public int getHttpPort() {
        return firstPort + (role == Role.GATEWAY ? 1 : 0);
    }

    int getRpcPort() {
        return getHttpPort() + 1;
    }

    /** Returns the content of this node's configuration file. {@code clusterNodes} is in the same order for every node. */
    Map<String, String> createConfiguration(
            List<NodeLayout> clusterNodes, Path dataDirectory, Map<String, String> settings) {
        Map<String, String> values = new TreeMap<>();
        values.put(NodeSettings.NAME.key(), name);
        values.put(NodeSettings.ROLE.key(), role.getLabel());
        values.put(NodeSettings.ZONE.key(), zone);
        values.put(NodeSettings.HOST.key(), host);
        values.put(NodeSettings.HTTP_PORT.key(), Integer.toString(getHttpPort()));
        values.put(NodeSettings.RPC_PORT.key(), Integer.toString(getRpcPort()));
        if (role == Role.GATEWAY) {
            values.put(NodeSettings.SQL_PORT.key(), Integer.toString(firstPort));
        }
        values.put(NodeSettings.DATA_DIRECTORY.key(), dataDirectory.toString());
        values.put(
                MetadataSettings.SERVERS.key(),
                joinAddresses(clusterNodes, Role.METADATA, node -> node.formatAddress(node.getRpcPort())));
        String scheme = settings.containsKey(SecuritySettings.KEY_STORE.key()) ? "https://" : "http://";
        String endpoints =
                joinAddresses(clusterNodes, Role.OBJECT_STORE, node -> scheme + node.formatAddress(node.getHttpPort()));
        if (!endpoints.isEmpty()) {
            values.put(OBJECT_STORE_ENDPOINTS_KEY, endpoints);
        }
        if (role == Role.WORKER) {
            values.put(NodeSettings.SERVING_GROUP.key(), Integer.toString(chooseServingGroup(clusterNodes)));
        }
        if (role == Role.SCANNER) {
            values.put(MetadataSettings.SESSION_TIMEOUT.key(), SCANNER_SESSION_TIMEOUT);
            values.put("query.heap-fraction", SCANNER_QUERY_HEAP_FRACTION);
        }
        values.putAll(settings);
        return values;
    }

    public String formatAddress(int port) {
        return HostAndPort.fromParts(host, port).toString();
    }

    /** An even number of zones divides between two groups whole. Otherwise the workers alternate, which keeps the groups equal. */
    private int chooseServingGroup(List<NodeLayout> clusterNodes) {
        List<NodeLayout> workers =
                clusterNodes.stream().filter(node -> node.role == Role.WORKER).toList();
        List<String> zones = workers.stream().map(NodeLayout::zone).distinct().toList();
        int indexInZone =
                workers.stream().filter(node -> node.zone.equals(zone)).toList().indexOf(this);
        return 1 + (zones.size() % 2 == 0 ? zones.indexOf(zone) + zones.size() * indexInZone : workers.indexOf(this));
    }

    private static String joinAddresses(List<NodeLayout> nodes, Role role, Function<NodeLayout, String> formatAddress) {
        return nodes.stream()
                .filter(node -> node.role() == role)
                .map(formatAddress)
                .collect(Collectors.joining(","));
    }
}
