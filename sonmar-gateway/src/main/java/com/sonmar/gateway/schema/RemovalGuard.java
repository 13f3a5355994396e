package com.sonmar.gateway.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a transaction's DDL from removing rows that another session writes before the commit. No lock holds that session back, so the
 * commit has these conditions:
 *
 * <ul>
 *   <li>A table that the transaction has read, and whose rows, read columns or names it removes, is unchanged since that read.
 *   <li>A table whose rows it replaces without a {@link TruncateBoundary} is unchanged since its first DDL on that table.
 * </ul>
 */
final class RemovalGuard {
    private final TableChangeDetector detector;

    /** The first read of each table. A rollback to a savepoint keeps it, since the client may have copied the rows. */
    private final Map<Long, TableRead> readsByTableId = new HashMap<>();

    private final SetMultimap<Long, Integer> readColumnIds = HashMultimap.create();

    /** The tables of the last conditions, as they were at the conditions' cut. */
    private List<TableRead> checkedTables = List.of();

    RemovalGuard(TableChangeDetector detector) {
        this.detector = detector;
    }

    boolean hasRead(long tableId) {
        return readsByTableId.containsKey(tableId);
    }

    void recordRead(PlanNode.Scan scan, TableRead read) {
        readsByTableId.putIfAbsent(read.getTableId(), read);
        for (int index : scan.columns()) {
            if (index >= 0) {
                readColumnIds.put(
                        read.getTableId(), scan.table().columns().get(index).id());
            }
        }
    }

    /**
     * Throws SQLSTATE 40001 unless the conditions hold at {@code fresh}, and returns them as of that cut.
     *
     * @param next the catalog of {@code fresh} after the transaction's DDL
     * @param replacedTables the tables whose rows it replaces, each at the first statement that changed it
     */
    List<CommitCondition> createConditions(PinnedCut fresh, Catalog next, List<TableRead> replacedTables) {
        List<TableRead> guarded = new ArrayList<>(replacedTables);
        for (TableRead read : readsByTableId.values()) {
            if (removesReadValues(fresh.getCatalog(), next, read.getTableId())) {
                guarded.add(read);
            }
        }
        checkedTables = guarded.stream()
                .map(earlier -> TableRead.findTable(fresh, earlier.getTableId())
                        .filter(later -> detector.isUnchanged(earlier, later))
                        .orElseThrow(() -> createConflictError(earlier)))
                .toList();
        return checkedTables.stream()
                .map(table -> new CommitCondition(
                        TableKeys.ofAllRows(table.getTableId()), table.cut().positions()))
                .toList();
    }

    /** Throws SQLSTATE 40001 for the changes up to {@code latest} that the log's conditions do not cover. */
    void checkCatalog(Catalog latest) {
        for (TableRead table : checkedTables) {
            if (latest.findTable(table.getTableId())
                    .filter(entry -> !detector.hasCatalogChange(table.entry(), entry))
                    .isEmpty()) {
                throw createConflictError(table);
            }
        }
        // The DDL's names must denote what the reads have copied.
        for (TableRead read : readsByTableId.values()) {
            TableDefinition table = read.entry().definition();
            if (latest.findTable(table.id()).isEmpty()
                    ? latest.hasRelation(table.name())
                    : latest.isNameReused(table)
                            || !latest.listReplacedColumns(table).isEmpty()) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "another session has replaced table \"%s\" or one of its columns since this transaction read it",
                        table.name());
            }
        }
    }

    void clear() {
        readsByTableId.clear();
        readColumnIds.clear();
        checkedTables = List.of();
    }

    private boolean removesReadValues(Catalog committed, Catalog next, long tableId) {
        TableDefinition before =
                committed.findTable(tableId).map(TableEntry::definition).orElse(null);
        if (before == null) {
            return false;
        }
        TableDefinition after =
                next.findTable(tableId).map(TableEntry::definition).orElse(null);
        if (after == null || after.truncateVersion() != before.truncateVersion() || next.isNameReused(before)) {
            return true;
        }
        List<Integer> keptColumnIds =
                new ArrayList<>(after.columns().stream().map(Column::id).toList());
        keptColumnIds.removeAll(
                before.listReplacedColumns(after).stream().map(Column::id).toList());
        return before.columns().stream()
                .anyMatch(column ->
                        readColumnIds.containsEntry(tableId, column.id()) && !keptColumnIds.contains(column.id()));
    }

    static SonmarException createConflictError(TableRead table) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "cannot drop, truncate or replace table \"%s\" or its column: another session has changed its rows since this transaction read, truncated or dropped it, or that was more than cut.retention ago",
                table.entry().definition().name());
    }
}
