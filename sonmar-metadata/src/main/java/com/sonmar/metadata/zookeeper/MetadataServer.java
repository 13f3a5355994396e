package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.zookeeper.PeerStatus.State;
import com.sonmar.metadata.zookeeper.RestartGuard.Decision;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code metadata} role: a ZooKeeper peer that starts once {@link RestartGuard} allows it. */
public final class MetadataServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataServer.class);
    private static final RpcMethod<StatusRequest, PeerStatus> GET_STATUS =
            new RpcMethod<>("metadata.getStatus", StatusRequest.class, PeerStatus.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration DISK_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration WRITE_FAILURE_BACKOFF = Duration.ofSeconds(2);
    private static final int POLLS_PER_WARNING = 200;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final Ensemble ensemble;
    private final int selfIndex;
    private final Path directory;
    private final Settings settings;
    private final RpcClient rpcClient;
    private final PeerDisk disk;
    private final EpochService epochService;
    private final LeaderMonitor leaderMonitor;
    private final BackgroundTask clockTask;
    private volatile PeerStatus diskStatus;
    private volatile @Nullable EmbeddedPeer peer;

    /** The state that an intact disk reports while there is no peer. */
    private volatile State startState = State.WAITING;

    /** Whether the peer started with a database, which may be a newly initialized one. */
    private volatile boolean hasDatabase;

    private final Thread supervisor =
            Thread.ofPlatform().daemon().name("metadata-supervisor").unstarted(this::supervisePeer);

    private record StatusRequest() {}

    /** Reads the state of {@code dataDirectory} and starts answering the other servers. */
    public MetadataServer(
            NodeAddress self, Path dataDirectory, Settings settings, RpcServer rpcServer, RpcClient rpcClient)
            throws IOException {
        this.ensemble = Ensemble.fromSettings(settings);
        this.selfIndex = ensemble.servers().indexOf(self);
        if (selfIndex < 0) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "setting %s is %s, which lacks this node's RPC address %s",
                    MetadataSettings.SERVERS.key(), ensemble.servers(), self);
        }
        this.directory = dataDirectory;
        this.settings = settings;
        this.rpcClient = rpcClient;
        EmbeddedPeer.setSystemProperties();
        this.disk = new PeerDisk(dataDirectory);
        this.diskStatus = disk.recoverStatus();
        rpcServer.register(GET_STATUS, _ -> CompletableFuture.completedFuture(getStatus()));
        rpcServer.register(
                ServerHeaps.GET_HEAP_BYTES,
                _ -> CompletableFuture.completedFuture(HeapLimit.METADATA_DATABASE.getBytes()));
        DatabaseTransfer.registerHandlers(rpcServer, disk.getDatabaseDirectory());
        rpcServer.register(ClusterClock.GET_TIME, _ -> CompletableFuture.completedFuture(System.currentTimeMillis()));
        ClusterClock clock = new ClusterClock(ensemble.servers(), rpcClient, InstantSource.system());
        rpcServer.register(
                ClusterClock.GET_CLUSTER_TIME,
                _ -> CompletableFuture.supplyAsync(
                        () -> clock.getConfirmedTime().toEpochMilli(), Runnable::run));
        clockTask = new BackgroundTask("cluster-clock", clock::runPeriodicPoll);
        clockTask.signal();
        epochService =
                new EpochService(new Ensemble(List.of(self)).getConnectString(), settings, this::isServing, rpcServer);
        leaderMonitor = new LeaderMonitor(ensemble.withoutServer(selfIndex).servers(), rpcClient, this::leaveIfLeader);
    }

    /** Waits, without a timeout, until the guard allows it, starts the peer and waits until it serves. */
    public void startPeer() throws IOException {
        launchPeer();
        supervisor.start();
        for (int pollCount = 1; !isServing(); pollCount++) {
            if (pollCount % POLLS_PER_WARNING == 0) {
                LOG.warn("No quorum yet: it needs two running metadata servers whose disks are not empty");
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    /** Treats a failed write as a crash: the peer stops, and starts from its files, under the guard, once they are writable. */
    private void supervisePeer() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Thread.sleep(DISK_CHECK_INTERVAL);
                EmbeddedPeer current = peer;
                if (current == null) {
                    launchPeer();
                } else if (current.getDivergence() instanceof String divergence) {
                    stopDivergedPeer(current, divergence);
                } else {
                    stopPeerIfUnwritable(current);
                    current.scrubFilesIfDue(() -> commitTransaction(
                            new Ensemble(List.of(ensemble.servers().get(selfIndex)))));
                }
            } catch (InterruptedException e) {
                return;
            } catch (IOException | RuntimeException | Error e) {
                if (!Thread.currentThread().isInterrupted()) {
                    LOG.error("Cannot restart the ZooKeeper peer yet", e);
                }
            }
        }
    }

    private void stopDivergedPeer(EmbeddedPeer current, String divergence) throws IOException, InterruptedException {
        LOG.error("Stopping the ZooKeeper peer, whose database in {} has diverged: {}", directory, divergence);
        current.close();
        diskStatus = PeerStatus.DAMAGED_DISK;
        peer = null;
        disk.markDiverged();
    }

    /** Epoch files bypass the storage. A peer that cannot write them would win and abandon one election after another. */
    private void stopPeerIfUnwritable(EmbeddedPeer current) throws IOException, InterruptedException {
        IOException failure = current.getWriteFailure();
        if (failure == null && !current.isServing()) {
            failure = disk.probeWrite();
        }
        if (failure != null) {
            LOG.error("Stopping the ZooKeeper peer until {} is writable: {}", directory, failure.toString());
            current.close();
            diskStatus = disk.recoverStatus();
            startState = State.UNWRITABLE;
            peer = null;
            // The probe may succeed where the peer's larger writes fail, so the other two get their turn first.
            Thread.sleep(WRITE_FAILURE_BACKOFF);
        }
    }

    private void waitUntilWritable() {
        IOException failure = disk.probeWrite();
        if (failure != null) {
            LOG.warn("Waiting until {} is writable: {}", directory, failure.toString());
        }
        for (; failure != null; failure = disk.probeWrite()) {
            startState = State.UNWRITABLE;
            Futures.sleep(DISK_CHECK_INTERVAL);
        }
        startState = State.WAITING;
    }

    /**
     * Announces the start, and returns whether it is still allowed. Another server's disk may have become writable since
     * the decision; that server now either counts this one as a voter, or has changed the decision.
     */
    private boolean confirmStart(Decision decision) {
        waitUntilWritable();
        if (decision == Decision.JOIN_AFTER_WRITE) {
            return true;
        }
        startState = State.ELECTING;
        List<PeerStatus> statuses = new ArrayList<>(collectStatuses());
        statuses.set(selfIndex, diskStatus);
        return RestartGuard.decide(statuses, selfIndex) == decision;
    }

    private void launchPeer() throws IOException {
        waitUntilWritable();
        for (int pollCount = 1; ; pollCount++) {
            String obstacle;
            try {
                List<PeerStatus> statuses = collectStatuses();
                Decision decision = RestartGuard.decide(statuses, selfIndex);
                if (decision == Decision.COPY_NEWEST) {
                    copyNewestDatabase(statuses);
                } else if (decision != Decision.WAIT && confirmStart(decision)) {
                    prepareStart(decision, statuses);
                    hasDatabase = decision == Decision.INITIALIZE || diskStatus.zxid() >= 0;
                    LOG.info("Starting the ZooKeeper peer: {} on statuses {}", decision, statuses);
                    break;
                }
                obstacle = statuses.stream().anyMatch(status -> RestartGuard.isForeign(status, statuses))
                        ? "the disks are of different ensembles, as before and after a restore: " + statuses
                        : "the other servers have no quorum yet: " + statuses;
            } catch (RpcException | ExecutionException e) {
                obstacle = e.getMessage();
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            startState = State.WAITING;
            if (pollCount % POLLS_PER_WARNING == 0) {
                LOG.warn("A restarted metadata server needs both other servers, and is waiting: {}", obstacle);
            }
            Futures.sleep(POLL_INTERVAL);
        }
        disk.raiseEpochs(diskStatus.epoch());
        peer = new EmbeddedPeer(ensemble, selfIndex, directory, settings);
    }

    /** The newest disk may have the only copy of a committed write, so no quorum may form without its history. */
    private void copyNewestDatabase(List<PeerStatus> statuses) throws IOException {
        int sourceIndex = RestartGuard.findNewestIndex(statuses);
        NodeAddress source = ensemble.servers().get(sourceIndex);
        LOG.warn("Copying the database of {}, whose disk is the newest and unwritable: {}", source, statuses);
        try {
            disk.replaceDatabase(
                    target -> DatabaseTransfer.downloadFiles(rpcClient, source, target), statuses.get(sourceIndex));
        } catch (IOException | SonmarException e) {
            LOG.warn("Cannot copy the database of {}: {}", source, e.toString());
            Futures.sleep(WRITE_FAILURE_BACKOFF);
        }
        diskStatus = disk.recoverStatus();
    }

    /** Returns whether the peer is part of a quorum and has caught up. */
    public boolean isServing() {
        EmbeddedPeer current = peer;
        return current != null && current.isServing();
    }

    /** Returns whether the peer serves, and no repair of its files is pending. */
    public boolean isHealthy() {
        EmbeddedPeer current = peer;
        return current != null && current.isServing() && !current.hasDamagedFiles();
    }

    @Override
    public void close() throws IOException {
        leaderMonitor.close();
        clockTask.close();
        try (epochService) {
            supervisor.interrupt();
            supervisor.join();
            EmbeddedPeer current = peer;
            if (current != null) {
                current.close();
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }

    private void leaveIfLeader(NodeAddress server) {
        EmbeddedPeer current = peer;
        if (current != null) {
            current.leaveIfLeader(ensemble.servers().indexOf(server));
        }
    }

    private PeerStatus getStatus() {
        EmbeddedPeer current = peer;
        if (current == null) {
            PeerStatus status = diskStatus;
            return status.state() == State.WAITING ? status.withState(startState) : status;
        }
        if (current.getDivergence() != null) {
            return PeerStatus.DAMAGED_DISK;
        }
        try {
            long zxid = Math.max(diskStatus.zxid(), current.getAppliedZxid());
            long epoch = PeerStatus.getJoinedEpoch(current.getEpoch(), zxid);
            State state = epoch == 0 && !hasDatabase ? State.NON_VOTING : State.ELECTING;
            return new PeerStatus(current.isServing() ? State.SERVING : state, epoch, zxid, current.getEnsembleId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<PeerStatus> collectStatuses() {
        List<CompletableFuture<PeerStatus>> replies = ensemble.servers().stream()
                .map(server -> rpcClient.call(server, GET_STATUS, new StatusRequest(), REQUEST_TIMEOUT))
                .toList();
        return replies.stream().map(Futures::getResult).toList();
    }

    private void commitTransaction(Ensemble servers) throws ExecutionException, InterruptedException {
        // Closing a ZooKeeper client discards its thread's interrupt, which has to stop this one.
        FutureTask<?> write = new FutureTask<>(() -> writeThroughServers(servers));
        Thread.startVirtualThread(write);
        write.get();
    }

    /** A multi is a transaction that a quorum logs, even if it only checks. */
    private List<OpResult> writeThroughServers(Ensemble servers)
            throws IOException, KeeperException, InterruptedException {
        try (ZooKeeper client = new ZooKeeper(
                servers.getConnectString(),
                (int) REQUEST_TIMEOUT.toMillis(),
                _ -> {},
                ZooKeeperTls.createClientConfig(settings))) {
            return client.multi(List.of(Op.check("/", Znodes.ANY_VERSION)));
        }
    }

    private void prepareStart(Decision decision, List<PeerStatus> statuses)
            throws IOException, ExecutionException, InterruptedException {
        if (decision == Decision.INITIALIZE) {
            EmbeddedPeer.markForInitialization(directory);
        } else if (decision == Decision.JOIN_AFTER_WRITE) {
            commitTransaction(ensemble.withoutServer(selfIndex));
            // Epoch files have no checksum, and a peer never follows a leader below its accepted epoch.
            long quorumEpoch = statuses.stream()
                    .filter(status -> status.state() == State.SERVING)
                    .mapToLong(PeerStatus::epoch)
                    .max()
                    .orElseThrow();
            long ensembleId = diskStatus.ensembleId();
            if (ensembleId != PeerStatus.NO_ENSEMBLE
                    && statuses.stream()
                            .noneMatch(
                                    status -> status.state() == State.SERVING && status.ensembleId() == ensembleId)) {
                LOG.error(
                        "This server's database is of another cluster, or from before a restore. It is now in {}",
                        disk.moveForeignDatabase());
                diskStatus = disk.recoverStatus();
            } else if (diskStatus.state() == State.DAMAGED || disk.readAcceptedEpoch() > quorumEpoch) {
                LOG.warn("Discarding this server's database, since the other two hold the whole history");
                disk.discardDatabase();
                diskStatus = disk.recoverStatus();
            }
        }
    }
}
