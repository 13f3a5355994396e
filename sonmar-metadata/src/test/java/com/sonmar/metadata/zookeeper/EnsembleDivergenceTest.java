package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server whose files are intact, but hold another state than the quorum's, copies the quorum's before it serves. */
class EnsembleDivergenceTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfAnEarlierEnsembleDoesNotReplaceTheCurrentOne(boolean isQuorumRunning) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            // Two elections give the old disk a higher epoch than the next ensemble's.
            for (int start = 0; start < (isQuorumRunning ? 1 : 2); start++) {
                ensemble.startAllServers();
                createTable(ensemble, "old" + start);
                stopServers(ensemble, 0, 1, 2);
            }
            Path oldDisk = Files.move(ensemble.getDataDirectory(0), directory.resolve("old-disk"));
            ensemble.wipeServer(1);
            ensemble.wipeServer(2);
            ensemble.startAllServers();
            createTable(ensemble, "first");
            createTable(ensemble, "second");
            createTable(ensemble, "third");
            stopServers(ensemble, isQuorumRunning ? new int[] {0} : new int[] {0, 1, 2});
            ensemble.wipeServer(0);
            Files.move(oldDisk, ensemble.getDataDirectory(0));

            ensemble.startAllServers();

            for (int index = 0; index < 3; index++) {
                assertThat(listCatalogVersions(ensemble, index)).hasSize(3);
            }
            assertThat(ensemble.getDataDirectory(0)).isDirectoryContaining("glob:**/foreign-*");
        }
    }

    /** With a new epoch after the missing file, the zxids show no gap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missingLogFileIsRepaired(boolean isLastOfEpoch) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            createTable(ensemble, "first");
            // Each start begins a log file. Server 2 always starts last, so it never leads, which would write a
            // snapshot.
            stopServers(ensemble, 2);
            ensemble.startAllServers();
            createTable(ensemble, "second");
            assertThat(listCatalogVersions(ensemble, 2)).hasSize(2);
            stopServers(ensemble, isLastOfEpoch ? new int[] {2, 1, 0} : new int[] {2});
            File missingFile = listLogFiles(ensemble.getDataDirectory(2)).getLast();
            ensemble.startAllServers();
            createTable(ensemble, "third");
            assertThat(listCatalogVersions(ensemble, 2)).hasSize(3);
            stopServers(ensemble, 2);
            Files.deleteIfExists(missingFile.toPath());

            ensemble.startAllServers();

            assertThat(listCatalogVersions(ensemble, 2)).hasSize(3);
        }
    }

    /** Without a log, only the next transaction can show the difference. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverWithADivergedSnapshotStopsAndRepairsItself(boolean hasLog) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            createTable(ensemble, "first");
            assertThat(listCatalogVersions(ensemble, 2)).hasSize(1);
            stopServers(ensemble, 2);
            removeFromSnapshot(ensemble.getDataDirectory(2).toFile(), Znodes.getPath(Znodes.CATALOG, 1));
            if (!hasLog) {
                deleteLogFiles(ensemble.getDataDirectory(2));
            }

            ensemble.startAllServers();

            assertThat(listCatalogVersions(ensemble, 2)).hasSize(1);
            assertThat(ensemble.getDataDirectory(2).resolve("damaged")).exists();
        }
    }

    /** The disks have the same zxid, so servers 0 and 1 would start first, and elect the one with the higher ID. */
    @Test
    void leaderWithADivergedSnapshotRepairsItself() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            ensemble.startAllServers();
            createTable(ensemble, "first");
            assertThat(listCatalogVersions(ensemble, 1)).hasSize(1);
            stopServers(ensemble, 0, 1, 2);
            ensemble.copyDisk(1, 0);
            ensemble.copyDisk(1, 2);
            removeFromSnapshot(ensemble.getDataDirectory(1).toFile(), Znodes.getPath(Znodes.CATALOG, 1));

            for (int index = 0; index < 3; index++) {
                ensemble.startServer(index);
            }

            assertThat(await().atMost(TIMEOUT).until(() -> listDivergedServers(ensemble), found -> !found.isEmpty()))
                    .containsExactly(1);
            assertThat(listCatalogVersions(ensemble, 1)).hasSize(1);
        }
    }

    /** An earlier release let a diverged server lead, so the last transaction of each disk has that server's digest. */
    @Test
    @ExpectedToFail(value = "each follower takes itself for the diverged one", withExceptions = AssertionError.class)
    void leaderThatHasCommittedWithADivergedTreeRepairsItself() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            divergeDisks(ensemble, List.of(1), 1);

            ensemble.startAllServers();

            assertThat(listCatalogVersions(ensemble, 1)).hasSize(1);
        }
    }

    /** An earlier release let a diverged server send its snapshot to a second one, before the intact server led. */
    @Test
    void twoCopiesOfADivergedTreeDoNotOutvoteTheIntactOne() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory, 3)) {
            divergeDisks(ensemble, List.of(0, 2), 1);

            for (int index = 0; index < 3; index++) {
                ensemble.startServer(index);
            }

            await().during(Duration.ofSeconds(5))
                    .atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(List.of(0, 2)).noneMatch(ensemble::isServing));
            assertThat(listDivergedServers(ensemble)).doesNotContain(1);
        }
    }

    /** Removes a table from the trees at {@code divergedIndexes}, and then logs a transaction of {@code leaderIndex} on all. */
    private static void divergeDisks(TestEnsemble ensemble, List<Integer> divergedIndexes, int leaderIndex)
            throws Exception {
        ensemble.startAllServers();
        createTable(ensemble, "first");
        assertThat(listCatalogVersions(ensemble, 1)).hasSize(1);
        stopServers(ensemble, 0, 1, 2);
        ensemble.copyDisk(1, 0);
        ensemble.copyDisk(1, 2);
        for (int index : divergedIndexes) {
            removeFromSnapshot(ensemble.getDataDirectory(index).toFile(), Znodes.getPath(Znodes.CATALOG, 1));
        }
        DataTree tree = new DataTree();
        FileTxnSnapLog leader =
                new FailStopStorage(ensemble.getDataDirectory(leaderIndex).toFile());
        long zxid = leader.restore(tree, new HashMap<>(), (_, _, _) -> {}) + 1;
        leader.close();
        TxnHeader header = new TxnHeader(1, 1, zxid, 0, OpCode.createSession);
        Request request = new Request(1, 1, OpCode.createSession, header, new CreateSessionTxn(1000), zxid);
        request.setTxnDigest(new TxnDigest(2, tree.getTreeDigest()));
        for (int index = 0; index < 3; index++) {
            FileTxnSnapLog storage =
                    new FailStopStorage(ensemble.getDataDirectory(index).toFile());
            storage.append(request);
            storage.commit();
            storage.close();
        }
    }

    private static void deleteLogFiles(Path dataDirectory) throws IOException {
        for (File log : listLogFiles(dataDirectory)) {
            Files.delete(log.toPath());
        }
    }

    private static List<Integer> listDivergedServers(TestEnsemble ensemble) {
        return Stream.of(0, 1, 2)
                .filter(index -> Stream.of("version-2/diverged", "damaged")
                        .map(ensemble.getDataDirectory(index)::resolve)
                        .anyMatch(Files::exists))
                .toList();
    }

    /** Writes a valid snapshot of the last zxid, so that only a digest can show the difference. */
    private static void removeFromSnapshot(File dataDirectory, String path) throws Exception {
        FileTxnSnapLog storage = new FileTxnSnapLog(dataDirectory, dataDirectory);
        try {
            DataTree tree = new DataTree();
            Map<Long, Integer> sessions = new HashMap<>();
            long zxid = storage.restore(tree, sessions, (_, _, _) -> {});
            tree.deleteNode(path, zxid);
            storage.save(tree, new ConcurrentHashMap<>(sessions), true);
        } finally {
            storage.close();
        }
    }

    private static List<File> listLogFiles(Path dataDirectory) {
        return Util.sortDataDir(
                dataDirectory.resolve("version-2").toFile().listFiles((_, name) -> name.startsWith("log.")),
                "log",
                true);
    }

    static void createTable(TestEnsemble ensemble, String name) {
        try (ZooKeeperMetadataClient client = ensemble.connect("writer")) {
            SingleServerTest.createTable(client, name);
        }
    }

    private static void stopServers(TestEnsemble ensemble, int... indexes) throws IOException, InterruptedException {
        for (int index : indexes) {
            ensemble.stopServer(index);
        }
    }

    /** Returns the first answer of the server at {@code index}. Creating the session is a write, so it has caught up. */
    static List<String> listCatalogVersions(TestEnsemble ensemble, int index) {
        String connectString = new Ensemble(List.of(ensemble.getAddress(index))).getConnectString();
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            try (ZooKeeper zooKeeper = new ZooKeeper(connectString, 30_000, _ -> {})) {
                                return zooKeeper.getChildren(Znodes.CATALOG, false);
                            }
                        },
                        _ -> true);
    }
}
