package com.sonmar.simulation.environment;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.zookeeper.AsyncCallback;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Testable;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import sun.reflect.ReflectionFactory;

/** The calls of ZooKeeper's client that the product and Curator make. Any other call fails with a null pointer. */
final class SimulatedZooKeeperClient extends ZooKeeper {
    private ZooKeeperSession session;

    private SimulatedZooKeeperClient() throws IOException {
        super(null, 0, null);
    }

    /** Skips the constructors, which open a socket. */
    static ZooKeeper create(ZooKeeperSession session) {
        try {
            SimulatedZooKeeperClient client = (SimulatedZooKeeperClient) ReflectionFactory.getReflectionFactory()
                    .newConstructorForSerialization(SimulatedZooKeeperClient.class, Object.class.getConstructor())
                    .newInstance();
            client.session = session;
            return client;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public long getSessionId() {
        return session.getId();
    }

    @Override
    public int getSessionTimeout() {
        return (int) session.getTimeout().toMillis();
    }

    @Override
    public States getState() {
        return session.getState();
    }

    @Override
    public void register(Watcher watcher) {
        session.setStateWatcher(watcher);
    }

    @Override
    public Testable getTestable() {
        return new Testable() {
            @Override
            public void injectSessionExpiration() {
                session.endSession(Watcher.Event.KeeperState.Expired);
            }

            @Override
            public void queueEvent(WatchedEvent event) {
                throw new UnsupportedOperationException();
            }
        };
    }

    @Override
    public byte[] getData(String path, Watcher watcher, Stat stat) throws KeeperException, InterruptedException {
        ZnodeTree.Znode node = call("read " + path, server -> server.readNode(path, watcher));
        if (stat != null) {
            node.copyTo(stat);
        }
        return node.data();
    }

    @Override
    public void getData(String path, Watcher watcher, AsyncCallback.DataCallback callback, Object context) {
        session.sendRequest("read " + path, server -> server.readNode(path, watcher))
                .whenCompleteAsync(
                        (node, failure) -> callback.processResult(
                                toCode(failure),
                                path,
                                context,
                                node == null ? null : node.data(),
                                node == null ? null : node.copyTo(new Stat())),
                        session.getEventThread());
    }

    @Override
    public Stat exists(String path, Watcher watcher) throws KeeperException, InterruptedException {
        checkArgument(watcher == null, "a watch on the existence of %s is not simulated", path);
        try {
            return call("read " + path, server -> server.readNode(path, null)).copyTo(new Stat());
        } catch (KeeperException.NoNodeException e) {
            return null;
        }
    }

    @Override
    public List<String> getChildren(String path, Watcher watcher) throws KeeperException, InterruptedException {
        return call("read " + path + "/", server -> server.readChildren(path, watcher));
    }

    @Override
    public String create(String path, byte[] data, List<ACL> acl, CreateMode mode)
            throws KeeperException, InterruptedException {
        write(List.of(Op.create(path, data, acl, mode)));
        return path;
    }

    @Override
    public Stat setData(String path, byte[] data, int version) throws KeeperException, InterruptedException {
        return write(List.of(Op.setData(path, data, version))).getNode(path).copyTo(new Stat());
    }

    @Override
    public void delete(String path, int version) throws KeeperException, InterruptedException {
        write(List.of(Op.delete(path, version)));
    }

    /** The product ignores the results, so none are returned. */
    @Override
    public List<OpResult> multi(Iterable<Op> operations) throws KeeperException, InterruptedException {
        write(ImmutableList.copyOf(operations));
        return List.of();
    }

    @Override
    public void sync(String path, AsyncCallback.VoidCallback callback, Object context) {
        session.sendRequest("sync", server -> {
                    server.catchUp();
                    return true;
                })
                .whenCompleteAsync(
                        (_, failure) -> callback.processResult(toCode(failure), path, context),
                        session.getEventThread());
    }

    @Override
    public void close() {
        session.sendRequest("close", server -> {
                    server.expire();
                    return true;
                })
                .exceptionally(_ -> false)
                .join();
        session.endSession(Watcher.Event.KeeperState.Closed);
    }

    @Override
    public String toString() {
        return "session " + session.getId();
    }

    private ZnodeTree write(List<Op> operations) throws KeeperException, InterruptedException {
        String paths = operations.stream().map(Op::getPath).collect(Collectors.joining(" "));
        return call("write " + paths, server -> server.applyTransaction(operations));
    }

    private <T> T call(String description, ZooKeeperSession.Operation<T> operation)
            throws KeeperException, InterruptedException {
        try {
            return session.sendRequest(description, operation).get();
        } catch (ExecutionException e) {
            throw (KeeperException) e.getCause();
        }
    }

    private static int toCode(@Nullable Throwable failure) {
        return (failure == null ? KeeperException.Code.OK : ((KeeperException) failure).code()).intValue();
    }
}
