package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import com.sonmar.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoryTest {
    /** No file can be created under a regular file, as in a full directory. */
    @Test
    void nodesStartAndCompressWithoutATemporaryDirectory(@TempDir Path directory) throws Exception {
        String option = "-Djava.io.tmpdir=" + Files.createFile(directory.resolve("file"));
        try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(Role.METADATA, 1)
                .addJvmOption(Role.GATEWAY, option)
                .addJvmOption(Role.WORKER, option)
                .addJvmOption(Role.TIERING, option))) {
            cluster.execute(
                    "CREATE TABLE events AS SELECT md5(id::text) AS note FROM generate_series(1, 1000) id",
                    "CALL sonmar.tier('events')");
            Path library = cluster.getProcesses()
                    .getNode(TestCluster.FIRST_GATEWAY)
                    .dataDirectory()
                    .resolve("native")
                    .resolve(System.mapLibraryName("snappyjava"));
            cluster.getProcesses().killNode(TestCluster.FIRST_GATEWAY);
            Files.write(library, new byte[100]);
            cluster.getProcesses().startNode(TestCluster.FIRST_GATEWAY);
            cluster.getProcesses().waitUntilReady();

            assertThat(cluster.queryRows("SELECT sum(length(note)) FROM events"))
                    .containsExactly(List.of("32000"));
        }
    }
}
