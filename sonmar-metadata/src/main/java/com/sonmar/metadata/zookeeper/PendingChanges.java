package com.sonmar.metadata.zookeeper;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.ChangeArbiter;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.PendingChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's one pending change. While it exists no version is created. Any process can end it, by asking the log which barrier
 * has its version; an aborted change leaves versions that change nothing, because that barrier needs a content version.
 */
final class PendingChanges {
    /** How long another writer of the catalog lets the owner of a pending change commit it. */
    private static final Duration ABORT_DELAY = Duration.ofMillis(200);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final CatalogCache cache;
    private final CatalogQuota quota;
    private volatile @Nullable ChangeArbiter arbiter;

    /** @param changes the encoded changes of the versions after {@code baseVersion} */
    record StoredChange(long commitId, long baseVersion, List<byte[]> changes) {
        long getEndVersion() {
            return baseVersion + changes.size();
        }
    }

    PendingChanges(CatalogCache cache, CatalogQuota quota) {
        this.cache = cache;
        this.quota = quota;
    }

    void setArbiter(ChangeArbiter newArbiter) {
        arbiter = newArbiter;
    }

    /** Returns operations that fail with {@code NodeExistsException} while a change is pending. */
    static List<Op> checkNoPendingChange() {
        return List.of(
                Znodes.createPersistent(Znodes.PENDING_CHANGE, Znodes.NO_DATA),
                Op.delete(Znodes.PENDING_CHANGE, Znodes.ANY_VERSION));
    }

    /** Stores a pending change. An attempt whose reply is lost is aborted by the next one, like any other writer's. */
    PendingChange proposeChange(
            ZooKeeper zooKeeper, Function<Catalog, List<CatalogEdit>> createEdits, List<Op> leaseChecks)
            throws KeeperException, InterruptedException {
        CatalogHistory history = cache.readHistory(zooKeeper, CatalogCache.Scope.NEW_CHANGES);
        Catalog latest = history.getLatest();
        VersionCounter counter = VersionCounter.readAtVersion(zooKeeper, latest.getVersion());
        long commitId = CatalogProposal.createCommitId();
        CatalogProposal proposal =
                CatalogProposal.create(zooKeeper, history, createEdits.apply(latest), commitId, true);
        StoredChange stored = new StoredChange(commitId, latest.getVersion(), proposal.encodeChanges());
        List<Op> operations = new ArrayList<>(
                List.of(counter.checkVersion(), Znodes.createPersistent(Znodes.PENDING_CHANGE, Znodes.encode(stored))));
        operations.addAll(proposal.checks());
        operations.addAll(leaseChecks);
        // A change that could not be finished would block the catalog for good.
        Znodes.checkTransactionSize(createFinishOperations(counter, stored.changes()));
        quota.checkRoom(zooKeeper, history, proposal.changes(), !leaseChecks.isEmpty());
        try {
            zooKeeper.multi(operations);
        } catch (KeeperException.NodeExistsException e) {
            awaitOrAbortChange(zooKeeper);
            throw e;
        } catch (KeeperException.NoNodeException e) {
            throw new CommitOutcome.RefusedException(CommitOutcome.Reason.LEASE_LOST);
        }
        return new PendingChange(
                commitId,
                latest.getContentVersion(),
                proposal.history()
                        .copyCommits(latest.getVersion(), stored.getEndVersion())
                        .getFirst());
    }

    /** Ends {@code change} unless another process has, and returns whether it committed. */
    boolean endChange(ZooKeeper zooKeeper, PendingChange change, boolean isKnownCommitted)
            throws KeeperException, InterruptedException {
        StoredChange stored = readChange(zooKeeper);
        if (stored != null && stored.commitId() == change.commitId()) {
            finishChange(zooKeeper, stored, isKnownCommitted || isCommitted(stored));
        }
        CatalogChange last = cache.readHistory(zooKeeper, CatalogCache.Scope.NEW_CHANGES)
                .getChanges()
                .get(change.getVersion());
        if (last == null && !isKnownCommitted) {
            throw new SonmarException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "catalog version " + change.getVersion() + " expired before its outcome was read");
        }
        return last == null || last.commitId() == change.commitId();
    }

    /** Ends the pending change at once if it would create {@code version}, which a barrier or a log entry has shown. */
    void resolveVersion(ZooKeeper zooKeeper, long version) throws KeeperException, InterruptedException {
        StoredChange stored = readChange(zooKeeper);
        if (stored != null && stored.getEndVersion() == version) {
            finishChange(zooKeeper, stored, isCommitted(stored));
        }
    }

    /** Returns once the change that is pending now, if any, has ended. */
    void awaitOrAbortChange(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        StoredChange stored = readChange(zooKeeper);
        if (stored == null) {
            return;
        }
        long deadlineNanos = System.nanoTime() + ABORT_DELAY.toNanos();
        while (VersionCounter.readLatestVersion(zooKeeper, null) <= stored.baseVersion()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                finishChange(zooKeeper, stored, isCommitted(stored));
                return;
            }
            Futures.sleep(POLL_INTERVAL);
        }
    }

    /** If the last barrier is a later one, the change has ended already, and the answer has no effect. */
    private boolean isCommitted(StoredChange stored) {
        return requireNonNull(arbiter, "a process that ends a pending catalog change needs a log client")
                        .writeBarrier(stored.getEndVersion())
                == stored.commitId();
    }

    private static void finishChange(ZooKeeper zooKeeper, StoredChange stored, boolean isCommitted)
            throws KeeperException, InterruptedException {
        List<byte[]> changes = isCommitted ? stored.changes() : createEmptyChanges(stored);
        try {
            zooKeeper.multi(
                    createFinishOperations(VersionCounter.readAtVersion(zooKeeper, stored.baseVersion()), changes));
        } catch (KeeperException.BadVersionException _) {
            // Another process has ended it: nothing else creates a version while it is pending.
        }
    }

    private static List<byte[]> createEmptyChanges(StoredChange stored) {
        long commitId = CatalogProposal.createCommitId();
        return LongStream.rangeClosed(stored.baseVersion() + 1, stored.getEndVersion())
                .mapToObj(version -> new CatalogChange(commitId, version, CatalogEdit.NONE).encode())
                .toList();
    }

    private static List<Op> createFinishOperations(VersionCounter counter, List<byte[]> changes) {
        List<Op> operations = new ArrayList<>(counter.createVersions(changes));
        operations.add(Op.delete(Znodes.PENDING_CHANGE, Znodes.ANY_VERSION));
        return operations;
    }

    private static @Nullable StoredChange readChange(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        try {
            return Znodes.decode(zooKeeper.getData(Znodes.PENDING_CHANGE, false, null), StoredChange.class);
        } catch (KeeperException.NoNodeException _) {
            return null;
        }
    }
}
