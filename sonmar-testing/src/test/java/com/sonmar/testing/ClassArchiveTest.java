package com.sonmar.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.localcluster.ClassArchive;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    @Test
    void nodesLoadArchivedClassesAndStartWithAnUnusableArchive(@TempDir Path directory) throws IOException {
        Path copy = directory.resolve("copy.jsa");
        try (TestCluster cluster = TestCluster.start(options -> options.addJvmOption(Role.WORKER, "-Xlog:class+load")
                .addJvmOption(Role.METADATA, "-Xlog:class+load")
                .addJvmOption(Role.OBJECT_STORE, "-XX:-UseCompactObjectHeaders")
                .addJvmOption(Role.TIERING, "-XX:SharedArchiveFile=" + copy))) {
            for (Role role : new Role[] {Role.WORKER, Role.METADATA}) {
                NodeStatus node = cluster.getProcesses().getNodes(role).getFirst();
                assertThat(Files.readAllLines(node.logFile()))
                        .filteredOn(line -> line.contains(" org.apache.zookeeper.ZooKeeper source: "))
                        .singleElement()
                        .asString()
                        .endsWith("shared objects file");
            }

            try (InputStream archive = Files.newInputStream(
                    ClassArchive.findConfigured().orElseThrow().getFile())) {
                Files.write(copy, archive.readNBytes(1 << 20));
            }
            cluster.restartNode("tiering-1");
        }
    }
}
