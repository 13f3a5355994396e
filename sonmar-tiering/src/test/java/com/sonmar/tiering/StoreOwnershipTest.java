package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.log.DataEntry;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.node.Node;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.objectstore.ObjectStoreNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tiering node writes only to its cluster's store, and relies only on objects that hold what their names say. */
class StoreOwnershipTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String ENDPOINTS = "object-store.endpoints";
    private static final int ENTRY_COUNT = 10;

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final List<String> urls = new ArrayList<>();
    private InProcessCluster cluster;
    private MetadataClient metadata;
    private MaintenanceClient maintenance;
    private ObjectStore store;
    private OffloadStore offloadStore;
    private TieringNode role;
    private long tableId;

    private record StoreRecord(String bucket, List<String> endpoints, List<String> markerKeys, String proposerName) {}

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        cluster = InProcessCluster.start(directory, Map.of("log.shards", "1", "tiering.interval", "1h"));
        for (String name : List.of("store-1", "store-2")) {
            Node node = cluster.startNode(name, Role.OBJECT_STORE, ObjectStoreNode::start);
            urls.add("http://" + node.getContext().self().httpAddress());
        }
        NodeContext client = cluster.startClient("client");
        metadata = client.metadata();
        maintenance = new MaintenanceClient(client.rpcClient(), metadata);
        store = new ObjectStore(new Settings(Map.of(ENDPOINTS, String.join(",", urls))));
        offloadStore = new OffloadStore(store, metadata.getClusterInfo());
        TableDefinition table = new TableDefinition(
                0, "events", List.of(new Column(1, "id", DataType.BIGINT, true)), List.of(), 4, List.of(0), null);
        tableId = metadata.getCatalogStore()
                .createTable(table, List.of(0L))
                .getTable("events")
                .definition()
                .id();
        appendEntries();
    }

    @AfterEach
    void stopCluster() {
        store.close();
        cluster.close();
    }

    @Test
    void nodeWithAnotherBucketOrEndpointListStopsAndTrimsNothing() throws Exception {
        startTieringNode(Map.of());
        maintenance.backUpCluster();
        cluster.stopNode("tiering");

        for (Map<String, String> wrongSetting : listWrongSettings()) {
            assertRefused(wrongSetting, "the cluster uses bucket sonmar on " + urls);
        }
        assertThat(log.readTrimPosition(0).join()).isZero();
        offloadEntries(ENTRY_COUNT);
    }

    @Test
    void clusterWithObjectsAndWithoutMarkersAdoptsOnlyTheStoreThatHasThem() throws Exception {
        offloadEntries(ENTRY_COUNT);
        cluster.stopNode("tiering");
        metadata.getRegisterStore().deleteRegister("object-store");

        for (Map<String, String> wrongSetting : listWrongSettings().subList(0, 2)) {
            assertRefused(wrongSetting, "neither a backup nor a snapshot");
        }
        appendEntries();
        offloadEntries(2 * ENTRY_COUNT);
    }

    @Test
    void emptySegmentOfAnotherLogIsReplacedBeforeTheTrim() {
        offloadStore.writeEmptySegment(new SegmentRange(0, 2, 7));
        offloadStore.writeEmptySegment(new SegmentRange(0, 2, 1000));
        offloadStore.writeEmptySegment(new SegmentRange(0, 0, 2));

        offloadEntries(ENTRY_COUNT);
    }

    @Test
    void restartedNodeDoesNotReadTheOffloadedLogAgain() {
        for (int index = 0; index < 400; index++) {
            log.commitParts(Long.MAX_VALUE, new LogPart(0, tableId, 1, new byte[32 << 10]));
        }
        startTieringNode(Map.of());
        maintenance.backUpCluster();
        cluster.stopNode("tiering");
        long readCount = log.getReadEntryCount();

        offloadEntries(ENTRY_COUNT + 400);

        assertThat(log.getReadEntryCount() - readCount).isBetween(1L, 200L);
    }

    @Test
    void backupReplacesDeletedObjects() {
        startTieringNode(Map.of());
        maintenance.backUpCluster();
        List<String> locations = listBackupAndEntries();
        assertThat(locations).hasSize(2);
        locations.forEach(store::delete);

        maintenance.backUpCluster();

        assertThat(listBackupAndEntries()).containsExactlyInAnyOrderElementsOf(locations);
    }

    @Test
    void backupFailsOnceARestoredLogHasReclaimedTheObjects() {
        startTieringNode(Map.of());
        maintenance.backUpCluster();
        new LogMarkers(store, metadata.getClusterInfo().clusterId())
                .writeSuccessor(metadata.getClusterInfo().logId(), "restored");

        assertThatThrownBy(maintenance::backUpCluster).hasMessageContaining("restored log restored has reclaimed");
    }

    @Test
    void restoreDoesNotTakeARehearsalForTheSuccessorOfAStoppedCluster() {
        CatalogBackup source = writeSourceBackup();
        String clusterId = source.cluster().clusterId();
        ClusterInfo rehearsal = new ClusterInfo(
                clusterId, 1, "rehearsal", List.of(0L), List.of(new BackupSelector(store, null).readAncestor(source)));
        new BackupStore(store).writeBackup(new CatalogBackup(rehearsal, source.versions()));
        new LogMarkers(store, clusterId).writeHeartbeat("rehearsal");

        assertThatThrownBy(() -> new BackupSelector(store, null).selectWithoutDisks())
                .hasMessageContaining("--log-id");
    }

    @Test
    void nodeIsUnhealthyOnlyWhileAMarkerIsMissing() {
        Node node = startTieringNode(Map.of());
        maintenance.backUpCluster();
        // Two threads that record the store at once leave markers that the record does not name.
        String markerKey = metadata.getRegisterStore()
                .readRegister("object-store", StoreRecord.class)
                .orElseThrow()
                .value()
                .markerKeys()
                .getFirst();
        String marker = store.toLocation(markerKey);

        store.delete(marker);
        assertThatThrownBy(maintenance::backUpCluster).hasMessageContaining("marker object");
        assertThat(role.getFatalError()).isNotDone();
        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThatThrownBy(role::checkDependencies).hasMessageContaining("marker object");
            assertThat(node.isReady()).isFalse();
        });

        store.write(marker, new byte[0]);
        await().atMost(TIMEOUT).until(node::isReady);
        maintenance.backUpCluster();
    }

    @Test
    void rehearsalDoesNotReclaimTheObjectsOfAClusterWithoutHeartbeats() {
        CatalogBackup source = writeSourceBackup();
        ClusterInfo rehearsal = writeRestoredBackup(source);
        MetadataClient rehearsalMetadata = Reflection.newProxy(
                MetadataClient.class,
                (_, method, arguments) ->
                        method.getName().equals("getClusterInfo") ? rehearsal : method.invoke(metadata, arguments));
        AncestorReclaim reclaim =
                new AncestorReclaim(store, rehearsalMetadata, new Settings(Map.of("cut.retention", "1s")));

        assertThatThrownBy(() -> reclaim.reclaimObjects(Set.of(), _ -> {})).hasMessageContaining("--lost-log-id");
        assertThat(new BackupStore(store).listBackups(source.cluster())).isNotEmpty();

        String unfinishedRestore = store.toLocation(rehearsal.getRestoresPrefix() + "killed/");
        store.write(unfinishedRestore + "log/0/index/0-1", new byte[1]);
        assertThatThrownBy(() -> reclaim.reclaimObjects(Set.of(source.cluster().logId()), _ -> {}))
                .hasMessageContaining(unfinishedRestore);
        store.deleteObjects(unfinishedRestore, _ -> true);

        reclaim.reclaimObjects(Set.of(source.cluster().logId()), _ -> {});
        assertThat(new BackupStore(store).listBackups(source.cluster())).isEmpty();
    }

    @Test
    void corruptBackupFailsOnlyTheRestoreOfItsOwnLog() {
        CatalogBackup source = writeSourceBackup();
        ClusterInfo restored = writeRestoredBackup(source);
        String location =
                new BackupStore(store).listBackups(source.cluster()).getFirst().getLocation(store);
        store.write(location, new byte[100]);

        BackupSelector selector = new BackupSelector(store, null);

        assertThat(selector.selectForDisks(Map.of("log-1", List.of(restored.logId())))
                        .cluster())
                .isEqualTo(restored);
        assertThatThrownBy(() -> selector.selectForDisks(
                        Map.of("log-1", List.of(source.cluster().logId(), restored.logId()))))
                .hasFieldOrPropertyWithValue("state", SqlState.DATA_CORRUPTED);
        assertThatThrownBy(selector::selectWithoutDisks).hasMessageContaining("--log-id");
    }

    @Test
    void directoryMarkersAreIgnored() {
        String clusterId = metadata.getClusterInfo().clusterId();
        for (String key : List.of("backups/", "backups/" + clusterId + "/", clusterId + "/registers/")) {
            store.write(store.toLocation(key), new byte[0]);
        }
        startTieringNode(Map.of());
        maintenance.backUpCluster();

        assertThat(new BackupSelector(store, null).selectWithoutDisks().getVersion())
                .isEqualTo(tableId);
    }

    private CatalogBackup writeSourceBackup() {
        CatalogBackup source = metadata.getCatalogStore().createBackup(metadata.getClusterInfo(), tableId);
        new BackupStore(store).writeBackup(source);
        return source;
    }

    /** Writes what a restore of {@code source} without its log disks writes. */
    private ClusterInfo writeRestoredBackup(CatalogBackup source) {
        ClusterInfo restored = new ClusterInfo(
                source.cluster().clusterId(),
                1,
                "restored",
                List.of(0L),
                List.of(new BackupSelector(store, null).readAncestor(source)));
        new BackupStore(store).writeBackup(new CatalogBackup(restored, source.versions()));
        return restored;
    }

    private List<Map<String, String>> listWrongSettings() {
        return List.of(
                Map.of("object-store.bucket", "staging"),
                Map.of(ENDPOINTS, String.join(",", urls.reversed())),
                Map.of(ENDPOINTS, urls.getFirst()));
    }

    private List<String> listBackupAndEntries() {
        return store.list(store.toLocation("")).stream()
                .filter(location -> location.matches(".*/backups/.*/\\d+-\\d+|.*/entries/.*"))
                .toList();
    }

    private void assertRefused(Map<String, String> wrongSetting, String expectedMessage) throws Exception {
        Map<String, String> settings = new HashMap<>(wrongSetting);
        settings.put("tiering.offload-interval", "50ms");
        Node node = startTieringNode(settings);
        assertThat(role.getFatalError().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .hasFieldOrPropertyWithValue("state", SqlState.CONFIG_FILE_ERROR)
                .hasMessageContaining(expectedMessage);
        await().atMost(TIMEOUT).until(() -> !node.isReady());
        cluster.stopNode("tiering");
    }

    /** Starts a node, waits until it has trimmed the log, and reads the entries from the store. */
    private void offloadEntries(int expectedCount) {
        startTieringNode(Map.of("tiering.offload-interval", "50ms"));
        await().atMost(TIMEOUT).until(() -> log.readTrimPosition(0).join() == expectedCount);
        for (long position = 0; position < expectedCount; position++) {
            assertThat(offloadStore
                            .readEntries(new ReadRequest(0, position, tableId, 1 << 20, Duration.ZERO))
                            .entries())
                    .map(DataEntry::position)
                    .startsWith(position);
        }
    }

    private Node startTieringNode(Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>(Map.of(ENDPOINTS, String.join(",", urls)));
        settings.putAll(overrides);
        return cluster.startNode("tiering", Role.TIERING, settings, node -> {
            role = TieringNode.startWithLog(node, log);
            return role;
        });
    }

    private void appendEntries() {
        for (int index = 0; index < ENTRY_COUNT; index++) {
            log.commitParts(Long.MAX_VALUE, new LogPart(0, tableId, 1, new byte[100]));
        }
    }
}
