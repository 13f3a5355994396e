package com.sonmar.metadata.zookeeper;

import java.time.Duration;
import java.time.InstantSource;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Advances the horizon in two compare-and-sets: it publishes a candidate, rereads the pins, and moves the horizon up to
 * the candidate. A pin below the candidate lowers it in the same multi, which fails the second step; any other pin only
 * checks the node. So each conflict lowers the candidate, and pins cannot starve the advance.
 */
final class HorizonAdvancer {
    private final ZooKeeperSession session;
    private final InstantSource clock;
    private final Duration retention;

    HorizonAdvancer(ZooKeeperSession session, InstantSource clock, Duration retention) {
        this.clock = clock;
        this.session = session;
        this.retention = retention;
    }

    long advanceHorizon() {
        return session.run("advance the horizon", zooKeeper -> {
            long target = findOldestNeededVersion(zooKeeper);
            while (true) {
                Stat stat = new Stat();
                Horizon horizon = Horizon.read(zooKeeper, null, stat);
                if (horizon.version() >= target) {
                    return horizon.version();
                }
                Horizon next = new Horizon(horizon.version(), target);
                if (horizon.candidate() > horizon.version()) {
                    target = Math.min(target, findOldestNeededVersion(zooKeeper));
                    long version = Math.clamp(target, horizon.version(), horizon.candidate());
                    next = new Horizon(version, version);
                }
                zooKeeper.setData(Znodes.HORIZON, Znodes.encode(next), stat.getVersion());
            }
        });
    }

    private long findOldestNeededVersion(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        ZooKeeperSession.synchronize(zooKeeper);
        // A pin that moves up is atomically recorded as ended, so reading in this order misses none.
        long oldest = Math.min(VersionCounter.readLatestVersion(zooKeeper, null), findOldestPin(zooKeeper));
        return Math.min(oldest, findOldestEndedPin(zooKeeper));
    }

    private long findOldestPin(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        long oldest = Long.MAX_VALUE;
        for (String owner : zooKeeper.getChildren(Znodes.PINS, false)) {
            oldest = Math.min(
                    oldest,
                    PinNodes.readPin(zooKeeper, owner)
                            .map(PinNodes.StoredPin::catalogVersion)
                            .orElse(oldest));
        }
        return oldest;
    }

    /** Also removes the records before it, whose retention has passed. */
    private long findOldestEndedPin(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        long[] versions = zooKeeper.getChildren(Znodes.ENDED_PINS, false).stream()
                .mapToLong(Long::parseLong)
                .sorted()
                .toArray();
        for (long version : versions) {
            String path = Znodes.getPath(Znodes.ENDED_PINS, version);
            Stat stat = new Stat();
            long endMillis = Znodes.decode(zooKeeper.getData(path, false, stat), Long.class);
            if (clock.millis() - endMillis < retention.toMillis()) {
                return version;
            }
            zooKeeper.delete(path, stat.getVersion());
        }
        return Long.MAX_VALUE;
    }
}
