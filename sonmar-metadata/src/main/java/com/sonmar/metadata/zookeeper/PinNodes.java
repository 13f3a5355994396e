package com.sonmar.metadata.zookeeper;

import java.time.InstantSource;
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
        byte[] endMillis = Znodes.encode(clock.millis());
        String path = Znodes.getPath(Znodes.ENDED_PINS, catalogVersion);
        return zooKeeper.exists(path, false) == null
                ? Znodes.createPersistent(path, endMillis)
                : Op.setData(path, endMillis, Znodes.ANY_VERSION);
    }
}
