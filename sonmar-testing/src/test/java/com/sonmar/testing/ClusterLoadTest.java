package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.GatewayAccess;
import com.sonmar.benchmark.target.GatewayAddress;
import com.sonmar.benchmark.target.LoadBalancer;
import com.sonmar.cli.Sonmar;
import com.sonmar.localcluster.ClusterOptions;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code bench prepare} and {@code bench load}, with two load generators on one cluster. */
class ClusterLoadTest {
    @Test
    void partsShareOneWorkloadAndReport() {
        try (TestCluster cluster = TestCluster.start(
                options -> options.setNodeCount(Role.WORKER, 1).setNodeCount(Role.SCANNER, 1))) {
            NodeStatus gateway = cluster.getProcesses().getNodes(Role.GATEWAY).getFirst();
            String gateways = " --gateways 127.0.0.1:" + gateway.sqlPort() + ":" + gateway.httpPort();
            runCommand("bench prepare --history-scale 0.00001 --change-rate 2000" + gateways);

            String load = "bench load --parts 2 --query-rate 3.2 --analysts 0 --warm-up 0s --duration 5s --timeout 2m"
                    + gateways;
            CompletableFuture<String> secondOutput =
                    CompletableFuture.supplyAsync(() -> runCommand(load + " --part 2"), Thread::startVirtualThread);

            assertThat(runCommand(load + " --part 1"))
                    .contains("Report of 2 of 2 parts", ": 0 wrong")
                    .containsPattern("all panels +16 +0 ");
            assertThat(secondOutput.join()).contains("Report of 1 of 2 parts").containsPattern("all panels +8 +0 ");
            assertThat(runCommand(load.replace("--parts 2", "--run resumed"))).contains(": 0 wrong");

            assertThat(runCommand(load.replace("--parts 2", "--run incomplete --parts 3 --part 2"), 1))
                    .contains("parts [1, 3] of 3 have not started");
        }
    }

    @Test
    void balancerUsesNoConnectionOfAGatewayThatHasRestarted(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.WORKER, 1))) {
            NodeStatus gateway = cluster.getProcesses().getNodes(Role.GATEWAY).getFirst();
            try (LoadBalancer balancer = new LoadBalancer(
                    List.of(new GatewayAddress("127.0.0.1", gateway.sqlPort(), gateway.httpPort())),
                    GatewayAccess.PLAIN_TEXT,
                    directory,
                    new Console(new PrintWriter(new StringWriter())))) {
                balancer.runStatement("SELECT 1");
                cluster.getProcesses().killNode(gateway.name());
                LocalCluster.startOwned(cluster.getDirectory(), new ClusterOptions());

                assertThat(balancer.runStatement("SELECT 1").rows()).hasSize(1);
            }
        }
    }

    private static String runCommand(String command) {
        return runCommand(command, 0);
    }

    private static String runCommand(String command, int expectedStatus) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        assertThat(Sonmar.createCommandLine().setOut(writer).setErr(writer).execute(command.split(" ")))
                .as(output::toString)
                .isEqualTo(expectedStatus);
        return output.toString();
    }
}
