package com.sonmar.incremental.request;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a table's rows at given log positions. Renames, options, tiering and compaction do not change it.
 *
 * @param columns without their names
 * @param contentId changes with each import, and each removal by the table's retention
 */
public record TableKey(long tableId, long truncateVersion, List<Column> columns, long contentId) {
    public static TableKey of(TableDefinition table, long contentId) {
        return new TableKey(
                table.id(),
                table.truncateVersion(),
                table.columns().stream().map(column -> column.withName("")).toList(),
                contentId);
    }

    /** Returns the key for state that checks {@link TableCut#findChangedTimes} itself. */
    public TableKey withoutContent() {
        return new TableKey(tableId, truncateVersion, columns, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TableKey that
                && tableId == that.tableId
                && truncateVersion == that.truncateVersion
                && contentId == that.contentId
                && columns.equals(that.columns);
    }

    /** Few keys share a table, so the columns are not worth hashing for each request. */
    @Override
    public int hashCode() {
        return Long.hashCode(tableId);
    }
}
