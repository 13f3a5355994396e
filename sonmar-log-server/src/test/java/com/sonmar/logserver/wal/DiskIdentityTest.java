package com.sonmar.logserver.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskIdentityTest {
    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @Test
    void keepsTheDiskIdUntilTheFileIsCorrupt() throws IOException {
        long diskId = loadDiskId("cluster-1");
        assertThat(loadDiskId("cluster-1")).isEqualTo(diskId);

        Files.writeString(directory.resolve("identity"), "x", StandardOpenOption.WRITE);
        assertThat(loadDiskId("cluster-1")).isNotEqualTo(diskId);
    }

    @Test
    void refusesTheDirectoryOfAnotherCluster() throws IOException {
        loadDiskId("cluster-1");

        assertThatThrownBy(() -> loadDiskId("cluster-2")).hasMessageContaining("belongs to another cluster");
    }

    private long loadDiskId(String clusterId) throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            return DiskIdentity.loadDiskId(disk, clusterId, random);
        }
    }
}
