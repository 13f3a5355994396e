package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSessionException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a process to one log. After {@link #joinCluster} no restore commits during one of its sessions, and a new session is
 * unusable if the log ID has changed, since a restore may have reused the positions in the process's state.
 */
final class ClusterBinding {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ZooKeeperSession session;
    private final Member self;
    private final CompletableFuture<SonmarException> mismatch = new CompletableFuture<>();
    private volatile ClusterInfo clusterInfo;
    private volatile boolean hasJoined;

    ClusterBinding(ZooKeeperSession session, Member self, ClusterInfo clusterInfo) {
        this.session = session;
        this.self = self;
        this.clusterInfo = clusterInfo;
    }

    ClusterInfo getClusterInfo() {
        return clusterInfo;
    }

    CompletableFuture<SonmarException> getMismatch() {
        return mismatch.copy();
    }

    /** Waits for a running restore without a timeout, and adopts the constants. */
    void joinCluster() {
        for (boolean isFirstAttempt = true; !session.run("join the cluster", this::tryJoin); isFirstAttempt = false) {
            if (isFirstAttempt) {
                LOG.warn("{} is waiting for the end of a restore", self.name());
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    /** Runs before the first operation of a new session. */
    void checkSession(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        boolean hasLog = hasLog(zooKeeper);
        Stat root = new Stat();
        ClusterInfo stored = readClusterInfo(zooKeeper, root);
        if (!stored.logId().equals(clusterInfo.logId())) {
            // This session's server may lag behind a restore that the process has adopted.
            ZooKeeperSession.synchronize(zooKeeper);
            stored = readClusterInfo(zooKeeper, root);
        }
        checkLogId(stored);
        if (hasJoined && !hasLog && !RestoreLock.tryJoin(zooKeeper, self, root.getVersion())) {
            throw new MetadataSessionException("a restore is replacing the metadata of " + self.name(), null);
        }
    }

    static ClusterInfo readClusterInfo(ZooKeeper zooKeeper, Stat stat) throws KeeperException, InterruptedException {
        return Znodes.decode(zooKeeper.getData(Znodes.ROOT, false, stat), ClusterInfo.class);
    }

    private boolean tryJoin(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        boolean hasLog = hasLog(zooKeeper);
        Stat root = new Stat();
        ClusterInfo stored = readClusterInfo(zooKeeper, root);
        if (!hasLog && !RestoreLock.tryJoin(zooKeeper, self, root.getVersion())) {
            return false;
        }
        clusterInfo = stored;
        hasJoined = true;
        // A session that began meanwhile may have passed its check without joining.
        if (!session.isCurrent(zooKeeper.getSessionId())) {
            throw new KeeperException.SessionExpiredException();
        }
        return true;
    }

    private void checkLogId(ClusterInfo stored) {
        if (!stored.logId().equals(clusterInfo.logId())) {
            SonmarException error = new MetadataSessionException(
                    "the metadata was replaced: its log ID is %s, expected %s; restart %s"
                            .formatted(stored.logId(), clusterInfo.logId(), self.name()),
                    null);
            mismatch.complete(error);
            throw error;
        }
    }

    /** Returns whether shard 0 has a record. Constants that are read afterwards are then final, as no restore can begin. */
    private static boolean hasLog(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        return zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, 0), false, null).length > 0;
    }
}
