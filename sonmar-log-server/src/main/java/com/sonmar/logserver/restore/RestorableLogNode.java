package com.sonmar.logserver.restore;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.logserver.LogNode;
import com.sonmar.logserver.wal.Disk;
import com.sonmar.logserver.wal.DiskIdentity;
import com.sonmar.logserver.wal.FileDisk;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Subscription;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link LogNode} whose disk can outlive the metadata. If the disk has a log and the metadata is new, it serves the
 * {@link RestoreProtocol}, and starts the log node once a restore has tied the two together.
 */
public final class RestorableLogNode implements RoleService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestorableLogNode.class);

    private final NodeContext context;
    private final Path directory;
    private final ClusterIdFile clusterIdFile;
    /** Runs all access to the disk, and the start after a restore. */
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-restore").daemon().factory());

    private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
    private final CompletableFuture<SonmarException> fatalError = new CompletableFuture<>();
    private volatile @Nullable LogNode node;

    /** Confined to {@link #executor}. */
    private RecordLocations recordLocations = new RecordLocations();

    private interface DiskOperation<T> {
        T apply(Disk disk) throws IOException;
    }

    private RestorableLogNode(NodeContext context) {
        this.context = context;
        directory = LogNode.getWalDirectory(context);
        clusterIdFile = new ClusterIdFile(context.dataDirectory());
    }

    public static RestorableLogNode start(NodeContext context) {
        RestorableLogNode role = new RestorableLogNode(context);
        if (role.needsRestore()) {
            role.startAfterRestore();
        } else {
            role.startNode();
        }
        context.rpcServer()
                .register(RestoreProtocol.SCAN, request -> role.submitRequest(disk -> role.scanDisk(disk, request)));
        context.rpcServer()
                .register(
                        RestoreProtocol.READ_RECORDS,
                        range -> role.submitRequest(
                                disk -> new RestoreProtocol.Entries(role.recordLocations.readRecords(disk, range))));
        context.rpcServer()
                .register(RestoreProtocol.FIND_LOG_IDS, logIds -> role.submitRequest(disk -> findLogIds(disk, logIds)));
        context.rpcServer()
                .register(
                        RestoreProtocol.ADD_LOG_ID,
                        logId -> role.submitRequest(disk -> {
                            DiskIdentity.addLogId(disk, logId);
                            return true;
                        }));
        context.rpcServer()
                .register(
                        RestoreProtocol.READ_CLUSTER_ID,
                        _ -> role.submitRequest(_ -> role.clusterIdFile.readClusterId()));
        return role;
    }

    @Override
    public boolean isReady() {
        return node instanceof LogNode started && started.isReady();
    }

    @Override
    public boolean isReadOnly() {
        return node instanceof LogNode started && started.isReadOnly();
    }

    @Override
    public CompletableFuture<SonmarException> getFatalError() {
        return fatalError;
    }

    @Override
    public void startDrain() {
        if (node instanceof LogNode started) {
            started.startDrain();
        }
    }

    @Override
    public boolean isDrained() {
        return node instanceof LogNode started && started.isDrained();
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        executor.close();
        if (node instanceof LogNode started) {
            started.close();
        }
    }

    private boolean needsRestore() {
        ClusterInfo cluster = context.metadata().getClusterInfo();
        return cluster.logId().equals(cluster.clusterId())
                && accessDisk(disk -> DiskIdentity.belongsToOtherLog(disk, cluster.logId()))
                && Futures.getResult(context.metadata().getEpochStore().read(0)).data().length == 0;
    }

    /** A restore stores the shard records and the new log ID in one transaction. */
    private void startAfterRestore() {
        LOGGER.warn("{} holds a log that the metadata nodes do not know; waiting for `sonmar restore`", directory);
        CompletableFuture<Boolean> restore = new CompletableFuture<>();
        subscriptions.add(context.metadata().getEpochStore().watch(0, value -> {
            if (value.data().length > 0) {
                restore.complete(true);
            }
        }));
        var _ = restore.thenRunAsync(this::startNode, executor).exceptionally(failure -> {
            fatalError.complete(SonmarException.from(failure));
            return null;
        });
    }

    private void startNode() {
        recordLocations = new RecordLocations();
        context.metadata().joinCluster();
        node = LogNode.start(context);
        clusterIdFile.storeClusterId(context.metadata().getClusterInfo().clusterId());
    }

    private <T> CompletableFuture<T> submitRequest(DiskOperation<T> operation) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (node != null) {
                        throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                                "cannot restore while log node %s serves a log. If it ran before the metadata was lost, restart it."
                                        + " If it started with an empty data directory, stop it, and empty the directory again",
                                context.self().name());
                    }
                    return accessDisk(operation);
                },
                executor);
    }

    private static RestoreProtocol.LogIds findLogIds(Disk disk, RestoreProtocol.LogIds candidates) throws IOException {
        List<String> logIds = new ArrayList<>();
        for (String logId : candidates.values()) {
            if (!DiskIdentity.belongsToOtherLog(disk, logId)) {
                logIds.add(logId);
            }
        }
        return new RestoreProtocol.LogIds(logIds);
    }

    private RestoreProtocol.Inventory scanDisk(Disk disk, RestoreProtocol.Scan request) throws IOException {
        Member self = context.self();
        long diskId = DiskIdentity.loadDiskId(disk, request.logId(), new SecureRandom());
        return InventoryBuilder.scanDisk(
                disk,
                new Replica(self.name(), self.incarnation(), diskId, self.zone(), self.rpcAddress()),
                request,
                recordLocations);
    }

    private <T> T accessDisk(DiskOperation<T> operation) {
        try (FileDisk disk = new FileDisk(directory)) {
            return operation.apply(disk);
        } catch (IOException e) {
            throw new SonmarException(SqlState.IO_ERROR, "cannot access the log in " + directory + ": " + e, e);
        }
    }
}
