package com.sonmar.metadata.zookeeper;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSessionException;
import com.sonmar.metadata.MetadataSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * A ZooKeeper session that Curator replaces when it expires. Curator's retries are off, because repeating a single
 * write after a lost reply reports a conflict with itself; {@link #run} repeats a whole read-modify-write instead.
 */
final class ZooKeeperSession implements AutoCloseable {
    private static final int READ_BATCH_BYTES = 1 << 20;

    /** The size that a batch of reads assumes for a value, until it has seen a larger one. */
    private static final int INITIAL_VALUE_BYTES = 16 << 10;

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
    /** The default of 1 MB fails the listing of about 100,000 catalog versions, without which none can be removed. */
    private static final int MAX_REPLY_BYTES = 256 << 20;

    private final CuratorFramework curator;
    private final Duration requestTimeout;
    private final BackgroundTaskSet connectionTasks = new BackgroundTaskSet();
    private final Queue<BackgroundTaskSet> listenerGroups = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;
    private volatile Update sessionCheck = _ -> {};
    private volatile @Nullable ZooKeeper checkedClient;

    @FunctionalInterface
    interface Operation<T extends @Nullable Object> {
        T apply(ZooKeeper zooKeeper) throws KeeperException, InterruptedException;
    }

    @FunctionalInterface
    interface Update {
        void apply(ZooKeeper zooKeeper) throws KeeperException, InterruptedException;
    }

    ZooKeeperSession(String connectString, Settings settings) {
        requestTimeout = settings.get(MetadataSettings.REQUEST_TIMEOUT);
        int sessionMillis =
                Math.toIntExact(settings.get(MetadataSettings.SESSION_TIMEOUT).toMillis());
        ZKClientConfig clientConfig = ZooKeeperTls.createClientConfig(settings);
        clientConfig.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_REPLY_BYTES));
        curator = CuratorFrameworkFactory.builder()
                .connectString(connectString)
                .sessionTimeoutMs(sessionMillis)
                .connectionTimeoutMs(sessionMillis)
                .retryPolicy(new RetryNTimes(0, 0))
                .ensembleTracker(false)
                .zkClientConfig(clientConfig)
                .defaultData(Znodes.NO_DATA)
                .build();
        curator.getConnectionStateListenable().addListener((_, state) -> {
            if (state.isConnected()) {
                connectionTasks.signalAll();
            }
        });
        curator.start();
    }

    /**
     * Makes later reads linearizable. It is a write because ZooKeeper's
     * own sync needs no quorum, so that a deposed leader could answer it.
     */
    static void synchronize(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        zooKeeper.setData(Znodes.SYNC, Znodes.NO_DATA, Znodes.ANY_VERSION);
    }

    /** Returns the operations that make this session the owner of an ephemeral node. */
    static List<Op> claimEphemeral(ZooKeeper zooKeeper, String path, byte[] data)
            throws KeeperException, InterruptedException {
        Stat stat = zooKeeper.exists(path, false);
        if (stat == null) {
            return List.of(Znodes.createEphemeral(path, data));
        }
        return stat.getEphemeralOwner() == zooKeeper.getSessionId()
                ? List.of()
                : List.of(Op.delete(path, Znodes.ANY_VERSION), Znodes.createEphemeral(path, data));
    }

    /** Reads children of {@code parent} in one pipeline, and throws {@code NoNodeException} if one is missing. */
    static <K, V> Map<K, V> readChildren(ZooKeeper zooKeeper, String parent, Collection<K> names, Class<V> type)
            throws KeeperException, InterruptedException {
        return readChildren(zooKeeper, parent, names, (byte[] data) -> Znodes.decode(data, type));
    }

    /** Reads in batches, because the server buffers each reply that the client has not yet received. */
    static <K, V> Map<K, V> readChildren(
            ZooKeeper zooKeeper, String parent, Collection<K> names, Function<byte[], V> decoder)
            throws KeeperException, InterruptedException {
        List<K> orderedNames = List.copyOf(names);
        Map<K, V> decoded = new HashMap<>();
        int maxValueBytes = INITIAL_VALUE_BYTES;
        for (int start = 0; start < orderedNames.size(); ) {
            int end = Math.min(orderedNames.size(), start + Math.max(1, READ_BATCH_BYTES / maxValueBytes));
            for (Map.Entry<K, byte[]> value : readValues(zooKeeper, parent, orderedNames.subList(start, end))
                    .entrySet()) {
                maxValueBytes = Math.max(maxValueBytes, value.getValue().length);
                decoded.put(value.getKey(), decoder.apply(value.getValue()));
            }
            start = end;
        }
        return decoded;
    }

    private static <K> Map<K, byte[]> readValues(ZooKeeper zooKeeper, String parent, List<K> names)
            throws KeeperException, InterruptedException {
        Map<K, byte[]> values = new ConcurrentHashMap<>();
        Queue<KeeperException> failures = new ConcurrentLinkedQueue<>();
        CountDownLatch replies = new CountDownLatch(names.size());
        for (K name : names) {
            zooKeeper.getData(
                    Znodes.getPath(parent, name),
                    false,
                    (code, path, _, data, _) -> {
                        if (code == KeeperException.Code.OK.intValue()) {
                            values.put(name, data);
                        } else {
                            failures.add(KeeperException.create(KeeperException.Code.get(code), path));
                        }
                        replies.countDown();
                    },
                    null);
        }
        replies.await();
        if (!failures.isEmpty()) {
            throw failures.remove();
        }
        return values;
    }

    /** Runs {@code operation}, and again after a conflict or a lost connection, until the request timeout. */
    <T extends @Nullable Object> T run(String description, Operation<T> operation) {
        long startNanos = System.nanoTime();
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                return operation.apply(getCheckedClient());
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            } catch (KeeperException e) {
                // The loser of a race to create a node may have been slow only to load its classes.
                boolean isFirstConflict = isFirstAttempt && e.code() == KeeperException.Code.NODEEXISTS;
                if (closed || (!isFirstConflict && System.nanoTime() - startNanos > requestTimeout.toNanos())) {
                    throw new MetadataSessionException(describeFailure(description, e), e);
                }
                switch (e.code()) {
                    case BADVERSION, NODEEXISTS, NONODE -> Thread.yield();
                    case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED, OPERATIONTIMEOUT, THROTTLEDOP ->
                        Futures.sleep(RECONNECT_DELAY);
                    default -> throw toFailure(description, e);
                }
            }
        }
    }

    void runUpdate(String description, Update update) {
        run(description, zooKeeper -> {
            update.apply(zooKeeper);
            return true;
        });
    }

    <T> T runOnce(String description, Operation<T> operation) {
        try {
            return operation.apply(getCheckedClient());
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } catch (KeeperException e) {
            throw toFailure(description, e);
        }
    }

    /** Runs {@code check} before the first operation of each later session. While it throws, so does every operation. */
    void setSessionCheck(Update check) {
        sessionCheck = check;
    }

    private ZooKeeper getCheckedClient() throws KeeperException, InterruptedException {
        ZooKeeper zooKeeper = getZooKeeper();
        if (!zooKeeper.equals(checkedClient)) {
            sessionCheck.apply(zooKeeper);
            checkedClient = zooKeeper;
        }
        return zooKeeper;
    }

    /** Starts a task that runs now and after every reconnection, when watches and ephemeral nodes may be gone. */
    BackgroundTask startTask(String name, Consumer<BackgroundTask> action) {
        return connectionTasks.startTask(name, action);
    }

    /** Returns a group that is closed with this session. */
    BackgroundTaskSet createListenerGroup() {
        BackgroundTaskSet group = new BackgroundTaskSet();
        listenerGroups.add(group);
        return group;
    }

    boolean isCurrent(long sessionId) {
        if (closed) {
            return false;
        }
        ZooKeeper zooKeeper = getZooKeeper();
        return zooKeeper.getSessionId() == sessionId && zooKeeper.getState().isAlive();
    }

    /** Waits, without a timeout, until a server of a quorum has accepted the session. */
    void waitUntilConnected() {
        try {
            curator.blockUntilConnected();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }

    ZooKeeper getZooKeeper() {
        try {
            return curator.getZookeeperClient().getZooKeeper();
        } catch (Exception e) {
            throw toFailure("connect", e);
        }
    }

    @Override
    public void close() {
        closed = true;
        connectionTasks.close();
        listenerGroups.forEach(BackgroundTaskSet::close);
        curator.close();
    }

    private static SonmarException toFailure(String description, Exception cause) {
        return new SonmarException(SqlState.SYSTEM_ERROR, describeFailure(description, cause), cause);
    }

    private static String describeFailure(String description, Exception cause) {
        return "cannot " + description + " because the metadata service is unavailable: " + cause.getMessage();
    }
}
