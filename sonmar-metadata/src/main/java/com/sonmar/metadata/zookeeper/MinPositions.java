package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Streams;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** The value of {@link Znodes#MIN_POSITIONS}: an end that each shard is known to have committed. */
record MinPositions(List<Long> positions) {
    /** Returns the stored positions, or {@code startPositions} if there are none yet. */
    static List<Long> readPositions(ZooKeeper zooKeeper, List<Long> startPositions)
            throws KeeperException, InterruptedException {
        ZooKeeperSession.synchronize(zooKeeper);
        return zooKeeper.exists(Znodes.MIN_POSITIONS, false) == null
                ? startPositions
                : readStoredPositions(zooKeeper, new Stat());
    }

    static void raisePositions(ZooKeeper zooKeeper, List<Long> committedEnds)
            throws KeeperException, InterruptedException {
        if (zooKeeper.exists(Znodes.MIN_POSITIONS, false) == null) {
            zooKeeper.multi(List.of(
                    Znodes.createPersistent(Znodes.MIN_POSITIONS, Znodes.encode(new MinPositions(committedEnds)))));
            return;
        }
        Stat stat = new Stat();
        List<Long> stored = readStoredPositions(zooKeeper, stat);
        List<Long> raised =
                Streams.zip(stored.stream(), committedEnds.stream(), Long::max).toList();
        if (!raised.equals(stored)) {
            zooKeeper.setData(Znodes.MIN_POSITIONS, Znodes.encode(new MinPositions(raised)), stat.getVersion());
        }
    }

    private static List<Long> readStoredPositions(ZooKeeper zooKeeper, Stat stat)
            throws KeeperException, InterruptedException {
        return Znodes.decode(zooKeeper.getData(Znodes.MIN_POSITIONS, false, stat), MinPositions.class)
                .positions();
    }
}
