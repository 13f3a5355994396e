package com.sonmar.metadata;

import com.sonmar.common.schema.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versioned catalog. Each change creates the next version.
 *
 * <p>Methods block unless they say otherwise. Without a metadata quorum they fail with SQLSTATE 58000 after {@code
 * metadata.request-timeout}; a change whose outcome is unknown fails with 40003. One for which the metadata
 * servers have no room fails with 53200.
 */
public interface CatalogStore {
    /** Returns the latest version, with a linearizable read. */
    Catalog readLatest();

    /** Like {@link #readLatest}, for a caller that has seen a barrier. It first ends the pending change with that version. */
    Catalog readAtLeast(long barrierVersion);

    /** Returns the latest version that this process knows. Only the first call in a process blocks. */
    Catalog getCached();

    /**
     * Returns a version, from memory if this process has seen it. Throws SQLSTATE 72000 if it is known to be behind
     * the horizon and no saved cut names it, and 22023 if it does not exist.
     */
    Catalog getVersion(long version);

    /** Like {@link #getVersion}, for a caller that needs only definitions. Those of an expired version last until the next content version. */
    default Catalog getDefinitions(long version) {
        Catalog retained = getVersion(Math.max(version, getCachedHorizon()));
        return retained.getContentVersion() <= version ? retained : getVersion(version);
    }

    /**
     * Calls {@code listener} with the current version and then with newer ones, in order, on a thread of its own that
     * may block. Versions may be skipped.
     */
    Subscription addListener(Consumer<Catalog> listener);

    /**
     * Adds a table and returns the new catalog, or throws SQLSTATE 42P07. The table's ID is the new version; {@code
     * definition.id()} is ignored. The caller holds a pin from before it takes {@code startPositions}, so that the log
     * is not trimmed past them.
     */
    Catalog createTable(TableDefinition definition, List<Long> startPositions);

    /** Removes a table and returns the new catalog, or throws SQLSTATE 42P01. */
    Catalog dropTable(long tableId);

    /**
     * Applies edits atomically, each as one version, and returns the new catalog. {@code createEdits} derives them from
     * the latest catalog or throws; it is called again whenever another change commits first. It returns at least one.
     */
    Catalog editCatalog(Function<Catalog, List<CatalogEdit>> createEdits);

    /**
     * Like {@link #editCatalog}, but stores the edits as the one pending change, which the log decides. Every other change of the
     * catalog waits for it, and aborts it after 200 ms.
     *
     * @param lease if not null, it must still be held, or the error is SQLSTATE 40001
     */
    PendingChange proposeChange(Function<Catalog, List<CatalogEdit>> createEdits, @Nullable TaskLease lease);

    /** Makes a pending change catalog versions if its barrier has committed, or else aborts it. Returns whether it committed. */
    boolean endChange(PendingChange change, boolean isKnownCommitted);

    /** Sets what decides the pending changes that this process ends. */
    void setArbiter(ChangeArbiter arbiter);

    /** Sets what throws if the log has no room for the barrier of DDL. Removals and withdrawals of access are exempt. */
    void setLogSpaceCheck(Runnable check);

    /**
     * Throws SQLSTATE 53200 unless {@code edits} only remove objects, or fit the limit of DDL. It keeps the room beyond that limit, which
     * empty versions and withdrawals of access may take, for tiering and for superusers.
     */
    void checkRoomForDdl(List<CatalogEdit> edits);

    /** Returns an ID that no table or object has, for a table whose rows are staged before a later version creates it. */
    long reserveTableId();

    /** Sets a table's flag, which is not a content change, and returns the new catalog. */
    Catalog setTieringPaused(long tableId, boolean paused);

    /** Creates a content version that changes no table, for a barrier that makes all earlier snapshots visible. */
    Catalog addContentVersion();

    /** Atomically replaces a table's pointer if it equals {@code expectedPointer}, the catalog satisfies {@code precondition} and {@code lease} is still held. */
    CommitOutcome commitArchive(
            long tableId,
            Predicate<Catalog> precondition,
            @Nullable ArchivePointer expectedPointer,
            ArchivePointer newPointer,
            TaskLease lease,
            boolean isContentChange);

    /**
     * Advances the coverage of {@code tables} to {@code positions} in one version, which is not a content change. The caller has
     * found no entry of theirs in between. A table whose entry has changed since is left out.
     *
     * @param time {@code positions} include every write that was acknowledged before it
     */
    Catalog advanceIdleTables(List<TableEntry> tables, List<Long> positions, Instant time);

    /** Returns the horizon as of the last {@link #readHistory} or later, without a remote call. */
    long getCachedHorizon();

    /** Returns a backup of {@code version}, or throws SQLSTATE 72000 if that is behind the horizon. */
    CatalogBackup createBackup(ClusterInfo cluster, long version);

    /** Returns the commits of content changes above {@code startVersion} and up to {@code endVersion} that this process knows, in order. */
    List<CommitCopy> copyCommits(long startVersion, long endVersion);

    /** Returns the history of each table that has a stored entry, dropped tables too, with a linearizable read. */
    List<TableHistory> readHistory();

    /**
     * Removes the expired entries of {@code history}. Call it after deleting the files that only they refer to: until
     * then {@link #readHistory} returns them again, so that a crash leaks no file.
     */
    void removeExpired(TableHistory history);
}
