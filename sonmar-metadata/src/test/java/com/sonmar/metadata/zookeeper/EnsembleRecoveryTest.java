package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.metadata.CatalogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EnsembleRecoveryTest {
    enum Damage {
        EMPTY_DISK,
        OLD_DISK
    }

    @TempDir
    Path directory;

    /** Servers 0 and 2 commit a write. Then 0 returns damaged beside 1, which lags, and the two are a majority. */
    @ParameterizedTest
    @EnumSource
    void damagedAndLaggingServersDoNotRollBackAWrite(Damage damage) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            ZooKeeperMetadataClient writer = ensemble.connect("writer");
            writer.getCatalogStore().addContentVersion();
            ensemble.stopServer(1);
            writer.getCatalogStore().addContentVersion();
            writer.close();
            ensemble.stopServer(0);
            ensemble.stopServer(2);
            ensemble.wipeServer(0);
            if (damage == Damage.OLD_DISK) {
                copyDirectory(ensemble.getDataDirectory(1), ensemble.getDataDirectory(0));
            }

            ensemble.startServer(0);
            ensemble.startServer(1);
            await().during(Duration.ofSeconds(2)).until(() -> !ensemble.isServing(0) && !ensemble.isServing(1));
            ensemble.startAllServers();

            ensemble.stopServer(2);
            assertThat(ensemble.connect("reader").getCatalogStore().readLatest().getVersion())
                    .isEqualTo(2);
        }
    }

    @Test
    void serversAreWipedOneAfterAnotherWithoutLoss() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            CatalogStore store = ensemble.connect("writer").getCatalogStore();
            for (int index = 0; index < 3; index++) {
                store.addContentVersion();
                ensemble.stopServer(index);
                ensemble.wipeServer(index);
                ensemble.startAllServers();
            }

            assertThat(ensemble.connect("reader").getCatalogStore().readLatest().getVersion())
                    .isEqualTo(3);
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
