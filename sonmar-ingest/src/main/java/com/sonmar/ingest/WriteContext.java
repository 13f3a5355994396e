package com.sonmar.ingest;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What the transactions of one gateway share. */
record WriteContext(
        LogClient log,
        CutResolver cuts,
        QueryRunner queries,
        AppendCoalescer coalescer,
        KeyLocks keyLocks,
        Executor encoders,
        Duration conflictTimeout) {
    static void checkNotCanceled() {
        if (Thread.currentThread().isInterrupted()) {
            throw Futures.toCancellation(new InterruptedException());
        }
    }

    /** Throws unless {@code catalog} has the table as the write was planned. */
    static void checkTable(Catalog catalog, TableDefinition table) {
        TableEntry entry = catalog.findTable(table.id())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException(
                        "relation \"%s\" was dropped before the write was applied", table.name()));
        if (!entry.definition().equals(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered before the write was applied", table.name());
        }
    }

    /** Returns a catalog version that has {@code table}. Leaders refuse it if it is stale. */
    long getCatalogVersion(TableDefinition table) {
        Catalog catalog = cuts.getCatalog();
        return catalog.findTable(table.id())
                        .filter(entry -> entry.definition().equals(table))
                        .isPresent()
                ? catalog.getVersion()
                : refreshCatalogVersion(table);
    }

    long refreshCatalogVersion(TableDefinition table) {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            checkTable(cut.getCatalog(), table);
            return cut.getCatalog().getVersion();
        }
    }

    PartBuilder createPartBuilder(
            TableDefinition table, @Nullable IdempotentRequest request, MemoryBudget.Reservation memory) {
        long routingSeed = request == null ? ThreadLocalRandom.current().nextLong() : request.getRoutingSeed();
        return new PartBuilder(table, log.getShardCount(), routingSeed, encoders, memory);
    }
}
