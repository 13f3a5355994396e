package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads a cluster's catalog, objects and log directly, so that a test can prove which state it has reached. */
final class ClusterProbe implements AutoCloseable {
    private final TestCluster cluster;
    private final NettyTransport transport;
    private final ZooKeeperMetadataClient metadata;
    private final RemoteLogClient log;
    private final Archive archive;

    ClusterProbe(TestCluster cluster) throws SQLException {
        this.cluster = cluster;
        Settings settings = new Settings(Map.of(
                MetadataSettings.SERVERS.key(), showParameter("sonmar.metadata_address"),
                ArchiveSettings.ENDPOINTS.key(), showParameter("sonmar.object_store_endpoints")));

        transport = new NettyTransport(settings);
        metadata = ZooKeeperMetadataClient.connectTool("probe", settings, transport);
        log = RemoteLogClient.start(transport, metadata, settings);
        archive = new Archive(new ObjectStore(settings));
    }

    Catalog readCatalog() {
        return metadata.getCatalogStore().readLatest();
    }

    /** Keeps the current and all later versions readable. Without it, expiry may delete a head that was just read. */
    Pin pinLatestVersion() {
        return LatestPins.pinLatestVersion(metadata);
    }

    TableEntry readHead(String table) {
        return readCatalog().getTable(table);
    }

    List<ArchiveFile> listFiles(TableEntry entry) {
        return archive.loadSnapshot(entry).planFiles(ScanBounds.ALL);
    }

    List<String> listFilePaths(TableEntry entry) {
        return listFiles(entry).stream().map(ArchiveFile::path).toList();
    }

    List<String> listObjects() {
        return archive.getStore()
                .list(archive.getStore().toLocation(metadata.getClusterInfo().clusterId() + "/"));
    }

    ObjectStore getStore() {
        return archive.getStore();
    }

    List<String> listBackupObjects() {
        return archive.getStore().list(archive.getStore().toLocation("backups/"));
    }

    boolean hasBackup(long minVersion) {
        return listBackupObjects().stream()
                .map(location -> Longs.tryParse(location.replaceAll(".*/(\\d+)-\\d+$", "$1")))
                .anyMatch(version -> version != null && version >= minVersion);
    }

    /** Returns the position in shard 0 up to which the entry's snapshot holds the log. */
    long getCoveredPosition(TableEntry entry) {
        return archive.loadCoverage(entry).positions().getFirst();
    }

    /** Returns whether {@code position} of shard 0 has been trimmed. */
    boolean isTrimmed(long position) {
        try {
            Futures.getResult(log.read(new ReadRequest(0, position, null, 1, Duration.ZERO)));
            return false;
        } catch (SonmarException e) {
            assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
            return true;
        }
    }

    /** Trims all that is committed. The caller has backed it up. */
    void trimLog() {
        log.trim(log.runCutRound().join().positions()).join();
    }

    /** Returns whether every shard is trimmed up to {@code positions}. */
    boolean isTrimmedTo(List<Long> positions) {
        return IntStream.range(0, positions.size())
                .allMatch(shard -> log.readTrimPosition(shard).join() >= positions.get(shard));
    }

    /** Returns the records of the data shards, and then that of the commit shard. */
    List<ShardRecord> listShardRecords() {
        return IntStream.rangeClosed(0, log.getShardCount())
                .mapToObj(shard -> ShardRecord.decode(
                        metadata.getEpochStore().read(shard).join().data()))
                .toList();
    }

    /** Returns the sum of a Prometheus metric over the nodes of a role. */
    double readMetric(Role role, String name) throws IOException, InterruptedException {
        double sum = 0;
        for (NodeStatus node : cluster.getProcesses().getNodes(role)) {
            sum += cluster.sendGet(node.name(), "/metrics")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        }
        return sum;
    }

    @Override
    public void close() {
        try (transport;
                metadata;
                log) {
            archive.getStore().close();
        }
    }

    private String showParameter(String name) throws SQLException {
        return cluster.queryRows("SHOW " + name).getFirst().getFirst();
    }
}
