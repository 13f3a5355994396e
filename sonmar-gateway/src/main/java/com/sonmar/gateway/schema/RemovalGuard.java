package com.sonmar.gateway.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.mutation.LaterWrites;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's DDL from removing rows that another session writes before the commit. No lock holds that session back, so the
 * commit has these conditions:
 *
 * <ul>
 *   <li>A table that the transaction has read, and whose rows, read columns or names it removes, is unchanged since that read.
 *   <li>A table whose rows it replaces is unchanged since its first DDL on that table, or else has the {@link TruncateBoundary}.
 *   <li>A write to a table that it drops, or of which it drops a column, precedes the whole transaction. So if a read follows the DROP,
 *       either that table or all read tables are unchanged.
 *   <li>The writes after a boundary follow the whole transaction. So if there are any, the other tables that it reads, empties or alters incompatibly and
 *       the keyed ones that it writes are unchanged since the boundary, and no such write has read a table that it changes.
 * </ul>
 */
final class RemovalGuard {
    private final TableChangeDetector detector;

    /** The first read of each table. A rollback to a savepoint keeps it, since the client may have copied the rows. */
    private final Map<Long, TableRead> readsByTableId = new HashMap<>();

    private final SetMultimap<Long, Integer> readColumnIds = HashMultimap.create();

    private final Map<Long, TableRead> requiredTablesById = new HashMap<>();

    /** The tables of the last conditions, as they were at the conditions' cut. */
    private List<TableRead> checkedTables = List.of();

    private @Nullable TruncateBoundary usedBoundary;

    /**
     * What the transaction's DDL does to committed tables.
     *
     * @param next the catalog after it
     * @param emptiedTables those that it truncates or drops, each at the first statement that changed it
     * @param replacedIds those of them that get other rows under their names, or whose removal a read has followed
     * @param tablesDroppedBeforeRead the tables that it drops without a replacement, or of which it drops a column, before its last read
     * @param writtenIds the tables to which the transaction writes
     */
    record Removals(
            Catalog next,
            List<TableRead> emptiedTables,
            Set<Long> replacedIds,
            List<TableRead> tablesDroppedBeforeRead,
            Set<Long> writtenIds) {}

    /** A boundary whose log entries {@code pin} retains. */
    record PinnedBoundary(TruncateBoundary boundary, PinnedCut pin) {}

    RemovalGuard(TableChangeDetector detector) {
        this.detector = detector;
    }

    boolean hasRead(long tableId) {
        return readsByTableId.containsKey(tableId);
    }

    void requireUnchanged(TableRead table) {
        requiredTablesById.putIfAbsent(table.getTableId(), table);
    }

    boolean hasRequiredTables() {
        return !requiredTablesById.isEmpty();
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

    /** Throws SQLSTATE 40001 unless the conditions hold at {@code fresh}, and returns them as of that cut. */
    List<CommitCondition> createConditions(PinnedCut fresh, Removals removals, @Nullable PinnedBoundary pinned) {
        List<TableRead> guarded = new ArrayList<>(removals.emptiedTables());
        guarded.removeIf(table -> !removals.replacedIds().contains(table.getTableId()));
        List<CommitCondition> conditions = new ArrayList<>();
        usedBoundary = pinned != null && needsBoundary(pinned.boundary(), fresh, removals) ? pinned.boundary() : null;
        if (pinned != null && usedBoundary != null) {
            TruncateBoundary boundary = usedBoundary;
            guarded.removeIf(table -> boundary.hasTable(table.getTableId()));
            Set<Long> incompatibleIds = new HashSet<>();
            removals.emptiedTables().forEach(table -> incompatibleIds.add(table.getTableId()));
            Set<Long> keyedIds = Sets.filter(
                    removals.writtenIds(),
                    id -> fresh.getCatalog()
                            .findTable(id)
                            .filter(entry -> entry.definition().isKeyed())
                            .isPresent());
            Set<Long> changedIds = new HashSet<>(removals.writtenIds());
            for (TableEntry entry : fresh.getCatalog().getTables()) {
                TableDefinition table = entry.definition();
                if (!removals.next()
                        .findTable(table.id())
                        .map(TableEntry::definition)
                        .equals(Optional.of(table))) {
                    changedIds.add(table.id());
                }
                if (!acceptsEarlierRows(fresh.getCatalog(), removals.next(), table.id())) {
                    incompatibleIds.add(table.id());
                }
            }
            for (TableRead table : boundary.tables()) {
                List<Long> positions = table.cut().positions();
                conditions.add(requireCondition(
                        table,
                        new CommitCondition(CopyGuard.createCopyKeys(table.getTableId(), changedIds), positions),
                        fresh));
                if (table.entry().definition().isKeyed()) {
                    conditions.add(requireCondition(
                            table, LaterWrites.requireNoReadMarker(table.getTableId(), positions), fresh));
                }
            }
            for (long tableId : Sets.union(Sets.union(incompatibleIds, keyedIds), readsByTableId.keySet())) {
                if (!boundary.hasTable(tableId)) {
                    guarded.add(TableRead.findTable(pinned.pin(), tableId)
                            .orElseThrow(
                                    () -> createConflictError(boundary.tables().getFirst())));
                }
            }
        }
        for (TableRead read : readsByTableId.values()) {
            if (removesReadValues(fresh.getCatalog(), removals.next(), read.getTableId())) {
                guarded.add(read);
            }
        }
        List<TableRead> droppedBeforeRead = removals.tablesDroppedBeforeRead();
        guarded.addAll(
                !areUnchanged(droppedBeforeRead, fresh) && areUnchanged(readsByTableId.values(), fresh)
                        ? readsByTableId.values()
                        : droppedBeforeRead);
        guarded.addAll(requiredTablesById.values());
        checkedTables = guarded.stream()
                .map(earlier -> findUnchanged(earlier, fresh).orElseThrow(() -> createConflictError(earlier)))
                .toList();
        checkedTables.forEach(table -> conditions.add(new CommitCondition(
                TableKeys.ofAllRows(table.getTableId()), table.cut().positions())));
        return conditions;
    }

    /** Returns {@code condition}, which limits what the writes to {@code table} since its cut have read, or throws if it fails. */
    private CommitCondition requireCondition(TableRead table, CommitCondition condition, PinnedCut fresh) {
        if (detector.hasConflict(condition, fresh)) {
            throw createConflictError(table);
        }
        return condition;
    }

    /** Returns the boundary that the last conditions rely on, if any. */
    Optional<TruncateBoundary> findUsedBoundary() {
        return Optional.ofNullable(usedBoundary);
    }

    /** Throws SQLSTATE 40001 for the changes up to {@code latest} that the log's conditions do not cover. */
    void checkCatalog(Catalog latest) {
        List<TableRead> tables = new ArrayList<>(checkedTables);
        findUsedBoundary().ifPresent(boundary -> tables.addAll(boundary.tables()));
        for (TableRead table : tables) {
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

    /**
     * Keeps the reads after a commit, and returns the IDs of their tables.
     *
     * @param changedIds the tables that its DDL has changed. Their reads follow them to {@code committed}, unless it has emptied them.
     */
    Set<Long> retainReads(Set<Long> changedIds, Supplier<Catalog> committed) {
        for (long tableId : changedIds) {
            readsByTableId.computeIfPresent(
                    tableId,
                    (_, read) -> committed
                            .get()
                            .findTable(tableId)
                            .map(TableEntry::definition)
                            .filter(table -> table.truncateVersion()
                                    == read.entry().definition().truncateVersion())
                            .map(table ->
                                    new TableRead(read.cut(), read.entry().withDefinition(table), read.logVersion()))
                            .orElse(null));
        }
        return Set.copyOf(readsByTableId.keySet());
    }

    void clearReads() {
        readsByTableId.clear();
        readColumnIds.clear();
    }

    void clearConditions() {
        requiredTablesById.clear();
        checkedTables = List.of();
        usedBoundary = null;
    }

    /** Returns whether the transaction replaces the rows of a table of {@code boundary} that has changed, and all can keep later writes. */
    private boolean needsBoundary(TruncateBoundary boundary, PinnedCut fresh, Removals removals) {
        return boundary.tables().stream()
                        .allMatch(table -> acceptsEarlierRows(fresh.getCatalog(), removals.next(), table.getTableId()))
                && boundary.tables().stream()
                        .anyMatch(table -> removals.replacedIds().contains(table.getTableId())
                                && findUnchanged(table, fresh).isEmpty());
    }

    /** The writes after a boundary follow the transaction's DDL, but were planned with the names, defaults and constraints of {@code committed}. */
    private static boolean acceptsEarlierRows(Catalog committed, Catalog next, long tableId) {
        if (!(committed.findTable(tableId).orElse(null) instanceof TableEntry before)
                || !(next.findTable(tableId).orElse(null) instanceof TableEntry after)
                || !before.definition().name().equals(after.definition().name())
                || !committed.getColumnDefaults(tableId).equals(next.getColumnDefaults(tableId))) {
            return false;
        }
        Map<Integer, Column> removedColumns =
                new HashMap<>(Maps.uniqueIndex(before.definition().columns(), Column::id));
        for (Column column : after.definition().columns()) {
            Column earlier = removedColumns.remove(column.id());
            boolean mayBeNull = earlier == null || earlier.nullable();
            if ((mayBeNull && !column.nullable())
                    || (earlier != null && !earlier.name().equals(column.name()))) {
                return false;
            }
        }
        return removedColumns.isEmpty();
    }

    /** Returns the table at {@code fresh}, if it is unchanged. */
    private Optional<TableRead> findUnchanged(TableRead earlier, PinnedCut fresh) {
        return TableRead.findTable(fresh, earlier.getTableId()).filter(later -> detector.isUnchanged(earlier, later));
    }

    private boolean areUnchanged(Collection<TableRead> tables, PinnedCut fresh) {
        return tables.stream().allMatch(table -> findUnchanged(table, fresh).isPresent());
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

    private SonmarException createConflictError(TableRead table) {
        if (requiredTablesById.containsKey(table.getTableId())) {
            return SqlState.SERIALIZATION_FAILURE.toException(
                    "could not serialize access to table \"%s\": it has changed since this transaction read rows that it replaces, or the _offset of its own rows",
                    table.entry().definition().name());
        }
        return SqlState.SERIALIZATION_FAILURE.toException(
                "cannot remove or replace rows or a column of table \"%s\": it has changed since this transaction read, truncated or dropped it, or that was more than cut.retention ago",
                table.entry().definition().name());
    }
}
