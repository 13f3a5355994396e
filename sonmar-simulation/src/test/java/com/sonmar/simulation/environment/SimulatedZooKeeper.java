package com.sonmar.simulation.environment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper's servers, with their documented guarantees and no more: writes are linearizable, but a session reads from
 * a follower that may lag behind other sessions' writes.
 */
public final class SimulatedZooKeeper {
    public static final String HOST = SimulatedEpochStore.HOST;

    private final Scheduler scheduler;
    private final List<ServerSession> sessions = new ArrayList<>();
    private final Map<String, Long> expiryNanosByHost = new HashMap<>();
    private ZnodeTree tree = ZnodeTree.EMPTY;
    private Duration maxFollowerLag = Duration.ofMillis(5);
    private long lastSessionId;

    private record Watch(Watcher watcher, WatchedEvent event, Predicate<ZnodeTree> isTriggered) {}

    SimulatedZooKeeper(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void setMaxFollowerLag(Duration lag) {
        maxFollowerLag = lag;
    }

    public List<String> listChildren(String path) {
        return tree.listChildren(path);
    }

    /** Ends the sessions of {@code host} now, as a timeout would. */
    public void expireSessions(String host) {
        sessions.stream().filter(session -> session.host.equals(host)).toList().forEach(ServerSession::expire);
    }

    /** Returns when a session of {@code host} last ended. */
    public OptionalLong findLastExpiryNanos(String host) {
        return expiryNanosByHost.containsKey(host)
                ? OptionalLong.of(expiryNanosByHost.get(host))
                : OptionalLong.empty();
    }

    ServerSession createSession(String host, Duration timeout, BiConsumer<Watcher, WatchedEvent> eventSink) {
        ServerSession session = new ServerSession(host, timeout, eventSink);
        sessions.add(session);
        session.recordHeartbeat();
        session.expireIfSilent();
        return session;
    }

    private void commitTree(ZnodeTree newTree) {
        tree = newTree;
        sessions.forEach(ServerSession::scheduleCatchUp);
    }

    final class ServerSession {
        final long id = ++lastSessionId;
        private final String host;
        private final Duration timeout;
        private final BiConsumer<Watcher, WatchedEvent> eventSink;
        private final Map<List<Object>, Watch> watches = new LinkedHashMap<>();
        private ZnodeTree followerTree = tree;
        private boolean isCatchUpScheduled;
        private long deadlineNanos;
        private boolean isExpired;

        private ServerSession(String host, Duration timeout, BiConsumer<Watcher, WatchedEvent> eventSink) {
            this.host = host;
            this.timeout = timeout;
            this.eventSink = eventSink;
        }

        boolean isExpired() {
            return isExpired;
        }

        void recordHeartbeat() {
            deadlineNanos = scheduler.getNanos() + timeout.toNanos();
        }

        ZnodeTree.Znode readNode(String path, @Nullable Watcher watcher) throws KeeperException {
            ZnodeTree.Znode node = followerTree.getNode(path);
            addWatch(
                    watcher,
                    Watcher.Event.EventType.NodeDataChanged,
                    path,
                    later -> later.nodes().get(path) != node);
            return node;
        }

        List<String> readChildren(String path, @Nullable Watcher watcher) throws KeeperException {
            followerTree.getNode(path);
            List<String> children = followerTree.listChildren(path);
            addWatch(
                    watcher,
                    Watcher.Event.EventType.NodeChildrenChanged,
                    path,
                    later -> !later.listChildren(path).equals(children));
            return children;
        }

        /** Returns the new state. A failed transaction also brings the follower up to date. */
        ZnodeTree applyTransaction(List<Op> operations) throws KeeperException {
            try {
                commitTree(tree.applyTransaction(operations, id));
                return tree;
            } finally {
                catchUp();
            }
        }

        void catchUp() {
            if (followerTree == tree) {
                return;
            }
            followerTree = tree;
            watches.values().removeIf(watch -> {
                boolean isTriggered = watch.isTriggered().test(followerTree);
                if (isTriggered) {
                    eventSink.accept(watch.watcher(), watch.event());
                }
                return isTriggered;
            });
        }

        void expire() {
            if (!isExpired) {
                isExpired = true;
                sessions.remove(this);
                expiryNanosByHost.put(host, scheduler.getNanos());
                commitTree(tree.removeEphemeralNodes(id));
            }
        }

        private void addWatch(
                @Nullable Watcher watcher,
                Watcher.Event.EventType type,
                String path,
                Predicate<ZnodeTree> isTriggered) {
            if (watcher != null) {
                WatchedEvent event = new WatchedEvent(type, Watcher.Event.KeeperState.SyncConnected, path);
                watches.put(List.of(watcher, type, path), new Watch(watcher, event, isTriggered));
            }
        }

        private void scheduleCatchUp() {
            if (!isCatchUpScheduled) {
                isCatchUpScheduled = true;
                scheduler.schedule(scheduler.drawDelay(maxFollowerLag), () -> {
                    isCatchUpScheduled = false;
                    catchUp();
                });
            }
        }

        private void expireIfSilent() {
            if (scheduler.getNanos() >= deadlineNanos) {
                expire();
            } else if (!isExpired) {
                scheduler.schedule(Duration.ofNanos(deadlineNanos - scheduler.getNanos()), this::expireIfSilent);
            }
        }
    }
}
