package com.sonmar.tiering;

import com.google.common.reflect.Reflection;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.objectstore.ObjectStoreNode;
import com.sonmar.rpc.RpcClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Metadata, an object store and tiering nodes in this JVM, over an in-memory log. */
public final class TieringFixture implements AutoCloseable {
    public static final int SHARD_COUNT = 4;

    public final InMemoryLogClient log = new InMemoryLogClient(SHARD_COUNT);
    public final MetadataClient metadata;
    public final ObjectStore store;
    public final Archive archive;
    public final MaintenanceClient maintenance;
    final RpcClient rpcClient;
    private final InProcessCluster cluster;
    private final Map<String, String> storeSettings;
    private final ArchiveReader reader;

    public TieringFixture(Path directory, Map<String, String> settings) {
        Map<String, String> clusterSettings =
                new HashMap<>(Map.of("log.shards", "" + SHARD_COUNT, "tiering.interval", "1h"));
        clusterSettings.putAll(settings);
        cluster = InProcessCluster.start(directory, clusterSettings);
        NodeContext storeNode = cluster.startNode("object-store", Role.OBJECT_STORE, ObjectStoreNode::start)
                .getContext();
        storeSettings =
                Map.of("object-store.endpoints", "http://" + storeNode.self().httpAddress());
        NodeContext client = cluster.startClient("client");
        metadata = client.metadata();
        CatalogCommitter.connectCatalog(metadata.getCatalogStore(), log);
        store = new ObjectStore(new Settings(storeSettings));
        archive = new Archive(store);
        reader = new ArchiveReader(store, 0);
        rpcClient = client.rpcClient();
        maintenance = new MaintenanceClient(rpcClient, metadata);
        startTieringNode("tiering-1");
    }

    public NodeContext startTieringNode(String name) {
        return startTieringNode(name, log);
    }

    NodeContext startTieringNode(String name, LogClient nodeLog) {
        return cluster.startNode(name, Role.TIERING, storeSettings, node -> {
                    CatalogCommitter.connectCatalog(node.metadata().getCatalogStore(), nodeLog);
                    return TieringNode.startWithLog(node, nodeLog);
                })
                .getContext();
    }

    /** Returns the log, with {@code interceptor} applied to the arguments of each call of the method {@code methodName}. */
    public LogClient interceptCalls(String methodName, Consumer<Object[]> interceptor) {
        return Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
            if (method.getName().equals(methodName)) {
                interceptor.accept(arguments);
            }
            return method.invoke(log, arguments);
        });
    }

    public void stopNode(String name) {
        cluster.stopNode(name);
    }

    /** Creates a table whose bucket key is its first column. */
    public TableDefinition createTable(List<Column> columns, List<Integer> primaryKey, Integer timeColumn) {
        String name = "t" + metadata.getCatalogStore().readLatest().getVersion();
        TableDefinition table = new TableDefinition(0, name, columns, primaryKey, 64, List.of(0), timeColumn);
        return metadata.getCatalogStore()
                .createTable(table, getEndPositions())
                .getTable(name)
                .definition();
    }

    public List<Long> getEndPositions() {
        return log.runCutRound().join().positions();
    }

    /** Commits the changes with a catalog version that no barrier makes stale, and returns the cut after them. */
    public List<Long> appendChanges(TableDefinition table, Batch rows, boolean[] deletes) {
        return log.commitParts(Long.MAX_VALUE, encodeParts(table, rows, deletes).toArray(LogPart[]::new));
    }

    static List<LogPart> encodeParts(TableDefinition table, Batch rows, boolean[] deletes) {
        RowChanges changes = new RowChanges(
                rows, BucketRouter.getBucketsOfKeys(table, rows.selectColumns(table.bucketKey())), deletes);
        List<LogPart> parts = new ArrayList<>();
        IntStream.range(0, SHARD_COUNT).forEach(shard -> {
            int[] shardRows = IntStream.range(0, rows.rowCount())
                    .filter(row -> changes.buckets()[row] % SHARD_COUNT == shard)
                    .toArray();
            if (shardRows.length > 0) {
                parts.add(new LogPart(
                        shard,
                        table.id(),
                        shardRows.length,
                        changes.select(shardRows, shardRows.length).encode(table)));
            }
        });
        return parts;
    }

    public void tierTable(TableDefinition table) {
        maintenance.tier(table.id(), getEndPositions());
    }

    public TableEntry readHead(TableDefinition table) {
        return metadata.getCatalogStore().readLatest().getTable(table.id());
    }

    public List<ArchiveFile> listFiles(TableEntry entry) {
        return archive.loadSnapshot(entry).planFiles(ScanBounds.ALL);
    }

    public List<String> listObjects(TableDefinition table) {
        return store.list(getTableLocation(table) + "/");
    }

    public String getTableLocation(TableDefinition table) {
        return ObjectLocations.getTableLocation(store, metadata.getClusterInfo().clusterId(), table.id());
    }

    /** Returns the live rows of the entry's snapshot. */
    public List<List<Object>> readRows(TableEntry entry, List<Integer> columns) {
        List<List<Object>> rows = new ArrayList<>();
        for (ArchiveFile file : listFiles(entry)) {
            reader.readLiveRows(
                    entry.definition(),
                    file,
                    columns,
                    batch -> IntStream.range(0, batch.rowCount())
                            .forEach(row -> rows.add(batch.columns().stream()
                                    .map(column -> column.getObject(row))
                                    .toList())));
        }
        return rows;
    }

    @Override
    public void close() {
        store.close();
        cluster.close();
    }
}
