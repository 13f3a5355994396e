package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.WriteCommand;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Without BEGIN, a REPEATABLE READ message holds its cut only until it commits a change. This refuses a write at a later cut that could
 * remove rows which an earlier copy or query has not read, and selects the other writes that need their table to be unchanged.
 */
final class MessageCutGuard {
    private final Set<Long> copiedTableIds = new HashSet<>();
    private final Set<Long> queriedTableIds = new HashSet<>();

    /** The tables of which a query, or a write to the table, has read rows that it does not change. */
    private final Set<Long> readTableIds = new HashSet<>();

    /** The subsets that were read at a cut which the message has released. */
    private final Set<Long> earlierCopiedTableIds = new HashSet<>();

    private final Set<Long> earlierQueriedTableIds = new HashSet<>();
    private final Set<Long> earlierReadTableIds = new HashSet<>();

    /** Returns whether {@code command} changes rows that it has read. */
    static boolean replacesRows(WriteCommand command) {
        return command.readsTargetRows()
                || (command.table().isKeyed() && command.listSourceTables().contains(command.table()));
    }

    void recordQuery(long tableId) {
        queriedTableIds.add(tableId);
        readTableIds.add(tableId);
    }

    void recordWrite(WriteCommand command) {
        for (TableDefinition source : command.listSourceTables()) {
            if (source.id() != command.table().id()) {
                copiedTableIds.add(source.id());
            } else if (command instanceof WriteCommand.Insert) {
                recordQuery(source.id());
            } else {
                readTableIds.add(source.id());
            }
        }
    }

    void recordCutRelease() {
        earlierCopiedTableIds.addAll(copiedTableIds);
        earlierQueriedTableIds.addAll(queriedTableIds);
        earlierReadTableIds.addAll(readTableIds);
    }

    /** Throws 0A000 if {@code command} is unsafe. If {@code isDeferred}, it is evaluated again at a later cut. */
    void checkWrite(WriteCommand command, boolean isDeferred) {
        TableDefinition table = command.table();
        if (isDeferred) {
            earlierReadTableIds.addAll(readTableIds);
        }
        if ((replacesRows(command) && (isDeferred ? copiedTableIds : earlierCopiedTableIds).contains(table.id()))
                || (command instanceof WriteCommand.Delete
                        && (isDeferred ? queriedTableIds : earlierQueriedTableIds).contains(table.id()))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "in REPEATABLE READ, the write to table \"%s\" cannot use the cut at which this message has copied or queried that table, because it follows the message's own changes; use BEGIN, or another transaction",
                    table.name());
        }
    }

    /** Returns whether {@code command}, which has passed {@link #checkWrite}, changes a table that the message has read at an earlier cut. */
    boolean followsEarlierRead(WriteCommand command) {
        return earlierReadTableIds.contains(command.table().id()) && replacesRows(command);
    }

    /** Forgets the reads of tables that DDL empties, which {@code CopiedTableGuard} checks. */
    void removeTables(Collection<Long> tableIds) {
        copiedTableIds.removeAll(tableIds);
        queriedTableIds.removeAll(tableIds);
        earlierCopiedTableIds.removeAll(tableIds);
        earlierQueriedTableIds.removeAll(tableIds);
        readTableIds.removeAll(tableIds);
        earlierReadTableIds.removeAll(tableIds);
    }

    void clear() {
        copiedTableIds.clear();
        queriedTableIds.clear();
        earlierCopiedTableIds.clear();
        earlierQueriedTableIds.clear();
        readTableIds.clear();
        earlierReadTableIds.clear();
    }
}
