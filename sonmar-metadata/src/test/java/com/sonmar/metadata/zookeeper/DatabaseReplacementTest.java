package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseReplacementTest {
    @Test
    void crashBetweenTheRenamesLeavesNoEmptyDisk(@TempDir Path directory) throws Exception {
        PeerDisk source;
        try (TestEnsemble ensemble = new TestEnsemble(directory, 1)) {
            ensemble.startAllServers();
            EnsembleDivergenceTest.createTable(ensemble, "first");
            source = new PeerDisk(ensemble.getDataDirectory(0));
        }
        PeerStatus expected = source.recoverStatus();
        Path target = Files.createDirectory(directory.resolve("target"));
        Files.createDirectory(target.resolve("damaged"));
        Files.move(source.directory(), target.resolve("verified-transfer"));

        assertThat(expected.zxid()).isPositive();
        assertThat(new PeerDisk(target).recoverStatus()).isEqualTo(expected);
    }

    @Test
    void repairDoesNotInstallAnInterruptedDownload(@TempDir Path directory) throws Exception {
        PeerDisk disk = new PeerDisk(directory);
        PeerStatus emptyStatus = disk.recoverStatus();
        Path download = Files.createDirectories(new PeerDisk(directory.resolve("transfer")).getDatabaseDirectory());
        Files.writeString(download.resolve("currentEpoch"), "7");

        disk.discardDatabase();

        assertThat(disk.recoverStatus()).isEqualTo(emptyStatus);
    }
}
