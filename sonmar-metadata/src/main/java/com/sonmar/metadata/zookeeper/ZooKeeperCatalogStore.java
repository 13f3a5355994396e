package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Iterables;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.CatalogObject.IdleGroup;
import com.sonmar.common.schema.CatalogObject.IdleTables;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.ChangeArbiter;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.PendingChange;
import com.sonmar.metadata.Subscription;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.zookeeper.CatalogCache.Scope;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.zookeeper.Op;
import org.jspecify.annotations.Nullable;

/** Stores each catalog version as the change of one table, so that a commit's size is independent of the others. */
final class ZooKeeperCatalogStore implements CatalogStore {
    private static final int MAX_DELETES_PER_MULTI = 1000;

    private final ZooKeeperSession session;
    private final CatalogCache cache;
    private final CatalogQuota quota;
    private final PendingChanges pendingChanges;
    private volatile Runnable logSpaceCheck = () -> {};

    /** {@code heapBytes} returns the smallest heap of a metadata server. */
    ZooKeeperCatalogStore(ZooKeeperSession session, LongSupplier heapBytes) {
        this.session = session;
        this.cache = new CatalogCache(session);
        this.quota = new CatalogQuota(cache, heapBytes);
        this.pendingChanges = new PendingChanges(cache, quota);
    }

    @Override
    public Catalog readLatest() {
        return cache.readHistory(Scope.NEW_CHANGES).getLatest();
    }

    @Override
    public Catalog getCached() {
        return cache.getHistory().getLatest();
    }

    @Override
    public Catalog getVersion(long version) {
        CatalogHistory history = cache.getHistory();
        if (version > history.getLatest().getVersion()) {
            history = readHistoryWithVersion(version);
        }
        return history.getCatalog(version);
    }

    @Override
    public Catalog readAtLeast(long barrierVersion) {
        return readHistoryWithVersion(barrierVersion).getLatest();
    }

    private CatalogHistory readHistoryWithVersion(long version) {
        CatalogHistory history = cache.readHistory(Scope.NEW_CHANGES);
        if (history.getLatest().getVersion() >= version) {
            return history;
        }
        session.runUpdate(
                "finish the pending catalog change", zooKeeper -> pendingChanges.resolveVersion(zooKeeper, version));
        return cache.readHistory(Scope.NEW_CHANGES);
    }

    @Override
    public void setArbiter(ChangeArbiter arbiter) {
        pendingChanges.setArbiter(arbiter);
    }

    @Override
    public void setLogSpaceCheck(Runnable check) {
        logSpaceCheck = check;
    }

    /** The log must take the barrier of each committed change, or no query could run, so a change is refused before its commit. */
    private Function<Catalog, List<CatalogEdit>> addLogSpaceCheck(Function<Catalog, List<CatalogEdit>> createEdits) {
        return latest -> {
            List<CatalogEdit> edits = createEdits.apply(latest);
            if (CatalogQuota.isDdl(edits, latest)) {
                logSpaceCheck.run();
            }
            return edits;
        };
    }

    @Override
    public PendingChange proposeChange(Function<Catalog, List<CatalogEdit>> createEdits, @Nullable TaskLease lease) {
        List<Op> leaseChecks = lease == null ? List.of() : ZooKeeperTaskLeases.createChecks(lease.getId());
        return session.run(
                "change the catalog",
                zooKeeper -> pendingChanges.proposeChange(zooKeeper, addLogSpaceCheck(createEdits), leaseChecks));
    }

    @Override
    public boolean endChange(PendingChange change, boolean isKnownCommitted) {
        return session.run(
                "finish the pending catalog change",
                zooKeeper -> pendingChanges.endChange(zooKeeper, change, isKnownCommitted));
    }

    @Override
    public void checkRoomForDdl(List<CatalogEdit> edits) {
        quota.checkRoomForDdl(edits);
    }

    @Override
    public long reserveTableId() {
        checkRoomForDdl(List.of(CatalogEdit.NONE));
        return new CatalogCommit(cache, quota, pendingChanges, _ -> List.of(CatalogEdit.NONE), false, List.of())
                .execute(session)
                .getVersion();
    }

    @Override
    public Subscription addListener(Consumer<Catalog> listener) {
        return cache.addListener(listener);
    }

    @Override
    public Catalog createTable(TableDefinition definition, List<Long> startPositions) {
        return editCatalog(catalog -> {
            catalog.checkNameIsFree(definition.name());
            TableDefinition created = definition.withIdentity(catalog.getVersion() + 1, definition.name());
            return List.of(CatalogEdit.forTable(new TableEntry(created, startPositions, null, false)));
        });
    }

    @Override
    public Catalog dropTable(long tableId) {
        return editCatalog(catalog -> List.of(
                CatalogEdit.forRemoval(catalog.getTable(tableId).definition().id())));
    }

    @Override
    public Catalog editCatalog(Function<Catalog, List<CatalogEdit>> createEdits) {
        return new CatalogCommit(cache, quota, pendingChanges, addLogSpaceCheck(createEdits), true, List.of())
                .execute(session);
    }

    @Override
    public Catalog setTieringPaused(long tableId, boolean paused) {
        return new CatalogCommit(
                        cache,
                        quota,
                        pendingChanges,
                        catalog -> List.of(
                                CatalogEdit.forTable(catalog.getTable(tableId).withTieringPaused(paused))),
                        false,
                        List.of())
                .execute(session);
    }

    @Override
    public Catalog addContentVersion() {
        return editCatalog(_ -> List.of(CatalogEdit.NONE));
    }

    @Override
    public CommitOutcome commitArchive(
            long tableId,
            Predicate<Catalog> precondition,
            @Nullable ArchivePointer expectedPointer,
            ArchivePointer newPointer,
            TaskLease lease,
            boolean isContentChange) {
        Function<Catalog, List<CatalogEdit>> createEdits =
                catalog -> List.of(CatalogEdit.forArchive(catalog, tableId, precondition, expectedPointer, newPointer));
        if (!lease.isHeld()) {
            return new CommitOutcome.Refused(CommitOutcome.Reason.LEASE_LOST);
        }
        List<Op> leaseChecks = ZooKeeperTaskLeases.createChecks(lease.getId());
        try {
            return new CommitOutcome.Committed(
                    new CatalogCommit(cache, quota, pendingChanges, createEdits, isContentChange, leaseChecks)
                            .execute(session));
        } catch (SonmarException e) {
            return CommitOutcome.fromFailure(e);
        }
    }

    @Override
    public Catalog advanceIdleTables(List<TableEntry> tables, List<Long> positions, Instant time) {
        session.runUpdate(
                "raise the shards' minimum positions", zooKeeper -> MinPositions.raisePositions(zooKeeper, positions));
        Function<Catalog, List<CatalogEdit>> createEdits = catalog -> {
            Map<Long, Long> snapshotIds = new HashMap<>();
            for (TableEntry table : tables) {
                if (catalog.findTable(table.definition().id()).equals(Optional.of(table))
                        && table.clampPositions(positions).equals(positions)) {
                    snapshotIds.put(table.definition().id(), table.getSnapshotId());
                }
            }
            List<IdleGroup> groups =
                    new ArrayList<>(List.of(new IdleGroup(positions, time.toEpochMilli(), snapshotIds)));
            // A table that has new entries keeps its earlier positions until its next snapshot includes them.
            for (IdleGroup group : catalog.getIdleGroups()) {
                Map<Long, Long> remainingIds = new HashMap<>(group.snapshotIds());
                remainingIds
                        .keySet()
                        .removeIf(tableId -> snapshotIds.containsKey(tableId)
                                || catalog.findTable(tableId)
                                        .flatMap(table -> table.findIdleGroup(List.of(group)))
                                        .isEmpty());
                if (!remainingIds.isEmpty()) {
                    groups.add(new IdleGroup(group.positions(), group.timestampMillis(), remainingIds));
                }
            }
            return List.of(CatalogEdit.forObject(new IdleTables(groups)));
        };
        return new CatalogCommit(cache, quota, pendingChanges, createEdits, false, List.of()).execute(session);
    }

    @Override
    public List<TableHistory> readHistory() {
        // A pending change may refer to the files of a lease that has ended, or save a cut that the horizon has passed.
        CatalogHistory history = cache.readHistory(Scope.NEW_CHANGES);
        long horizon;
        do {
            horizon = history.getHorizon();
            session.runUpdate("finish the pending catalog change", pendingChanges::awaitOrAbortChange);
            history = cache.readHistory(Scope.ALL_CHANGES);
        } while (history.getHorizon() != horizon);
        removeChanges(history.listObsoleteVersions());
        return history.listTableHistories();
    }

    @Override
    public long getCachedHorizon() {
        return cache.getHistory().getHorizon();
    }

    @Override
    public CatalogBackup createBackup(ClusterInfo cluster, long version) {
        return new CatalogBackup(cluster, readHistoryWithVersion(version).listBackupVersions(version));
    }

    @Override
    public List<CommitCopy> copyCommits(long startVersion, long endVersion) {
        return cache.getHistory().copyCommits(startVersion, endVersion);
    }

    @Override
    public void removeExpired(TableHistory history) {
        removeChanges(history.expired().keySet());
    }

    private void removeChanges(Collection<Long> versions) {
        for (List<Long> chunk : Iterables.partition(versions, MAX_DELETES_PER_MULTI)) {
            session.runUpdate("remove expired catalog versions", zooKeeper -> {
                Set<String> stored = new HashSet<>(zooKeeper.getChildren(Znodes.CATALOG, false));
                zooKeeper.multi(chunk.stream()
                        .filter(version -> stored.contains(version.toString()))
                        .map(version -> Op.delete(Znodes.getPath(Znodes.CATALOG, version), Znodes.ANY_VERSION))
                        .toList());
            });
        }
    }
}
