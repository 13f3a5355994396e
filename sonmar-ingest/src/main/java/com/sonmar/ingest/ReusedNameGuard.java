package com.sonmar.ingest;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.WriteLocks;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction's write if another session has given the name of its table, or of a column for which it has a value, to another one.
 * That session may have copied the former table or column, which no statement with that name reads any more.
 */
final class ReusedNameGuard {
    private final Set<Long> exemptTableIds = new HashSet<>();

    /** The targets of writes with a key that were planned with names which were already reused, as a retry is. */
    private final Set<Long> retriedTableIds = new HashSet<>();

    private final Map<Long, KeyedTarget> keyedTargetsByTableId = new HashMap<>();
    private final Set<Long> startedTableIds = new HashSet<>();

    /** The tables whose write was refused for a replaced column. */
    private final Set<Long> swappedTableIds = new HashSet<>();

    private boolean isStream;

    /** @param hasUniqueKeys whether all its keys are {@linkplain UniqueKeys unique}, so that a retry can follow a replacement */
    private record KeyedTarget(CutResolver cuts, TableDefinition table, boolean hasUniqueKeys) {
        boolean isReplaced() {
            Catalog catalog = cuts.getCatalog();
            // A table's ID is the catalog version that created it.
            boolean isDropped = table.id() <= catalog.getVersion()
                    && catalog.findTable(table.id()).isEmpty();
            return isDropped ? catalog.hasRelation(table.name()) : catalog.isNameReused(table);
        }
    }

    void exemptTables(Set<Long> tableIds) {
        exemptTableIds.addAll(tableIds);
    }

    /** Call it before a write with an idempotency key is evaluated. */
    void recordIdempotentWrite(CutResolver cuts, TableDefinition table, String clientKey) {
        keyedTargetsByTableId.merge(
                table.id(),
                new KeyedTarget(cuts, table, UniqueKeys.isUnique(clientKey)),
                (first, second) -> first.hasUniqueKeys() ? second : first);
        Catalog catalog = cuts.getCatalog();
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
        if (exemptTableIds.contains(table.id())
                || (outcome.isRetry()
                        && retriedTableIds.contains(table.id())
                        && !locks.isReplacedUnderLock(table, catalog))) {
            return;
        }
        if (!isStream && catalog.isNameReused(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was renamed and replaced before the write was applied", table.name());
        }
        for (Column column : catalog.listReplacedColumns(table)) {
            if (readsRows || Part.hasValue(parts, column)) {
                swappedTableIds.add(table.id());
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "column \"%s\" of relation \"%s\" was replaced before the write was applied",
                        column.name(), table.name());
            }
        }
    }

    /**
     * Returns a table for which a partly stored transaction must not be retried, or null. The retry would store the table's parts again
     * in its replacement, or fill its former column.
     */
    @Nullable
    TableDefinition findUnrepeatableTable() {
        for (KeyedTarget target : keyedTargetsByTableId.values()) {
            long tableId = target.table().id();
            if (!target.hasUniqueKeys()
                    && !exemptTableIds.contains(tableId)
                    && (swappedTableIds.contains(tableId)
                            || (startedTableIds.contains(tableId) && target.isReplaced()))) {
                return target.table();
            }
        }
        return null;
    }

    /** Asks for a retry if the table of a unique key was dropped and replaced. */
    SonmarException translateDrop(SonmarException error) {
        return error.getState() == SqlState.UNDEFINED_TABLE
                        && keyedTargetsByTableId.values().stream()
                                .anyMatch(target -> target.hasUniqueKeys() && target.isReplaced())
                ? new SonmarException(SqlState.SERIALIZATION_FAILURE, String.valueOf(error.getMessage()), error)
                : error;
    }
}
