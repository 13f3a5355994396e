package com.sonmar.testing.promises;

import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import com.sonmar.testing.SqlClient;
import com.sonmar.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;

/** Clusters with two gateways, which tier only on request unless a test sets {@code tiering.interval}. */
final class PromiseClusters {
    static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");

    private PromiseClusters() {}

    static TestCluster startCluster(Consumer<ClusterOptions> configure) {
        return TestCluster.start(options -> configure.accept(
                options.setNodeCount(Role.GATEWAY, GATEWAYS.size()).putSetting("tiering.interval", "1h")));
    }

    /** Connects to the gateways in turn as {@code clientIndex} grows. */
    static SqlClient connect(TestCluster cluster, int clientIndex) throws SQLException {
        return new SqlClient(cluster.openConnection(GATEWAYS.get(clientIndex % GATEWAYS.size())));
    }

    static void killNodes(TestCluster cluster, Role role) {
        cluster.getProcesses().getNodes(role).stream().map(NodeStatus::name).forEach(cluster.getProcesses()::killNode);
    }

    static void startNodes(TestCluster cluster, Role role) {
        cluster.getProcesses().getNodes(role).stream().map(NodeStatus::name).forEach(cluster.getProcesses()::startNode);
    }

    /** Adds the hint that makes {@code query}, which starts with SELECT, read the cut of {@code token}. */
    static String addCutHint(String query, String token) {
        return query.replaceFirst("SELECT", "SELECT /*+ cut('" + token + "') */");
    }
}
