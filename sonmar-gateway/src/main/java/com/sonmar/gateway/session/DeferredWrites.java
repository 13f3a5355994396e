package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.RetainedCommand;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteOutcome;
import com.sonmar.ingest.WriteTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a write group from the first one that reads a table which the group has written. They are first evaluated on the
 * buffered rows, so that an invalid one refuses the whole group. A conflict can change those rows, so the commit runs them again on
 * the stored ones.
 */
final class DeferredWrites {
    private final List<Write> writes = new ArrayList<>();
    private int startMarker;

    /** @param savepoint the marker before the write; -1 for an INSERT, which may share the preceding one's log entries */
    private record Write(RetainedCommand command, WriteOptions options, long provisionalRowCount, int savepoint) {}

    boolean hasWrites() {
        return !writes.isEmpty();
    }

    /** Adds a write of the group to {@code transaction}, and returns its provisional row count. */
    long addWrite(
            WriteTransaction transaction,
            WriteCommand command,
            WriteOptions options,
            @Nullable Supplier<PinnedCut> transactionCut) {
        boolean isReader = readsBufferedRows(transaction, command, options);
        if (writes.isEmpty()) {
            if (!isReader) {
                return transaction.add(command, options, transactionCut);
            }
            startMarker = transaction.createSavepoint();
        }
        int savepoint = command instanceof WriteCommand.Insert ? -1 : transaction.createSavepoint();
        RetainedCommand retained = transaction.retainCommand(command);
        long rowCount = isReader
                ? transaction.addPreview(retained.getCommand(), options)
                : transaction.add(retained.getCommand(), options);
        writes.add(new Write(retained, options, rowCount, savepoint));
        return rowCount;
    }

    /** Commits the group, whose first {@code reportedCount} row counts the client has received, and returns all row counts.
     * {@code checkWrite} gets each write that is evaluated again, with its row count. */
    List<Long> commitGroup(WriteTransaction transaction, int reportedCount, ObjLongConsumer<WriteCommand> checkWrite) {
        if (writes.isEmpty()) {
            return reportedCount == 0 ? transaction.commit() : transaction.commitReportedCounts();
        }
        Set<Integer> skippedSavepoints = transaction.skipAppliedWrites(_ -> false);
        transaction.deferWritesAfter(startMarker);
        List<Long> rowCounts = new ArrayList<>(transaction.commitStage(reportedCount > 0));
        int startIndex = rowCounts.size();
        try {
            for (int index = 0; index < writes.size(); index++) {
                Write write = writes.get(index);
                WriteCommand command = write.command().replayCommand();
                if (skippedSavepoints.contains(write.savepoint())) {
                    long rowCount = startIndex + index < reportedCount
                            ? write.provisionalRowCount()
                            : transaction
                                    .findOriginalRowCount(write.savepoint())
                                    .orElse(write.provisionalRowCount());
                    transaction.addSkipped(command, write.options(), rowCount);
                    continue;
                }
                if (readsBufferedRows(transaction, command, write.options())) {
                    rowCounts.addAll(transaction.commitStage(false));
                }
                checkWrite.accept(command, transaction.add(command, write.options()));
            }
            rowCounts.addAll(transaction.commit());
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

    /** With an idempotency key even the target's rows must be stored, since only those are the same in each attempt. */
    private static boolean readsBufferedRows(WriteTransaction transaction, WriteCommand command, WriteOptions options) {
        return (options.idempotencyKey() != null
                        && command.readsTargetRows()
                        && transaction.hasWrites(command.table().id()))
                || command.listSourceTables().stream().anyMatch(table -> transaction.hasWrites(table.id()))
                || transaction.readsBufferedHiddenColumns(command, options);
    }
}
