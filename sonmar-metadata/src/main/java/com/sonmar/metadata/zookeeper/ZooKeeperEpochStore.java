package com.sonmar.metadata.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.metadata.EpochStore;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.VersionedBytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** One node per shard, whose data version is the register's version. */
final class ZooKeeperEpochStore implements EpochStore {
    private final Session session;

    ZooKeeperEpochStore(Session session) {
        this.session = session;
    }

    @Override
    public CompletableFuture<VersionedBytes> read(int shard) {
        return CompletableFuture.supplyAsync(
                () -> session.run("read the epoch of shard " + shard, zooKeeper -> {
                    Session.synchronize(zooKeeper);
                    return readValue(zooKeeper, shard, null);
                }),
                Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(int shard, int expectedVersion, byte[] data) {
        checkArgument(expectedVersion >= 0, "expectedVersion is negative: %s", expectedVersion);
        return CompletableFuture.supplyAsync(
                () -> session.runOnce("write the epoch of shard " + shard, zooKeeper -> {
                    try {
                        zooKeeper.setData(
                                Znodes.getPath(Znodes.EPOCHS, shard), Znodes.checkSize(data), expectedVersion);
                        return true;
                    } catch (KeeperException.BadVersionException e) {
                        return false;
                    }
                }),
                Thread::startVirtualThread);
    }

    @Override
    public Subscription watch(int shard, Consumer<VersionedBytes> listener) {
        AtomicInteger deliveredVersion = new AtomicInteger(-1);
        return session.startTask("epoch-watch", task -> {
            VersionedBytes value =
                    session.run("watch the epoch of shard " + shard, zooKeeper -> readValue(zooKeeper, shard, task));
            if (value.version() > deliveredVersion.get()) {
                listener.accept(value);
                deliveredVersion.set(value.version());
            }
        });
    }

    private static VersionedBytes readValue(ZooKeeper zooKeeper, int shard, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        byte[] data = zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, shard), watcher, stat);
        return new VersionedBytes(stat.getVersion(), data);
    }
}
