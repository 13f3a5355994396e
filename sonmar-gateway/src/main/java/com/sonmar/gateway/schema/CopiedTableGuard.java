package com.sonmar.gateway.schema;

import com.sonmar.archive.Archive;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.WriteLockWaiter;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.WriteLocks;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a commit from dropping or truncating rows, or dropping values of a column, that arrived after its transaction had read the table. It locks the table against
 * writes, and then checks that the log has only the transaction's own since that read. The change of the catalog that removes the rows also removes the lock.
 */
public record CopiedTableGuard(CatalogStore store, CutResolver cuts, LogClient log, Archive archive) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopiedTableGuard.class);
    private static final Duration READ_WAIT = Duration.ofSeconds(1);

    /** The locks of one change of the catalog. Closing it removes them unless that change has. */
    public final class HeldLocks implements AutoCloseable {
        private final List<WriteLock> locks = new ArrayList<>();
        private final Map<Long, Long> contentIdsByTableId = new HashMap<>();

        /** Returns the edits that remove the locks. Throws 40001 if a table may have changed since it was checked. */
        List<CatalogEdit> createRemovals(Catalog latest) {
            for (WriteLock lock : locks) {
                TableEntry table = latest.getTable(lock.tableId());
                if (!latest.getWriteLocks().contains(lock)
                        || !Long.valueOf(readContentId(table)).equals(contentIdsByTableId.get(lock.tableId()))) {
                    throw createConflictError(table);
                }
            }
            return locks.stream().map(lock -> CatalogEdit.forRemoval(lock.id())).toList();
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
     * Adds locks on the tables to {@code held}, and throws 40001 if another session has changed one since its cut.
     *
     * @param ownRowCounts by table ID, the number of rows that the transaction has appended
     */
    public void lockUnchangedTables(Map<Long, Cut> readCutsByTableId, LongUnaryOperator ownRowCounts, HeldLocks held) {
        if (readCutsByTableId.isEmpty()) {
            return;
        }
        // A commit that is bound to fail need not delay any writer.
        List<Long> checkedPositions = checkTables(readCutsByTableId, List.of(), ownRowCounts, held);
        Catalog locked = new WriteLocks(store).addLocks(readCutsByTableId.keySet());
        locked.getWriteLocks().stream()
                .filter(lock -> lock.id() > locked.getVersion() - readCutsByTableId.size())
                .forEach(held.locks::add);
        cuts.publish(locked.getContentVersion());
        // The holder of an earlier lock may be about to store its own copy and empty the table.
        new WriteLockWaiter(store, cuts)
                .waitForRemoval(locked.getWriteLocks().stream()
                        .filter(lock -> readCutsByTableId.containsKey(lock.tableId()) && !held.locks.contains(lock))
                        .toList());
        cuts.publish(store.getCached().getContentVersion());
        checkTables(readCutsByTableId, checkedPositions, _ -> 0, held);
    }

    /** Like {@link #lockUnchangedTables}, without a lock. */
    public void checkUnchangedTables(Map<Long, Cut> readCutsByTableId, LongUnaryOperator ownRowCounts) {
        if (!readCutsByTableId.isEmpty()) {
            checkTables(readCutsByTableId, List.of(), ownRowCounts, new HeldLocks());
        }
    }

    /** Checks the log from {@code checkedPositions}, or if that is empty from each table's cut, and returns where it ends. */
    private List<Long> checkTables(
            Map<Long, Cut> readCutsByTableId,
            List<Long> checkedPositions,
            LongUnaryOperator ownRowCounts,
            HeldLocks held) {
        try (PinnedCut fresh = cuts.resolveFreshCut()) {
            List<Long> endPositions = fresh.getCut().positions();
            readCutsByTableId.forEach((tableId, readCut) -> {
                TableEntry table = fresh.getCatalog().getTable(tableId);
                try {
                    TableEntry readTable = store.getVersion(readCut.catalogVersion())
                            .findTable(tableId)
                            .orElseGet(() -> new TableEntry(table.definition(), List.of(), null, false));
                    long contentId = readContentId(readTable);
                    List<Long> startPositions = checkedPositions.isEmpty() ? readCut.positions() : checkedPositions;
                    if (readTable.definition().truncateVersion()
                                    != table.definition().truncateVersion()
                            || contentId != readContentId(table)
                            || hasOtherRows(tableId, startPositions, endPositions, ownRowCounts.applyAsLong(tableId))) {
                        throw createConflictError(table);
                    }
                    held.contentIdsByTableId.put(tableId, contentId);
                } catch (SonmarException e) {
                    if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                        throw e;
                    }
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "cannot drop or truncate table \"%s\", or drop its column: this transaction read it more than cut.retention ago, so later writes cannot be ruled out",
                            table.definition().name());
                }
            });
            return endPositions;
        }
    }

    /** An import changes a table without a log entry. */
    private long readContentId(TableEntry table) {
        return archive.loadSnapshot(table).getContentVersion().id();
    }

    private boolean hasOtherRows(long tableId, List<Long> startPositions, List<Long> endPositions, long ownRowCount) {
        return TaskGroup.mapConcurrently(
                                IntStream.range(0, endPositions.size()).boxed().toList(),
                                endPositions.size(),
                                shard -> countRows(
                                        tableId,
                                        shard,
                                        startPositions.get(shard),
                                        endPositions.get(shard),
                                        ownRowCount))
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum()
                != ownRowCount;
    }

    /** Stops once the count exceeds {@code limit}. */
    private long countRows(long tableId, int shard, long startPosition, long endPosition, long limit) {
        long rowCount = 0;
        for (long position = startPosition; position < endPosition && rowCount <= limit; ) {
            ReadResult result = Futures.getResult(
                    log.read(new ReadRequest(shard, position, tableId, LogClient.MAX_PAYLOAD_BYTES, READ_WAIT)));
            rowCount += result.entries().stream()
                    .mapToLong(entry -> entry.rowCount())
                    .sum();
            position = result.nextPosition();
        }
        return rowCount;
    }

    private static SonmarException createConflictError(TableEntry table) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "cannot drop or truncate table \"%s\", or drop its column: another session has changed its rows since this transaction read it",
                table.definition().name());
    }
}
