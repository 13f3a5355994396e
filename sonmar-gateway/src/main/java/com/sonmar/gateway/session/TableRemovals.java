package com.sonmar.gateway.session;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.TableRead;
import com.sonmar.ingest.WriteCommand;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The tables that a block has truncated or dropped. That takes effect at the commit, so it also removes the rows that other sessions write
 * meanwhile. Those writes are ordered before the block, which is only valid until the block reads a table or loads the rows that replace them.
 * From then on the statement counts as a read of its table. If the block has renamed the table before, that statement counts instead.
 */
final class TableRemovals {
    private final PendingSchemaChanges schemaChanges;
    private final TableReads reads;
    private final Map<Long, TableRead> removalsByTableId = new HashMap<>();

    /** The removed tables after whose statement the block has read any table. */
    private final Set<Long> tableIdsBeforeRead = new HashSet<>();

    /** By the ID of a removed table, the targets of the writes after its statement. */
    private final SetMultimap<Long, Long> laterTargetIds = HashMultimap.create();

    TableRemovals(PendingSchemaChanges schemaChanges, TableReads reads) {
        this.schemaChanges = schemaChanges;
        this.reads = reads;
    }

    /** Call it after a statement of DDL has run at {@code cut}. */
    void recordSchemaChange(PinnedCut cut) {
        for (long tableId : listEmptiedOrRenamedIds()) {
            if (!schemaChanges.areStagingTables(Set.of(tableId))) {
                removalsByTableId.computeIfAbsent(
                        tableId, _ -> TableRead.ofRemoval(cut, tableId, -reads.getAppendedRowCount(tableId)));
            }
        }
    }

    void recordRead() {
        tableIdsBeforeRead.addAll(removalsByTableId.keySet());
    }

    void recordWrite(WriteCommand command) {
        if (!command.listSourceTables().isEmpty()) {
            recordRead();
        }
        for (long tableId : removalsByTableId.keySet()) {
            laterTargetIds.put(tableId, command.table().id());
        }
    }

    /** Call it after steps of DDL are committed or rolled back. */
    void retainPendingRemovals() {
        removalsByTableId.keySet().retainAll(listEmptiedOrRenamedIds());
        tableIdsBeforeRead.retainAll(removalsByTableId.keySet());
        laterTargetIds.keySet().retainAll(removalsByTableId.keySet());
    }

    /** Returns {@code tableReads} and the removals that count as reads, the earlier one for each table. Call it before a step that removes a table is committed. */
    Map<Long, TableRead> mergeInto(Map<Long, TableRead> tableReads) {
        Map<Long, TableRead> merged = new HashMap<>(removalsByTableId);
        merged.keySet().removeIf(tableId -> !isGuarded(tableId));
        tableReads.forEach((tableId, read) -> merged.merge(tableId, read, TableRemovals::selectFirstRead));
        return merged;
    }

    /** A read that is retried or has left rows uncopied is stricter than a removal at any cut. */
    private static TableRead selectFirstRead(TableRead removal, TableRead read) {
        return !read.isRetried() && !read.isUncopied() && TableReads.isEarlier(removal.cut(), read.cut())
                ? removal
                : read;
    }

    private Set<Long> listEmptiedOrRenamedIds() {
        return Sets.union(Set.copyOf(schemaChanges.listEmptiedTableIds()), schemaChanges.listRenamedTableIds());
    }

    private boolean isGuarded(long tableId) {
        Set<Long> targetIds = laterTargetIds.get(tableId);
        boolean keepsName = !schemaChanges.dropsTable(tableId)
                || schemaChanges.replacesName(schemaChanges.getStepCount(), tableId, Set.of());
        return schemaChanges.emptiesTable(schemaChanges.getStepCount(), tableId)
                && keepsName
                && (tableIdsBeforeRead.contains(tableId)
                        || targetIds.contains(tableId)
                        || !Collections.disjoint(targetIds, schemaChanges.listRenamedTableIds()));
    }
}
