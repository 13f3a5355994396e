package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.WriteLocks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the transactions of one gateway share. */
record WriteContext(
        LogClient log,
        RecentPositions recentPositions,
        CutResolver cuts,
        QueryRunner queries,
        AppendCoalescer coalescer,
        KeyLocks keyLocks,
        WriteLockWaiter lockWaiter,
        StatementCombiner combiner,
        WriteMemoryPool replayMemory,
        Executor encoders,
        Duration conflictTimeout) {
    /** Returns the definition of {@code table} in {@code catalog}, or throws if it was dropped. */
    static TableDefinition getCurrentDefinition(Catalog catalog, TableDefinition table) {
        return catalog.findTable(table.id())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException(
                        "relation \"%s\" was dropped before the write was applied", table.name()))
                .definition();
    }

    /** Returns a catalog that has {@code table}, without a write lock. Leaders refuse its version if it is stale. */
    Catalog getCatalog(TableDefinition table, boolean isConditional) {
        Catalog catalog = cuts.getCatalog();
        return catalog.findTable(table.id())
                                .filter(entry -> entry.definition().equals(table))
                                .isPresent()
                        && !catalog.isWriteLocked(table.id())
                ? catalog
                : refreshCatalog(table, isConditional);
    }

    /**
     * Rows of an earlier definition remain valid after ALTER TABLE, but see {@link #checkNoValueLost}. A TRUNCATE changes keys without a log
     * entry for them, so it invalidates the rows of a conditional append.
     */
    Catalog refreshCatalog(TableDefinition table, boolean isConditional) {
        while (true) {
            Catalog catalog;
            try (PinnedCut cut = cuts.resolveFreshCut()) {
                catalog = cut.getCatalog();
            }
            getCurrentDefinition(catalog, table);
            if (isConditional) {
                checkNotTruncated(catalog, table);
            }
            if (!catalog.isWriteLocked(table.id())) {
                return catalog;
            }
            lockWaiter.waitForRemoval(catalog, table.id());
        }
    }

    /**
     * Throws if {@code parts}, which are of one write, have a value for a column that was copied and then dropped. The write
     * can count as earlier than any other DROP COLUMN. A retry must complete its write, so for it a query is no copy.
     * It also applies {@link ReusedNameGuard}.
     */
    void checkNoValueLost(Catalog catalog, List<Part> parts, WriteOutcome outcome) {
        if (parts.isEmpty()) {
            return;
        }
        TableDefinition table = parts.getFirst().table();
        for (Column column : new WriteLocks(lockWaiter.store())
                .listCopiedColumns(table, catalog, lock -> outcome.isRetry() && lock.hasNoWrites())) {
            if (Part.hasValue(parts, column)) {
                throw outcome.createLostValueError(column.name(), table.name());
            }
        }
        checkNames(catalog, parts, false, outcome);
    }

    /** See {@link ReusedNameGuard#checkNames}. */
    void checkNames(Catalog catalog, List<Part> parts, boolean readsRows, WriteOutcome outcome) {
        outcome.getNameGuard().checkNames(catalog, parts, readsRows, new WriteLocks(lockWaiter.store()), outcome);
    }

    static void checkNotTruncated(Catalog catalog, TableDefinition table) {
        if (getCurrentDefinition(catalog, table).truncateVersion() != table.truncateVersion()) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was truncated before the write was applied", table.name());
        }
    }

    PartBuilder createPartBuilder(
            TableDefinition table, @Nullable IdempotentRequest request, WriteMemoryPool.Reservation memory) {
        long routingSeed = request == null ? ThreadLocalRandom.current().nextLong() : request.getRoutingSeed();
        return new PartBuilder(table, log.getShardCount(), routingSeed, encoders, memory);
    }
}
