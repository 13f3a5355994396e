package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Serves the epoch registers on a metadata node's RPC port, through a connection to the node's own ZooKeeper server. After an
 * election it opens a new one at once, whereas ZooKeeper's client would sleep for up to two seconds.
 */
final class EpochService implements AutoCloseable {
    static final RpcMethod<Read, VersionedBytes> READ =
            new RpcMethod<>("metadata.readEpoch", Read.class, VersionedBytes.class);
    static final RpcMethod<Write, Boolean> WRITE = new RpcMethod<>("metadata.writeEpoch", Write.class, Boolean.class);

    /** How long a request waits for a quorum. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofMillis(10);

    private final String connectString;
    private final Settings settings;
    private final BooleanSupplier isServing;
    private final EpochNodes nodes = new EpochNodes(this::runOperation);
    private @Nullable Connection connection;

    record Read(String logId, int shard) {}

    record Write(String logId, int shard, int expectedVersion, byte[] data) {}

    EpochService(String connectString, Settings settings, BooleanSupplier isServing, RpcServer rpcServer) {
        this.connectString = connectString;
        this.settings = settings;
        this.isServing = isServing;
        rpcServer.register(READ, read -> nodes.read(read.logId(), read.shard()));
        rpcServer.register(
                WRITE,
                write -> nodes.compareAndSet(write.logId(), write.shard(), write.expectedVersion(), write.data()));
    }

    @Override
    public synchronized void close() {
        if (connection != null) {
            connection.discard();
        }
    }

    private <T> T runOperation(String description, ZooKeeperSession.Operation<T> operation) {
        long startNanos = System.nanoTime();
        String obstacle = "it is not part of a quorum";
        while (System.nanoTime() - startNanos < REQUEST_TIMEOUT.toNanos()) {
            try {
                if (isServing.getAsBoolean()) {
                    return operation.apply(getClient());
                }
            } catch (KeeperException | IOException e) {
                obstacle = e.toString();
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            Futures.sleep(RETRY_DELAY);
        }
        throw SqlState.SYSTEM_ERROR.toException(
                "metadata server %s cannot %s: %s", connectString, description, obstacle);
    }

    private synchronized ZooKeeper getClient() throws IOException {
        if (connection == null) {
            connection = new Connection();
        }
        return connection.client;
    }

    /** A session that ends with its first connection. */
    private final class Connection implements Watcher {
        private final ZooKeeper client;

        Connection() throws IOException {
            client = new ZooKeeper(
                    connectString,
                    Math.toIntExact(
                            settings.get(MetadataSettings.SESSION_TIMEOUT).toMillis()),
                    this,
                    ZooKeeperTls.createClientConfig(settings));
        }

        @Override
        public void process(WatchedEvent event) {
            if (event.getState() != Event.KeeperState.SyncConnected) {
                discard();
            }
        }

        void discard() {
            synchronized (EpochService.this) {
                if (connection == this) {
                    connection = null;
                    Thread.startVirtualThread(this::closeClient);
                }
            }
        }

        private void closeClient() {
            try {
                client.close();
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
        }
    }
}
