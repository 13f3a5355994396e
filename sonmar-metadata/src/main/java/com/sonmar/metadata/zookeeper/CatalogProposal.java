package com.sonmar.metadata.zookeeper;

import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The changes that edits make to the latest catalog version.
 *
 * @param history the catalog's history with those changes
 * @param checks operations that fail once a cut that the changes save has expired
 */
record CatalogProposal(List<CatalogChange> changes, CatalogHistory history, List<Op> checks) {
    /** Returns a positive ID, which differs from those of a restore and of an empty barrier. */
    static long createCommitId() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    }

    static CatalogProposal create(
            ZooKeeper zooKeeper, CatalogHistory base, List<CatalogEdit> edits, long commitId, boolean isContentChange)
            throws KeeperException, InterruptedException {
        Catalog latest = base.getLatest();
        List<CatalogChange> changes = new ArrayList<>();
        List<Op> checks = new ArrayList<>();
        List<Op> loggedChanges = new ArrayList<>();
        CatalogHistory proposed = base;
        for (CatalogEdit edit : edits) {
            long version = proposed.getLatest().getVersion() + 1;
            CatalogChange change =
                    new CatalogChange(commitId, isContentChange ? version : latest.getContentVersion(), edit);
            changes.add(change);
            proposed = proposed.withChange(change);
            if (isContentChange) {
                loggedChanges.add(
                        Znodes.createPersistent(Znodes.getPath(Znodes.CATALOG, version), Znodes.encode(change)));
            }
            if (edit.object() instanceof SavedCut cut
                    && latest.getSavedCuts().stream().noneMatch(cut::isSameCut)) {
                checks.add(checkNotExpired(zooKeeper, cut.catalogVersion()));
            }
        }
        // The log's copy of a content change is not compressed.
        Znodes.checkTransactionSize(loggedChanges);
        return new CatalogProposal(changes, proposed, checks);
    }

    List<byte[]> encodeChanges() {
        return changes.stream().map(CatalogChange::encode).toList();
    }

    /** Throws SQLSTATE 72000, or returns the operation that fails if the horizon moves before the commit. */
    private static Op checkNotExpired(ZooKeeper zooKeeper, long catalogVersion)
            throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        if (catalogVersion < Horizon.read(zooKeeper, null, stat).version()) {
            throw Horizon.createExpiredError(catalogVersion);
        }
        return Op.check(Znodes.HORIZON, stat.getVersion());
    }
}
