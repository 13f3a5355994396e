package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.MetadataSettings;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The value of the horizon node.
 *
 * @param version the oldest readable catalog version
 * @param candidate the highest version that the next advance may move to; at least {@code version}
 */
record Horizon(long version, long candidate) {
    static Horizon read(ZooKeeper zooKeeper, @Nullable Watcher watcher, @Nullable Stat stat)
            throws KeeperException, InterruptedException {
        return Znodes.decode(zooKeeper.getData(Znodes.HORIZON, watcher, stat), Horizon.class);
    }

    static SonmarException createExpiredError(long catalogVersion) {
        return SqlState.SNAPSHOT_TOO_OLD.toException(
                "catalog version %d has expired: it was last used more than %s ago",
                catalogVersion, MetadataSettings.CUT_RETENTION.key());
    }
}
