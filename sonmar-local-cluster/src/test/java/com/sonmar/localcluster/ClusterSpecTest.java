package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.Role;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSpecTest {
    @Test
    void twentyNodesUseDistinctPortsWithinOneHundred() {
        ClusterSpec spec = ClusterSpec.create(new ClusterOptions()
                .setBasePort(7000)
                .setNodeCount(Role.GATEWAY, 11)
                .setNodeCount(Role.WORKER, 1));

        assertThat(spec.nodes()).hasSize(20);
        assertThat(spec.nodes().stream().flatMapToInt(spec::listPorts))
                .doesNotHaveDuplicates()
                .allMatch(port -> port >= 7000 && port <= 7099);
        assertThat(spec.getSqlPort(spec.getNode("gateway-1"))).isEqualTo(7000);
        assertThat(spec.getHttpPort(spec.getNode("gateway-1"))).isEqualTo(7001);
        assertThat(spec.getNodes(Role.LOG)).extracting(NodeSpec::zone).doesNotHaveDuplicates();
    }

    @Test
    void restartKeepsStoredOptionsAndRefusesOtherNodes(@TempDir Path path) {
        ClusterDirectory directory = ClusterDirectory.create(path);
        ClusterSpec created = ClusterSpec.create(new ClusterOptions()
                .setBasePort(7000)
                .putSetting("cut.retention", "5s")
                .addJvmOption(Role.LOG, "-Xmx1g"));
        directory.writeSpec(created);
        ClusterSpec stored = directory.readSpec().orElseThrow();

        assertThat(stored.withOptions(new ClusterOptions().setNodeCount(Role.WORKER, 2)))
                .isEqualTo(created);
        assertThat(stored.withOptions(new ClusterOptions().putSetting("log.shards", "16"))
                        .settings())
                .containsOnlyKeys("cut.retention", "log.shards");
        assertThatThrownBy(() -> stored.withOptions(new ClusterOptions().setNodeCount(Role.WORKER, 3)))
                .hasMessage("the existing cluster has 2 worker nodes, and cannot be started with 3");
    }

    @Test
    void heapsShareTheBudgetAndOverridesWin() {
        ClusterSpec spec = ClusterSpec.create(
                new ClusterOptions().setHeapBytes(8L << 30).addJvmOption(Role.WORKER, "-XX:+UseZGC"));

        long heapMib = spec.nodes().stream()
                .flatMap(node -> JvmOptions.createOptions(spec, node.role()).stream())
                .filter(option -> option.startsWith("-Xmx"))
                .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
                .sum();
        assertThat(heapMib).isBetween(8000L, 8400L);
        assertThat(JvmOptions.createOptions(spec, Role.WORKER))
                .endsWith("-XX:+UseZGC")
                .doesNotContain("-XX:+UseG1GC");
    }
}
