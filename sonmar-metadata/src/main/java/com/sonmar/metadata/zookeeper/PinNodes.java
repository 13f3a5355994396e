package com.sonmar.metadata.zookeeper;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The stored pins. A pin is a persistent node beside an ephemeral lease, so that a dead process's version is still
 * known. When a pin moves up or is removed, an ended-pin node records when it ended, by the {@link ClusterClock}.
 */
final class PinNodes {
    /** Keeps a transaction far below ZooKeeper's packet limit. The next call ends the remaining pins. */
    private static final int MAX_OPERATION_COUNT = 1500;

    private PinNodes() {}

    record StoredPin(long catalogVersion, int znodeVersion) {}

    static Optional<StoredPin> readPin(ZooKeeper zooKeeper, String owner) throws KeeperException, InterruptedException {
        try {
            Stat stat = new Stat();
            byte[] data = zooKeeper.getData(Znodes.getPath(Znodes.PINS, owner), false, stat);
            return Optional.of(new StoredPin(Znodes.decode(data, Long.class), stat.getVersion()));
        } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
        }
    }

    /** Returns the operation that records the end of a pin on {@code catalogVersion}. */
    static Op recordEnd(ZooKeeper zooKeeper, long catalogVersion, InstantSource clock)
            throws KeeperException, InterruptedException {
        long endMillis = clock.millis();
        String path = Znodes.getPath(Znodes.ENDED_PINS, catalogVersion);
        try {
            // A delayed write must not replace a later end.
            Stat stat = new Stat();
            long storedMillis = Znodes.decode(zooKeeper.getData(path, false, stat), Long.class);
            return Op.setData(path, Znodes.encode(Math.max(storedMillis, endMillis)), stat.getVersion());
        } catch (KeeperException.NoNodeException e) {
            return Znodes.createPersistent(path, Znodes.encode(endMillis));
        }
    }

    /** See {@link PinRegistry#endAbandonedPins}. It fails with a conflict if a pin has changed since before the barrier. */
    static void endAbandonedPins(ZooKeeper zooKeeper, Runnable writeBarrier, InstantSource clock)
            throws KeeperException, InterruptedException {
        ZooKeeperSession.synchronize(zooKeeper);
        // The parent's version counts these calls, because a pin that is ended and stored again restarts its own
        // version.
        Stat parentStat = new Stat();
        zooKeeper.getData(Znodes.PINS, false, parentStat);
        List<Op> operations = new ArrayList<>();
        long oldestVersion = Long.MAX_VALUE;
        for (String owner : zooKeeper.getChildren(Znodes.PINS, false)) {
            if (operations.size() >= MAX_OPERATION_COUNT) {
                break;
            }
            String leasePath = Znodes.getPath(Znodes.PIN_LEASES, owner);
            StoredPin pin = zooKeeper.exists(leasePath, false) == null
                    ? readPin(zooKeeper, owner).orElse(null)
                    : null;
            if (pin != null) {
                oldestVersion = Math.min(oldestVersion, pin.catalogVersion());
                // Creating and deleting the lease asserts that its owner has not restored it.
                operations.add(Znodes.createEphemeral(leasePath, Znodes.NO_DATA));
                operations.add(Op.delete(leasePath, Znodes.ANY_VERSION));
                operations.add(Op.delete(Znodes.getPath(Znodes.PINS, owner), pin.znodeVersion()));
            }
        }
        if (!operations.isEmpty()) {
            writeBarrier.run();
            operations.add(Op.setData(Znodes.PINS, Znodes.NO_DATA, parentStat.getVersion()));
            operations.add(recordEnd(zooKeeper, oldestVersion, clock));
            zooKeeper.multi(operations);
        }
    }
}
