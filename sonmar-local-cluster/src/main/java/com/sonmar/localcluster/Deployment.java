package com.sonmar.localcluster;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemorySettings;
import com.sonmar.localcluster.HostList.Host;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster on many hosts. A node's name and ports depend only on its host, its role and its index in that role, so adding
 * hosts or roles does not change the other nodes.
 */
public final class Deployment {
    private static final int MAX_PORT = 65_535;
    private static final int REPLICA_COUNT = 3;
    /** The ports of one node of every role. */
    private static final int PORT_STRIDE =
            ClusterSpec.PORT_ORDER.stream().mapToInt(NodeSpec::countPorts).sum();

    private final List<NodeLayout> nodes;
    private final Map<String, String> settings;

    /** Throws unless the lines describe a complete cluster. {@code settings} apply to every node. */
    public Deployment(List<String> hostListLines, int basePort, Map<String, String> settings) {
        ClusterOptions options = new ClusterOptions();
        settings.forEach(options::putSetting);
        this.settings = options.getSettings();
        this.nodes = HostList.parseLines(hostListLines).stream()
                .flatMap(host -> createNodes(host, basePort).stream())
                .toList();
        checkNodeCount(Role.METADATA, REPLICA_COUNT, REPLICA_COUNT);
        checkNodeCount(Role.LOG, REPLICA_COUNT, Integer.MAX_VALUE);
        Stream.of(Role.WORKER, Role.GATEWAY, Role.TIERING).forEach(role -> checkNodeCount(role, 1, Integer.MAX_VALUE));
        if (getNodes(Role.OBJECT_STORE).isEmpty() != settings.containsKey(NodeLayout.OBJECT_STORE_ENDPOINTS_KEY)) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "expected either object-store nodes in the host list or the setting %s, but not both",
                    NodeLayout.OBJECT_STORE_ENDPOINTS_KEY);
        }
    }

    public List<NodeLayout> getNodes() {
        return nodes;
    }

    public List<NodeLayout> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Describes each role that would not survive the loss of a zone. */
    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        for (Role role : List.of(Role.METADATA, Role.LOG, Role.WORKER, Role.GATEWAY, Role.TIERING)) {
            long zoneCount =
                    getNodes(role).stream().map(NodeLayout::zone).distinct().count();
            int minZoneCount = role == Role.METADATA || role == Role.LOG ? REPLICA_COUNT : 2;
            if (zoneCount < minZoneCount) {
                warnings.add("the %s nodes are in %d of the %d zones that they need to survive the loss of one"
                        .formatted(role.getLabel(), zoneCount, minZoneCount));
            }
        }
        return warnings;
    }

    /**
     * Writes {@code HOST/NAME.properties} and {@code HOST/NAME.jvm-options} for each node, and each host's key. Only the owner can read the
     * hosts' directories and the properties files, because settings may be credentials.
     *
     * @param dataDirectory the parent of the nodes' data directories on each host
     */
    public void writeFiles(Path outputDirectory, Path dataDirectory) throws IOException, GeneralSecurityException {
        ClusterCredentials credentials = new ClusterCredentials(Files.createDirectories(outputDirectory));
        Map<String, List<NodeLayout>> nodesByHost = nodes.stream().collect(Collectors.groupingBy(NodeLayout::host));
        for (Map.Entry<String, List<NodeLayout>> host : nodesByHost.entrySet()) {
            Path directory = Files.createDirectories(
                    outputDirectory.resolve(host.getKey()),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            List<Role> hostRoles =
                    host.getValue().stream().map(NodeLayout::role).toList();
            credentials.writeHostFiles(directory, host.getKey(), hostRoles);
            for (NodeLayout node : host.getValue()) {
                Map<String, String> nodeSettings = new HashMap<>(settings);
                nodeSettings.putAll(ClusterCredentials.createSettings(node.role()));
                if (node.role() == Role.WORKER) {
                    nodeSettings.putIfAbsent(
                            MemorySettings.OFF_HEAP_FRACTION.key(), Double.toString(JvmOptions.WORKER_OFF_HEAP_RATIO));
                }
                Properties properties = new Properties();
                properties.putAll(node.createConfiguration(nodes, dataDirectory.resolve(node.name()), nodeSettings));
                Path configFile = PrivateFiles.createFile(directory.resolve(node.name() + ".properties"));
                try (Writer writer = Files.newBufferedWriter(configFile)) {
                    properties.store(writer, "Generated by `sonmar configure`.");
                }
                Files.write(
                        directory.resolve(node.name() + ".jvm-options"),
                        JvmOptions.createHostOptions(hostRoles, node.role()));
            }
        }
    }

    private static List<NodeLayout> createNodes(Host host, int basePort) {
        List<NodeLayout> hostNodes = new ArrayList<>();
        int rolePort = basePort;
        for (Role role : ClusterSpec.PORT_ORDER) {
            for (int index = 0; index < host.roles().count(role); index++) {
                int firstPort = rolePort + index * PORT_STRIDE;
                if (basePort < 1 || firstPort > MAX_PORT - NodeSpec.countPorts(role) + 1) {
                    throw SqlState.CONFIG_FILE_ERROR.toException(
                            "with base port %d, the ports of host %s are not from 1 to %d",
                            basePort, host.address(), MAX_PORT);
                }
                String name = "%s-%d.%s"
                        .formatted(role.getLabel(), index + 1, host.address().replace(':', '_'));
                hostNodes.add(new NodeLayout(name, role, host.zone(), host.address(), firstPort));
            }
            rolePort += NodeSpec.countPorts(role);
        }
        return hostNodes;
    }

    private void checkNodeCount(Role role, int minCount, int maxCount) {
        int count = getNodes(role).size();
        if (count < minCount || count > maxCount) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the host list has %d %s nodes; expected %s %d",
                    count, role.getLabel(), minCount == maxCount ? "exactly" : "at least", minCount);
        }
    }
}
