package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;

/**
 * Bounds the retained catalog versions by the metadata servers' heap. The less a change can wait, the higher its limit, so that large
 * definitions leave room for small ones, and both for tiering and {@code DROP}. Expiry needs no change, and always frees room.
 *
 * @param heapBytes the smallest heap of a metadata server; may block
 */
record CatalogQuota(CatalogCache cache, LongSupplier heapBytes) {
    /** A history of this size fits any server, and needs no request. */
    private static final long UNCHECKED_BYTES = 4 << 20;

    private static final long MAX_SMALL_DDL_BYTES = 16 << 10;

    /** The heap of a decoded column besides its name. */
    private static final long COLUMN_BYTES = 96;

    /** The kinds of change, each with its limit in sixteenths of the heap. */
    private enum Priority {
        LARGE_DDL(4),
        SMALL_DDL(5),
        TIERING(6),
        REMOVAL(7);

        private final int heapSixteenths;

        Priority(int heapSixteenths) {
            this.heapSixteenths = heapSixteenths;
        }
    }

    /** Throws SQLSTATE 53200 if adding {@code changes} to {@code history} exceeds their limit. */
    void checkRoom(ZooKeeper zooKeeper, CatalogHistory history, List<CatalogChange> changes, boolean isTiering)
            throws KeeperException, InterruptedException {
        if (findRefusal(history, changes, isTiering).isEmpty()) {
            return;
        }
        // The copy may still have versions that were removed.
        CatalogHistory stored = cache.readHistory(zooKeeper, CatalogCache.Scope.ALL_CHANGES);
        if (isTiering && stored.getLatest().getVersion() != history.getLatest().getVersion()) {
            // The new version may be an earlier attempt of this commit, whose files must stay.
            throw new KeeperException.BadVersionException(Znodes.CATALOG);
        }
        if (findRefusal(stored, changes, isTiering).orElse(null) instanceof SonmarException refusal) {
            throw refusal;
        }
    }

    private Optional<SonmarException> findRefusal(
            CatalogHistory history, List<CatalogChange> changes, boolean isTiering) {
        Catalog latest = history.getLatest();
        List<CatalogEdit> edits = changes.stream().map(CatalogChange::edit).toList();
        boolean removesId = edits.stream().anyMatch(edit -> isRemoval(edit) && edit.id() != CatalogEdit.NONE.id());
        if (removesId && edits.stream().allMatch(CatalogQuota::isRemoval)) {
            // Each ID is removed once, so these are bounded by the changes that were admitted.
            return Optional.empty();
        }
        long addedBytes = sumRetainedBytes(changes);
        long addedColumnBytes = estimateColumnBytes(changes);
        Priority priority =
                Math.max(addedBytes, addedColumnBytes) <= MAX_SMALL_DDL_BYTES ? Priority.SMALL_DDL : Priority.LARGE_DDL;
        if (isTiering || edits.equals(List.of(CatalogEdit.NONE))) {
            priority = Priority.TIERING;
        } else if (edits.stream().allMatch(edit -> isPartOfDrop(edit, removesId))) {
            priority = Priority.REMOVAL;
        }
        long totalBytes = addedBytes + sumRetainedBytes(history.getChanges().values());
        if (!isTiering && addedColumnBytes > 0) {
            totalBytes = Math.max(
                    totalBytes,
                    estimateColumnBytes(Iterables.concat(history.getChanges().values(), changes)));
        }
        if (totalBytes <= UNCHECKED_BYTES) {
            return Optional.empty();
        }
        long limitBytes = heapBytes.getAsLong() / 16 * priority.heapSixteenths;
        if (totalBytes <= limitBytes) {
            return Optional.empty();
        }
        return Optional.of(SqlState.OUT_OF_MEMORY.toException(
                "the catalog is full: with this change of %d bytes, its definitions and its last %d versions would take %d bytes of"
                        + " a metadata node's heap, and the limit for such a change is %d bytes; retry after old versions have"
                        + " expired (cut.retention), drop unused tables, views or saved cuts, or give the metadata nodes more heap",
                addedBytes, latest.getVersion() - history.getHorizon(), totalBytes, limitBytes));
    }

    private static boolean isRemoval(CatalogEdit edit) {
        return edit.entry() == null && edit.object() == null;
    }

    /** A drop may first lock its table, and revokes the grants on it. */
    private static boolean isPartOfDrop(CatalogEdit edit, boolean removesId) {
        return isRemoval(edit)
                || edit.object() instanceof CatalogObject.WriteLock
                || (removesId && edit.object() instanceof CatalogObject.Account);
    }

    private static long sumRetainedBytes(Collection<CatalogChange> changes) {
        return changes.stream().mapToLong(CatalogChange::getRetainedBytes).sum();
    }

    /** Columns compress well, but every reader of the catalog holds each distinct one decoded. Returns what they count. */
    private static long estimateColumnBytes(Iterable<CatalogChange> changes) {
        Set<TableDefinition> definitions = Sets.newIdentityHashSet();
        Set<Column> columns = Sets.newIdentityHashSet();
        changes.forEach(change -> {
            if (change.edit().entry() instanceof TableEntry entry && definitions.add(entry.definition())) {
                columns.addAll(entry.definition().columns());
            }
        });
        return columns.stream()
                        .mapToLong(column -> COLUMN_BYTES + column.name().length())
                        .sum()
                / CatalogChange.DECODED_BYTES_PER_RETAINED_BYTE;
    }
}
