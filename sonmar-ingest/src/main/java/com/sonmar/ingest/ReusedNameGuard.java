package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.WriteLocks;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Refuses a transaction's write if another session has given the name of its table, or of a column for which it has a value, to another one.
 * That session may have copied the former table or column, which no statement with that name reads any more.
 */
final class ReusedNameGuard {
    private final Set<Long> exemptTableIds = new HashSet<>();

    /** The targets of writes with a key that were planned with names which were already reused, as a retry is. */
    private final Set<Long> retriedTableIds = new HashSet<>();

    private final Set<Long> idempotentTableIds = new HashSet<>();
    private final Set<Long> startedTableIds = new HashSet<>();
    private boolean isStream;

    void exemptTables(Set<Long> tableIds) {
        exemptTableIds.addAll(tableIds);
    }

    /** Call it before a write with an idempotency key is evaluated. */
    void recordIdempotentWrite(Catalog catalog, TableDefinition table) {
        idempotentTableIds.add(table.id());
        if (catalog.isNameReused(table) || !catalog.listReplacedColumns(table).isEmpty()) {
            retriedTableIds.add(table.id());
        }
    }

    /** Records that a part of a write to the table may be stored, by this attempt or an earlier one. */
    void recordStartedWrite(long tableId) {
        startedTableIds.add(tableId);
    }

    /** Call it for a stream's batch, which refers to its table by ID. */
    void markStream() {
        isStream = true;
    }

    /**
     * Throws if a name of {@code parts}, which are of one write and not empty, is reused in {@code catalog}.
     *
     * @param readsRows whether the parts depend on stored rows, in which case a NULL may replace a value
     */
    void checkNames(Catalog catalog, List<Part> parts, boolean readsRows, WriteLocks locks, WriteOutcome outcome) {
        TableDefinition table = parts.getFirst().table();
        if (exemptTableIds.contains(table.id()) || (outcome.isRetry() && retriedTableIds.contains(table.id()))) {
            return;
        }
        // A retry would store all rows again in the other table, so a started write completes, or fails permanently.
        boolean isStarted = startedTableIds.contains(table.id());
        if (!isStream && catalog.isNameReused(table) && (!isStarted || locks.isReplacedUnderLock(table, catalog))) {
            throw isStarted && idempotentTableIds.contains(table.id())
                    ? outcome.createReplacedTableError(table.name())
                    : SqlState.SERIALIZATION_FAILURE.toException(
                            "relation \"%s\" was renamed and replaced before the write was applied", table.name());
        }
        for (Column column : catalog.listReplacedColumns(table)) {
            if ((readsRows || Part.hasValue(parts, column)) && (!isStream || hasSameBucketKey(catalog, table))) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "column \"%s\" of relation \"%s\" was replaced before the write was applied",
                        column.name(), table.name());
            }
        }
    }

    /** A stream decodes a refused batch again, which must route each row to the same shard. */
    private static boolean hasSameBucketKey(Catalog catalog, TableDefinition table) {
        List<Column> columns = WriteContext.getCurrentDefinition(catalog, table).columns();
        return table.bucketKey().stream().map(table.columns()::get).allMatch(columns::contains);
    }
}
