package com.sonmar.metadata.zookeeper;

import com.google.common.base.Ticker;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.zookeeper.common.IOUtils;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running ZooKeeper peer. It listens only on its configured host. */
final class EmbeddedPeer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedPeer.class);
    private static final int TICK_MILLIS = 500;
    private static final int INIT_LIMIT_TICKS = 20;
    private static final int SYNC_LIMIT_TICKS = 8;
    private static final int MAX_SESSION_MILLIS = 120_000;
    private static final int FAST_LEADER_ELECTION = 3;
    /** ZooKeeper starts a new log file, and writes a snapshot, at between half of this size and all of it. */
    private static final int MAX_LOG_KIB = 16 << 10;

    private final QuorumPeer peer;
    private final FailStopStorage storage;
    private final VerifiedDatabase database;
    private final DatabaseScrubber scrubber;
    private final Object epochLock = new Object();
    private volatile @Nullable String divergence;

    EmbeddedPeer(Ensemble ensemble, int index, Path directory, Settings settings) throws IOException {
        boolean isSecured = SecuritySettings.isSecured(settings);
        if (isSecured) {
            ZooKeeperTls.setServerProperties(settings);
        }
        File files = directory.toFile();
        peer =
                new QuorumPeer(
                        ensemble.getQuorumServers(),
                        files,
                        files,
                        FAST_LEADER_ELECTION,
                        index + 1L,
                        TICK_MILLIS,
                        INIT_LIMIT_TICKS,
                        SYNC_LIMIT_TICKS,
                        SYNC_LIMIT_TICKS,
                        null) {
                    // ZooKeeper renames each epoch file into its directory, which it does not fsync.
                    @Override
                    public void setAcceptedEpoch(long epoch) throws IOException {
                        synchronized (epochLock) {
                            super.setAcceptedEpoch(epoch);
                        }
                        PeerDisk.forceFile(getTxnFactory().getSnapDir().toPath());
                    }

                    @Override
                    public void setCurrentEpoch(long epoch) throws IOException {
                        synchronized (epochLock) {
                            super.setCurrentEpoch(epoch);
                        }
                        PeerDisk.forceFile(getTxnFactory().getSnapDir().toPath());
                    }
                };
        if (isSecured) {
            // The default factory has no TLS, and ZooKeeper selects another only by a system property.
            System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
            ServerCnxnFactory clientPort = ServerCnxnFactory.createFactory();
            clientPort.configure(ensemble.getClientAddress(index), 0, -1, true);
            peer.setSecureCnxnFactory(clientPort);
            peer.setSslQuorum(true);
        } else {
            peer.setCnxnFactory(ServerCnxnFactory.createFactory(ensemble.getClientAddress(index), 0));
        }
        storage = new FailStopStorage(files);
        storage.removeOldFiles();
        scrubber = new DatabaseScrubber(new PeerDisk(directory), storage);
        peer.setTxnFactory(storage);
        database = new VerifiedDatabase(storage, Ticker.systemTicker(), this::stopAfterDivergence);
        peer.setZKDatabase(database);
        ServiceUtils.setSystemExitProcedure(this::handleFatalError);
        peer.setMaxSessionTimeout(MAX_SESSION_MILLIS);
        // Only an embedded peer has this on by default. Its reachability check races with a closing connection and ends
        // the thread that sends votes. See journal/flaky-tests.md.
        peer.setMultiAddressEnabled(false);
        peer.initialize();
        peer.start();
    }

    /** Sets what ZooKeeper takes only as system properties. It reads some of them when its classes load. */
    static void setSystemProperties() {
        // Without autocreate, an empty server does not vote.
        Map.of(
                        "zookeeper.db.autocreate", "false",
                        "zookeeper.admin.enableServer", "false",
                        "zookeeper.fastleader.maxNotificationInterval", "1000",
                        "zookeeper.preAllocSize", "4096",
                        "zookeeper.snapSizeLimitInKb", Integer.toString(MAX_LOG_KIB),
                        "zookeeper.nio.numSelectorThreads", "1",
                        "zookeeper.nio.numWorkerThreads", "4",
                        "zookeeper.commitProcessor.numWorkerThreads", "2")
                .forEach(System::setProperty);
        // The cache would hold a second copy of 400 values of any size.
        System.setProperty("zookeeper.maxResponseCacheSize", "0");
        // A leader that once caught up by snapshot has a gap in its log files, and would pass it on to a lagging
        // follower unnoticed. This makes it send a snapshot instead. See journal/fault-testing.md.
        System.setProperty("zookeeper.snapshotSizeFactor", "-1");
        // The transaction that ends a session lists its ephemeral nodes, of which a stored session may have any number.
        // A server writes it at any size, but reads at most this much above the limit of a request (ZOOKEEPER-4306).
        System.setProperty("zookeeper.jute.maxbuffer.extrasize", Integer.toString(32 << 20));
    }

    /** Lets the next start create an empty database that votes. ZooKeeper deletes the marker. */
    static void markForInitialization(Path directory) throws IOException {
        Files.write(directory.resolve("initialize"), new byte[0]);
    }

    @Nullable
    IOException getWriteFailure() {
        return storage.getFailure();
    }

    /** Returns how this peer's state was found to differ from a leader's, or null. */
    @Nullable
    String getDivergence() {
        return divergence;
    }

    /** From here on the peer acknowledges no transaction, and applies none, so its server shuts down. */
    private void stopAfterDivergence(String description) {
        divergence = description;
        throw new UncheckedIOException(storage.recordFailure(new IOException(description)));
    }

    /** Returns the last transaction that this peer has applied, or -1 if there is none. */
    long getAppliedZxid() {
        long zxid = database.getDataTreeLastProcessedZxid();
        return zxid == 0 ? -1 : zxid;
    }

    long getEnsembleId() {
        return PeerStatus.getEnsembleId(database.getDataTree());
    }

    /** ZooKeeper exits when it cannot write a snapshot. Only that thread has to end, since the peer will be replaced. */
    private void handleFatalError(int exitStatus) {
        IOException failure = storage.getFailure();
        if (failure != null) {
            throw new UncheckedIOException(failure);
        }
        System.exit(exitStatus);
    }

    long getEpoch() throws IOException {
        return peer.getCurrentEpoch();
    }

    /** Starts an election if this peer follows the server at {@code serverIndex}. */
    void leaveIfLeader(int serverIndex) {
        Follower follower;
        synchronized (peer) {
            follower = peer.getCurrentVote().getId() == serverIndex + 1L ? peer.follower : null;
        }
        if (follower != null && follower.getSocket() != null) {
            LOG.warn("Leaving ZooKeeper's leader, server {}, because it answers no heartbeat", serverIndex + 1);
            IOUtils.closeStream(follower.getSocket());
        }
    }

    boolean isServing() {
        ZooKeeperServer server = peer.getActiveServer();
        return divergence == null
                && server != null
                && server.isRunning()
                && peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
    }

    boolean hasDamagedFiles() {
        return scrubber.isDamaged();
    }

    /** Verifies the files of a serving peer, and repairs them from memory. It must not run concurrently with {@link #close}. */
    void scrubFilesIfDue(DatabaseScrubber.TransactionWriter writer) throws InterruptedException {
        ZooKeeperServer server = peer.getActiveServer();
        if (server != null && isServing() && scrubber.isDue()) {
            try {
                scrubber.scrubFiles(server, writer);
                repairEpochFiles();
            } catch (IOException | ExecutionException e) {
                LOG.error("Cannot repair the files in {} yet", storage.getSnapDir(), e);
            }
        }
    }

    private void repairEpochFiles() throws IOException {
        synchronized (epochLock) {
            boolean isIntact = scrubber.hasEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME, peer.getAcceptedEpoch())
                    && scrubber.hasEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME, peer.getCurrentEpoch());
            if (!isIntact && !Thread.currentThread().isInterrupted()) {
                LOG.error("Rewriting the epoch files in {}, one of which is damaged", storage.getSnapDir());
                peer.setAcceptedEpoch(peer.getAcceptedEpoch());
                peer.setCurrentEpoch(peer.getCurrentEpoch());
            }
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        peer.shutdown();
        peer.join();
        try {
            storage.close();
        } catch (IOException e) {
            // Closing flushes the transactions that could not be written, none of which was acknowledged.
            if (storage.getFailure() == null) {
                throw e;
            }
        }
    }
}
