package com.sonmar.gateway.schema;

import com.sonmar.archive.Archive;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.WriteLockWaiter;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.WriteLocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a commit from dropping, truncating or replacing rows, or values of a column, that arrived after its transaction had read the table. It locks the table against
 * writes, and then checks that the log has only the transaction's own since that read. The change of the catalog that removes the rows also removes the lock.
 */
public record CopiedTableGuard(CatalogStore store, CutResolver cuts, LogClient log, Archive archive) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopiedTableGuard.class);
    private static final Duration READ_WAIT = Duration.ofSeconds(1);

    /** The locks of one commit. Closing it removes those that its changes of the catalog have not. */
    public final class HeldLocks implements AutoCloseable {
        private final List<WriteLock> locks = new ArrayList<>();
        private final Map<Long, TableEntry> checkedTablesById = new HashMap<>();
        private final boolean hasNoWrites;

        /** See {@link WriteLock#hasNoWrites}. */
        public HeldLocks(boolean hasNoWrites) {
            this.hasNoWrites = hasNoWrites;
        }

        public boolean hasLock(long tableId) {
            return locks.stream().anyMatch(lock -> lock.tableId() == tableId);
        }

        /** Returns the edits that remove the locks of the tables that {@code isReleased} accepts. Throws 40001 if a table may have changed since it was checked. */
        List<CatalogEdit> createRemovals(Catalog latest, LongPredicate isReleased) {
            for (WriteLock lock : locks) {
                TableEntry table = latest.getTable(lock.tableId());
                if (!latest.getWriteLocks().contains(lock)
                        || !(checkedTablesById.get(lock.tableId()) instanceof TableEntry checked)
                        || hasImportSince(checked, table)) {
                    throw createConflictError(table);
                }
            }
            return locks.stream()
                    .filter(lock -> isReleased.test(lock.tableId()))
                    .map(lock -> CatalogEdit.forRemoval(lock.id()))
                    .toList();
        }

        /** Records that the edits of {@link #createRemovals} are committed. */
        void recordRemovals(LongPredicate isReleased) {
            locks.removeIf(lock -> isReleased.test(lock.tableId()));
        }

        /** Removes in the background, because the session's thread may be interrupted. */
        @Override
        public void close() {
            if (locks.stream().noneMatch(store.getCached().getWriteLocks()::contains)) {
                return;
            }
            Thread.startVirtualThread(() -> {
                try {
                    PendingSchemaChanges.publishChange(cuts, new WriteLocks(store).removeLocks(locks));
                } catch (SonmarException e) {
                    LOGGER.warn("Cannot remove the write locks of a failed commit: {}", e.getMessage());
                }
            });
        }
    }

    /**
     * Adds locks on the tables to {@code held}, and throws 40001 if another session has changed one since its cut. For
     * the cut of an earlier attempt the error is 0A000, since every retry would fail alike.
     *
     * @param ownRowCounts by table ID, the number of rows that the transaction has appended
     */
    public void lockUnchangedTables(
            Map<Long, TableRead> readsByTableId, LongUnaryOperator ownRowCounts, HeldLocks held) {
        if (readsByTableId.isEmpty()) {
            return;
        }
        // A commit that is bound to fail need not delay any writer.
        List<Long> checkedPositions = checkTables(readsByTableId, List.of(), ownRowCounts, held);
        Catalog locked = new WriteLocks(store).addLocks(readsByTableId.keySet(), held.hasNoWrites);
        locked.getWriteLocks().stream()
                .filter(lock -> lock.id() > locked.getVersion() - readsByTableId.size())
                .forEach(held.locks::add);
        cuts.publish(locked.getContentVersion());
        // The holder of an earlier lock may be about to store its own copy and empty the table.
        new WriteLockWaiter(store, cuts)
                .waitForRemoval(locked.getWriteLocks().stream()
                        .filter(lock -> readsByTableId.containsKey(lock.tableId()) && !held.locks.contains(lock))
                        .toList());
        cuts.publish(store.getCached().getContentVersion());
        checkTables(readsByTableId, checkedPositions, _ -> 0, held);
    }

    /** Like {@link #lockUnchangedTables}, without a lock. */
    public void checkUnchangedTables(Map<Long, TableRead> readsByTableId, LongUnaryOperator ownRowCounts) {
        if (!readsByTableId.isEmpty()) {
            checkTables(readsByTableId, List.of(), ownRowCounts, new HeldLocks(false));
        }
    }

    /** Checks the log from {@code checkedPositions}, or if that is empty from each table's cut, and returns where it ends. */
    private List<Long> checkTables(
            Map<Long, TableRead> readsByTableId,
            List<Long> checkedPositions,
            LongUnaryOperator ownRowCounts,
            HeldLocks held) {
        try (PinnedCut fresh = cuts.resolveFreshCut()) {
            List<Long> endPositions = fresh.getCut().positions();
            readsByTableId.forEach((tableId, read) -> {
                TableEntry table = fresh.getCatalog()
                        .findTable(tableId)
                        .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.toException(
                                "a table that this transaction has read was dropped by another session"));
                try {
                    Optional<TableEntry> readTable =
                            store.getVersion(read.cut().catalogVersion()).findTable(tableId);
                    Optional<TableEntry> untruncated =
                            readTable.filter(entry -> entry.definition().truncateVersion()
                                    == table.definition().truncateVersion());
                    // A retry may find the table emptied by its first attempt. It then has only the rows written since.
                    boolean isUnread = untruncated.isPresent()
                            ? read.isUncopied()
                            : !read.isRetried() && (read.isUncopied() || readTable.isPresent());
                    TableEntry earlier =
                            untruncated.orElseGet(() -> new TableEntry(table.definition(), List.of(), null, false));
                    List<Long> startPositions =
                            checkedPositions.isEmpty() ? read.cut().positions() : checkedPositions;
                    long ownRowCount = ownRowCounts.applyAsLong(tableId)
                            + (checkedPositions.isEmpty() && untruncated.isPresent() ? read.rowCountOffset() : 0);
                    if (isUnread
                            || hasImportSince(earlier, table)
                            || hasOtherRows(table.definition(), startPositions, endPositions, ownRowCount)) {
                        throw read.isRetried() ? createRetryError(table) : createConflictError(table);
                    }
                } catch (SonmarException e) {
                    if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                        throw e;
                    }
                    if (read.isRetried()) {
                        throw createRetryError(table);
                    }
                    if (!(read.state() instanceof TableRead.State state && isUnchanged(state, fresh, table))) {
                        throw SqlState.SERIALIZATION_FAILURE.toException(
                                "cannot drop, truncate or replace table \"%s\" or its column: this transaction read, truncated or dropped it more than cut.retention ago, so later writes cannot be ruled out",
                                table.definition().name());
                    }
                }
                held.checkedTablesById.put(tableId, table);
            });
            return endPositions;
        }
    }

    /** Returns whether {@code table} of {@code fresh} is known to have had no write since {@code state}. It needs neither the log nor the earlier snapshot. */
    private boolean isUnchanged(TableRead.State state, PinnedCut fresh, TableEntry table) {
        TableDefinition definition = table.definition();
        return fresh.findTableVersion(definition.id())
                        .filter(version -> version.logVersion() == state.logVersion())
                        .isPresent()
                && state.entry().definition().truncateVersion() == definition.truncateVersion()
                && (Objects.equals(state.entry().archive(), table.archive())
                        || archive.loadLedger(table).sources().isEmpty());
    }

    /** An import changes a table without a log entry. So does retention, but it only removes rows, and keeps the ledger's sources. */
    private boolean hasImportSince(TableEntry earlier, TableEntry table) {
        return !Objects.equals(earlier.archive(), table.archive())
                && readContentId(earlier) != readContentId(table)
                && !archive.loadLedger(earlier)
                        .sources()
                        .equals(archive.loadLedger(table).sources());
    }

    private long readContentId(TableEntry table) {
        return archive.loadSnapshot(table).getContentVersion().id();
    }

    private boolean hasOtherRows(
            TableDefinition table, List<Long> startPositions, List<Long> endPositions, long ownRowCount) {
        return TaskGroup.mapConcurrently(
                                IntStream.range(0, endPositions.size()).boxed().toList(),
                                endPositions.size(),
                                shard -> countRows(
                                        table, shard, startPositions.get(shard), endPositions.get(shard), ownRowCount))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum()
                != ownRowCount;
    }

    /** Stops once the count exceeds {@code limit}. */
    private long countRows(TableDefinition table, int shard, long startPosition, long endPosition, long limit) {
        long rowCount = 0;
        for (long position = startPosition; position < endPosition && rowCount <= limit; ) {
            ReadResult result = Futures.getResult(
                    log.read(new ReadRequest(shard, position, table.id(), LogClient.MAX_PAYLOAD_BYTES, READ_WAIT)));
            rowCount += result.entries().stream()
                    .filter(entry -> !RowChanges.isTruncated(table, entry))
                    .mapToLong(entry -> entry.rowCount())
                    .sum();
            position = result.nextPosition();
        }
        return rowCount;
    }

    private static SonmarException createRetryError(TableEntry table) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "table \"%s\" may have changed since an earlier attempt read it, so this retry could remove rows that were not copied; check the table, and run the transaction with new keys",
                table.definition().name());
    }

    private static SonmarException createConflictError(TableEntry table) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "cannot drop, truncate or replace table \"%s\" or its column: another session has changed its rows since this transaction read, truncated or dropped it",
                table.definition().name());
    }
}
