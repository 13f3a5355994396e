package com.sonmar.metadata.zookeeper;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.Subscription;
import java.util.Collection;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** This process's copy of the catalog's history. From its first use on, watches keep it current. */
final class CatalogCache {
    private final ZooKeeperSession session;
    private final BackgroundTaskSet listeners;
    private final ReentrantLock refreshLock = new ReentrantLock();
    private final Lock commitLock = new ReentrantLock(true);
    private final AtomicBoolean watching = new AtomicBoolean();
    private volatile @Nullable CatalogHistory history;

    /** After a barrier, every running query of a gateway asks at once. */
    private final SharedRead<CatalogHistory> sharedRead = new SharedRead<>(() -> runRead(Scope.NEW_CHANGES));

    /** Which changes a refresh looks for. */
    enum Scope {
        /** New versions. Removed changes are noticed only when the horizon has moved. */
        NEW_CHANGES,
        ALL_CHANGES
    }

    CatalogCache(ZooKeeperSession session) {
        this.session = session;
        this.listeners = session.createListenerGroup();
    }

    Lock getCommitLock() {
        return commitLock;
    }

    CatalogHistory getHistory() {
        CatalogHistory current = history;
        return current != null ? current : readHistory(Scope.NEW_CHANGES);
    }

    CatalogHistory readHistory(Scope scope) {
        return scope == Scope.NEW_CHANGES ? Futures.getResult(sharedRead.joinNextRead()) : runRead(scope);
    }

    private CatalogHistory runRead(Scope scope) {
        return session.run("read the catalog", zooKeeper -> readHistory(zooKeeper, scope));
    }

    /** Refreshes the copy with a linearizable read. */
    CatalogHistory readHistory(ZooKeeper zooKeeper, Scope scope) throws KeeperException, InterruptedException {
        startWatching();
        ZooKeeperSession.synchronize(zooKeeper);
        return refresh(zooKeeper, scope, null);
    }

    /** Adopts the result of this process's commit, unless the copy is already as new. */
    void adoptCommit(CatalogHistory committed) {
        refreshLock.lock();
        try {
            if (requireNonNull(history).getLatest().getVersion()
                    < committed.getLatest().getVersion()) {
                publish(committed);
            }
        } finally {
            refreshLock.unlock();
        }
    }

    Subscription addListener(Consumer<Catalog> listener) {
        AtomicLong deliveredVersion = new AtomicLong(-1);
        return listeners.startTask("catalog-listener", _ -> {
            Catalog catalog = getHistory().getLatest();
            if (catalog.getVersion() > deliveredVersion.get()) {
                listener.accept(catalog);
                deliveredVersion.set(catalog.getVersion());
            }
        });
    }

    private void startWatching() {
        if (watching.compareAndSet(false, true)) {
            session.startTask(
                    "catalog-watch",
                    task -> session.run("watch the catalog", zooKeeper -> refresh(zooKeeper, Scope.NEW_CHANGES, task)));
        }
    }

    private CatalogHistory refresh(ZooKeeper zooKeeper, Scope scope, @Nullable Watcher watcher)
            throws KeeperException, InterruptedException {
        refreshLock.lockInterruptibly();
        try {
            CatalogHistory known = history;
            long latestVersion = VersionCounter.readLatestVersion(zooKeeper, watcher);
            long horizon = Horizon.read(zooKeeper, watcher, null).version();
            CatalogHistory refreshed;
            if (known != null && known.getHorizon() == horizon && scope == Scope.NEW_CHANGES) {
                long knownVersion = known.getLatest().getVersion();
                if (knownVersion >= latestVersion) {
                    return known;
                }
                refreshed = known.withChanges(readChanges(
                        zooKeeper,
                        LongStream.rangeClosed(knownVersion + 1, latestVersion)
                                .boxed()
                                .toList()));
            } else {
                NavigableMap<Long, CatalogChange> changes = new TreeMap<>();
                Set<Long> versions = zooKeeper.getChildren(Znodes.CATALOG, false).stream()
                        .map(Long::valueOf)
                        .collect(Collectors.toCollection(HashSet::new));
                // Read after the listing, it covers every removal that the listing reflects.
                horizon = Horizon.read(zooKeeper, null, null).version();
                // Likewise, the versions up to here include every cut that was saved before the horizon passed it.
                long lastListedVersion =
                        versions.stream().mapToLong(Long::longValue).max().orElse(latestVersion);
                LongStream.rangeClosed(lastListedVersion + 1, VersionCounter.readLatestVersion(zooKeeper, null))
                        .forEach(versions::add);
                if (known != null) {
                    changes.putAll(known.getChanges());
                    changes.keySet().retainAll(versions);
                    versions.removeAll(changes.keySet());
                }
                changes.putAll(readChanges(zooKeeper, versions));
                refreshed = new CatalogHistory(changes, horizon);
            }
            publish(refreshed);
            return refreshed;
        } finally {
            refreshLock.unlock();
        }
    }

    private static NavigableMap<Long, CatalogChange> readChanges(ZooKeeper zooKeeper, Collection<Long> versions)
            throws KeeperException, InterruptedException {
        return new TreeMap<>(ZooKeeperSession.readChildren(zooKeeper, Znodes.CATALOG, versions, CatalogChange::decode));
    }

    private void publish(CatalogHistory newHistory) {
        history = newHistory;
        listeners.signalAll();
    }
}
