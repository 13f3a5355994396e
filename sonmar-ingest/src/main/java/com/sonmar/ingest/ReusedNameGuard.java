package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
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

    void exemptTables(Set<Long> tableIds) {
        exemptTableIds.addAll(tableIds);
    }

    /** Call it before a write with an idempotency key is evaluated. */
    void recordIdempotentWrite(Catalog catalog, TableDefinition table) {
        if (catalog.isNameReused(table) || !catalog.listReplacedColumns(table).isEmpty()) {
            retriedTableIds.add(table.id());
        }
    }

    /** Throws 40001 if a name of {@code parts}, which are of one write and not empty, is reused in {@code catalog}. */
    void checkNames(Catalog catalog, List<Part> parts, boolean isRetry) {
        TableDefinition table = parts.getFirst().table();
        if (exemptTableIds.contains(table.id()) || (isRetry && retriedTableIds.contains(table.id()))) {
            return;
        }
        if (catalog.isNameReused(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was renamed and replaced before the write was applied", table.name());
        }
        for (Column column : catalog.listReplacedColumns(table)) {
            if (Part.hasValue(parts, column)) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "column \"%s\" of relation \"%s\" was replaced before the write was applied",
                        column.name(), table.name());
            }
        }
    }
}
