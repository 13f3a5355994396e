package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the retained catalog versions by the metadata servers' heap. The less a change can wait, the higher its limit, so that large
 * definitions leave room for small ones, both for tiering, and all for the withdrawal of access. Only two changes have no limit: a
 * removal, of which each object has one, and the empty version with which expiry ends an abandoned pin. Whatever lets a user cause a
 * withdrawal or an empty version calls {@link #checkRoomForDdl} first.
 *
 * @param heapBytes the smallest heap of a metadata server; may block
 */
record CatalogQuota(CatalogCache cache, LongSupplier heapBytes) {
    /** A history of this size fits any server, and needs no request. */
    private static final long UNCHECKED_BYTES = 4 << 20;

    private static final long MAX_SMALL_DDL_BYTES = 16 << 10;

    /** The heap of a decoded column besides its name. */
    private static final long COLUMN_BYTES = 96;

    /** The heap of a server besides the catalog, unless that is more than a third. */
    private static final long RESERVED_HEAP_BYTES = 32 << 20;

    /** The kinds of change that have limits. */
    private enum Priority {
        LARGE_DDL(24, 4),
        SMALL_DDL(28, 5),
        TIERING(31, 0),
        WITHDRAWAL(32, 6);

        /** The limit of all versions, in 32nds of the capacity. */
        private final int capacityParts;

        /** The limit of what readers hold decoded, in sixteenths of the heap. Tiering adds nothing to that. */
        private final int definitionHeapSixteenths;

        Priority(int capacityParts, int definitionHeapSixteenths) {
            this.capacityParts = capacityParts;
            this.definitionHeapSixteenths = definitionHeapSixteenths;
        }
    }

    /** Throws SQLSTATE 53200 if adding {@code changes} to {@code history} exceeds their limit. */
    void checkRoom(ZooKeeper zooKeeper, CatalogHistory history, List<CatalogChange> changes, boolean isTiering)
            throws KeeperException, InterruptedException {
        Priority priority = findPriority(changes, history.getLatest(), isTiering);
        if (priority == null || findRefusal(history, changes, priority).isEmpty()) {
            return;
        }
        // The copy may still have versions that were removed.
        CatalogHistory stored = cache.readHistory(zooKeeper, CatalogCache.Scope.ALL_CHANGES);
        if (isTiering && stored.getLatest().getVersion() != history.getLatest().getVersion()) {
            // The new version may be an earlier attempt of this commit, whose files must stay.
            throw new KeeperException.BadVersionException(Znodes.CATALOG);
        }
        if (findRefusal(stored, changes, priority).orElse(null) instanceof SonmarException refusal) {
            throw refusal;
        }
    }

    /** See {@link CatalogStore#checkRoomForDdl}. */
    void checkRoomForDdl(List<CatalogEdit> edits) {
        CatalogHistory history = cache.getHistory();
        if (edits.stream().allMatch(CatalogQuota::isRemoval)) {
            return;
        }
        List<CatalogChange> changes =
                edits.stream().map(edit -> new CatalogChange(0, 0, edit)).toList();
        Priority priority = getDdlPriority(changes);
        if (findRefusal(history, changes, priority).isPresent()
                && findRefusal(cache.readHistory(CatalogCache.Scope.ALL_CHANGES), changes, priority)
                                .orElse(null)
                        instanceof SonmarException refusal) {
            throw refusal;
        }
    }

    /** Returns null if {@code changes} have no limit. Dropping a role also withdraws its memberships. */
    private static @Nullable Priority findPriority(List<CatalogChange> changes, Catalog latest, boolean isTiering) {
        List<CatalogEdit> edits = changes.stream()
                .map(CatalogChange::edit)
                .filter(edit -> !edit.equals(CatalogEdit.NONE))
                .toList();
        if (!isDdl(edits, latest)) {
            return edits.isEmpty() || edits.stream().anyMatch(CatalogQuota::isRemoval) ? null : Priority.WITHDRAWAL;
        }
        return isTiering ? Priority.TIERING : getDdlPriority(changes);
    }

    /** Returns whether {@code edits} do more than remove objects and withdraw access. */
    static boolean isDdl(List<CatalogEdit> edits, Catalog latest) {
        return !edits.stream()
                .allMatch(edit -> edit.equals(CatalogEdit.NONE) || isRemoval(edit) || isWithdrawal(edit, latest));
    }

    private static Priority getDdlPriority(List<CatalogChange> changes) {
        return Math.max(sumRetainedBytes(changes), estimateColumnBytes(changes)) <= MAX_SMALL_DDL_BYTES
                ? Priority.SMALL_DDL
                : Priority.LARGE_DDL;
    }

    private Optional<SonmarException> findRefusal(
            CatalogHistory history, List<CatalogChange> changes, Priority priority) {
        Iterable<CatalogChange> allChanges =
                Iterables.concat(history.getChanges().values(), changes);
        long totalBytes = sumRetainedBytes(allChanges);
        long definitionBytes = 0;
        if (priority != Priority.TIERING) {
            definitionBytes = Math.max(
                    sumRetainedBytes(Iterables.filter(allChanges, CatalogChange::hasUnsharedObject)),
                    estimateColumnBytes(changes) > 0 ? estimateColumnBytes(allChanges) : 0);
        }
        if (Math.max(totalBytes, definitionBytes) <= UNCHECKED_BYTES) {
            return Optional.empty();
        }
        long minHeapBytes = heapBytes.getAsLong();
        long totalLimitBytes = computeCapacityBytes(minHeapBytes) / 32 * priority.capacityParts;
        long definitionLimitBytes = minHeapBytes / 16 * priority.definitionHeapSixteenths;
        boolean fitsTotalLimit = totalBytes <= totalLimitBytes;
        if (fitsTotalLimit && definitionBytes <= definitionLimitBytes) {
            return Optional.empty();
        }
        return Optional.of(SqlState.OUT_OF_MEMORY.toException(
                "the catalog is full: with this change of %d bytes, its definitions and its last %d versions would take %d bytes of"
                        + " a metadata node's heap, and the limit for such a change is %d bytes; retry after old versions have"
                        + " expired (cut.retention), drop unused tables, views or saved cuts, or give the metadata nodes more heap",
                sumRetainedBytes(changes),
                history.getLatest().getVersion() - history.getHorizon(),
                fitsTotalLimit ? definitionBytes : totalBytes,
                fitsTotalLimit ? definitionLimitBytes : totalLimitBytes));
    }

    /** The versions must fit the old generation, two thirds of the heap: a server that loads more does not start. */
    private static long computeCapacityBytes(long minHeapBytes) {
        return (minHeapBytes - Math.min(RESERVED_HEAP_BYTES, minHeapBytes / 3)) / 3 * 2;
    }

    private static boolean isRemoval(CatalogEdit edit) {
        return edit.object() == null && edit.entry() == null && !edit.equals(CatalogEdit.NONE);
    }

    /** Accepts a change of an account that adds no grant and no setting. */
    private static boolean isWithdrawal(CatalogEdit edit, Catalog latest) {
        return edit.object() instanceof Account account
                && latest.findAccount(account.name())
                        .map(previous -> hasAllGrants(previous, account) && hasAllEntries(previous, account))
                        .orElseGet(() -> account.name().equals(Account.PUBLIC_NAME)
                                && account.grants().isEmpty());
    }

    private static boolean hasAllGrants(Account account, Account other) {
        return other.grants().entrySet().stream()
                .allMatch(grant -> grant.getValue().stream()
                        .allMatch(privilege -> account.hasPrivilege(grant.getKey(), privilege)));
    }

    private static boolean hasAllEntries(Account account, Account other) {
        return account.profile()
                        .settings()
                        .entrySet()
                        .containsAll(other.profile().settings().entrySet())
                && account.profile()
                        .memberships()
                        .keySet()
                        .containsAll(other.profile().memberships().keySet())
                && account.columnGrants()
                        .keySet()
                        .containsAll(other.columnGrants().keySet())
                && account.defaultGrants().containsAll(other.defaultGrants());
    }

    private static long sumRetainedBytes(Iterable<CatalogChange> changes) {
        return Streams.stream(changes)
                .mapToLong(CatalogChange::getRetainedBytes)
                .sum();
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
