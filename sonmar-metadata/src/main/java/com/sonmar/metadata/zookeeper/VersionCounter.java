package com.sonmar.metadata.zookeeper;

import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The latest catalog version is the data version of the catalog node plus a base, which is that node's value or 0. The data
 * version has 32 bits, so the base makes up for it when it wraps around.
 */
final class VersionCounter {
    private long version;
    private int dataVersion;

    private VersionCounter(long version, int dataVersion) {
        this.version = version;
        this.dataVersion = dataVersion;
    }

    static long readLatestVersion(ZooKeeper zooKeeper, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        return readCounter(zooKeeper, watcher).version;
    }

    /** Throws {@code BadVersionException} unless the latest version is {@code expectedVersion}. */
    static VersionCounter readAtVersion(ZooKeeper zooKeeper, long expectedVersion)
            throws KeeperException, InterruptedException {
        VersionCounter counter = readCounter(zooKeeper, null);
        if (counter.version != expectedVersion) {
            throw new KeeperException.BadVersionException(Znodes.CATALOG);
        }
        return counter;
    }

    /** Returns the operation that fails once another version exists. */
    Op checkVersion() {
        return Op.check(Znodes.CATALOG, dataVersion);
    }

    /** Returns the compare-and-set that stores each of {@code encodedChanges} as the next version. */
    List<Op> createVersions(List<byte[]> encodedChanges) {
        List<Op> operations = new ArrayList<>();
        for (byte[] change : encodedChanges) {
            operations.addAll(incrementVersion());
            operations.add(Znodes.createPersistent(Znodes.getPath(Znodes.CATALOG, version), change));
        }
        return operations;
    }

    /** Returns the compare-and-set that advances the stored version by one. */
    List<Op> incrementVersion() {
        version++;
        List<Op> operations = new ArrayList<>();
        // No compare-and-set could check the data version that means "any", so it is skipped.
        do {
            int expectedDataVersion = dataVersion++;
            operations.add(Op.setData(Znodes.CATALOG, Znodes.encode(version - dataVersion), expectedDataVersion));
        } while (dataVersion == Znodes.ANY_VERSION);
        return operations;
    }

    private static VersionCounter readCounter(ZooKeeper zooKeeper, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        byte[] data = zooKeeper.getData(Znodes.CATALOG, watcher, stat);
        long base = data.length == 0 ? 0 : Znodes.decode(data, Long.class);
        return new VersionCounter(base + stat.getVersion(), stat.getVersion());
    }
}
