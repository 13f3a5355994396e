package com.sonmar.metadata.zookeeper;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CommitOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * One change of the catalog, as a compare-and-set on the latest version. After a lost reply it sends the change again
 * for the same version, until that version exists; the version's commit ID then tells whose it is.
 */
final class CatalogCommit {
    private final long commitId = CatalogProposal.createCommitId();
    private final CatalogCache cache;
    private final CatalogQuota quota;
    private final PendingChanges pendingChanges;
    private final Function<Catalog, List<CatalogEdit>> createEdits;
    private final boolean isContentChange;
    private final List<Op> conditions;

    /** The history that an attempt without a reply may have produced. */
    private @Nullable CatalogHistory unconfirmed;

    /** The first version of {@code unconfirmed} that this commit creates. */
    private long unconfirmedVersion;

    /**
     * @param createEdits derives the edits from the latest catalog, or throws
     * @param conditions checks that lease nodes exist
     */
    CatalogCommit(
            CatalogCache cache,
            CatalogQuota quota,
            PendingChanges pendingChanges,
            Function<Catalog, List<CatalogEdit>> createEdits,
            boolean isContentChange,
            List<Op> conditions) {
        this.cache = cache;
        this.quota = quota;
        this.pendingChanges = pendingChanges;
        this.createEdits = createEdits;
        this.isContentChange = isContentChange;
        this.conditions = conditions;
    }

    /** Returns the new catalog. Throws SQLSTATE 40003 if the outcome is unknown; any other error changed nothing. */
    Catalog execute(ZooKeeperSession session) {
        try {
            CatalogHistory committed = session.run("change the catalog", this::attemptInTurn);
            return committed.getLatest();
        } catch (SonmarException e) {
            if (unconfirmed == null) {
                throw e;
            }
            throw new SonmarException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the outcome of the catalog change is unknown: " + e.getMessage(),
                    e);
        }
    }

    /** Of concurrent attempts only one can succeed, so those of one process take turns. */
    private CatalogHistory attemptInTurn(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        Lock commitLock = cache.getCommitLock();
        commitLock.lockInterruptibly();
        try {
            CatalogHistory committed = attemptCommit(zooKeeper);
            cache.adoptCommit(committed);
            return committed;
        } finally {
            commitLock.unlock();
        }
    }

    private CatalogHistory attemptCommit(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
        CatalogHistory history = cache.readHistory(zooKeeper, CatalogCache.Scope.NEW_CHANGES);
        Catalog latest = history.getLatest();
        if (unconfirmed != null && unconfirmedVersion <= latest.getVersion()) {
            CatalogChange stored = history.getChanges().get(unconfirmedVersion);
            if (stored == null) {
                throw Horizon.createExpiredError(unconfirmedVersion);
            }
            if (stored.commitId() == commitId) {
                return unconfirmed;
            }
            unconfirmed = null;
        }
        VersionCounter counter = VersionCounter.readAtVersion(zooKeeper, latest.getVersion());
        CatalogProposal proposal =
                CatalogProposal.create(zooKeeper, history, createEdits.apply(latest), commitId, isContentChange);
        CatalogHistory proposed = proposal.history();
        List<Op> operations = new ArrayList<>(counter.createVersions(proposal.encodeChanges()));
        operations.addAll(PendingChanges.checkNoPendingChange());
        operations.addAll(proposal.checks());
        operations.addAll(conditions);
        Znodes.checkTransactionSize(operations);
        // Only the commit of a snapshot has a lease.
        quota.checkRoom(zooKeeper, history, proposal.changes(), !isContentChange || !conditions.isEmpty());
        CatalogHistory earlierAttempt = unconfirmed;
        unconfirmed = proposed;
        unconfirmedVersion = latest.getVersion() + 1;
        try {
            zooKeeper.multi(operations);
            return proposed;
        } catch (KeeperException.BadVersionException e) {
            unconfirmed = earlierAttempt;
            throw e;
        } catch (KeeperException.NodeExistsException e) {
            unconfirmed = earlierAttempt;
            pendingChanges.awaitOrAbortChange(zooKeeper);
            throw e;
        } catch (KeeperException.NoNodeException e) {
            // The version is still free, and an earlier attempt would fail the same condition.
            unconfirmed = null;
            throw new CommitOutcome.RefusedException(CommitOutcome.Reason.LEASE_LOST);
        }
    }
}
