package com.sonmar.ingest;

import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Refuses the commit of a retried transaction in which a write that runs anew would remove or change rows on behalf of
 * one that its idempotency key has deduplicated.
 */
final class RetryCheck {
    private final List<Entry> entries = new ArrayList<>();

    /** @param copiedTableIds the tables that a retry in REPEATABLE READ has read at its first attempt's cut */
    private record Entry(
            int writeIndex,
            long tableId,
            String tableName,
            boolean isRetry,
            boolean isDelete,
            List<Long> copiedTableIds) {}

    /** Records a retry, or a write that has changed existing rows. */
    void recordWrite(int writeIndex, WriteCommand command, boolean isRetry, boolean isRepeatableRead) {
        List<Long> copiedTableIds = isRetry && isRepeatableRead
                ? command.listSourceTables().stream().map(table -> table.id()).toList()
                : List.of();
        entries.add(new Entry(
                writeIndex,
                command.table().id(),
                command.table().name(),
                isRetry,
                command instanceof WriteCommand.Delete,
                copiedTableIds));
    }

    void rollBackTo(int savepoint) {
        entries.removeIf(entry -> entry.writeIndex() >= savepoint);
    }

    /** Throws SQLSTATE 40003, since an earlier attempt may have written. */
    void checkWrites() {
        Set<Long> updatedTableIds = new HashSet<>();
        Set<Long> skippedTableIds = new HashSet<>();
        Set<Long> copiedTableIds = new HashSet<>();
        for (Entry entry : entries) {
            long tableId = entry.tableId();
            if (entry.isRetry()) {
                if (updatedTableIds.contains(tableId)) {
                    skippedTableIds.add(tableId);
                }
                copiedTableIds.addAll(entry.copiedTableIds());
            } else if (copiedTableIds.contains(tableId) || (entry.isDelete() && skippedTableIds.contains(tableId))) {
                throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                        "a write with an idempotency key in this transaction is a retry, so the later change of table \"%s\" could remove rows that this attempt has not stored; check the table, and use a new key",
                        entry.tableName());
            } else if (!entry.isDelete()) {
                updatedTableIds.add(tableId);
            }
        }
    }
}
