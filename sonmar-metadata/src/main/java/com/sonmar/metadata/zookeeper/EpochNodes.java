package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.VersionedBytes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** One node per shard, whose data version is the version of its register in the {@link EpochStore}. */
final class EpochNodes {
    private final Runner runner;
    private final SharedRead<Boolean> synchronization;

    /** Runs an operation, and again after a lost connection. */
    interface Runner {
        <T> T run(String description, ZooKeeperSession.Operation<T> operation);
    }

    EpochNodes(Runner runner) {
        this.runner = runner;
        synchronization = new SharedRead<>(() -> runner.run("read the shards' epochs", zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            return true;
        }));
    }

    static VersionedBytes readValue(ZooKeeper zooKeeper, int shard, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        byte[] data = zooKeeper.getData(Znodes.getPath(Znodes.EPOCHS, shard), watcher, stat);
        return new VersionedBytes(stat.getVersion(), data);
    }

    CompletableFuture<VersionedBytes> read(String logId, int shard) {
        return synchronization
                .joinNextRead()
                .thenApplyAsync(
                        _ -> runner.run("read the epoch of shard " + shard, zooKeeper -> {
                            VersionedBytes value = readValue(zooKeeper, shard, null);
                            checkLogId(zooKeeper, logId);
                            return value;
                        }),
                        Thread::startVirtualThread);
    }

    /** The result is also true if another copy of this request has written {@code data}. */
    CompletableFuture<Boolean> compareAndSet(String logId, int shard, int expectedVersion, byte[] data) {
        return CompletableFuture.supplyAsync(
                () -> runner.run("write the epoch of shard " + shard, zooKeeper -> {
                    try {
                        zooKeeper.multi(List.of(
                                checkLogId(zooKeeper, logId),
                                Op.setData(
                                        Znodes.getPath(Znodes.EPOCHS, shard),
                                        Znodes.checkSize(data),
                                        expectedVersion)));
                        return true;
                    } catch (KeeperException.BadVersionException e) {
                        VersionedBytes stored = readValue(zooKeeper, shard, null);
                        return stored.version() == expectedVersion + 1 && Arrays.equals(stored.data(), data);
                    }
                }),
                Thread::startVirtualThread);
    }

    /** Throws unless the metadata is that of {@code logId}, and returns the operation that fails if a restore replaces it. */
    private static Op checkLogId(ZooKeeper zooKeeper, String logId) throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        String storedId = ClusterBinding.readClusterInfo(zooKeeper, stat).logId();
        if (!storedId.equals(logId)) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "the shards' epochs belong to log %s, but the request is for log %s", storedId, logId);
        }
        return Op.check(Znodes.ROOT, stat.getVersion());
    }
}
