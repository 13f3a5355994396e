package com.sonmar.gateway.schema;

import com.sonmar.union.Cut;
import java.util.List;

/**
 * The point in the log at which a transaction first truncated tables. Its commit can remove only the entries before
 * that point, and so keep the rows that other sessions append meanwhile, as PostgreSQL does by making them wait. In a keyed table,
 * a concurrent UPDATE would restore a removed row that way, so only the changes that have read no row can be kept.
 *
 * @param tables at one cut, which precedes the barrier of {@code contentVersion}; not empty
 */
record TruncateBoundary(List<TableRead> tables, long contentVersion) {
    Cut getCut() {
        return tables.getFirst().cut();
    }

    boolean hasTable(long tableId) {
        return tables.stream().anyMatch(table -> table.getTableId() == tableId);
    }
}
