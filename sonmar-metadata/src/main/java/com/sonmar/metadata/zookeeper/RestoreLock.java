package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/**
 * Mutual exclusion between a restore, which replaces the cluster's constants, and the nodes that have built their state on
 * them. {@link Znodes#JOINED} has no child while {@link Znodes#RESTORE_LOCK} exists. Both end with their sessions.
 */
final class RestoreLock {
    private static final Duration EXPIRY_MARGIN = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private RestoreLock() {}

    /** Makes starting nodes wait for this session's restore, or throws SQLSTATE 55000 if a node has joined. */
    static void acquire(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        createParent(zooKeeper);
        waitForKilledNodes(zooKeeper);
        List<Op> operations = new ArrayList<>(List.of(
                Op.delete(Znodes.JOINED, Znodes.ANY_VERSION), Znodes.createPersistent(Znodes.JOINED, Znodes.NO_DATA)));
        operations.addAll(ZooKeeperSession.claimEphemeral(zooKeeper, Znodes.RESTORE_LOCK, Znodes.NO_DATA));
        try {
            zooKeeper.multi(operations);
        } catch (KeeperException.NotEmptyException e) {
            List<String> children = zooKeeper.getChildren(Znodes.JOINED, false);
            Member node =
                    ZooKeeperSession.readChildren(zooKeeper, Znodes.JOINED, children, Member.class).values().stream()
                            .findAny()
                            .orElseThrow(KeeperException.NoNodeException::new);
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot restore while %s node %s is running%s",
                    node.role().getLabel(),
                    node.name(),
                    node.role() == Role.LOG
                            ? " with a new log; stop it, and empty its data directory again"
                            : "; only metadata, log and object-store nodes may run");
        }
    }

    /** Returns the operation of a restore's last transaction, which fails if a node may have joined since {@link #acquire}. */
    static Op createRelease() {
        return Op.delete(Znodes.RESTORE_LOCK, Znodes.ANY_VERSION);
    }

    /**
     * Prevents a restore for the rest of this session, or returns false if one is running.
     *
     * @param rootVersion the data version of {@link Znodes#ROOT} at which {@code self} has read the constants
     */
    static boolean tryJoin(ZooKeeper zooKeeper, Member self, int rootVersion)
            throws KeeperException, InterruptedException {
        if (zooKeeper.exists(Znodes.RESTORE_LOCK, false) != null) {
            return false;
        }
        createParent(zooKeeper);
        List<Op> operations = new ArrayList<>(List.of(
                Op.check(Znodes.ROOT, rootVersion),
                Znodes.createEphemeral(Znodes.RESTORE_LOCK, Znodes.NO_DATA),
                createRelease()));
        operations.addAll(ZooKeeperSession.claimEphemeral(
                zooKeeper, Znodes.getPath(Znodes.JOINED, self.incarnation()), Znodes.encode(self)));
        zooKeeper.multi(operations);
        return true;
    }

    /** A node that the operator has just killed stays joined until its session expires. */
    private static void waitForKilledNodes(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        Duration timeout = Duration.ofMillis(zooKeeper.getSessionTimeout()).plus(EXPIRY_MARGIN);
        long startNanos = System.nanoTime();
        while (!zooKeeper.getChildren(Znodes.JOINED, false).isEmpty()
                && System.nanoTime() - startNanos < timeout.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static void createParent(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        if (zooKeeper.exists(Znodes.JOINED, false) == null) {
            zooKeeper.multi(List.of(Znodes.createPersistent(Znodes.JOINED, Znodes.NO_DATA)));
        }
    }
}
