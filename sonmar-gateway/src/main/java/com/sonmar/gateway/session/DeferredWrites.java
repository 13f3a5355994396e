package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteOutcome;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes of a write group from the first one that reads a table which the group has written. They are first evaluated on the
 * buffered rows, so that an invalid one refuses the whole group. A conflict can change those rows, so the commit runs them again on
 * the stored ones.
 */
final class DeferredWrites {
    private final List<Write> writes = new ArrayList<>();
    private int startMarker;

    private record Write(WriteCommand command, WriteOptions options, long provisionalRowCount) {}

    int getCount() {
        return writes.size();
    }

    /** Adds a write of the group to {@code transaction}, and returns its provisional row count. */
    long addWrite(WriteTransaction transaction, WriteCommand command, WriteOptions options) {
        boolean isReader = readsBufferedRows(transaction, command, options);
        if (writes.isEmpty()) {
            if (!isReader) {
                return transaction.add(command, options);
            }
            startMarker = transaction.createSavepoint();
        }
        long rowCount = isReader ? transaction.addPreview(command, options) : transaction.add(command, options);
        writes.add(new Write(command, options, rowCount));
        return rowCount;
    }

    /** Commits the group, whose first {@code reportedCount} row counts the client has received, and returns all row counts. */
    List<Long> commitGroup(WriteTransaction transaction, WriteService service, int reportedCount) {
        if (!writes.isEmpty()) {
            transaction.rollBackTo(startMarker);
        }
        List<Long> rowCounts =
                new ArrayList<>(reportedCount == 0 ? transaction.commit() : transaction.commitReportedCounts());
        transaction.close();
        int startIndex = rowCounts.size();
        try {
            while (rowCounts.size() < startIndex + writes.size()) {
                rowCounts.addAll(commitNextWrites(service, rowCounts.size() - startIndex));
            }
            for (int index = startIndex; index < reportedCount; index++) {
                if (rowCounts.get(index) != writes.get(index - startIndex).provisionalRowCount()) {
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "after a concurrent write, a statement no longer affects the rows that it reported");
                }
            }
            return rowCounts;
        } catch (SonmarException e) {
            throw WriteOutcome.toUnknownOutcome(e);
        }
    }

    void clear() {
        writes.clear();
    }

    /** Commits the writes from {@code startIndex} up to the next one that reads their tables. */
    private List<Long> commitNextWrites(WriteService service, int startIndex) {
        try (WriteTransaction transaction = service.beginTransaction()) {
            for (Write write : writes.subList(startIndex, writes.size())) {
                if (readsBufferedRows(transaction, write.command(), write.options())) {
                    break;
                }
                transaction.add(write.command(), write.options());
            }
            return transaction.commit();
        }
    }

    /** With an idempotency key even the target's rows must be stored, since only those are the same in each attempt. */
    private static boolean readsBufferedRows(WriteTransaction transaction, WriteCommand command, WriteOptions options) {
        return (options.idempotencyKey() != null && command.readsTargetRows() && transaction.hasWrites(command.table().id())) || command.listSourceTables().stream().anyMatch(table -> transaction.hasWrites(table.id()));
    }
}
