package com.sonmar.metadata.zookeeper;

import com.google.common.base.Suppliers;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.PinRegistry;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TaskLeases;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/** The metadata stores over one ZooKeeper session. */
public final class ZooKeeperMetadataClient implements MetadataClient, AutoCloseable {
    private final ZooKeeperSession session;
    private final Member self;
    private final ClusterBinding binding;
    private final CatalogStore catalogStore;
    private final ZooKeeperMembership membership;
    private final PinRegistry pinRegistry;
    private final TaskLeases taskLeases;
    private final EpochStore epochStore;
    private final Supplier<InstantSource> clock;

    private ZooKeeperMetadataClient(ZooKeeperSession session, Member self, Settings settings, RpcClient rpcClient) {
        this.session = session;
        this.self = self;
        int shardCount = settings.get(MetadataSettings.SHARD_COUNT);
        ClusterInfo clusterInfo =
                session.run("read the cluster's constants", zooKeeper -> readOrCreateRoot(zooKeeper, shardCount));
        if (settings.values().containsKey(MetadataSettings.SHARD_COUNT.key())
                && shardCount != clusterInfo.shardCount()) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "setting %s is %d, but the cluster was created with %d",
                    MetadataSettings.SHARD_COUNT.key(), shardCount, clusterInfo.shardCount());
        }
        binding = new ClusterBinding(session, self, clusterInfo);
        if (self.role().hasLogState()) {
            session.setSessionCheck(binding::checkSession);
        }
        catalogStore = new ZooKeeperCatalogStore(
                session, new ServerHeaps(settings.get(MetadataSettings.SERVERS), rpcClient)::getMinHeapBytes);
        membership = new ZooKeeperMembership(session);
        clock = Suppliers.memoize(
                () -> new ClusterClock(settings.get(MetadataSettings.SERVERS), rpcClient, InstantSource.system())
                        .startPolling(session)::getConfirmedTime);
        pinRegistry = new ZooKeeperPinRegistry(
                session, self, () -> clock.get().instant(), settings.get(MetadataSettings.CUT_RETENTION));
        taskLeases = new ZooKeeperTaskLeases(session, self);
        epochStore = new ZooKeeperEpochStore(
                session, () -> binding.getClusterInfo().logId(), settings.get(MetadataSettings.SERVERS), rpcClient);
    }

    /** Waits for a quorum without a timeout. The first client of a new cluster creates its metadata. */
    public static ZooKeeperMetadataClient connect(Member self, Settings settings, RpcClient rpcClient) {
        ZooKeeperSession session =
                new ZooKeeperSession(Ensemble.fromSettings(settings).getConnectString(), settings);
        try {
            session.waitUntilConnected();
            return new ZooKeeperMetadataClient(session, self, settings, rpcClient);
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
    }

    /** Connects a process that listens on no port and is no member. {@code toolName} labels its leases and its pin. */
    public static ZooKeeperMetadataClient connectTool(String toolName, Settings settings, NettyTransport transport) {
        NodeAddress noAddress = new NodeAddress("localhost", 0);
        ZooKeeperMetadataClient client = connect(
                new Member(toolName + "-" + UUID.randomUUID(), Role.TIERING, 1, toolName, noAddress, noAddress),
                settings,
                transport);
        transport.bindToLog(() -> client.getClusterInfo().logId());
        return client;
    }

    /** Adds this node to the membership until it is unregistered or the client is closed. */
    public void registerMember() {
        membership.register(self);
    }

    /** Throws SQLSTATE 55000 unless {@link #restoreCatalog} is allowed. Nodes that start afterwards wait for it, or for {@link #close}. */
    public void checkUnused() {
        session.runUpdate("inspect the metadata", CatalogRestore::checkUnused);
    }

    /**
     * Replaces the metadata of an unused ensemble. Only clients that connect afterwards may use the catalog.
     *
     * @param shardRecords the first value of each shard in the {@link EpochStore}; empty if the log nodes are to create them
     */
    public void restoreCatalog(CatalogBackup backup, List<RegisterCopy> registers, List<byte[]> shardRecords) {
        session.runUpdate(
                "restore the catalog",
                zooKeeper -> CatalogRestore.writeCatalog(zooKeeper, backup, registers, shardRecords));
    }

    /** Takes this registered node out of the membership or returns it, without blocking. It does not undo {@link #unregisterMember}. */
    public void setMemberSuspended(boolean isSuspended) {
        membership.setSuspended(isSuspended);
    }

    public void unregisterMember() {
        membership.unregister(self);
    }

    @Override
    public InstantSource getClock() {
        return clock.get();
    }

    @Override
    public ClusterInfo getClusterInfo() {
        return binding.getClusterInfo();
    }

    @Override
    public void joinCluster() {
        binding.joinCluster();
    }

    /** Returns the error that excludes this process for good, once a session has shown the metadata of another log. */
    public CompletableFuture<SonmarException> getLogMismatch() {
        return binding.getMismatch();
    }

    @Override
    public List<Long> readMinPositions() {
        return session.run(
                "read the shards' minimum positions",
                zooKeeper ->
                        MinPositions.readPositions(zooKeeper, getClusterInfo().startPositions()));
    }

    @Override
    public void raiseMinPositions(List<Long> committedEnds) {
        session.runUpdate(
                "raise the shards' minimum positions",
                zooKeeper -> MinPositions.raisePositions(zooKeeper, committedEnds));
    }

    @Override
    public CatalogStore getCatalogStore() {
        return catalogStore;
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    @Override
    public PinRegistry getPinRegistry() {
        return pinRegistry;
    }

    @Override
    public TaskLeases getTaskLeases() {
        return taskLeases;
    }

    @Override
    public RegisterStore getRegisterStore() {
        return new ZooKeeperRegisterStore(session);
    }

    @Override
    public EpochStore getEpochStore() {
        return epochStore;
    }

    /** Ends the session, and with it this node's membership and leases. */
    @Override
    public void close() {
        session.close();
    }

    ZooKeeperSession getSession() {
        return session;
    }

    private static ClusterInfo readOrCreateRoot(ZooKeeper zooKeeper, int shardCount)
            throws KeeperException, InterruptedException {
        if (zooKeeper.exists(Znodes.ROOT, false) == null) {
            List<Op> operations = new ArrayList<>();
            ClusterInfo info = new ClusterInfo(UUID.randomUUID().toString(), shardCount);
            operations.add(Znodes.createPersistent(Znodes.ROOT, Znodes.encode(info)));
            operations.add(Znodes.createPersistent(Znodes.HORIZON, Znodes.encode(new Horizon(0, 0))));
            List<String> emptyPaths = new ArrayList<>(List.of(
                    Znodes.SYNC,
                    Znodes.CATALOG,
                    Znodes.PINS,
                    Znodes.PIN_LEASES,
                    Znodes.ENDED_PINS,
                    Znodes.MEMBERS,
                    Znodes.TASKS,
                    Znodes.TASK_LEASES,
                    Znodes.EPOCHS));

            IntStream.range(0, shardCount).forEach(shard -> emptyPaths.add(Znodes.getPath(Znodes.EPOCHS, shard)));
            emptyPaths.forEach(path -> operations.add(Znodes.createPersistent(path, Znodes.NO_DATA)));
            zooKeeper.multi(operations);
        }
        ClusterInfo stored = Znodes.decode(zooKeeper.getData(Znodes.ROOT, false, null), ClusterInfo.class);
        String commitShardPath = Znodes.getPath(Znodes.EPOCHS, stored.shardCount());
        List<String> addedPaths = new ArrayList<>(List.of(Znodes.LEASE_SESSIONS, commitShardPath));
        for (Role role : Role.values()) {
            addedPaths.add(ZooKeeperMembership.getRolePath(role));
        }
        for (String path : addedPaths) {
            if (zooKeeper.exists(path, false) == null) {
                zooKeeper.multi(List.of(Znodes.createPersistent(path, Znodes.NO_DATA)));
            }
        }
        return stored;
    }
}
