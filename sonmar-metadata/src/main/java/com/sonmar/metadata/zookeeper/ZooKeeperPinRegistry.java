package com.sonmar.metadata.zookeeper;

import com.google.common.collect.TreeMultiset;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.PinRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Counts references locally and keeps this process's stored pin at the oldest of them. The pin moves down before {@link
 * #acquire} returns, and moves up in the background.
 */
final class ZooKeeperPinRegistry implements PinRegistry {
    private static final long NO_PIN = Long.MAX_VALUE;

    private final ZooKeeperSession session;
    private final String owner;
    private final InstantSource clock;
    private final HorizonAdvancer advancer;
    private final ReentrantLock storeLock = new ReentrantLock();
    private final BackgroundTask storeTask;

    // Guarded by this.
    private final TreeMultiset<Long> references = TreeMultiset.create();

    /** No higher than any version that is acquired without a remote call, and no lower than the stored pin. */
    private long coveredVersion = NO_PIN;

    /** The session that last claimed the lease. */
    private long leaseSessionId;

    /** The newest version that is known to precede the loss of that lease, and so any barrier that ends the stored pin. */
    private long newestCoveredVersion;

    /** The last confirmed write, or null while one is unconfirmed. Guarded by {@link #storeLock}. */
    private @Nullable ConfirmedPin confirmed = new ConfirmedPin(NO_PIN, 0);

    private record ConfirmedPin(long version, long sessionId) {}

    ZooKeeperPinRegistry(ZooKeeperSession session, Member self, InstantSource clock, Duration retention) {
        this.clock = clock;
        this.session = session;
        this.owner = self.name() + "@" + self.incarnation();
        this.advancer = new HorizonAdvancer(session, clock, retention);
        this.storeTask = session.startTask("pin", _ -> storePin());
    }

    @Override
    public Pin acquire(long version) {
        Pin pin = new Reference(version);
        synchronized (this) {
            references.add(version);
            if (isCovered(version) && version <= newestCoveredVersion) {
                return pin;
            }
        }
        try {
            // A session reads no version that was created after its end.
            if (!isCovered(version) || !session.isCurrent(getLeaseSessionId())) {
                storePin();
            }
            synchronized (this) {
                if (!isCovered(version)) {
                    throw Horizon.createExpiredError(version);
                }
                newestCoveredVersion = Math.max(newestCoveredVersion, version);
            }
            return pin;
        } catch (RuntimeException e) {
            pin.close();
            storeTask.signal();
            throw e;
        }
    }

    @Override
    public Pin acquireUnconfirmed(long version) {
        synchronized (this) {
            references.add(version);
        }
        storeTask.signal();
        return new Reference(version);
    }

    @Override
    public boolean isConnected() {
        return session.getZooKeeper().getState().isConnected();
    }

    @Override
    public long advanceHorizon() {
        storePin();
        return advancer.advanceHorizon();
    }

    @Override
    public void endAbandonedPins(Runnable writeBarrier) {
        session.runUpdate("end abandoned pins", zooKeeper -> PinNodes.endAbandonedPins(zooKeeper, writeBarrier, clock));
    }

    @Override
    public List<Holder> readHolders() {
        return session.run("list the pins", zooKeeper -> {
            ZooKeeperSession.synchronize(zooKeeper);
            return ZooKeeperSession.readChildren(
                            zooKeeper, Znodes.PINS, zooKeeper.getChildren(Znodes.PINS, false), Long.class)
                    .entrySet()
                    .stream()
                    .map(pin ->
                            new Holder(pin.getKey().substring(0, pin.getKey().lastIndexOf('@')), pin.getValue()))
                    .toList();
        });
    }

    private synchronized long getLeaseSessionId() {
        return leaseSessionId;
    }

    private synchronized boolean isCovered(long version) {
        return coveredVersion != NO_PIN && version >= coveredVersion;
    }

    /** Returns the oldest referenced version from {@code horizon} on, and stops covering the versions before it. */
    private synchronized long chooseVersion(long horizon) {
        long version = Objects.requireNonNullElse(references.elementSet().ceiling(horizon), NO_PIN);
        coveredVersion = Math.max(coveredVersion, version);
        return version;
    }

    private void storePin() {
        session.runUpdate("pin a catalog version", zooKeeper -> {
            storeLock.lockInterruptibly();
            try {
                if (!isConfirmed(zooKeeper, chooseVersion(Long.MIN_VALUE))) {
                    writePin(zooKeeper);
                }
            } finally {
                storeLock.unlock();
            }
        });
    }

    private boolean isConfirmed(ZooKeeper zooKeeper, long version) {
        return confirmed != null
                && confirmed.version() == version
                && (version == NO_PIN || (confirmed.sessionId() == zooKeeper.getSessionId() && isCovered(version)));
    }

    private void writePin(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        Stat horizonStat = new Stat();
        Horizon horizon = Horizon.read(zooKeeper, null, horizonStat);
        long version = chooseVersion(horizon.version());
        String path = Znodes.getPath(Znodes.PINS, owner);
        PinNodes.StoredPin stored = PinNodes.readPin(zooKeeper, owner).orElse(null);

        List<Op> operations = new ArrayList<>();
        operations.add(
                version < horizon.candidate()
                        ? Op.setData(
                                Znodes.HORIZON,
                                Znodes.encode(new Horizon(horizon.version(), version)),
                                horizonStat.getVersion())
                        : Op.check(Znodes.HORIZON, horizonStat.getVersion()));
        operations.addAll(
                ZooKeeperSession.claimEphemeral(zooKeeper, Znodes.getPath(Znodes.PIN_LEASES, owner), Znodes.NO_DATA));
        if (stored != null) {
            operations.add(
                    version == NO_PIN
                            ? Op.delete(path, stored.znodeVersion())
                            : Op.setData(path, Znodes.encode(version), stored.znodeVersion()));
            if (stored.catalogVersion() < version) {
                operations.add(PinNodes.recordEnd(zooKeeper, stored.catalogVersion(), clock));
            }
        } else if (version != NO_PIN) {
            operations.add(Znodes.createPersistent(path, Znodes.encode(version)));
        }
        confirmed = null;
        zooKeeper.multi(operations);
        confirmed = new ConfirmedPin(version, zooKeeper.getSessionId());
        synchronized (this) {
            coveredVersion = version;
            leaseSessionId = zooKeeper.getSessionId();
        }
    }

    private final class Reference implements Pin {
        private final long version;
        private boolean closed;

        Reference(long version) {
            this.version = version;
        }

        @Override
        public long getVersion() {
            return version;
        }

        @Override
        public void close() {
            synchronized (ZooKeeperPinRegistry.this) {
                if (closed) {
                    return;
                }
                closed = true;
                references.remove(version);
                if (version <= coveredVersion && !references.contains(version)) {
                    storeTask.signal();
                }
            }
        }
    }
}
