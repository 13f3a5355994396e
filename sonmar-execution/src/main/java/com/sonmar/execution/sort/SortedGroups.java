package com.sonmar.execution.sort;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads sorted rows in batches of whole groups, so that only the groups of about one batch are in memory. */
public record SortedGroups(List<DataType> types, List<SortKey> groupKeys, MemoryBudget budget) {
    /** The last batch may be empty. */
    public void readGroups(BatchStream sortedRows, Consumer<Batch> consumer) {
        List<Batch> pending = new ArrayList<>();
        Runnable flushPending = () -> {
            Batch groups = Batch.concatenate(types, pending);
            pending.clear();
            consumer.accept(groups);
        };
        try (MemoryBudget.Reservation memory = budget.createReservation()) {
            sortedRows.flatMap(Batches::splitRows).forEach(rows -> {
                int boundary = pending.isEmpty() ? rows.rowCount() : countContinuingRows(pending.getLast(), rows);
                if (boundary < rows.rowCount()) {
                    pending.add(rows.slice(0, boundary));
                    flushPending.run();
                    memory.resize(0);
                    pending.add(rows.slice(boundary, rows.rowCount()));
                } else if (rows.rowCount() > 0) {
                    pending.add(rows);
                }
                memory.grow(Batches.getFlatSizeInBytes(rows));
            });
            flushPending.run();
        }
    }

    /** Returns how many of {@code rows} are in the group of the last row of {@code previous}. */
    private int countContinuingRows(Batch previous, Batch rows) {
        RowComparator comparator = RowComparator.create(previous, rows, groupKeys);
        int count = 0;
        while (count < rows.rowCount() && comparator.compareRows(previous.rowCount() - 1, count) == 0) {
            count++;
        }
        return count;
    }

    /** Returns the first row of each group of {@code rows}. */
    public int[] findStarts(Batch rows) {
        RowComparator comparator = RowComparator.create(rows, rows, groupKeys);
        return IntStream.range(0, rows.rowCount())
                .filter(row -> row == 0 || comparator.compareRows(row - 1, row) != 0)
                .toArray();
    }
}
