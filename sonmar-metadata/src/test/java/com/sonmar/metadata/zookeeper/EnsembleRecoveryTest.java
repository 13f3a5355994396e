package com.sonmar.metadata.zookeeper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EnsembleRecoveryTest {
    enum Damage {
        EMPTY_DISK,
        OLD_DISK
    }

    enum Corruption {
        /** ZooKeeper reads this as the end of the file, and continues with the next one. */
        FRAME_END_IN_OLDER_LOG,
        TRANSACTION_IN_OLDER_LOG,
        TRANSACTION_IN_LAST_LOG,
        SNAPSHOTS,
        UNREADABLE_EPOCH,
        HIGHER_ACCEPTED_EPOCH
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
            if (damage == Damage.OLD_DISK) {
                ensemble.copyDisk(1, 0);
            } else {
                ensemble.wipeServer(0);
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

    /** If server 1 returns with the older disk of server 2, only the unwritable disk has the write. */
    @ParameterizedTest(name = "the unwritable disk is the newest: {0}")
    @ValueSource(booleans = {false, true})
    void twoServersRestartWhileTheThirdDiskIsUnwritable(boolean isNewest) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            try (ZooKeeperMetadataClient writer = ensemble.connect("writer")) {
                ensemble.stopServer(2);
                writer.getCatalogStore().addContentVersion();
            }
            ensemble.stopServer(0);
            ensemble.stopServer(1);
            ensemble.copyDisk(1, 0);
            if (isNewest) {
                ensemble.copyDisk(2, 1);
            }
            // A directory with content fails the write probe, as a full disk does.
            Path obstacle = Files.createDirectories(ensemble.getDataDirectory(0).resolve("write-probe/content"));

            for (int index = 0; index < 3; index++) {
                ensemble.startServer(index);
            }

            await().atMost(Duration.ofMinutes(1)).until(() -> ensemble.isServing(1) && ensemble.isServing(2));
            assertThat(ensemble.isServing(0)).isFalse();
            assertThat(ensemble.connect("reader").getCatalogStore().readLatest().getVersion())
                    .isPositive();
            Files.delete(obstacle);
            ensemble.startAllServers();
        }
    }

    /** Server 2 cannot start at first, so the guard starts the empty server 0 beside server 1. */
    @Test
    void emptyServerDoesNotTakeTheTurnOfAVoter() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            for (int index = 0; index < 3; index++) {
                ensemble.stopServer(index);
            }
            ensemble.wipeServer(0);
            ensemble.copyDisk(1, 2);
            Path obstacle = Files.createDirectories(ensemble.getDataDirectory(2).resolve("write-probe/content"));
            for (int index = 0; index < 3; index++) {
                ensemble.startServer(index);
            }
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> Files.exists(ensemble.getDataDirectory(0).resolve("version-2/acceptedEpoch")));

            Files.delete(obstacle);

            ensemble.startAllServers();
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

    @ParameterizedTest
    @EnumSource
    void corruptServerRecoversTheWholeHistory(Corruption corruption) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            for (int restart = 0; restart < 2; restart++) {
                ensemble.startAllServers();
                try (ZooKeeperMetadataClient writer = ensemble.connect("writer")) {
                    writer.getCatalogStore().createTable(TestEnsemble.createDefinition("table" + restart), List.of(0L));
                }
                ensemble.stopServer(0);
            }
            corruptDatabase(ensemble.getDataDirectory(0).resolve("version-2"), corruption);

            ensemble.startAllServers();

            try (ZooKeeper repaired = new ZooKeeper(
                    ensemble.getAddress(0).host() + ":"
                            + (ensemble.getAddress(0).port() + 1),
                    30_000,
                    _ -> {})) {
                assertThat(repaired.getChildren("/sonmar/catalog", false)).hasSize(2);
            }
        }
    }

    @Test
    void epochServiceAnswersAfterTheLossOfEachServer() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3);
                NettyTransport transport = new NettyTransport(Settings.DEFAULTS)) {
            ensemble.startAllServers();
            ZooKeeperMetadataClient creator = ensemble.connect("creator");
            String logId = creator.getClusterInfo().logId();
            creator.close();
            Duration timeout = Duration.ofMinutes(1);
            for (int index = 0; index < 3; index++) {
                ensemble.stopServer(index);
                var write = new EpochService.Write(logId, 0, index, new byte[] {(byte) index});
                // The second server gets a hedged copy of a write that has already succeeded.
                for (NodeAddress server :
                        List.of(ensemble.getAddress((index + 1) % 3), ensemble.getAddress((index + 2) % 3))) {
                    await().atMost(timeout).ignoreExceptions().untilAsserted(() -> {
                        assertThat(transport
                                        .call(server, EpochService.WRITE, write, timeout)
                                        .join())
                                .isTrue();
                        VersionedBytes stored = transport
                                .call(server, EpochService.READ, new EpochService.Read(logId, 0), timeout)
                                .join();
                        assertThat(stored.version()).isEqualTo(write.expectedVersion() + 1);
                        assertThat(stored.data()).isEqualTo(write.data());
                    });
                }
                ensemble.startAllServers();
            }
        }
    }

    /** A leader's log files may have a gap, so it must not use them for what it no longer has in memory. */
    @Test
    void serverThatLagsFarCatchesUpBySnapshot() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            ensemble.connect("first").getCatalogStore().addContentVersion();
            ensemble.stopServer(0);
            ZooKeeperSession session = ensemble.connect("second").getSession();
            for (int count = 0; count <= ZKDatabase.DEFAULT_COMMIT_LOG_COUNT; count++) {
                session.runUpdate("write", ZooKeeperSession::synchronize);
            }
            long missedZxid = session.run(
                    "read", zooKeeper -> zooKeeper.exists(Znodes.SYNC, false).getMzxid());

            ensemble.startAllServers();

            assertThat(ensemble.getDataDirectory(0)
                            .resolve("version-2")
                            .toFile()
                            .list())
                    .anyMatch(name -> Util.getZxidFromName(name, "snapshot") >= missedZxid);
        }
    }

    private static void corruptDatabase(Path database, Corruption corruption) throws IOException {
        int firstTransactionIndex = 28;
        List<File> logs =
                Util.sortDataDir(database.toFile().listFiles((_, name) -> name.startsWith("log.")), "log", true);
        assertThat(logs).hasSizeGreaterThan(1);
        switch (corruption) {
            case FRAME_END_IN_OLDER_LOG -> {
                int length = ByteBuffer.wrap(Files.readAllBytes(logs.getFirst().toPath()))
                        .getInt(firstTransactionIndex - Integer.BYTES);
                invertByte(logs.getFirst(), firstTransactionIndex + length);
            }
            case TRANSACTION_IN_OLDER_LOG -> invertByte(logs.getFirst(), firstTransactionIndex);
            case TRANSACTION_IN_LAST_LOG -> invertByte(logs.getLast(), firstTransactionIndex);
            case SNAPSHOTS -> {
                for (File snapshot :
                        requireNonNull(database.toFile().listFiles((_, name) -> name.startsWith("snapshot.")))) {
                    invertByte(snapshot, (int) snapshot.length() / 2);
                }
            }
            case UNREADABLE_EPOCH -> Files.writeString(database.resolve("currentEpoch"), "?");
            case HIGHER_ACCEPTED_EPOCH -> Files.writeString(database.resolve("acceptedEpoch"), "9");
        }
    }

    private static void invertByte(File file, int index) throws IOException {
        byte[] bytes = Files.readAllBytes(file.toPath());
        bytes[index] = (byte) ~bytes[index];
        Files.write(file.toPath(), bytes);
    }
}
