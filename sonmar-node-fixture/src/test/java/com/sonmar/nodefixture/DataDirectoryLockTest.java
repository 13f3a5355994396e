package com.sonmar.nodefixture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.node.NodeSettings;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
    @Test
    void secondNodeCannotUseADirectoryUntilTheFirstHasStopped(@TempDir Path directory) {
        try (InProcessCluster cluster = InProcessCluster.start(directory, Map.of())) {
            Map<String, String> sameDirectory = Map.of(
                    NodeSettings.DATA_DIRECTORY.key(),
                    cluster.startClient("first").dataDirectory().toString());

            assertThatThrownBy(() -> cluster.startNode("second", Role.WORKER, sameDirectory, _ -> Node.NO_SERVICE))
                    .hasMessageContaining("node.data-directory is in use");

            cluster.stopNode("first");
            assertThat(cluster.startNode("second", Role.WORKER, sameDirectory, _ -> Node.NO_SERVICE)
                            .isReady())
                    .isTrue();
        }
    }
}
