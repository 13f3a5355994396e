package com.sonmar.metadata.zookeeper;

import static com.sonmar.metadata.zookeeper.EnsembleDivergenceTest.createTable;
import static com.sonmar.metadata.zookeeper.EnsembleDivergenceTest.listCatalogVersions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Running servers repair their files from memory. */
class EnsembleScrubTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    enum Damage {
        CORRUPT_SNAPSHOT,
        CORRUPT_LOG,
        MISSING_LOG,
        MISSING_DIRECTORY,
        CORRUPT_EPOCH
    }

    @ParameterizedTest
    @EnumSource
    void restartsAfterDamageOnEveryRunningServer(Damage damage) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            createTable(ensemble, "first");
            List<Callable<Boolean>> repairConditions = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                int serverIndex = index;
                repairConditions.add(damageDisk(new PeerDisk(ensemble.getDataDirectory(index)), damage));
                repairConditions.add(() -> ensemble.isHealthy(serverIndex));
            }

            repairConditions.forEach(condition -> await().atMost(TIMEOUT).until(condition));

            createTable(ensemble, "second");
            for (int index = 0; index < 3; index++) {
                ensemble.stopServer(index);
                assertThat(new PeerDisk(ensemble.getDataDirectory(index))
                                .recoverStatus()
                                .state())
                        .isEqualTo(PeerStatus.State.WAITING);
            }
            ensemble.startAllServers();
            assertThat(listCatalogVersions(ensemble, 0)).hasSize(2);
        }
    }

    @Test
    void findsNoDamageInFilesThatAreWrittenRolledAndPurged() throws Exception {
        EmbeddedPeer.setSystemProperties();
        FailStopStorage storage = new FailStopStorage(directory.toFile());
        ZKDatabase database = new ZKDatabase(storage);
        ZooKeeperServer server = new ZooKeeperServer() {
            @Override
            public boolean isRunning() {
                return true;
            }
        };
        server.setZKDatabase(database);
        storage.save(database.getDataTree(), database.getSessionWithTimeOuts(), true);
        DatabaseScrubber scrubber = new DatabaseScrubber(new PeerDisk(directory), storage);
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                for (long zxid = 1; zxid <= 300; zxid++) {
                    TxnHeader header = new TxnHeader(1, 1, zxid, 0, OpCode.setData);
                    storage.append(
                            new Request(1, 1, OpCode.setData, header, new SetDataTxn("/", new byte[20_000], 1), zxid));
                    database.setlastProcessedZxid(zxid);
                    storage.commit();
                    if (zxid % 10 == 0) {
                        storage.rollLog();
                        storage.save(database.getDataTree(), database.getSessionWithTimeOuts(), true);
                    }
                }
                return null;
            });
            do {
                scrubber.scrubFiles(server, () -> fail("a repair started"));
            } while (!writer.isDone());
            assertThat(writer).succeedsWithin(TIMEOUT);
        } finally {
            storage.close();
        }
    }

    /** Returns the condition that the damaged file has been replaced. */
    private static Callable<Boolean> damageDisk(PeerDisk disk, Damage damage) throws IOException {
        File snapshot = disk.listFiles("snapshot").getLast();
        Path log = await().atMost(TIMEOUT)
                .until(() -> disk.listFiles("log"), logs -> !logs.isEmpty())
                .getLast()
                .toPath();
        await().atMost(TIMEOUT)
                .until(() -> LogScan.scanFile(log, Files::newInputStream).lastZxid() > 0);
        Path epochFile = disk.getDatabaseDirectory().resolve("currentEpoch");
        switch (damage) {
            case CORRUPT_SNAPSHOT -> invertByte(snapshot);
            case CORRUPT_LOG -> invertByte(log.toFile());
            case MISSING_LOG -> Files.delete(log);
            case MISSING_DIRECTORY ->
                Files.move(disk.getDatabaseDirectory(), disk.directory().resolve("removed"));
            case CORRUPT_EPOCH -> Files.writeString(epochFile, "?");
        }
        return () -> switch (damage) {
            case CORRUPT_EPOCH -> !Files.readString(epochFile).equals("?");
            case MISSING_DIRECTORY -> Files.exists(epochFile);
            default -> !snapshot.exists();
        };
    }

    private static void invertByte(File file) throws IOException {
        int offset = 30;
        try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(~value);
        }
    }
}
