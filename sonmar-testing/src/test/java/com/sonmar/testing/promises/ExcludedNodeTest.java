package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.cli.Sonmar;
import com.sonmar.localcluster.LocalCluster;
import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** A process that cannot be part of the cluster exits, and says why. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExcludedNodeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private TestCluster cluster;

    @BeforeAll
    void startCluster() {
        cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1)
                .setNodeCount(Role.WORKER, 1)
                .putSetting("log.shards", "2"));
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    @Order(1)
    void secondProcessOfANodeExits() {
        StringWriter errors = new StringWriter();
        String configFile =
                cluster.getDirectory().resolve("config/log-1.properties").toString();

        int status = Sonmar.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("node", "--config", configFile);

        assertThat(status).isOne();
        assertThat(errors.toString()).contains("node.data-directory is in use");
    }

    @Test
    @Order(2)
    void nodesExitWhenTheMetadataIsReplaced() {
        LocalCluster processes = cluster.getProcesses();
        processes.killNode("metadata-1");
        cluster.wipeNode("metadata-1");
        processes.startNode("metadata-1");

        for (String name : List.of("log-1", "worker-1", "tiering-1", TestCluster.FIRST_GATEWAY)) {
            await().atMost(TIMEOUT).until(() -> !processes.getNode(name).isRunning());
            assertThat(processes.getNode(name).logFile()).content().contains("sonmar: the metadata was replaced");
        }
        assertThat(processes.getNode("object-store-1").isRunning()).isTrue();
    }
}
