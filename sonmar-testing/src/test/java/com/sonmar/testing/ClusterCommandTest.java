package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sonmar.cli.Sonmar;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The {@code cluster} commands against real processes. */
class ClusterCommandTest {
    @Test
    void nodesAreListedStoppedWipedAndStartedAgain() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            List<JsonNode> nodes = readStatus(cluster);
            assertThat(nodes.stream()
                            .collect(Collectors.groupingBy(
                                    node -> node.get("role").asText(), Collectors.counting())))
                    .isEqualTo(Map.of(
                            "metadata", 3L, "log", 3L, "worker", 2L, "gateway", 1L, "tiering", 1L, "object-store", 1L));
            for (JsonNode node : nodes) {
                assertThat(node.get("running").asBoolean()).isTrue();
                assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
                assertThat(node.has("sql_port"))
                        .isEqualTo(node.get("role").asText().equals("gateway"));
                assertThat(Path.of(node.get("data_directory").asText())).startsWith(cluster.getDirectory());
                assertThat(cluster.sendGet(node.get("name").asText(), "/metrics")
                                .statusCode())
                        .isEqualTo(200);
            }

            runCommand(cluster, "stop-node", "metadata-1");
            assertThat(readStatus(cluster))
                    .filteredOn(node -> !node.get("running").asBoolean())
                    .extracting(node -> node.get("name").asText())
                    .containsExactly("metadata-1");
            cluster.wipeNode("metadata-1");
            runCommand(cluster, "start-node", "metadata-1");
            cluster.getProcesses().waitUntilReady();

            runCommand(cluster, "stop");
            assertThat(readStatus(cluster))
                    .noneMatch(node -> node.get("running").asBoolean());
            runCommand(cluster, "start");
            assertThat(cluster.queryRows("SELECT 1")).containsExactly(List.of("1"));
        }
    }

    private static List<JsonNode> readStatus(TestCluster cluster) throws IOException {
        return new ObjectMapper()
                .readTree(runCommand(cluster, "status", "--json"))
                .get("nodes")
                .valueStream()
                .toList();
    }

    private static String runCommand(TestCluster cluster, String... arguments) {
        List<String> command = new ArrayList<>(List.of("cluster"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--data-dir", cluster.getDirectory().toString()));
        StringWriter output = new StringWriter();
        int exitStatus = Sonmar.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute(command.toArray(String[]::new));
        assertThat(exitStatus).isZero();
        return output.toString();
    }
}
