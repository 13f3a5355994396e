package com.sonmar.nodefixture;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingNodeMetricsTest {
    @Test
    void reportsReadinessAndDiskSpaceBeforeTheRoleHasStarted(@TempDir Path directory) {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            Node node = cluster.startNode("worker", Role.WORKER, context -> {
                assertThat(readGauge(context, "sonmar.node.ready")).isZero();
                assertThat(readGauge(context, "disk.total")).isPositive();
                return Node.NO_SERVICE;
            });

            assertThat(readGauge(node.getContext(), "sonmar.node.ready")).isOne();
        }
    }

    private static double readGauge(NodeContext context, String name) {
        return context.meterRegistry().get(name).gauge().value();
    }
}
