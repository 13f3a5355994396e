package com.sonmar.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(name = "cluster", description = "Run a cluster of separate processes on this machine.")
final class ClusterCommand {
    private static final String TABLE_ROW = "%-16s %-13s %-8s %-6s %s%n";

    @Spec
    CommandSpec command = CommandSpec.create();

    static final class DirectoryOption {
        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path path = Path.of("");
    }

    static final class RoleConverter implements ITypeConverter<Role> {
        @Override
        public Role convert(String label) {
            try {
                return Role.parseLabel(label);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException("'" + label + "' is not a role; " + e.getMessage());
            }
        }
    }

    @Command(name = "start", description = "Create a cluster, or restart one with its data, and wait until SQL works.")
    void startCluster(@Mixin DirectoryOption directory, @Mixin ClusterStartOptions options) {
        LocalCluster cluster = LocalCluster.startDetached(directory.path, options.toClusterOptions());
        NodeStatus gateway = cluster.getNodes(Role.GATEWAY).getFirst();
        getOutput()
                .printf(
                        "%d nodes are running.%nSQL:  psql -h 127.0.0.1 -p %d -U sonmar sonmar%nHTTP: %s%n",
                        cluster.getNodes().size(), gateway.sqlPort(), gateway.getHttpUri("/"));
    }

    @Command(name = "status", description = "List the nodes.")
    void printStatus(
            @Mixin DirectoryOption directory, @Option(names = "--json", description = "Print JSON.") boolean json) {
        List<NodeStatus> nodes = LocalCluster.open(directory.path).getNodes();
        if (json) {
            getOutput().println(formatJson(nodes));
            return;
        }
        getOutput().printf(TABLE_ROW, "NAME", "ROLE", "PID", "HTTP", "SQL");
        for (NodeStatus node : nodes) {
            getOutput()
                    .printf(
                            TABLE_ROW,
                            node.name(),
                            node.role().getLabel(),
                            Objects.toString(node.pid(), "stopped"),
                            node.httpPort(),
                            Objects.toString(node.sqlPort(), "-"));
        }
    }

    @Command(name = "start-node", description = "Start a stopped node with whatever is in its data directory.")
    void startNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NAME") String name) {
        boolean healthy = LocalCluster.open(directory.path).startNode(name);
        getOutput().println(name + (healthy ? " is running." : " is running, and not yet healthy."));
    }

    @Command(name = "stop-node", description = "Stop one node.")
    void stopNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NAME") String name) {
        LocalCluster.open(directory.path).stopNode(name);
        getOutput().println(name + " is stopped.");
    }

    @Command(name = "add-node", description = "Add a log node, a worker, a gateway or a tiering node, and start it.")
    void addNode(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "log, worker, scanner, gateway or tiering.",
                            converter = RoleConverter.class)
                    Role role) {
        NodeStatus node = LocalCluster.open(directory.path).addNode(role);
        getOutput()
                .println(node.name() + " is running"
                        + (node.sqlPort() == null ? "." : ", with SQL on port " + node.sqlPort() + "."));
    }

    @Command(name = "drain-node", description = "Move a node's data and work to other nodes, and then remove it.")
    void drainNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NAME") String name,
            @Mixin DrainOptions options) {
        LocalCluster.open(directory.path).drainNode(name, options.timeout);
        getOutput().println(name + " is drained and removed.");
    }

    @Command(name = "stop", description = "Stop all nodes and keep their data.")
    void stopCluster(@Mixin DirectoryOption directory) {
        LocalCluster.open(directory.path).close();
        getOutput().println("The cluster is stopped.");
    }

    private PrintWriter getOutput() {
        return command.commandLine().getOut();
    }

    private static String formatJson(List<NodeStatus> nodes) {
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        ArrayNode array = root.putArray("nodes");
        for (NodeStatus node : nodes) {
            ObjectNode object = array.addObject()
                    .put("name", node.name())
                    .put("role", node.role().getLabel())
                    .put("pid", node.pid())
                    .put("data_directory", node.dataDirectory().toString())
                    .put("log_file", node.logFile().toString())
                    .put("running", node.isRunning())
                    .put("http_port", node.httpPort());
            if (node.sqlPort() != null) {
                object.put("sql_port", node.sqlPort());
            }
        }
        return root.toPrettyString();
    }
}
