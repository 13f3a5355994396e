package com.sonmar.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.metadata.Role;
import com.sonmar.testing.RestoreSteps;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Restores the bucket of release 0.4.0 in {@code stored-versions-v4.zip}. Its table {@code orders (id, v, a, b)} had the keys 1 to 3 at version 5.
 * The delete of key 1 is in the archive, and that of key 2 in the offloaded log.
 */
class StoredVersionsTest {
    @Test
    void tableOfAnEarlierReleaseKeepsItsDeletesAndMergesLateRows() throws Exception {
        try (TestCluster cluster = TestCluster.start(
                options -> options.setNodeCount(Role.METADATA, 1).putSetting("log.shards", "2"))) {
            cluster.getProcesses()
                    .getNodes()
                    .forEach(node -> cluster.getProcesses().killNode(node.name()));
            replaceBucket(cluster.getDirectory().resolve("data/object-store-1"));
            RestoreSteps steps = new RestoreSteps(cluster);
            steps.replaceMetadata();
            assertThat(steps.runRestore("--allow-data-loss")).contains("Restored");
            steps.startRemainingNodes();

            cluster.sendPost(
                    TestCluster.FIRST_GATEWAY,
                    "/v1/tables/orders/events",
                    "{\"_op\": \"update\", \"id\": 3, \"v\": 7, \"b\": \"B\"}",
                    "Content-Type",
                    "application/x-ndjson");
            cluster.execute(
                    "CALL sonmar.tier('_sonmar_deleted_keys_1')",
                    "INSERT INTO orders VALUES (1, 4, 'A', 'late'), (2, 4, 'A', 'late'), (3, 6, 'A', 'late')");

            assertThat(cluster.queryRows("TABLE orders")).containsExactly(List.of("3", "7", "A", "B"));
        }
    }

    private static void replaceBucket(Path dataDirectory) throws IOException {
        MoreFiles.deleteDirectoryContents(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/stored-versions-v4.zip"));
                Stream<Path> paths = Files.walk(zip.getPath("objects-v1"))) {
            for (Path path : paths.toList()) {
                Files.copy(path, dataDirectory.resolve(path.toString()));
            }
        }
    }
}
